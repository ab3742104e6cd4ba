package io.lhstore.simulator.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import io.lhstore.client.Times;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Loss;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesIfThePowerGoesJustAfterTimestampsHaveJumped(boolean forARestore) {
        sample(5);
        Request.Builder jump = Request.newBuilder();
        if (forARestore) {
            jump.getAdminBuilder().setAdvanceOracle(timestamp() + Timestamps.ofMillis(HOUR));
        } else {
            jump.getTimestampsBuilder().setCount(1).setAbove(timestamp() + Timestamps.ofMillis(900));
        }
        send(jump);
        long commit = await(write(someone, "acknowledged", "k/"));
        cluster.hosts().forEach(Host::crash);
        Instant later = Instant.ofEpochMilli(trueMillis() + 500);
        seconds(5);
        cluster.hosts().forEach(Host::start);

        assertThat(times.at(later)).isGreaterThan(commit);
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

    @ParameterizedTest
    @ValueSource(longs = {-20_000, HOUR})
    void aNodeThatStartsWithAWrongClockLearnsTheTimeFromTheOnlyOther(long error) {
        sample(250);
        Host down = followers(Groups.ORACLE).getFirst();
        Host wrong = leader(Groups.ORACLE);
        down.terminate();
        restartUntilItLeads(wrong, error, List.of(wrong));
        sample(20);
        assertThat(toldMillis()).isCloseTo(trueMillis(), within(GAP_MILLIS));
        wrong.clock().correctWall();
        down.start();
        sample(20);

        assertAllAreFound();
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, HOUR})
    void ifTwoStartWithDifferentClocksOnlyThatPeriodIsRefused(long error) {
        sample(250);
        seconds(3);
        Host down = followers(Groups.ORACLE).getFirst();
        Host wrong = leader(Groups.ORACLE);
        down.terminate();
        restartUntilItLeads(
                wrong, error, List.of(wrong, followers(Groups.ORACLE).getLast()));
        seconds(4);
        Instant disputed = Instant.ofEpochMilli(trueMillis());
        assertThat(times.toRecord(timestamp())).isZero();
        assertThatThrownBy(() -> times.ago(Duration.ofSeconds(8))).hasMessageContaining("wrong clock");
        wrong.clock().correctWall();
        down.start();
        seconds(2);
        sample(20);

        assertAllAreFound();
        assertThatThrownBy(() -> times.at(disputed)).hasMessageContaining("wrong clock");
    }

    @Test
    void noLeaseGoesByTheTimeIfTwoStartWithDifferentClocks() {
        Host down = followers(Groups.ORACLE).getFirst();
        Host wrong = leader(Groups.ORACLE);
        down.terminate();
        restartUntilItLeads(wrong, HOUR, List.of(wrong, followers(Groups.ORACLE).getLast()));
        seconds(4);
        Throwable refusal = catchThrowable(times::now);
        down.start();
        seconds(2);
        long error = toldMillis() - trueMillis();
        Throwable later = catchThrowable(times::now);
        wrong.clock().correctWall();

        assertThat(refusal).isInstanceOf(UnavailableException.class).hasMessageContaining("clocks differ");
        assertThat(later).isNull();
        assertThat(Math.abs(error)).as("the time that leases go by").isLessThanOrEqualTo(250);
    }

    @Test
    void theOraclesOwnClockMovesTheTimeByAQuarterOfASecondAtMost() {
        Host oracle = leader(Groups.ORACLE);
        long largest = 0;
        for (long jump = -1000; jump <= 1000; jump += 5) {
            oracle.clock().shiftWall(jump);
            world.run(500 * World.MILLI);
            largest = Math.max(largest, Math.abs(toldMillis() - trueMillis()));
            oracle.clock().correctWall();
        }

        // A worker's own clock may add 200 ms.
        assertThat(largest).as("the largest error of the time").isLessThanOrEqualTo(50);
    }

    @Test
    void aTimeThatAllClocksShowedTwiceIsRefused() {
        seconds(5);
        Instant twice = Instant.ofEpochMilli(trueMillis() + 2000);
        seconds(6);
        sample(20);
        long error = twice.toEpochMilli() - 2000 - trueMillis();
        cluster.hosts().forEach(host -> host.clock().shiftWall(error));
        seconds(4);
        cluster.hosts().forEach(host -> host.clock().correctWall());
        seconds(1);
        sample(5);

        assertAllAreFound();
        assertThatThrownBy(() -> times.at(twice)).hasMessageContaining("wrong clock");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -HOUR})
    void beatsThatWaitedThroughAPauseDoNotSetTheTimeBack(long error) {
        Host oracle = leader(Groups.ORACLE);
        List<Host> others = followers(Groups.ORACLE);
        seconds(1);
        oracle.clock().shiftWall(error);
        seconds(1);
        Runnable first = oracle.pause();
        world.run(150 * World.MILLI);
        List<Runnable> rest = others.stream().map(Host::pause).toList();
        seconds(6);
        first.run();
        for (int i = 0; i < 10; i++) {
            world.run(30 * World.MILLI);
            assertThat(oracle.inspect().getMillis()).isCloseTo(trueMillis(), within(GAP_MILLIS));
        }
        rest.forEach(Runnable::run);
        oracle.clock().correctWall();
    }

    @Test
    void aTimeJustAheadOfTheLastTickIsWaitedFor() {
        Times slowly = new Times(request -> {
            world.run(20 * World.MILLI);
            return send(request);
        });
        long before = timestamp();

        assertThat(slowly.at(Instant.ofEpochMilli(trueMillis() + GAP_MILLIS))).isBetween(before, timestamp());
    }

    @Test
    void aRecoveryReportsTheTrueTimeThoughAllClocksWereAhead() {
        assertDoubtCoversALossWithFastClocks(HOUR, () -> {});
    }

    @Test
    void soItDoesThoughTheLossWasLongerAgoThanTheirError() {
        assertDoubtCoversALossWithFastClocks(30_000, () -> seconds(60));
    }

    @Test
    void soItDoesThoughTheyHaveBeenSetRight() {
        assertDoubtCoversALossWithFastClocks(HOUR, this::correctClocks);
    }

    @Test
    void soItDoesThoughBothAreTrue() {
        assertDoubtCoversALossWithFastClocks(30_000, () -> {
            correctClocks();
            seconds(60);
        });
    }

    @Test
    void andForATableThatWasWrittenByThoseClocks() {
        cluster.hosts().forEach(host -> host.clock().shiftWall(30_000));
        seconds(1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(2 * HOUR))));

        assertDoubtCoversALoss(() -> {
            assertThat(cluster.layout.writtenMillis()).isGreaterThan(trueMillis());
            correctClocks();
            seconds(60);
        });
    }

    @Test
    void soItDoesThoughTheSurvivorHasRestartedSince() {
        assertDoubtCoversALossWithFastClocks(HOUR, this::correctClocksAndRestart);
    }

    /** No time of day can be right here. */
    @Test
    void aTimestampCoversItThoughAllThreeAreTrue() {
        cluster.hosts().forEach(host -> host.clock().shiftWall(30_000));
        seconds(1);
        long kept = await(write(someone, "kept", "early/"));
        seconds(1);
        long lostFrom = timestamp();
        List<Loss> losses = loseFollowersAndRecover(() -> {
            correctClocksAndRestart();
            seconds(60);
        });

        assertThat(losses)
                .filteredOn(loss -> Groups.isBucket(loss.group()))
                .isNotEmpty()
                .allMatch(loss -> loss.since() <= lostFrom)
                .anyMatch(loss -> loss.since() >= kept - Timestamps.ofMillis(1000));
    }

    private void correctClocksAndRestart() {
        correctClocks();
        Host survivor = cluster.running().getFirst();
        survivor.crash();
        survivor.start();
    }

    private void correctClocks() {
        cluster.running().forEach(host -> host.clock().correctWall());
        seconds(20);
    }

    private void assertDoubtCoversALossWithFastClocks(long error, Runnable afterTheLoss) {
        cluster.hosts().forEach(host -> host.clock().shiftWall(error));
        seconds(1);
        assertDoubtCoversALoss(afterTheLoss);
    }

    private void assertDoubtCoversALoss(Runnable afterTheLoss) {
        put("early/", "kept");
        seconds(1);
        long lostMillis = trueMillis();

        assertThat(loseFollowersAndRecover(afterTheLoss).stream()
                        .mapToLong(Loss::sinceMillis)
                        .max()
                        .orElseThrow())
                .as("the start of the period in doubt")
                .isLessThanOrEqualTo(lostMillis);
    }

    private List<Loss> loseFollowersAndRecover(Runnable afterTheLoss) {
        List<Host> lost = followers(0);
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        afterTheLoss.run();
        ids.forEach(_ -> cluster.add(Member.Role.ANY));
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover(ids);
        return rescuer.rebuilt;
    }

    private void restartUntilItLeads(Host wrong, long error, List<Host> restarted) {
        // Until the third is benched, a node that restarts can't vote.
        seconds(8);
        wrong.clock().shiftWall(error);
        restarted.forEach(Host::crash);
        seconds(5);
        restarted.forEach(Host::start);
        timestamp();
        for (int tries = 0; !leader(Groups.ORACLE).equals(wrong); tries++) {
            assertThat(tries).isLessThan(50);
            seconds(2);
            Runnable repair = isolate(leader(Groups.ORACLE).port());
            world.run((3000 + 70L * tries) * World.MILLI);
            repair.run();
            timestamp();
        }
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
