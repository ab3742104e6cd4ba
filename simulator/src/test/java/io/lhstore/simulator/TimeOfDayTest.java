package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.lhstore.client.Times;
import io.lhstore.client.admin.Loss;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Timestamps run ahead, and the times that the cluster tells must not. */
class TimeOfDayTest extends Script {
    private static final long HOUR = 3_600_000;
    private static final long GAP_MILLIS = 50;

    /** A true time, between two timestamps that were issued shortly before and after it. */
    private record Sample(long before, long millis, long after) {}

    private final Times times = new Times(this::send);
    private final List<Sample> samples = new ArrayList<>();

    @BeforeEach
    void found() {
        retentionMillis = HOUR;
        start(3, 4);
    }

    @Test
    void aTimeFindsItsSnapshotThroughFailovers() {
        for (int failovers = 0; failovers < 6; failovers++) {
            sample(12);
            Host oracle = leader(Groups.ORACLE);
            oracle.crash();
            timestamp();
            oracle.start();
        }
        assertThat(Timestamps.millis(timestamp())).isGreaterThan(trueMillis() + 3000);
        sample(12);
        seconds(120);
        sample(12);

        assertAllAreFound();
    }

    @Test
    void soItDoesAfterARestoreHasPutTimestampsAhead() {
        sample(5);
        long ahead = timestamp() + Timestamps.ofMillis(HOUR);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
        sample(5);

        assertAllAreFound();
        assertThatThrownBy(() -> times.at(Instant.ofEpochMilli(trueMillis() + 1000)))
                .hasMessageContaining("future");
    }

    @Test
    void oneFastClockOfThreeMovesNeitherTimestampsNorTheTime() {
        for (Host host : cluster.hosts()) {
            host.clock().shiftWall(HOUR);
            seconds(1);
            assertThat(Timestamps.millis(timestamp())).isLessThan(trueMillis() + 10_000);
            assertThat(toldMillis()).isCloseTo(trueMillis(), within(GAP_MILLIS));
            host.clock().correctWall();
            seconds(1);
        }
    }

    @Test
    void ofTwoClocksTheOneThatJumpsIsNotBelieved() {
        Host down = followers(Groups.ORACLE).getFirst();
        down.crash();
        seconds(2);
        for (Host host : cluster.running()) {
            for (long jump : new long[] {-HOUR, HOUR}) {
                host.clock().shiftWall(jump);
                sample(5);
                assertThat(toldMillis()).isCloseTo(trueMillis(), within(GAP_MILLIS));
                host.clock().correctWall();
                sample(5);
            }
        }

        assertAllAreFound();
        down.start();
    }

    @KnownIssue("the start of the period in doubt")
    void aRecoveryReportsTheTrueTimeThoughAllClocksWereAhead() {
        cluster.hosts().forEach(host -> host.clock().shiftWall(HOUR));
        seconds(1);
        put("early/", "kept");
        seconds(1);
        List<Host> lost = followers(0);
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        long lostMillis = trueMillis();
        ids.forEach(_ -> cluster.add(Member.Role.ANY));
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover(ids);

        assertThat(rescuer.rebuilt.stream().mapToLong(Loss::sinceMillis).max().orElseThrow())
                .as("the start of the period in doubt")
                .isLessThanOrEqualTo(lostMillis);
    }

    private void sample(int count) {
        for (int i = 0; i < count; i++) {
            long before = timestamp();
            world.run(GAP_MILLIS * World.MILLI);
            long millis = trueMillis();
            world.run(GAP_MILLIS * World.MILLI);
            samples.add(new Sample(before, millis, timestamp()));
        }
    }

    private void assertAllAreFound() {
        for (Sample sample : samples) {
            assertThat(times.at(Instant.ofEpochMilli(sample.millis))).isBetween(sample.before, sample.after);
            assertThat(times.ago(Duration.ofMillis(trueMillis() - sample.millis)))
                    .isBetween(sample.before, sample.after);
            assertThat(times.of(sample.before).toEpochMilli()).isBetween(sample.millis - 2 * GAP_MILLIS, sample.millis);
        }
    }

    private long toldMillis() {
        return send(Request.newBuilder()
                        .setTimestamps(Request.Timestamps.newBuilder().setCount(1)))
                .getMillis();
    }

    private long trueMillis() {
        return Clock.trueMillis(world);
    }
}
