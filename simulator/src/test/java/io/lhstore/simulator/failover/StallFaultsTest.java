package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Slowness;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stalls that random runs found. */
class StallFaultsTest extends Script {
    /** So many fall silent at once that the leader blames its own link, and suspects none of them. */
    @Test
    void aMachineThatDiesDuringACleanStopHoldsUpNoMove() {
        controlNodes = 3;
        start(4, 1);
        Host leader = leader(0);
        Host dying = followers(0).getLast();
        cluster.wires.tap((_, _, frame) -> frame.toBuilder().clearSilent().build());
        boolean[] told = {false};
        cluster.wires.tap((_, to, frame) -> {
            told[0] |= frame.getLeaving() && to.equals(leader.port());
            return frame;
        });
        Hold<RaftMessage> beats = hold(RaftMessage.class, message -> message.getKind() == RaftMessage.Kind.BEAT)
                .to(leader.port());
        world.run(150 * MILLI);
        dying.terminate();
        until("it says that it leaves", () -> told[0]);
        world.run(2 * MILLI);
        dying.destroy();
        seconds(8);
        beats.stopCatching();
        drain(dying);

        eventually("the bucket has left it", () -> !cluster.layout.replicas(0).contains(id(dying)));
    }

    /** Each donor's answer waits for its log. */
    @Test
    void aLeaderIsMendedFromSlowDisks() {
        controlNodes = 3;
        start(3, 1);
        IntStream.range(0, 10).forEach(row -> put("row" + row + "/", "kept"));
        Host damaged = leader(0);
        List<Runnable> speedUps =
                followers(0).stream().map(host -> host.slowLog(4 * SECOND)).toList();
        seconds(30);
        Span all = Span.of(Range.ALL);
        damaged.disk().rows().rot(all, 1);
        damaged.disk().rows().scrub();

        for (int second = 0; second < 300 && damaged.disk().rows().isDamagedIn(all); second++) {
            var _ = write(someone, "more", "busy" + second + "/");
            seconds(1);
        }
        boolean isDamaged = damaged.disk().rows().isDamagedIn(all);
        speedUps.forEach(Runnable::run);
        assertThat(isDamaged).isFalse();
    }

    @Test
    void aBusyBucketDoesNotKeepAnotherOffACongestedDisk() {
        int buckets = 8;
        controlNodes = 3;
        settings = settings.with(Setting.BACKLOG_BYTES, 1024);
        start(3, buckets);
        Host leader = leader(0);
        Host congested = followers(0).getLast();
        int busy = IntStream.range(1, buckets)
                .filter(bucket -> leader(bucket).equals(leader))
                .findFirst()
                .orElseThrow();
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0);
        // Bucket 0 needs that disk, and its entries always come just after a large one.
        cluster.wires.tap((from, to, frame) -> {
            if (!to.equals(congested.port())
                    || frame.getRaftList().stream().allMatch(message -> message.getSerializedSize() < 3000)) {
                return frame;
            }
            Frame.Builder both = frame.toBuilder();
            entries.caught.stream()
                    .filter(each -> each.from().equals(from) && each.to().equals(to))
                    .forEach(each -> both.addRaft(each.message()));
            entries.caught.clear();
            return both.build();
        });
        CompletableFuture<Long> commit = write(client(), "v", keyIn(0, buckets, "k"));
        while (!commit.isDone()) {
            put(keyIn(busy, buckets, "k"), world.now() + "v".repeat(3000));
            world.run(100 * MILLI);
        }
        entries.release();

        assertThat(commit).isCompleted();
    }

    /** The fences of idle buckets are enough to keep so small a backlog full. */
    @KnownIssue("the moves under way")
    void leadersComeToRestBesideCongestedDisks() {
        int buckets = 512;
        retentionMillis = 0;
        settings = settings.with(Setting.BACKLOG_BYTES, 1024)
                .with(Setting.FENCE_MILLIS, 300)
                .with(Setting.MOVE_PATIENCE_MILLIS, 7000);
        start(3, buckets);
        cluster.add(Member.Role.ANY);
        List<Runnable> speedUps =
                cluster.hosts().stream().map(host -> host.slowLog(70 * MILLI)).toList();
        seconds(120);
        long moving = IntStream.range(0, buckets)
                .filter(bucket -> cluster.layout.placement(bucket).getTargetCount() > 0)
                .count();
        speedUps.forEach(Runnable::run);

        assertThat(moving).as("the moves under way").isZero();
    }

    @ParameterizedTest
    @CsvSource({"1712,853,2", "745,229,1"})
    void smallBucketsShareTheSyncsOfASlowDisk(int syncMillis, int roundTripMillis, int atOnce) {
        settings = settings.with(Setting.SNAPSHOTS_AT_ONCE, atOnce);
        assertThat(leaderlessBeside(new Slowness(syncMillis, roundTripMillis, 1), 32))
                .isEmpty();
    }

    @KnownIssue("the groups without a leader")
    void soDoOverAHundred() {
        assertThat(leaderlessBeside(new Slowness(1712, 853, 1), 128))
                .as("the groups without a leader")
                .isEmpty();
    }

    /** Five minutes after a power loss. Every replica is needed, and the slow one needs a snapshot of each bucket. */
    private Collection<Integer> leaderlessBeside(Slowness slowness, int buckets) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 2000);
        start(3, buckets);
        cluster.host(1).crash();
        for (int round = 0; round < 3; round++) {
            IntStream.range(0, buckets).forEach(bucket -> put(keyIn(bucket, buckets, "k"), "at " + world.now()));
        }
        cluster.running().forEach(Host::crash);
        Runnable speedUp = slowness.afflict(cluster);
        cluster.hosts().forEach(Host::start);
        for (int second = 0; second < 300 && !new Health(cluster).leaderless().isEmpty(); second += 5) {
            seconds(5);
        }
        Collection<Integer> leaderless = new Health(cluster).leaderless();
        speedUp.run();
        return leaderless;
    }
}
