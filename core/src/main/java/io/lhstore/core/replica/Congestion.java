package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A disk that can't keep up slows its groups down: their entries are dropped, and the leaders send them again. Busy groups
 * could take all the room that each sync makes, so with each one, the group that has waited longest gets through too.
 */
final class Congestion {
    private final Context context;
    private final long backlogLimit;

    /** When each group's entries were last dropped, in the order in which the groups began to wait. */
    private final SequencedMap<Integer, Long> waiting = new LinkedHashMap<>();

    /** Whether entries from beyond the limit are still on their way to the disk. */
    private boolean isOverdrawn;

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

    private int longestWaiting() {
        // A leader sends again after two answers: a refusal, and that to its probe.
        long forgotten = context.now() - context.settings.get(Setting.WAIT_MILLIS) - 2 * context.pace.answerAllowance();
        while (waiting.firstEntry().getValue() < forgotten) {
            waiting.pollFirstEntry();
        }
        return waiting.firstEntry().getKey();
    }
}
