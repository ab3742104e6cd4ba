package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SlowCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest requests of transactions that took long. Each is kept where it came from its client, and a leader elsewhere
 * tells its cause in the answer. A quick request costs one comparison. See journal/slow-transactions.md.
 */
public final class SlowCalls {
    private static final int SLOW_MILLIS = 100;
    private static final int KEPT = 256;
    private static final int KEPT_MILLIS = 10 * 60_000;

    /** On an overloaded node all are slow, and must not get dearer for that. */
    private static final int MOST_PER_SECOND = 200;

    private static final int MOST_IN_ANSWER = 8;

    private record Kept(SlowCall call, ByteString client, long endedAt) {}

    private final Basics node;

    /** The latest first. */
    private final Deque<Kept> kept = new ArrayDeque<>();

    private long second;
    private int inSecond;

    SlowCalls(Basics node) {
        this.node = node;
    }

    public boolean isSlow(long arrivedAt) {
        return node.now() - arrivedAt >= SLOW_MILLIS;
    }

    /** Whether to note what a request waits for, since that is gone by the time of its answer. */
    public boolean mayGetSlow(long arrivedAt) {
        return node.now() - arrivedAt >= SLOW_MILLIS / 2 && !isSpent();
    }

    private boolean isSpent() {
        return node.now() / 1000 == second && inSecond >= MOST_PER_SECOND;
    }

    /**
     * For a request that {@link #isSlow}. Its answer gets to say so.
     *
     * @param holdup what it was seen to wait for here
     * @param isClients false if another node has passed it on
     */
    public void ended(
            Request request, long arrivedAt, @Nullable String holdup, boolean isClients, Response.Builder answer) {
        Operation operation = Operation.of(request);
        if (!isTransactions(operation, request) || answer.getCode() == Response.Code.PREVIEW) {
            return;
        } else if (isClients) {
            node.count(Counter.SLOW_CALLS);
        }
        if (isSpent()) {
            return;
        }
        inSecond = node.now() / 1000 == second ? inSecond + 1 : 1;
        second = node.now() / 1000;
        boolean isLeadersKnown = answer.getSlowCallsCount() > 0 && !Plants.isOn("slow-call-forgets-its-leader");
        SlowCall call = SlowCall.newBuilder()
                .setStep(operation.name().toLowerCase(Locale.ROOT))
                .setKey(request.getKey())
                .setStart(request.getTimestamp())
                .setMillis((int) (node.now() - arrivedAt))
                .setCause(
                        isLeadersKnown
                                ? answer.getSlowCalls(0).getCause()
                                : holdup != null ? holdup : answer.getDetail())
                .build();
        answer.clearSlowCalls().addSlowCalls(call);
        if (isClients) {
            kept.addFirst(new Kept(call, request.getClient(), node.now()));
            if (kept.size() > KEPT) {
                kept.removeLast();
            }
        }
    }

    /** The pages of wide scans are slow on purpose. */
    private static boolean isTransactions(Operation operation, Request request) {
        return switch (operation) {
            case GET, PREWRITE, COMMIT, TURN, RECHECK, ASK_ROOM ->
                request.getId() != 0 && Keys.isValid(request.getKey());
            case SCAN, LIST_SPAN ->
                request.getScan().getPrefix().size() > Keys.POSITION_BYTES && Keys.isValid(request.getKey());
            default -> false;
        };
    }

    /**
     * Tells a thin client of the slow requests that its coordinator made for an order.
     *
     * @param order null for a commit, which is not kept
     */
    public void explain(long start, @Nullable Request order, long arrivedAt, Response.Builder answer) {
        // A first read has no start until it has succeeded.
        Predicate<Kept> isOwn = start != 0 || order == null
                ? one -> one.call.getStart() == start
                : one -> one.client.equals(order.getClient())
                        && (one.call.getStart() == order.getCoordinate().getTicket()
                                || one.call.getStart() == answer.getTimestamp()
                                || (answer.getTimestamp() == 0 && isFirstRead(one.call.getKey(), order)));
        answer.clearSlowCalls();
        kept.stream()
                .takeWhile(one -> one.endedAt >= arrivedAt)
                .filter(isOwn)
                .limit(MOST_IN_ANSWER)
                .forEach(one -> answer.addSlowCalls(one.call));
    }

    private static boolean isFirstRead(ByteString key, Request order) {
        return order.getCoordinate().getRead().getKeysList().stream()
                .limit(MOST_IN_ANSWER)
                .anyMatch(name -> Coordinator.keyOf(name).equals(key));
    }

    public List<SlowCall> latest() {
        kept.removeIf(one -> node.now() - one.endedAt > KEPT_MILLIS);
        return kept.stream()
                .map(one -> one.call.toBuilder()
                        .setClient(ClientTag.unpack(one.client).name())
                        .setHost(ClientTag.unpack(one.client).host())
                        .setAgeMillis((int) (node.now() - one.endedAt))
                        .build())
                .toList();
    }
}
