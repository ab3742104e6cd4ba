package io.lhstore.client.engine.calls;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Some calls also keep something alive: an open snapshot, a worker's tickets, or its place in the crew. If one is late
 * behind a large transfer, that part of it is repeated on a second connection, and asks for no answer.
 */
final class Reminders {
    private static final int LATE_MILLIS = 250;
    private static final int REPEAT_MILLIS = Limits.SNAPSHOT_HOLD_MILLIS / 5;

    private Reminders() {}

    static @Nullable Request takeDue(Call call, long now) {
        if (call.firstSentAt > now - LATE_MILLIS
                || call.remindedAt > now - REPEAT_MILLIS
                || !keepsAlive(call.request)) {
            return null;
        }
        call.remindedAt = now;
        Request.Builder reminder = call.request.clone().clearId();
        if (reminder.hasTimestamps()) {
            reminder.getTimestampsBuilder().setCount(1).clearPreview();
        } else if (reminder.hasTakeWork()) {
            reminder.getTakeWorkBuilder()
                    .clearLimit()
                    .clearReleased()
                    .clearFailed()
                    .clearStop();
        }
        return reminder.build();
    }

    /** Locks and turns last too briefly to wait until their renewals are late. */
    static boolean goesAside(Request request) {
        return request.hasRenew() || (request.getId() == 0 && keepsAlive(request));
    }

    private static boolean keepsAlive(RequestOrBuilder request) {
        return request.getTimestamps().getOldestOpen() != 0
                || request.getTakeWork().getHoldingCount() > 0
                || request.hasEnlist();
    }
}
