package io.lhstore.core.admission;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.table.Loops;
import org.jspecify.annotations.Nullable;

/** Bounds the requests in progress on a node, and their bytes. Batch work leaves half to any others. */
@SuppressWarnings("EnumOrdinal") // The array never leaves this class, and every request is counted in it.
final class RequestRoom {
    /** Prewrites up to this size may pass the backlog, by one part in so many of its limit. */
    private static final int SHORT_PREWRITE_BYTES = 4 << 10;

    private static final int PASSING_PARTS = 16;

    private final Context context;
    private final Shares shares;
    private final long requestLimit;
    private final long byteLimit;
    private final long[] bytesByPriority = new long[Priority.values().length];
    private long requests;
    private long passedBytes;

    RequestRoom(Context context, Shares shares) {
        this.shares = shares;
        this.context = context;
        requestLimit = context.settings.get(Setting.REQUEST_LIMIT);
        byteLimit = context.settings.get(Setting.BACKLOG_BYTES);
    }

    /** Counts the claim until it is given back, even if it is refused. */
    @Nullable
    Refusal take(Claim claim) {
        Priority priority = claim.priority;
        long before = bytesByPriority[priority.ordinal()];
        bytesByPriority[priority.ordinal()] += claim.bytes;
        requests++;
        if ((requests > requestLimit / 2 || before > byteLimit / 2)
                && claim.isWork()
                && shares.isYielding()
                && ClientTag.isBatch(claim.request().getClient())) {
            return new Refusal(
                    Reason.BATCH, Loops.name(context.self(), context.layout) + " has no room for more batch work");
        }
        if (priority == Priority.LOCK
                ? !admitsLock(claim.bytes, before)
                : claim.bytes > 0 && exceeds(before, byteLimit, priority.bytePercent)) {
            return overloaded(Reason.BACKLOG);
        }
        return exceeds(Math.max(requests, context.rows.unfinishedReads()), requestLimit, priority.requestPercent)
                ? overloaded(Reason.REQUESTS)
                : null;
    }

    void giveBack(Claim claim) {
        requests--;
        bytesByPriority[claim.priority.ordinal()] -= claim.bytes;
    }

    /** No share is below the whole limit, and the first test keeps a huge one from overflowing. */
    private static boolean exceeds(long used, long limit, int percent) {
        return used > limit && used * 100 > limit * percent;
    }

    /** A large transaction has a thousand prewrites waiting for any room that comes free, and a small one has one. */
    private boolean admitsLock(int bytes, long inProgressBytes) {
        if (inProgressBytes + context.backlogBytes() <= byteLimit) {
            passedBytes = 0;
            return true;
        } else if (bytes > SHORT_PREWRITE_BYTES || passedBytes > byteLimit / PASSING_PARTS) {
            return false;
        }
        passedBytes += bytes + Claim.SHORT_REQUEST_BYTES;
        return true;
    }

    private Refusal overloaded(Reason reason) {
        return new Refusal(reason, Loops.name(context.self(), context.layout) + " is overloaded");
    }

    boolean isCrowded() {
        return Math.max(requests, context.rows.unfinishedReads()) >= requestLimit / 2;
    }

    /** Counts the step until it is given back, but only while there is so much room that no claim would be refused. */
    boolean take(Step step) {
        long bytes = bytesByPriority[Priority.LOCK.ordinal()] + bytesOf(step);
        long otherBytes =
                Math.max(bytesByPriority[Priority.READ.ordinal()], bytesByPriority[Priority.FINISH.ordinal()]);
        if (isCrowded() || Math.max(bytes + context.backlogBytes(), otherBytes) > byteLimit / 2) {
            return false;
        }
        assert hasRoomFor(new StepAsCall(step)) : "the short way passed a full node";
        bytesByPriority[Priority.LOCK.ordinal()] = bytes;
        requests++;
        passedBytes = 0;
        return true;
    }

    private boolean hasRoomFor(Claim claim) {
        Refusal refusal = take(claim);
        giveBack(claim);
        return refusal == null;
    }

    void giveBack(Step step) {
        requests--;
        bytesByPriority[Priority.LOCK.ordinal()] -= bytesOf(step);
    }

    /** No get waits with its value. */
    private static int bytesOf(Step step) {
        return step.kind == Step.Kind.GET ? 0 : step.bytes();
    }
}
