package io.lhstore.client.engine.calls;

import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** Tells which of a client's unanswered calls are slow, which are lost and need another copy, and which are out of time. */
final class LateCalls {
    /** A live node answers within about a second, if only with RETRY. After this, the request was lost on the way. */
    private static final int LOST_MILLIS = 2500;

    /** A scan asks for up to this many pages at once, and each may take a timeout to come down the link. */
    private static final int MOST_TIMEOUTS_PER_PAGE = 16;

    private static final int LONGEST_STALL_MILLIS = 10_000;

    private final RemoteCalls calls;
    private final Peers peers;
    private final Router router;

    /** When part of a frame last came from any node that owes an answer. */
    private long streamedAt = Long.MIN_VALUE;

    LateCalls(RemoteCalls calls, Peers peers, Router router) {
        this.calls = calls;
        this.peers = peers;
        this.router = router;
    }

    /** See {@link Calls#watch}. */
    List<Call> watch(List<Call> all, long pause) {
        long now = calls.timers.now();
        for (Call call : all) {
            if (call.peer != null) {
                peers.watchSilence(call.peer, pause);
            }
        }
        List<Call> expired = new ArrayList<>();
        for (Call call : all) {
            if (call.peer != null) {
                streamedAt = Math.max(streamedAt, call.peer.streamedAt);
            }
            if (call.isOutOfTime(now) && !isPageOnItsWay(call, now)) {
                expired.add(call);
            } else if (call.peer != null) {
                checkOn(call, call.peer, now);
            }
        }
        expired.forEach(router::timedOut);
        return expired;
    }

    /**
     * Answers are still arriving, and it was never refused, or its node would have refused this copy by now. Until a node
     * has had the time to refuse it, only the answers on its own connection count.
     */
    private boolean isPageOnItsWay(Call call, long now) {
        return call.isPage()
                && streamedAt > now - LOST_MILLIS
                && (call.firstSentAt <= now - LOST_MILLIS || (call.peer != null && call.peer.isStreaming(now)))
                && (call.detail.isEmpty() || (call.peer != null && call.sentAt <= now - LOST_MILLIS))
                && (now - call.firstSentAt) / MOST_TIMEOUTS_PER_PAGE < call.deadline - call.firstSentAt;
    }

    private void checkOn(Call call, Peer peer, long now) {
        Request reminder = peer.line.isCrowded(now) ? Reminders.takeDue(call, now) : null;
        if (reminder != null) {
            peers.send(peer, reminder);
        }
        long leftAt = call.leftAt(peer, now);
        long waited = now - Math.max(leftAt + call.bytes / Peers.SLOWEST_BYTES_PER_MILLI, peer.streamedAt);
        if (call.isPage() && peer.streamedAt > call.sentAt && streamedAt > peer.streamedAt) {
            // On a full link one connection stalls while the others go on, and a copy would only add to their load.
            waited -= Math.min(peer.streamedAt - call.sentAt, LONGEST_STALL_MILLIS);
        }
        if (peer.suspect && waited >= Calls.HELD_MILLIS && !router.choose(call).suspect) {
            calls.leaveSuspect(call, peer, true);
        } else if (waited
                >= LOST_MILLIS + peers.lag.allowanceMillis() + peer.line.waitingBytes / Peers.SLOWEST_BYTES_PER_MILLI) {
            call.rotation++;
            calls.retry(call, true);
        }
    }
}
