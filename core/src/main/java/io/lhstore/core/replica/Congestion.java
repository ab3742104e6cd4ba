package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Hang;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A disk that can't keep up slows its groups down: their entries are dropped, and the leaders send them again. Busy groups
 * could take all the room that each sync makes, so with each one, the group that has waited longest gets through too.
 */
public final class Congestion {
    private final Context context;
    private final long backlogLimit;

    /** When each group's entries were last dropped, in the order in which the groups began to wait. */
    private final SequencedMap<Integer, Long> waiting = new LinkedHashMap<>();

    /** Whether entries from beyond the limit are still on their way to the disk. */
    private boolean isOverdrawn;

    private long stalledSince = Long.MAX_VALUE;
    private long blockedSince = Long.MAX_VALUE;

    Congestion(Context context) {
        this.context = context;
        backlogLimit = 2 * context.settings.get(Setting.BACKLOG_BYTES);
    }

    boolean dropsEntriesOf(int group) {
        if (context.backlogBytes() > backlogLimit) {
            waiting.put(group, context.now());
            if (isOverdrawn || longestWaiting() != group) {
                return true;
            }
            isOverdrawn = true;
            context.log.afterSync(() -> {
                context.rows.afterWritten(() -> isOverdrawn = false);
                context.rows.writeSoon();
            });
        }
        if (!waiting.isEmpty()) {
            waiting.remove(group);
        }
        return false;
    }

    /** Whether the disk is stuck in a way that lets no more entries be taken. */
    public boolean isBlocked() {
        return context.log.isStalled() || (context.disk.isStuck() && context.backlogBytes() > backlogLimit);
    }

    /**
     * Call every heartbeat period. A log that hangs counts for as much as a process that has ended. Rows get longer, since a
     * heavy load can hold them up for seconds.
     */
    Hang reviewHang() {
        long now = context.now();
        stalledSince = context.log.isStalled() ? Math.min(stalledSince, now) : Long.MAX_VALUE;
        blockedSince = isBlocked() ? Math.min(blockedSince, now) : Long.MAX_VALUE;
        long downMillis = context.settings.get(Setting.DOWN_MILLIS);
        if (context.layout.featureLevel() < FeatureLevel.TOLD_LAGS) {
            return Hang.NO_HANG;
        } else if (context.log.isStalled()) {
            long hungMillis = now - stalledSince + context.settings.get(Setting.DISK_STALL_MILLIS);
            return hungMillis >= downMillis ? Hang.LOG_HANGS : Hang.NO_HANG;
        }
        return blockedSince <= now - downMillis ? Hang.ROWS_HANG : Hang.NO_HANG;
    }

    private int longestWaiting() {
        // A leader sends again after two answers: a refusal, and that to its probe.
        long forgotten = context.now() - context.settings.get(Setting.WAIT_MILLIS) - 2 * context.pace.answerAllowance();
        while (waiting.firstEntry().getValue() < forgotten) {
            waiting.pollFirstEntry();
        }
        return waiting.firstEntry().getKey();
    }
}
