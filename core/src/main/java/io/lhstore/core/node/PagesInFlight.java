package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import java.util.HashMap;
import java.util.Map;

/**
 * The large pages of the table that this node holds for others: one for an address, and a few in all, however many ask.
 * Whoever gets none asks again, as it would after a lost frame.
 */
final class PagesInFlight {
    private static final int MOST_BATCHES = 8;
    /** A node that has stopped reading keeps the others waiting for no longer. */
    private static final int PATIENCE_MILLIS = 2000;

    private record Page(int bytes, long sentAt) {}

    private final Context context;
    private final long mostBytes;
    /** Smaller ones cost no more than any other answer: under 16 KiB, by default. */
    private final long largeBytes;

    private final Map<String, Page> byAddress = new HashMap<>();
    private long bytes;

    PagesInFlight(Context context) {
        this.context = context;
        mostBytes = MOST_BATCHES * context.settings.get(Setting.BATCH_BYTES);
        largeBytes = Math.max(1024, context.settings.get(Setting.BATCH_BYTES) / 64);
    }

    /** Looks afresh each time. Reports keep their phase, so room that came once a tick would always go to the same. */
    boolean hasRoomFor(String address) {
        forgetSent();
        return bytes < mostBytes && !byAddress.containsKey(address);
    }

    /** Whether a page of that size may be sent now. If so, it counts until the network has let go of it. */
    boolean admit(String address, int size) {
        if (size < largeBytes) {
            return true;
        }
        if (!hasRoomFor(address)) {
            return false;
        }
        byAddress.put(address, new Page(size, context.now()));
        bytes += size;
        return true;
    }

    private void forgetSent() {
        byAddress.entrySet().removeIf(entry -> {
            Page page = entry.getValue();
            boolean over = context.outbox.queuedFor(entry.getKey()) < page.bytes
                    || context.now() - page.sentAt > PATIENCE_MILLIS;
            bytes -= over ? page.bytes : 0;
            return over;
        });
    }
}
