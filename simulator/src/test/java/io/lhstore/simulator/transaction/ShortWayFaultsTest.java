package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.transaction.CoordinatorFaultsTest.commitOf;
import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.MemoryRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The short way for steps that succeed, and where it must give up. The coordinator is a relay, which leads nothing. */
class ShortWayFaultsTest extends Script {
    private static final int BUCKETS = 2;
    private static final String PRIMARY = keyIn(0, BUCKETS, "a");
    private static final String OTHER = keyIn(1, BUCKETS, "b");

    private Host coordinator;

    @BeforeEach
    void startWithLeases() {
        relays = 1;
        start(3, BUCKETS);
        coordinator = cluster.hosts().getLast();
        assertThat(coordinate(commitOf(timestamp(), "old", PRIMARY, OTHER)).getCode())
                .isEqualTo(Code.OK);
        values();
        seconds(1);
    }

    @Test
    void anUndisturbedTransactionTakesNoOtherWay() {
        List<Request> forwarded = new ArrayList<>();
        cluster.wires.tap((from, _, frame) -> {
            if (from.equals(coordinator.port())) {
                frame.getRequestsList().stream()
                        .filter(request -> !request.getKey().isEmpty())
                        .forEach(forwarded::add);
            }
            return frame;
        });
        long before = counter("short_steps");

        long start = untilReadAtOnce(PRIMARY, OTHER);
        long reads = counter("short_steps") - before;
        assertThat(coordinate(commitOf(start, "new", PRIMARY, OTHER)).getCode()).isEqualTo(Code.OK);
        seconds(1);

        assertThat(counter("short_steps") - before - reads).isEqualTo(4);
        assertThat(forwarded).isEmpty();
        assertThat(counter("short_orders_given_up")).isZero();
        assertThat(values()).containsOnly("new");
    }

    @Test
    void aReadThatFoundNoLockPushesTheCommitAboveIt() {
        Hold<Request> late = hold(Request.class, prewriteOf(OTHER));
        CompletableFuture<Response> commit = ask(coordinator, commitOf(timestamp(), "new", PRIMARY, OTHER));
        until("the prewrite is sent", late::hasCaught);
        world.run(10 * MILLI);

        long snapshot = LongStream.generate(this::timestamp)
                .filter(any -> MemoryRows.isCached(Recorded.encode(OTHER), any))
                .findFirst()
                .orElseThrow();
        long before = counter("short_steps");
        coordinate(CoordinatorFaultsTest.read(snapshot, OTHER));
        assertThat(counter("short_steps") - before).isOne();
        late.release();

        assertThat(await(commit).getTimestamp()).isGreaterThan(snapshot);
        assertThat(counter("short_orders_given_up")).isZero();
    }

    @Test
    void aCommitThatOnlyTheRowsRememberIsAConflict() {
        long start = timestamp();
        put(OTHER, "rival");
        seconds(2);

        Response answer = coordinate(commitOf(start, "new", PRIMARY, OTHER));

        assertThat(answer.getCode()).isEqualTo(Code.CONFLICT);
        assertThat(answer.getCoordinated().getRefused()).isOne();
        assertThat(values()).containsExactly("old", "rival");
    }

    @Test
    void aSlowCommitKeepsItsPrimaryAlive() {
        Hold<Request> late = hold(Request.class, prewriteOf(OTHER));
        Hold<Request> renewals = hold(Request.class, Request::hasRenew);
        CompletableFuture<Response> commit = ask(coordinator, commitOf(timestamp(), "new", PRIMARY, OTHER));

        world.run(400 * MILLI);

        assertThat(counter("short_orders_given_up")).isZero();
        assertThat(renewals.hasCaught()).isTrue();
        renewals.release();
        late.release();
        assertThat(await(commit).getCode()).isEqualTo(Code.OK);
    }

    @Test
    void aDecisionThatNoFollowerHasIsNotTold() {
        Host leader = leader(0);
        long start = timestamp();
        send(prewrite(PRIMARY, start, PRIMARY, "new"));
        long commit = timestamp();
        Hold<RaftMessage> appends =
                hold(RaftMessage.class, message -> message.getGroup() == 0).from(leader.port());

        CompletableFuture<Response> answer = ask(leader, commit(PRIMARY, start, commit));
        world.run(200 * MILLI);

        assertThat(answer).isNotDone();
        appends.release();
        assertThat(await(answer).getTimestamp()).isEqualTo(commit);
    }

    @Test
    void aDecisionInFlightIsToldBeforeItsBucketIsHandedOver() {
        Host leader = leader(0);
        long start = timestamp();
        send(prewrite(PRIMARY, start, PRIMARY, "new"));
        long commit = timestamp();
        Hold<RaftMessage> appends = hold(
                        RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0)
                .from(leader.port());
        Hold<RaftMessage> takeOver = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0 && message.getKind() == RaftMessage.Kind.TAKE_OVER);
        CompletableFuture<Response> answer = ask(leader, commit(PRIMARY, start, commit));
        until("it is proposed", appends::hasCaught);

        leader.leave();
        world.run(30 * MILLI);
        assertThat(answer).isNotDone();
        appends.release();
        until("the bucket is about to go", takeOver::hasCaught);
        world.run(10 * MILLI);

        assertThat(answer).isCompletedWithValueMatching(told -> told.getTimestamp() == commit);
        takeOver.release();
        leader.crash();
        leader.start();
    }

    @Test
    void aCommitGoesOnWhenItsLeaderDies() {
        Host dying = leader(1);
        Hold<RaftMessage> appends = hold(
                        RaftMessage.class, message -> message.getGroup() == 1 && message.getEntriesCount() > 0)
                .from(dying.port());
        CompletableFuture<Response> commit = ask(coordinator, commitOf(timestamp(), "new", PRIMARY, OTHER));
        until("its lock is proposed", appends::hasCaught);

        appends.stopCatching();
        dying.crash();

        assertThat(await(commit).getCode()).isEqualTo(Code.OK);
        assertThat(counter("short_orders_given_up")).isOne();
        assertThat(values()).containsOnly("new");
        dying.start();
    }

    @Test
    void malformedRecordsCountAsLost() {
        List<Frame> spoiled = new ArrayList<>();
        cluster.wires.tap((_, _, frame) -> {
            if (frame.getStepsCount() == 0 || spoiled.size() == 3) {
                return frame;
            }
            ByteString records = frame.getSteps(0);
            spoiled.add(frame.toBuilder()
                    .setSteps(0, records.substring(0, records.size() - 1))
                    .build());
            return spoiled.getLast();
        });

        assertThat(coordinate(commitOf(timestamp(), "new", PRIMARY, OTHER)).getCode())
                .isEqualTo(Code.OK);

        assertThat(spoiled).isNotEmpty();
        assertThat(values()).containsOnly("new");
    }

    /** Simulated rows answer from their cache only now and then. Returns the snapshot of the read that they did. */
    private long untilReadAtOnce(String... keys) {
        for (int tries = 0; tries < 100; tries++) {
            long before = counter("short_steps");
            long snapshot = coordinate(CoordinatorFaultsTest.read(0, keys)).getTimestamp();
            if (counter("short_steps") - before == keys.length) {
                return snapshot;
            }
        }
        throw new AssertionError("no read took the short way");
    }

    private Response coordinate(Request.Builder request) {
        return await(ask(coordinator, request));
    }

    private List<String> values() {
        return coordinate(CoordinatorFaultsTest.read(0, PRIMARY, OTHER)).getCoordinated().getFoundList().stream()
                .map(found -> found.getValue().toStringUtf8())
                .toList();
    }
}
