package io.lhstore.core.txn.view;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.wire.Response.Code;

/** The refusal of what is too old. It is repeated after a read of the rows, since clean-up may run during the read. */
public final class SafePoint {
    private SafePoint() {}

    /** Answers the call, and returns true, if its timestamp is below the limit. */
    public static boolean refuses(Call call, long limit, Basics context) {
        return refuses(call, call.request().getTimestamp(), limit, context);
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
