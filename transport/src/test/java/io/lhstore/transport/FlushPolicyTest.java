package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.FlushPolicy.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlushPolicyTest {
    private static final long TURN = 50_000;
    private static final long ROUND_TRIP = 1_000_000;
    private static final Frame ANSWER =
            Frame.newBuilder().addResponses(Response.newBuilder().setId(1)).build();

    private final List<Long> alarms = new ArrayList<>();
    private final List<Long> writes = new ArrayList<>();
    private long now;
    private double starved;
    private final FlushPolicy policy =
            new FlushPolicy(() -> now, () -> (long) (starved * now), after -> alarms.add(now + after));
    private final Link far = new Link(() -> writes.add(now), ROUND_TRIP);
    private final Link near = new Link(() -> writes.add(now), 0);

    @Test
    void aQuietThreadNeverWaits() {
        takeTurns(10_000, 4 * TURN);

        policy.queued(far, ANSWER);
        policy.queued(far, ANSWER);
        assertThat(writes).containsExactly(now, now);
    }

    @Test
    void theHeartbeatsOfSeveralLoopsShareAWriteAndDelayNothingElse() {
        Frame beat = Frame.newBuilder()
                .addRaft(RaftMessage.newBuilder().setUnhurried(true))
                .build();
        near.share();
        for (int loop = 0; loop < 3; loop++) {
            policy.queued(near, beat);
            policy.writeDue();
            now += TURN;
        }
        ringAlarm();
        assertThat(writes).containsExactly(FlushPolicy.UNHURRIED_NANOS);

        policy.queued(near, beat);
        policy.queued(
                near, beat.toBuilder().addRaft(RaftMessage.getDefaultInstance()).build());
        policy.writeDue();
        assertThat(writes).hasSize(2);
    }

    @Test
    void writesWithinAMachineNeverWait() {
        takeTurns(30_000, 0);
        policy.queued(near, ANSWER);
        policy.queued(near, ANSWER);
        assertThat(writes).containsExactly(now, now);
    }

    @Test
    void costlyPacketsAreSpacedUntilTheLoadEnds() {
        load(links(40, ROUND_TRIP), 4 * TURN);
        long first = now;
        for (int i = 0; i < 5; i++) {
            policy.queued(far, ANSWER);
            policy.writeDue();
            now += TURN;
        }
        assertThat(alarms).containsExactly(first + FlushPolicy.GAP_ROUND_TRIPS * ROUND_TRIP);
        ringAlarm();
        assertThat(writes).containsExactly(first, first + FlushPolicy.GAP_ROUND_TRIPS * ROUND_TRIP);
        takeTurns(500, ROUND_TRIP);
        assertThat(policy.pressure()).isZero();
    }

    @Test
    void aLinkWithSixteenTimesTheFramesIsWrittenToFourTimesAsOften() {
        List<Long> busyWrites = new ArrayList<>();
        List<Link> links = new ArrayList<>(links(40, ROUND_TRIP));
        links.add(far);
        links.addAll(Collections.nCopies(16, new Link(() -> busyWrites.add(now), ROUND_TRIP)));
        load(links, ROUND_TRIP / 2);
        writes.clear();
        busyWrites.clear();
        load(links, ROUND_TRIP / 2);
        assertThat(writes).hasSizeBetween(245, 255);
        assertThat(busyWrites).hasSizeBetween(990, 1010);
    }

    @Test
    void cheapPacketsAreSpacedOnlyWhileCoresAreShort() {
        List<Link> few = links(3, ROUND_TRIP);
        load(few, 4 * ROUND_TRIP / 5);
        assertThat(policy.pressure()).isZero();
        starved = 0.3;
        load(few, 4 * ROUND_TRIP / 5);
        assertThat(policy.pressure()).isBetween(0.1, 0.6);
    }

    @Test
    void turnsThatOutlastARoundTripAreSpacedToo() {
        List<Link> links = links(40, ROUND_TRIP);
        for (int turn = 0; turn < 1000; turn++) {
            policy.beginTurn(now);
            now += ROUND_TRIP + TURN;
            links.forEach(link -> policy.queued(link, ANSWER));
            policy.writeDue();
            policy.endTurn();
        }
        assertThat(policy.pressure()).isOne();
    }

    @Test
    void oneTransactionAtATimeNeverWaitsHoweverManyNodesItHas() {
        starved = 0.5;
        load(links(200, ROUND_TRIP), ROUND_TRIP + TURN);
        assertThat(policy.pressure()).isZero();
    }

    @Test
    void urgentFramesSkipTheGapUnlessAllAreUrgent() {
        load(links(40, ROUND_TRIP), 4 * TURN);
        policy.queued(far, ANSWER);
        policy.queued(far, ANSWER.toBuilder().setUrgent(true).build());
        Frame request = Frame.newBuilder()
                .addRequests(Request.newBuilder().setUrgent(true))
                .build();
        policy.queued(far, request);
        assertThat(writes).hasSize(3);
        Collections.nCopies(1000, request).forEach(frame -> policy.queued(far, frame));
        assertThat(writes).hasSizeLessThan(100);
    }

    @Test
    void moreLinksLengthenTheGapUpToALimit() {
        assertThat(gapAmong(40, 1)).isEqualTo(FlushPolicy.GAP_ROUND_TRIPS);
        assertThat(gapAmong(50, 2)).isBetween(6L, 8L);
        assertThat(gapAmong(400, 1)).isEqualTo(FlushPolicy.LONGEST_GAP_ROUND_TRIPS);
    }

    private long gapAmong(int count, int threads) {
        policy.oneOf(threads);
        load(
                Stream.concat(Stream.of(far), links(count - 1, ROUND_TRIP).stream())
                        .toList(),
                ROUND_TRIP / 2);
        return (writes.get(writes.size() - 2) - writes.get(writes.size() - 3)) / ROUND_TRIP;
    }

    private static List<Link> links(int count, long roundTrip) {
        return Stream.generate(() -> new Link(() -> {}, roundTrip)).limit(count).toList();
    }

    /** Gives each link a frame in every period, for a second, and ends on a beat with nothing waiting. */
    private void load(List<Link> links, long period) {
        for (long end = now + 1_000_000_000; now < end; now += TURN) {
            policy.beginTurn(now);
            if (now % period == 0) {
                links.forEach(link -> policy.queued(link, ANSWER));
            }
            policy.writeDue();
            policy.endTurn();
        }
        now += FlushPolicy.GAP_ROUND_TRIPS * ROUND_TRIP;
        policy.beginTurn(now);
        policy.writeDue();
        alarms.clear();
    }

    @Test
    void enoughBytesWaitForNothing() {
        near.share();
        Frame half = Frame.newBuilder()
                .addResponses(
                        Response.newBuilder().setValue(ByteString.copyFrom(new byte[Limits.WORTH_SENDING_BYTES / 2])))
                .build();
        policy.queued(near, half);
        assertThat(writes).isEmpty();
        policy.queued(near, half);
        assertThat(writes).containsExactly(now);
    }

    private void ringAlarm() {
        now = alarms.get(alarms.size() - 1);
        policy.writeDue();
    }

    private void takeTurns(int turns, long pause) {
        for (int i = 0; i < turns; i++) {
            policy.beginTurn(now);
            now += TURN;
            policy.endTurn();
            now += pause;
        }
    }
}
