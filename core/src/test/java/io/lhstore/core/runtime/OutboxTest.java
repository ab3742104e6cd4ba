package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Network;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest implements Network {
    private static final long CLIENT = 7;

    private final List<Integer> answersByFrame = new ArrayList<>();
    private final Clock clock = new Clock(1000);
    private final Outbox outbox = new Outbox(this, new Layout(), clock, new Counters(), Settings.DEFAULTS);

    /** Requests 11 and 12 are prewrites, and 13 is for a timestamp. */
    private void ask(long firstStart, long secondStart) {
        Request.Builder prewrite = Request.newBuilder().setPrewrite(Request.Prewrite.getDefaultInstance());
        outbox.expect(
                CLIENT,
                Frame.newBuilder()
                        .addRequests(prewrite.setId(11).setTimestamp(firstStart))
                        .addRequests(prewrite.setId(12).setTimestamp(secondStart))
                        .addRequests(Request.newBuilder()
                                .setId(13)
                                .setTimestamps(Request.Timestamps.newBuilder().setCount(1)))
                        .build());
    }

    private void answer(long id, Code code) {
        outbox.reply(
                CLIENT, Response.newBuilder().setId(id).setCode(code).build(), Request.getDefaultInstance(), () -> {});
        outbox.flush(frame -> frame);
    }

    @Test
    void oneTransactionsAnswersShareAFrame() {
        ask(5, 5);
        List.of(13, 11, 12).forEach(id -> answer(id, Code.OK));
        assertThat(answersByFrame).containsExactly(3);
    }

    @Test
    void twoTransactionsDoNotWaitForEachOther() {
        ask(5, 6);
        answer(11, Code.OK);
        ask(5, 5);
        answer(10, Code.OK);
        assertThat(answersByFrame).containsExactly(1, 1);
    }

    @Test
    void aConflictIsToldAtOnce() {
        ask(5, 5);
        answer(11, Code.CONFLICT);
        assertThat(answersByFrame).containsExactly(1);
    }

    @Test
    void aPrewriteThatHangsHoldsTheOthersOnlyBriefly() {
        clock.tick(0, 0);
        ask(5, 5);
        answer(11, Code.OK);
        clock.tick(40, 40);
        outbox.flush(frame -> frame);
        assertThat(answersByFrame).containsExactly(1);
    }

    @Test
    void aHeldRequestThatIsNeverAnsweredKeepsItsRoomOnlyForAWhile() {
        Response.Builder large = Response.newBuilder().setValue(ByteString.copyFrom(new byte[AnswerFlow.WINDOW_BYTES]));
        List<Integer> servedAgain = new ArrayList<>();
        for (int id : List.of(1, 2, 3)) {
            outbox.reply(CLIENT, large.setId(id).build(), Request.getDefaultInstance(), () -> servedAgain.add(id));
        }
        for (int millis = 0; millis <= 11_000; millis += 100) {
            clock.tick(millis, millis);
            outbox.flush(frame -> frame);
            outbox.resumeHeld();
            if (millis == 9000) {
                assertThat(servedAgain).containsExactly(2);
            }
        }
        assertThat(servedAgain).containsExactly(2, 3);
    }

    @Override
    public void reply(long connection, Frame frame) {
        answersByFrame.add(frame.getResponsesCount());
    }

    @Override
    public void send(String address, Frame frame) {}

    @Override
    public long queuedFor(String address) {
        return 0;
    }

    @Override
    public long queuedFor(long connection) {
        return 0;
    }

    @Override
    public long room() {
        return Long.MAX_VALUE;
    }
}
