package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A leader that was deposed goes on answering under its lease, and must never miss a commit. */
@Tag("quick")
class LeaseFaultsTest extends Script {
    /** After a split, it is the child's. */
    private static final String KEY = keyIn(1, 2, "k");

    private Host stale;
    private Runnable resume;
    private Runnable reconnect;

    /** Leases so long that none runs out by itself. */
    @BeforeEach
    void configure() {
        controlNodes = 3;
        settings = settings.with(Setting.LEASE_MILLIS, 60_000).with(Setting.CEILING_MILLIS, 200_000);
    }

    private void startWithLease() {
        start(3, 1);
        put(KEY, "old");
        lease();
    }

    private void lease() {
        eventually("reads are leased", () -> get(KEY).equals("old") && counter("leased_reads") > 0);
    }

    /** The leader is paused, so it will not notice that it has a successor. */
    private void depose() {
        stale = leader(0);
        resume = stale.pause();
        Wires.Cut in = cluster.wires.cut(followerPorts(), List.of(stale.port()), false);
        Wires.Cut out = cluster.wires.cut(List.of(stale.port()), followerPorts(), false);
        reconnect = () -> {
            in.repair();
            out.repair();
        };
        eventually("another leads", () -> !leader(0).equals(stale));
    }

    private List<Port> followerPorts() {
        return followers(0).stream().map(Host::port).toList();
    }

    /** As a client does that takes its commit timestamp after the prewrite, and so checks it against nothing. */
    private void commitLate(int bucket, long start) {
        Host leader = leader(bucket);
        assertThat(await(ask(leader, prewrite(KEY, start, KEY, "new"))).getCode())
                .isEqualTo(Code.OK);
        assertThat(await(ask(leader, commit(KEY, start, timestamp()))).getCode())
                .isEqualTo(Code.OK);
    }

    private void assertThatTheStaleLeaderMissesNothing() {
        CompletableFuture<Response> answer = ask(stale, getAt(KEY, timestamp()));
        resume.run();
        assertValueOrRetry(await(answer), "new");
        reconnect.run();
    }

    @Test
    void aSuccessorLetsNothingCommitWithinTheLease() {
        startWithLease();
        for (int i = 0; i < 50; i++) {
            get(KEY);
            world.run(100 * MILLI);
        }
        depose();
        CompletableFuture<Response> leased = ask(stale, getAt(KEY, timestamp()));
        resume.run();
        assertThat(await(leased).getValue().toStringUtf8()).isEqualTo("old");
        resume = stale.pause();

        long began = world.now();
        commitLate(0, timestamp());
        assertThat(world.now() - began).as("the oracle steps past the lease").isLessThan(20 * MILLI);
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void anOracleThatHasSteppedEnoughLetsTheLeaseRunOut() {
        settings = settings.with(Setting.LEASE_MILLIS, 4000).with(Setting.CEILING_MILLIS, 3000);
        startWithLease();
        depose();
        long began = world.now();
        long start = timestamp();
        eventually(
                "the prewrite is acknowledged",
                () -> await(ask(leader(0), prewrite(KEY, start, KEY, "new"))).getCode() == Code.OK);
        assertThat(world.now() - began).isBetween(SECOND / 2, 2 * SECOND);
        commitLate(0, start);
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aPrewriteOfAnInheritedLockWaitsLikeAnyOther() {
        startWithLease();
        long start = timestamp();
        Hold<RaftMessage> acknowledgements = hold(RaftMessage.class, message -> message.getKind() == Kind.APPENDED)
                .to(leader(0).port());
        var _ = ask(leader(0), prewrite(KEY, start, KEY, "new"));
        world.run(250 * MILLI);
        depose();
        acknowledgements.stopCatching();
        assertThat(leader(0).inspect().getLockCount()).isEqualTo(1);

        commitLate(0, start);
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aLeaseThatIsNotInTheLogIsNotUsed() {
        start(3, 1);
        put(KEY, "old");
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getEntriesCount() > 0)
                .from(leader(0).port());
        for (int i = 0; i < 5; i++) {
            get(KEY);
            world.run(50 * MILLI);
        }
        depose();
        entries.stopCatching();
        commitLate(0, timestamp());
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aRoundRenewsTheLeaseOnlyFromATimestampThatWasKnownBeforeIt() {
        startWithLease();
        Hold<RaftMessage> confirmations = hold(RaftMessage.class, message -> message.getKind() == Kind.CONFIRMED)
                .to(leader(0).port());
        until("a follower confirms", confirmations::hasCaught);
        depose();
        commitLate(0, timestamp());

        resume.run();
        world.run(200 * MILLI);
        confirmations.release();
        world.run(MILLI);
        resume = stale.pause();
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aReadOfTheFutureDoesNotLengthenTheLease() {
        startWithLease();
        await(ask(leader(0), getAt("other/", timestamp() + Timestamps.ofMillis(3_600_000))));
        world.run(200 * MILLI);
        depose();
        commitLate(0, timestamp());
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aSuccessorThatSplitsBeforeItsWaitIsOverLeavesTheWaitToTheChild() {
        start(3, 1);
        put(KEY, "old");
        Hold<PeerMessage> order =
                hold(PeerMessage.class, message -> message.getDirective().hasTable());
        for (int i = 0; i < 12; i++) {
            put("filler" + i + "/", ".".repeat(10_000));
        }
        eventually("a split is ordered", () -> cluster.layout.placement(0).getSplit());
        lease();
        depose();
        order.stopCatching();
        commitLate(1, timestamp());
        assertThatTheStaleLeaderMissesNothing();
    }

    @Test
    void aSplitCostsNoWait() {
        startWithLease();
        growTo(2);
        put(KEY, "new");
        put(keyIn(0, 2, "k"), "new");
        assertThat(counter("lease_waits")).isZero();
    }

    @Test
    void aReplicaThatRestartedFromACheckpointRemembersTheLease() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 500);
        startWithLease();
        for (int i = 0; i < 20; i++) {
            put("other/", ".".repeat(500));
            world.run(100 * MILLI);
        }
        for (Host follower : followers(0)) {
            follower.crash();
            follower.start();
            awaitRest();
        }
        get(KEY);
        world.run(200 * MILLI);
        depose();
        commitLate(0, timestamp());
        assertThatTheStaleLeaderMissesNothing();
    }
}
