package io.lhstore.core.txn.view;

import io.lhstore.core.bucket.Availability;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.Table;

/** Refuses the reads and prewrites that a bucket's rows can't answer for. What ends a transaction always passes. */
public final class Gate {
    /** Why it is closed for the rest of the tenure, whatever the log says so far. */
    private enum Bar {
        NONE,
        /** A restore is about to close it. */
        SHUT,
        /** It may have lost its data in a recovery of 0.2.0, and has yet to log that it awaits them. */
        LEFT_EMPTY,
        /** The cluster has an unfinished restore of 0.2.0. Only that restore's mark is served. */
        HALF_RESTORED
    }

    private final Bucket bucket;
    private final Availability availability;
    private final Context context;
    private Bar bar;

    /** What 0.2.0 left unfinished is looked for here, and not for each request. */
    public Gate(Bucket bucket, Context context) {
        this.bucket = bucket;
        availability = bucket.availability();
        this.context = context;
        bar = bucket.isLeftEmpty() ? Bar.LEFT_EMPTY : isHalfRestored() ? Bar.HALF_RESTORED : Bar.NONE;
    }

    public void shut() {
        if (bar != Bar.LEFT_EMPTY) {
            bar = Bar.SHUT;
        }
    }

    /** Whether only a new tenure can let the right calls in. */
    public boolean isOutdated() {
        return switch (bar) {
            case SHUT, LEFT_EMPTY -> true;
            case NONE -> isHalfRestored();
            case HALF_RESTORED -> !isHalfRestored();
        };
    }

    public boolean isLeftEmpty() {
        return bar == Bar.LEFT_EMPTY;
    }

    private boolean isHalfRestored() {
        return context.layout.restoreMark() == Table.RestoreMark.PRESENT;
    }

    public boolean isClosed() {
        return bar != Bar.NONE || isClosedByLog();
    }

    private boolean isClosedByLog() {
        return availability.isClosed() && !Plants.isOn("restore-serves-early");
    }

    /** If true, the call has been answered. */
    public boolean refuses(Call call) {
        Request request = call.request();
        boolean passesBar = bar == Bar.HALF_RESTORED && request.getKey().equals(ReservedRows.RESTORE_MARK);
        boolean closed = passesBar ? isClosedByLog() : isClosed();
        // A writer that is shut out here may hold a lock elsewhere, which a restore waits for. So its locks must
        // expire.
        if (!closed || !(reads(request) || request.hasPrewrite() || request.hasRenew())) {
            return refusesSnapshot(call);
        } else if (!DoubtCheck.holdsBack(call, bucket, context.layout)) {
            call.reply(Code.RETRY, Groups.name(bucket.number()) + reason());
        }
        return true;
    }

    /** The same for a bucket that is open. A turn's timestamp is only its place in a queue. */
    public boolean refusesSnapshot(Call call) {
        return DoubtCheck.holdsBack(call, bucket, context.layout)
                || (availability.horizon() != 0
                        && reads(call.request())
                        && !call.request().hasTurn()
                        && SafePoint.refuses(call, availability.horizon(), context));
    }

    /** If so, {@link #refusesSnapshot} would pass a get at this snapshot. */
    public boolean isOpenAt(long snapshot) {
        return snapshot >= availability.horizon() && DoubtCheck.holdsNothingBack(bucket, context.layout);
    }

    private static boolean reads(Request request) {
        return request.hasAskBacklog()
                ? request.getAskBacklog().getList()
                : Operation.of(request).stage() == Operation.Stage.READ;
    }

    private String reason() {
        if (bar == Bar.HALF_RESTORED) {
            return " serves no keys, since a restore of 0.2.0 is unfinished: see `lhstore status`";
        }
        return bar == Bar.SHUT || availability.step().getKind() == RestoreStep.Kind.CLOSED
                ? " serves no keys until its restore is whole: `lhstore status` shows how far that is"
                : " has lost its data: fill it with `lhstore recover --accept-loss --backup PLACE`, or open it with"
                        + " `lhstore recover --open-empty`";
    }
}
