package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepFaultsTest extends SweepScript {
    @Test
    void aDeletionCountsExactlyAndSparesWhatIsWrittenMeanwhile() {
        start(3, 6);
        List<String> keys = keys("site", 3000);
        store("old", keys);
        store("old", List.of("other/"));
        assertThat(end(submit(task(Action.DELETE).setDryRun(true)))
                        .getProgress()
                        .getKeys())
                .isEqualTo(3000);

        Hold<Request> starts =
                hold(Request.class, request -> request.getTimestamps().getCount() > 100);
        String rewritten = keys.stream()
                .filter(key -> !leaderOf(key).equals(leader(Groups.ORACLE)))
                .findFirst()
                .orElseThrow();
        ClusterJob job = submit(task(Action.DELETE));
        until("the nodes begin", starts::hasCaught);
        store("new", List.of(rewritten));
        starts.release();

        assertThat(end(job).getProgress().getKeys()).isEqualTo(2999);
        assertThat(values(keys)).containsOnly(ABSENT, "new").containsOnlyOnce("new");
        assertThat(values(List.of(rewritten, "other/"))).containsExactly("new", "old");
    }

    @Test
    void aDeletionTakesAKeyWhoseValueNoReplicaHas() {
        retentionMillis = 5000;
        start(3, 1);
        List<String> keys = keys("site", 30);
        store("old", keys);
        awaitRest();
        cluster.hosts().forEach(host -> host.disk().rows().rot(Span.of(Recorded.encode(keys.get(7))), 1));

        assertThat(end(submit(task(Action.DELETE))).getProgress().getKeys()).isEqualTo(30);
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void aNodeThatHasNotHeardOfTheStopCommitsNothingAfterIt() {
        controlNodes = 3;
        start(3, 1);
        List<String> keys = keys("site", 10);
        store("old", keys);
        long written = counter("prewrites");
        Host sweeper = leader(0);
        Hold<Request> commitTimestamp = hold(
                        Request.class,
                        request -> request.hasTimestamps()
                                && request.getTimestamps().getCount() < 100
                                && counter("prewrites") > written)
                .from(sweeper.port());
        ClusterJob job = submit(task(Action.DELETE));
        eventually("it holds its locks", () -> counter("prewrites") > written && locks() > 0);
        Hold<PeerMessage> news =
                hold(PeerMessage.class, PeerMessage::hasDirective).to(sweeper.port());

        order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));
        assertThat(reach(job, now -> now.getState() != State.RUNNING).getState())
                .isEqualTo(State.ABANDONED);
        commitTimestamp.release();
        seconds(3);
        news.release();

        assertThat(values(keys)).containsOnly("old");
    }

    /** A deposed leader that never hears of the stop may commit at any timestamp within the lease. */
    @Test
    void aStoppedSweepEndsOnlyOnceItsLeaseIsOver() {
        start(3, 1);
        store("old", keys("site", 10));
        holdStarts();
        ClusterJob job = submit(task(Action.DELETE));
        long lease =
                reach(job, now -> now.getSweep().getLease() != 0).getSweep().getLease();

        order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));
        reach(job, now -> now.getState() == State.ABANDONED);

        assertThat(timestamp()).isGreaterThan(lease);
    }

    @Test
    void aRewindKeepsItsHistoryThroughACrashOfAllNodes() {
        retentionMillis = 3000;
        start(3, 3);
        List<String> keys = keys("site", 30);
        store("good", keys.subList(0, 20));
        long before = timestamp();
        store("bad", keys.subList(10, 30));
        Hold<Request> starts =
                hold(Request.class, request -> request.getTimestamps().getCount() > 100);
        ClusterJob job = submit(task(Action.REWIND).setTo(before));
        seconds(30);
        assertThat(reach(job, _ -> true).getState()).isEqualTo(State.RUNNING);
        starts.stopCatching();
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);

        end(job);
        assertThat(values(keys.subList(0, 20))).containsOnly("good");
        assertThat(values(keys.subList(20, 30))).containsOnly(ABSENT);
        eventually("the history goes", () -> cluster.layout.fence() > before);
        assertThatThrownBy(() -> submit(task(Action.REWIND).setTo(before)))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("too old");
    }

    @Test
    void oneClockThatJumpsAheadExpiresNothing() {
        assertKeysExpireOnTimeAcross(() -> {
            leader(Groups.ORACLE).clock().shiftWall(3_600_000);
            seconds(1);
            return timestamp();
        });
    }

    @Test
    void timestampsThatJumpAheadExpireNothing() {
        assertKeysExpireOnTimeAcross(() -> {
            long ahead = timestamp() + Timestamps.ofMillis(3_600_000);
            send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
            return ahead;
        });
    }

    /** @param jump gives a timestamp from after itself */
    private void assertKeysExpireOnTimeAcross(LongSupplier jump) {
        start(3, 3);
        List<String> keys = keys("site", 30);
        store("young", keys);
        ClusterJob rule = submit(task(Action.EXPIRE).setName("old").setAfterMillis(20_000));
        long jumped = jump.getAsLong();

        reach(
                rule,
                now -> now.getSweep().getTimestamp() > jumped && now.getSweep().getStage() == Stage.RESTING);
        assertThat(values(keys)).containsOnly("young");
        seconds(25);
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void oneClockThatIsBehindExpiresNothing() {
        start(3, 3);
        Host behind = leader(Groups.ORACLE);
        followers(Groups.ORACLE).forEach(host -> host.clock().shiftWall(3_600_000));
        seconds(1);
        List<String> keys = keys("site", 30);
        store("young", keys);
        behind.clock().shiftWall(3_600_000);
        seconds(1);

        reach(
                submit(task(Action.EXPIRE).setName("old").setAfterMillis(20_000)),
                now -> now.getSweep().getStage() == Stage.RESTING);
        assertThat(values(keys)).containsOnly("young");
        seconds(25);
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void oneClockThatIsCenturiesAheadExpiresNothing() {
        start(3, 3);
        Host broken = leader(Groups.ORACLE);
        broken.clock().shiftWall(200L * 365 * 86_400_000);
        seconds(120);
        List<String> keys = keys("site", 30);
        store("young", keys);
        broken.clock().correctWall();
        submit(task(Action.EXPIRE).setName("old").setAfterMillis(20_000));

        seconds(18);
        assertThat(values(keys)).containsOnly("young");
        seconds(8);
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void keysExpireWhileHalfOfTheMembersAreDown() {
        controlNodes = 3;
        relays = 6;
        start(3, 3);
        submit(task(Action.EXPIRE).setName("old").setAfterMillis(5000));
        List<Host> down = cluster.running().stream().skip(6).toList();
        down.forEach(Host::crash);
        seconds(5);
        List<String> keys = keys("site", 30);
        store("young", keys);

        seconds(12);
        assertThat(values(keys)).containsOnly(ABSENT);
        down.forEach(Host::start);
    }

    @Test
    void aCombinersQueuesAreSweptOnlyByName() {
        start(3, 3);
        List<String> keys = List.of("com.example/", "combiner:counts:0/" + "r".repeat(24));
        store("old", keys);

        end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("com"))));
        assertThat(values(keys)).containsExactly(ABSENT, "old");
        end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("combiner:counts:"))));
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void aBucketWithoutAQuorumHoldsUpNeitherTheOthersNorItsRecovery() {
        controlNodes = 3;
        start(7, 7);
        List<String> keys = keys("site", 200);
        store("old", keys);
        seconds(3);
        List<Host> lost = followers(0);
        List<Integer> lostIds = lost.stream().map(this::id).toList();
        List<String> served = keys.stream()
                .filter(key -> !cluster.layout.replicas(bucketOf(key)).containsAll(lostIds))
                .toList();
        lost.forEach(Host::destroy);

        ClusterJob count = submit(task(Action.DELETE).setDryRun(true));
        ClusterJob job = submit(task(Action.DELETE));
        seconds(10);
        assertThat(values(served)).isNotEmpty().containsOnly(ABSENT);
        assertThat(reach(job, _ -> true).getState()).isEqualTo(State.RUNNING);

        new Rescuer(cluster).recover(lostIds);
        assertThat(end(job).getRound()).as("it has started over").isGreaterThan(job.getRound());
        end(count);
        assertThat(values(keys)).containsOnly(ABSENT);
    }

    @Test
    void aRewindDuringWhichABucketIsRebuiltLeavesNoMixture() {
        controlNodes = 3;
        start(7, 7);
        List<String> keys = keys("site", 200);
        store("good", keys);
        long before = timestamp();
        store("bad", keys);
        seconds(3);
        List<Host> lost = followers(0);
        List<Integer> lostIds = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        ClusterJob job = submit(task(Action.REWIND).setTo(before));
        seconds(10);
        new Rescuer(cluster).recover(lostIds);
        end(job);

        assertThat(values(keys)).containsOnly("good");
    }

    @Test
    void keysExpireBesideABucketWithoutAQuorumAndTheLocksOfItsTransactions() {
        controlNodes = 3;
        start(7, 7);
        seconds(3);
        List<Host> lost = followers(0);
        List<Integer> lostIds = lost.stream().map(this::id).toList();
        List<String> served = keys("site", 200).stream()
                .filter(key -> !cluster.layout.replicas(bucketOf(key)).containsAll(lostIds))
                .toList();
        long start = timestamp();
        String primary = keyIn(0, 7, "primary");
        send(prewrite(primary, start, primary, "stuck"));
        lost.forEach(Host::crash);
        seconds(3);
        IntStream.range(1, 7)
                .filter(bucket -> !cluster.layout.replicas(bucket).containsAll(lostIds))
                .forEach(bucket -> send(prewrite(keyIn(bucket, 7, "site-locked"), start, primary, "stuck")));
        submit(task(Action.EXPIRE).setName("old").setAfterMillis(5000));
        seconds(3);

        for (int round = 0; round < 2; round++) {
            store("young", served);
            seconds(3);
            assertThat(values(served)).containsOnly("young");
            seconds(round == 0 ? 45 : 8);
            assertThat(values(served)).containsOnly(ABSENT);
        }
        lost.forEach(Host::start);
    }
}
