package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys expire on time though their timestamps are ahead, and never early. */
class ExpiryClocksTest extends SweepScript {
    private static final long HOUR = 3_600_000;
    private static final int AFTER_SECONDS = 60;

    /** The rule's period, which is a tenth of its time, and the slack of the oracle's count. */
    private static final int LATE_SECONDS = 14;

    private final List<String> keys = keys("site", 10);
    private long storedAt;

    @AfterEach
    void mend() {
        for (Host host : cluster.hosts()) {
            host.clock().setRate(100);
            host.clock().correctWall();
            if (!cluster.running().contains(host)) {
                host.start();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFastClockOfTwoDoesNotDelayExpiry(boolean isSetRight) {
        start(3, 4);
        Host down = loseOneOfThree();
        Host fast = followers(Groups.ORACLE).getLast();
        fast.clock().shiftWall(HOUR);
        seconds(2);
        storeKeys();
        assertThat(Timestamps.millis(timestamp())).isGreaterThan(Clock.trueMillis(world) + HOUR / 2);
        if (isSetRight) {
            fast.clock().correctWall();
            down.start();
        }
        seconds(20);
        setRule();

        assertKeysExpireOnTime(LATE_SECONDS);
    }

    @Test
    void norDoesAJumpThatTheOracleRemembersThroughFailoversAndAPowerLoss() {
        start(3, 4);
        jumpAhead();
        setRule();
        storeKeys();
        long uncounted = 0;
        for (int i = 0; i < 3; i++) {
            seconds(8);
            long began = world.now();
            List<Host> crashed = i == 0 ? cluster.hosts() : List.of(leader(Groups.ORACLE));
            crashed.forEach(Host::crash);
            seconds(1);
            crashed.forEach(Host::start);
            timestamp();
            // The last leader's count is in the log up to its last ceiling.
            uncounted += world.now() - began + 2 * World.SECOND;
        }

        assertKeysExpireOnTime(LATE_SECONDS + (int) (uncounted / World.SECOND));
    }

    /** From within, this looks like a fast clock of two, until the second is set right too. */
    @Test
    void twoSlowClocksThatAreSetRightOneAfterTheOtherExpireNothingEarly() {
        start(3, 4);
        loseOneOfThree();
        List<Host> both = cluster.running();
        both.forEach(host -> host.clock().shiftWall(-HOUR));
        seconds(5);
        both.getFirst().clock().correctWall();
        seconds(2);
        setRule();
        storeKeys();
        seconds(10);
        both.getLast().clock().correctWall();

        assertKeysExpireOnTime(LATE_SECONDS);
    }

    /** As a clock does that is behind, and is being slewed. It is the earlier of the two all the while. */
    @Test
    void theOraclesOwnClockExpiresNothingEarlyByRunningFast() {
        start(3, 4);
        loseOneOfThree();
        jumpAhead();
        Host oracle = leader(Groups.ORACLE);
        oracle.clock().shiftWall(-HOUR);
        oracle.clock().setRate(150);
        setRule();
        storeKeys();

        assertKeysExpireOnTime(LATE_SECONDS);
        assertThat(leader(Groups.ORACLE)).isEqualTo(oracle);
    }

    private Host loseOneOfThree() {
        Host down = followers(Groups.ORACLE).getFirst();
        down.crash();
        seconds(2);
        return down;
    }

    private void jumpAhead() {
        long ahead = timestamp() + Timestamps.ofMillis(HOUR);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
    }

    private void setRule() {
        submit(task(Action.EXPIRE).setName("old").setAfterMillis(AFTER_SECONDS * 1000));
    }

    private void storeKeys() {
        storedAt = world.now();
        store("young", keys);
    }

    private void assertKeysExpireOnTime(int lateSeconds) {
        world.run(storedAt + AFTER_SECONDS * World.SECOND - 100 * World.MILLI - world.now());
        assertThat(values(keys)).as("before their time").containsOnly("young");
        seconds(lateSeconds);
        assertThat(values(keys)).as("after their time").containsOnly(ABSENT);
    }
}
