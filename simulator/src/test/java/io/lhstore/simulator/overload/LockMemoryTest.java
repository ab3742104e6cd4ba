package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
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

    @Test
    void smallTransactionsPassLargeOnesWithinAShareThatTheirEndsFree() {
        settings = settings.with(Setting.LOCK_BYTES, 113_000)
                .with(Setting.LOCK_EXPIRY_MILLIS, 60_000)
                .with(Setting.WAIT_MILLIS, 20_000);
        start(3, 1);
        long[] large = {timestamp(), timestamp(), timestamp(), timestamp()};
        for (int lock = 0; lock < 7; lock++) {
            assertThat(lock(large[lock / 2], lock)).isEqualTo(Code.OK);
        }
        assertThat(lock(large[3], 7)).isEqualTo(Code.OVERLOADED);

        // The share has room for ten of these locks, and for two of each transaction.
        long[] small = new long[5];
        for (int i = 0; i < small.length; i++) {
            small[i] = timestamp();
            assertThat(lock(small[i], 100 + 2 * i, "v")).isEqualTo(Code.OK);
            assertThat(lock(small[i], 101 + 2 * i, "v")).isEqualTo(Code.OK);
            assertThat(lock(small[i], 200, "v")).isEqualTo(Code.OVERLOADED);
        }
        long late = timestamp();
        seconds(2);
        assertThat(lock(late, 201, "v")).isEqualTo(Code.OVERLOADED);

        await(ask(leader(0), rollback("k100/", small[0])));
        await(ask(leader(0), rollback("k101/", small[0])));
        seconds(1);
        assertThat(lock(late, 201, "v")).isEqualTo(Code.OK);
        assertThat(lock(large[3], 7)).isEqualTo(Code.OVERLOADED);
    }

    private Code lock(long start, int number) {
        return lock(start, number, TENTH);
    }

    private Code lock(long start, int number, String value) {
        String key = "k" + number + "/";
        Code code = await(ask(leader(0), prewrite(key, start, key, value))).getCode();
        world.run(150 * MILLI);
        return code;
    }
}
