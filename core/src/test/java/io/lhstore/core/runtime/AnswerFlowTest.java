package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.AnswerFlow.Verdict;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerFlowTest {
    private static final ByteString VALUE = ByteString.copyFrom(new byte[500_000]);
    private static final Request SHORT = Request.getDefaultInstance();
    private static final long ROOM = 8 << 20;

    private final long[] queued = new long[20];
    private final List<Response> sent = new ArrayList<>();
    private final AnswerFlow flow = new AnswerFlow(
            to -> queued[(int) to], () -> ROOM - total(), Settings.DEFAULTS.with(Setting.REQUEST_LIMIT, 1000));
    private Request request = SHORT;
    private int reads;
    private long now;

    @Test
    void everyAnswerIsSentOnceWithinTheRoomAndReadTwiceAtMost() {
        for (int id = 0; id < 1000; id++) {
            serve(id % queued.length, id);
        }
        for (int turn = 0; turn < 100; turn++) {
            assertThat(total()).isLessThan(ROOM + 2L * VALUE.size());
            flow.flushed();
            Arrays.fill(queued, 0);
            flow.resume();
        }
        assertThat(sent).extracting(Response::getId).hasSize(1000).doesNotHaveDuplicates();
        assertThat(reads).isLessThanOrEqualTo(2000);
    }

    @Test
    void aClientThatDoesNotReadHoldsUpOnlyItsOwnLargeAnswers() {
        for (int id = 0; id < 100; id++) {
            serve(1, id);
            flow.flushed();
            flow.resume();
        }
        assertThat(queued[1]).isLessThan(AnswerFlow.WINDOW_BYTES + 2 * VALUE.size());
        assertThat(serve(2, 0)).isEqualTo(Verdict.SEND);
        assertThat(flow.offer(1, Response.newBuilder().setId(200).build(), SHORT, () -> {}))
                .isEqualTo(Verdict.SEND);
    }

    @Test
    void modestAnswersPassThoseOfClientsThatDoNotReadWithinABound() {
        queued[1] = ROOM - 1;
        queued[2] = Limits.VALUE_BYTES;
        Response modest =
                Response.newBuilder().setValue(VALUE.substring(0, 250_000)).build();

        assertThat(serve(3, 1)).isEqualTo(Verdict.HELD);
        assertThat(flow.offer(1, modest, SHORT, () -> {})).isEqualTo(Verdict.HELD);
        assertThat(IntStream.range(4, 20).mapToObj(to -> flow.offer(to, modest, SHORT, () -> reads++)))
                .filteredOn(Verdict.SEND::equals)
                .hasSize(9);

        reads = 0;
        flow.flushed();
        flow.resume();
        assertThat(reads).isEqualTo(7);
    }

    @Test
    void smallerAnswersPassThoseOfSlowReadersAndLeaveRoomForSmallerStill() {
        fillWithSlowReaders();
        assertThat(isSentSoon(10, 1 << 20)).isTrue();
        assertThat(IntStream.range(11, 19)
                        .mapToObj(to -> isSentSoon(to, 300_000))
                        .toList())
                .startsWith(true)
                .endsWith(false);
        assertThat(isSentSoon(19, 100_000)).isTrue();
    }

    @KnownIssue("a fast client has its answer")
    void aVeryLargeAnswerDoesNotWaitForSlowReaders() {
        fillWithSlowReaders();
        assertThat(isSentSoon(10, 4_000_000)).as("a fast client has its answer").isTrue();
    }

    private void fillWithSlowReaders() {
        assertThat(IntStream.range(0, 6)
                        .mapToObj(to -> isSentSoon(to, 8_000_000))
                        .toList())
                .endsWith(false);
    }

    private boolean isSentSoon(int to, int bytes) {
        serve(to, 1, ByteString.copyFrom(new byte[bytes]));
        flow.flushed();
        now += 100;
        flow.tick(now);
        flow.resume();
        flow.flushed();
        return queued[to] > 0;
    }

    @Test
    void aClientThatReadsDoesNotWaitForEachPausedOneInTurn() {
        queued[1] = ROOM;
        for (int id = 1; id <= 90; id++) {
            serve(2 + id % 9, id);
        }
        serve(19, 1000);

        // The kernel ends the first one's connection.
        queued[1] = 0;
        flow.resume();
        assertThat(queued[19]).as("its answer is sent").isPositive();
    }

    @Test
    void waitingRequestsAreBoundedAndARepeatedOneCountsOnce() {
        queued[1] = AnswerFlow.WINDOW_BYTES;
        for (int i = 0; i < 1999; i++) {
            assertThat(serve(1, i / 2)).isEqualTo(Verdict.HELD);
        }
        assertThat(serve(1, 1000)).isEqualTo(Verdict.REFUSE);
    }

    @Test
    void waitingRequestsAreBoundedByTheirBytesUntilTheyAreServed() {
        request = Request.newBuilder()
                .setKey(ByteString.copyFrom(new byte[Settings.DEFAULTS.getInt(Setting.BACKLOG_BYTES) / 100]))
                .build();
        queued[1] = AnswerFlow.WINDOW_BYTES;
        for (int i = 0; i < 199; i++) {
            assertThat(serve(1, i / 2)).isEqualTo(Verdict.HELD);
        }
        assertThat(serve(1, 100)).isEqualTo(Verdict.REFUSE);

        queued[1] = 0;
        flow.resume();
        assertThat(serve(1, 100)).isEqualTo(Verdict.HELD);
    }

    @Test
    void whatIsKnownOfACommitIsNeverReplacedByARefusal() {
        AnswerFlow full = new AnswerFlow(
                _ -> AnswerFlow.WINDOW_BYTES,
                () -> 0,
                Settings.DEFAULTS.with(Setting.REQUEST_LIMIT, 100).with(Setting.BATCH_BYTES, 4096));
        for (int id = 0; id < 100; id++) {
            full.offer(1, Response.newBuilder().setId(id).setValue(VALUE).build(), SHORT, () -> {});
        }
        Response.Builder answer = Response.newBuilder().setId(Long.MAX_VALUE);

        assertThat(List.of(
                        answer.clone().setTimestamp(Long.MAX_VALUE),
                        answer.clone().setCode(Response.Code.UNDECIDED).setDetail("a long key".repeat(1000))))
                .map(each -> full.offer(1, each.build(), SHORT, () -> {}))
                .containsOnly(Verdict.SEND);
    }

    private Verdict serve(int to, long id) {
        return serve(to, id, VALUE);
    }

    private Verdict serve(int to, long id, ByteString value) {
        reads++;
        Response answer = Response.newBuilder().setId(id).setValue(value).build();
        Verdict verdict = flow.offer(to, answer, request, () -> serve(to, id, value));
        if (verdict == Verdict.SEND) {
            sent.add(answer);
            queued[to] += answer.getSerializedSize();
        }
        return verdict;
    }

    private long total() {
        return Arrays.stream(queued).sum();
    }
}
