package io.lhstore.core.txn.view;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;

/** The refusal of what is too old. It is repeated after a read of the rows, since clean-up may run during the read. */
public final class SafePoint {
    private SafePoint() {}

    /** Answers the call, and returns true, if its timestamp is below the limit. A standby's held snapshots stay readable. */
    public static boolean refuses(Call call, long limit, Context context) {
        Request request = call.request();
        long timestamp = request.getTimestamp();
        boolean isKept = timestamp < limit
                && timestamp >= context.safePoint()
                && (request.hasGet() || request.hasScan() || request.hasChanges())
                && StandbySnapshots.outlastsPromotion(context.layout.jobs(), timestamp, limit);
        return !isKept && refuses(call, timestamp, limit, context);
    }

    public static boolean refuses(Call call, long timestamp, long limit, Basics context) {
        if (timestamp >= limit) {
            return false;
        }
        context.count(Counter.TOO_OLD);
        call.reply(Code.TOO_OLD, "timestamp " + timestamp + " is too old: history is kept from " + limit + " on");
        return true;
    }
}
