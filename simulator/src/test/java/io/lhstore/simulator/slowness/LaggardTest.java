package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LaggardScript;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that lags or hangs counts as away until it has caught up, and one that is late for a moment does not. */
class LaggardTest extends LaggardScript {
    private static final int GROUPS = BUCKETS + 2;

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void eachOtherNodeRestartsBesideASlowLink(int nodes, boolean cleanly) {
        start(nodes);
        Host far = cluster.host(3);
        limitLinksTo(far, SLOW_BYTES_PER_SECOND);
        writeFor(50);
        long benched = status().benched();

        for (Host other : othersThan(far)) {
            if (cleanly) {
                stop(other);
            } else {
                other.kill();
            }
            other.start();
            assertEveryBucketServesWithin(5);
            seconds(2);
        }

        assertThat(status().benched()).isEqualTo(benched);
        limitLinksTo(far, FAST_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 10", "5, 1", "5, 10"})
    void anotherRestartsBesideANodeThatReturnsFarBehind(int nodes, int secondsLater) {
        settings = settings.with(Setting.REPAIR_MILLIS, 600_000);
        start(nodes);
        Host far = bench(cluster.host(3));
        writeFor(50);
        limitLinksTo(far, SLOW_BYTES_PER_SECOND);
        far.start();
        seconds(secondsLater);

        restart(List.of(followers(Groups.ORACLE).stream()
                .filter(host -> !host.equals(far))
                .findFirst()
                .orElseThrow()));

        assertEveryBucketServesWithin(5);
        limitLinksTo(far, FAST_BYTES_PER_SECOND);
    }

    /** It is soon current in the oracle's small group, but requests would queue behind what its buckets send it. */
    @Test
    void theOracleIsNotHandedBackToANodeThatReturnsFarBehind() {
        // As in a real cluster, a bucket is larger than a batch.
        settings = settings.with(Setting.REPAIR_MILLIS, 1000).with(Setting.BATCH_BYTES, 10_000);
        start(5, BUCKETS);
        cluster.wires.keepOrder();
        Host far = leader(Groups.ORACLE);
        far.kill();
        writeFor(20);
        limitLinksTo(far, SLOW_BYTES_PER_SECOND);
        far.start();

        boolean leads = world.runUntil(() -> cluster.leader(Groups.ORACLE).equals(Optional.of(far)), 8 * SECOND);
        limitLinksTo(far, FAST_BYTES_PER_SECOND);

        assertThat(leads).as("it leads the oracle").isFalse();
        eventually("it has the oracle back", () -> cluster.leader(Groups.ORACLE).equals(Optional.of(far)));
    }

    /** As behind a link on which one value takes seconds: acknowledgements wait behind one, and votes come between two. */
    @KnownIssue("its bucket serves")
    void aLeaderThatHearsNoAcknowledgementsLeavesItsBucketToTheOthers() {
        controlNodes = 3;
        start(3);
        Hold<RaftMessage> answers = hold(
                        RaftMessage.class,
                        message -> message.getGroup() == 0 && message.getKind() == RaftMessage.Kind.APPENDED)
                .to(leader(0).port());
        CompletableFuture<Long> write = write(client(), "later", everyBucket[0]);
        boolean serves = world.runUntil(write::isDone, 15 * SECOND);
        answers.release();
        await(write);

        assertThat(serves).as("its bucket serves").isTrue();
    }

    @Test
    void oneBenchLastsFromANodesDeathUntilItHasCaughtUp() {
        start(3);
        Host far = bench(cluster.host(3));
        writeFor(20);
        limitLinksTo(far, SLOW_BYTES_PER_SECOND);
        far.start();

        writeFor(10);
        assertThat(status().benched()).isEqualTo(GROUPS);
        seconds(60);
        awaitRest();

        assertThat(counter("benches")).isEqualTo(GROUPS);
    }

    /** A beat that leaves with other messages waits for no tick, and may be back within the one that times it. */
    @ParameterizedTest
    @CsvSource({"10, 100, 500", "25, 50, 50"})
    void aBenchEndsOnABusyLinkThatIsQuickerThanATick(int tickMillis, int heartbeatMillis, int reportMillis) {
        settings = settings.with(Setting.TICK_MILLIS, tickMillis)
                .with(Setting.HEARTBEAT_MILLIS, heartbeatMillis)
                .with(Setting.REPORT_MILLIS, reportMillis);
        start(3);
        Host back = bench(cluster.host(3));
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getKind() == RaftMessage.Kind.APPEND)
                .to(back.port());
        back.start();
        world.after(SECOND, entries::release);

        for (long end = world.now() + 3 * SECOND; world.now() < end; ) {
            await(write(someone, "busy", everyBucket));
        }

        assertThat(status().benched()).isZero();
    }

    /** Its beats are punctual, so only what it owes gives it away. */
    @Test
    void anotherRestartsBesideADiskThatCannotKeepUp() {
        settings = settings.with(Setting.BACKLOG_BYTES, 40_000);
        start(3);
        Runnable repair = cluster.host(3).slowLog(SECOND);
        writeFor(50);
        long benches = counter("benches");
        writeFor(20);
        assertThat(counter("benches")).as("benches that began anew").isEqualTo(benches);

        restart(List.of(cluster.host(2)));

        assertEveryBucketServesWithin(10);
        repair.run();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void anotherRestartsFourSecondsAfterALogHung(int nodes) {
        start(nodes);
        Host hung = leader(Groups.CONTROL);
        hung.hang(List.of(Lane.LOG));
        var _ = write(someone, "meets the hang", everyBucket);
        seconds(4);

        restart(List.of(othersThan(hung).getFirst()));

        assertEveryBucketServesWithin(5);
        hung.hang(List.of());
        seconds(1);
        assertThat(status().benched()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void anotherRestartsBesideRowsThatHang(int nodes) {
        settings = settings.with(Setting.BACKLOG_BYTES, 200_000);
        start(nodes);
        Host hung = cluster.host(3);
        hung.hang(List.of(Lane.WRITE));
        writeFor(8);

        restart(List.of(cluster.host(2)));

        assertEveryBucketServesWithin(5);
        hung.hang(List.of());
    }

    /** The first time it is benched for the snapshots, and the second time for its death. */
    @ParameterizedTest
    @CsvSource({"1, 9", "5, 1"})
    void anotherRestartsBesideANodeThatWaitsForSnapshots(int secondsDown, int secondsUp) {
        settings = settings.with(Setting.TAIL_BYTES, 0).with(Setting.TAIL_DISK_BYTES, 0);
        start(3);
        Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        cluster.host(3).kill();
        writeFor(secondsDown);
        cluster.host(3).start();
        seconds(secondsUp);

        restart(List.of(cluster.host(2)));

        assertEveryBucketServesWithin(5);
        copies.stopCatching();
    }

    @Test
    void fiveReplicasBenchALaggardOnlyBesideADeadNode() {
        replicas = 5;
        start(5);
        limitLinksTo(cluster.host(3), SLOW_BYTES_PER_SECOND);
        writeFor(30);
        assertThat(counter("benches")).isZero();
        cluster.host(5).kill();
        writeFor(8);

        restart(List.of(cluster.host(2)));

        assertEveryBucketServesWithin(5);
        cluster.host(5).start();
        limitLinksTo(cluster.host(3), FAST_BYTES_PER_SECOND);
    }

    @Test
    void anOldDiskBesideALaggardLosesNothing() {
        start(3);
        Disk old = cluster.host(2).disk().copy();
        limitLinksTo(cluster.host(3), SLOW_BYTES_PER_SECOND);
        writeFor(30);
        await(write(someone, "newest", everyBucket));
        cluster.host(1).crash();
        cluster.host(2).crash();
        cluster.host(2).replaceDisk(old);
        cluster.host(2).start();
        limitLinksTo(cluster.host(3), FAST_BYTES_PER_SECOND);
        seconds(20);

        cluster.host(1).start();
        trustBesideEmptied(cluster.host(1)::equals);

        assertThat(everyBucket).allMatch(key -> get(key).equals("newest"));
    }

    @Test
    void aNodeThatIsLateForAMomentIsNotBenched() {
        start(3);
        Host late = cluster.host(3);

        Runnable resume = late.pause();
        writeFor(10);
        resume.run();
        writeFor(10);

        late.hang(List.of(Lane.LOG));
        world.after(2500 * MILLI, () -> late.hang(List.of()));
        writeFor(10);

        limitLinksTo(late, SLOW_BYTES_PER_SECOND);
        writeFor(3);
        limitLinksTo(late, FAST_BYTES_PER_SECOND);
        writeFor(10);

        assertThat(counter("benches")).isZero();
    }

    @Test
    void aFarNodeWithASlowDiskThatKeepsUpIsNotBenched() {
        start(3);
        List<Runnable> repairs = List.of(
                cluster.wires.delay(cluster.host(3).port(), SECOND, 1),
                cluster.host(3).slowLog(500 * MILLI));

        writeFor(40);

        assertThat(counter("benches")).isZero();
        repairs.forEach(Runnable::run);
    }

    @Test
    void oneOfThePairDiesSoonAfterANodeHasReturnedOverAFastLink() {
        start(3);
        Host returning = bench(cluster.host(3));
        writeFor(30);
        returning.start();
        writeFor(1);

        cluster.host(2).kill();

        assertEveryBucketServesWithin(5);
        cluster.host(2).start();
    }

    private List<Host> othersThan(Host host) {
        return cluster.hosts().stream().filter(other -> !other.equals(host)).toList();
    }
}
