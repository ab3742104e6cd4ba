package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.lhstore.checker.History;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby's bucket has lost its majority, and its survivor lacks the last transaction. The control group works. */
class EarlyPromotionTest extends Script {
    private static final int BUCKETS = 8;

    private Cluster standby;
    private Sites sites;
    private List<Integer> lost;
    private List<String> keys;
    private long commit;
    private Runnable beforeTheLoss = () -> {};

    private void follow() {
        start(3, 2);
        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 8).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().setInitialBuckets(BUCKETS));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, 40 * World.MILLI);
        lost = List.copyOf(standby.layout.replicas(0).subList(0, 2));
        int sound = IntStream.range(0, BUCKETS)
                .filter(bucket -> standby.layout.replicas(bucket).stream()
                                .filter(standby.layout.replicas(0)::contains)
                                .count()
                        < 2)
                .findFirst()
                .orElseThrow();
        keys = List.of(keyIn(0, BUCKETS, "k"), keyIn(sound, BUCKETS, "k"));
        await(write(someone, "old", keys.getFirst(), keys.getLast()));
        sites.start();
        sites.awaitCaughtUp();
        seconds(1);
    }

    private Hold<RaftMessage> leaveTheSurvivorBehind() {
        return new Hold<>(standby.wires, RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getEntriesCount() > 0)
                .to(standby.host(standby.layout.replicas(0).get(2)).port());
    }

    private void loseABucket() {
        follow();
        Hold<RaftMessage> news = leaveTheSurvivorBehind();
        commit = await(write(someone, "new", keys.getFirst(), keys.getLast()));
        sites.awaitCaughtUp();
        beforeTheLoss.run();
        lost.forEach(id -> standby.host(id).destroy());
        news.stopCatching();
        seconds(10);
    }

    @ParameterizedTest(name = "a retention time of {0} ms")
    @ValueSource(longs = {10_000, 600_000})
    void aPromotionAfterTheRecoveryHasWholeTransactions(long retention) {
        retentionMillis = retention;
        loseABucket();
        new Rescuer(standby).recover(lost);
        sites.beginPromotion();

        assertThat(values()).containsOnly("old");
    }

    /** The recovery comes long after the retention time. */
    @Test
    void soHasOneBeforeIt() {
        retentionMillis = 10_000;
        loseABucketAndPromote();
        seconds(150);
        String trouble = sites.job().getTrouble();

        assertARecoveryLeavesWholeTransactions();
        assertThat(trouble).contains("lhstore recover");
    }

    @Test
    void andOneJustBeforeIt() {
        loseABucketAndPromote();

        assertARecoveryLeavesWholeTransactions();
    }

    @Test
    void aRecoveryWhileThePromotionSettlesRefusesHalfATransaction() {
        follow();
        List<Host> doomed = lost.stream().map(standby::host).toList();
        doomed.forEach(host -> host.hang(List.of(Lane.BULK)));
        sites.beginPromotion();
        eventually("it serves", () -> sites.job().getRestore().getStandby().getServing());
        Hold<RaftMessage> news = leaveTheSurvivorBehind();
        Client user = new Client(standby, new History(), "user", Options.DEFAULT);
        await(write(user, "new", keys.getFirst(), keys.getLast()));
        seconds(1);
        doomed.forEach(Host::destroy);
        news.stopCatching();
        seconds(10);
        assertThat(sites.job().getState()).isEqualTo(ClusterJob.State.RUNNING);

        Rescuer rescuer = new Rescuer(standby);
        rescuer.recover(lost);

        rescuer.showDoubts((_, doubts) -> assertThat(doubts)
                .extracting(doubt -> doubt.key().encoded(), KeyInDoubt::cause)
                .containsExactly(
                        tuple(Recorded.encode(keys.getFirst()), KeyInDoubt.Cause.STALE),
                        tuple(Recorded.encode(keys.getLast()), KeyInDoubt.Cause.TORN)));
        eventually("it is promoted", () -> sites.job().getState() == ClusterJob.State.DONE);
    }

    /** A command returns once the job is said to serve. */
    @Test
    void oneThatLacksABucketIsNeverSaidToServe() {
        beforeTheLoss = () -> {
            sites.cut = Request::hasTimestamps;
            seconds(2);
        };
        loseABucket();
        await(write(someone, "to be taken back", keys.getFirst(), keys.getLast()));
        sites.cut = _ -> false;
        seconds(10);
        promote();
        List<Integer> all = List.copyOf(standby.layout.replicas(0));
        standby.host(all.getLast()).destroy();
        seconds(10);
        Set<Boolean> served = new HashSet<>();
        standby.wires.tap((_, _, frame) -> {
            standby.layout
                    .jobs()
                    .forEach(job -> served.add(job.getRestore().getStandby().getServing()));
            return frame;
        });

        new Rescuer(standby).recover(all);

        eventually("it ends", () -> sites.job().getState() != ClusterJob.State.RUNNING);
        assertThat(sites.job().getState()).isEqualTo(ClusterJob.State.FAILED);
        assertThat(served).containsOnly(false);
    }

    private void loseABucketAndPromote() {
        loseABucket();
        promote();
    }

    private void promote() {
        sites.order(JobOrder.newBuilder().setRound(sites.job().getRound()).setPromote(true));
    }

    private void assertARecoveryLeavesWholeTransactions() {
        Rescuer rescuer = new Rescuer(standby);
        rescuer.recover(lost);
        assertThat(rescuer.rebuilt)
                .anyMatch(loss -> loss.group() == 0 && loss.sinceMillis() <= Timestamps.millis(commit));

        assertThat(values()).as("the keys of one transaction").containsOnly("old");
    }

    private List<String> values() {
        eventually("it is promoted", () -> sites.job().getState() == ClusterJob.State.DONE);
        seconds(1);
        Client reader = new Client(standby, new History(), "reader", Options.DEFAULT);
        return keys.stream().map(key -> await(read(reader, key))).toList();
    }
}
