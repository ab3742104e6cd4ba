package io.lhstore.core.admission;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * A check that gives a transaction up must leave a marker, even where a full disk has refused its lock. Such markers get
 * a share of the reserve, and a new one once clean-up has reached them.
 */
final class MarkerShare {
    /** For all buckets together. */
    private static final int RESERVE_PER_MARKED = 16;

    /** Beside its key. */
    private static final int MARKER_BYTES = 32;

    private final Context context;
    private long firstStart;
    private long takenBytes;

    MarkerShare(Context context) {
        this.context = context;
    }

    @Nullable
    Refusal take(Request request) {
        if (firstStart <= context.safePoint()) {
            firstStart = request.getTimestamp();
            takenBytes = 0;
        }
        long share = context.settings.get(Setting.DISK_RESERVE_BYTES) / RESERVE_PER_MARKED;
        if (takenBytes * context.layout.buckets() > share) {
            return new Refusal(Reason.DISK_RESERVE, "a disk is full: earlier rollbacks are being freed");
        }
        takenBytes += (long) request.getKey().size() + MARKER_BYTES;
        return null;
    }
}
