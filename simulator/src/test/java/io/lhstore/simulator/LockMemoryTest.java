package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Response.Code;
import org.junit.jupiter.api.Test;

/** Who may go on when locks fill a node's memory for them. */
class LockMemoryTest extends Script {
    private static final String TENTH = ".".repeat(10_000);

    @Test
    void theFullerTheMemoryTheFewerGoOnAndTheOldestAlwaysDoes() {
        settings = settings.with(Setting.LOCK_BYTES, 110_000)
                .with(Setting.LOCK_EXPIRY_MILLIS, 20_000)
                .with(Setting.WAIT_MILLIS, 6000);
        start(3, 1);
        long[] starts = {timestamp(), timestamp(), timestamp(), timestamp()};
        for (int lock = 0; lock < 7; lock++) {
            assertThat(lock(starts[lock / 2], lock)).isEqualTo(Code.OK);
        }

        assertThat(lock(starts[3], 7)).isEqualTo(Code.OVERLOADED);
        assertThat(lock(starts[1], 8)).isEqualTo(Code.OK);
        assertThat(lock(starts[1], 9)).isEqualTo(Code.OK);
        assertThat(lock(starts[1], 10)).isEqualTo(Code.OK);
        for (int lock = 11; lock < 20; lock++) {
            assertThat(lock(starts[0], lock)).isEqualTo(Code.OK);
            assertThat(lock(starts[1], 20)).isEqualTo(Code.OVERLOADED);
        }
        seconds(4);
        assertThat(lock(starts[1], 20)).isEqualTo(Code.CONFLICT);
        assertThat(lock(starts[0], 21)).isEqualTo(Code.OK);
    }

    private Code lock(long start, int number) {
        String key = "k" + number + "/";
        Code code = await(ask(leader(0), prewrite(key, start, key, TENTH))).getCode();
        world.run(150 * MILLI);
        return code;
    }
}
