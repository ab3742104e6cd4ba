package io.lhstore.core.node;

import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Knows up to when this node has heard of every deletion. Each replica has a time of its own, since on a busy node some
 * replica is always a little behind.
 */
final class CatchUpWatch {
    private static final int REPORTS_PER_PAUSE = 25;

    /** After a longer pause, what the node believes of its leaders counts for nothing for this long. */
    private final long pauseMillis;

    private final Replicas replicas;
    private final LongConsumer onHeard;
    private final BooleanSupplier isNodeCurrent;

    /** For each group that was behind at the last look, when it last was not. */
    private Map<Integer, Long> behind = new HashMap<>();

    private long askedAt;
    private long resumedAt;
    private long lookedAt;
    private long caughtUpAt;

    /**
     * @param onHeard gets the time up to which all replicas have caught up, before {@code isNodeCurrent} is asked
     * @param isNodeCurrent whether nothing but its replicas can be behind
     */
    CatchUpWatch(Context context, Replicas replicas, LongConsumer onHeard, BooleanSupplier isNodeCurrent) {
        pauseMillis = REPORTS_PER_PAUSE * context.settings.get(Setting.REPORT_MILLIS);
        this.replicas = replicas;
        this.onHeard = onHeard;
        this.isNodeCurrent = isNodeCurrent;
    }

    /** Takes and returns a Unix time. It is 0 until the node has caught up with what it missed before its start. */
    long lastCaughtUp(long now) {
        resumedAt = Math.abs(now - askedAt) > pauseMillis ? now : resumedAt;
        askedAt = now;
        if (now - resumedAt >= pauseMillis) {
            look(now);
        }
        return caughtUpAt;
    }

    private void look(long now) {
        Map<Integer, Long> still = new HashMap<>();
        for (Replica replica : replicas.all()) {
            if (replica.machine() != null && !replica.raft().hasCaughtUp()) {
                still.put(replica.group(), behind.getOrDefault(replica.group(), lookedAt));
            }
        }
        behind = still;
        lookedAt = now;
        long heard = behind.values().stream().reduce(now, Math::min);
        onHeard.accept(heard);
        caughtUpAt = isNodeCurrent.getAsBoolean() ? heard : caughtUpAt;
    }
}
