package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.raft.Leader;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Watches the entries that went only to the followers that their commit needs, and has them sent to the others when
 * that takes too long: one to two periods.
 */
final class Fallbacks {
    private static final long PERIOD_MICROS = 10_000;

    private record Watched(Replica replica, Leader leader, long index) {}

    private final Context context;
    private final IntSet late = new IntOpenHashSet();
    private List<Watched> young = new ArrayList<>();
    private List<Watched> old = new ArrayList<>();

    Fallbacks(Context context) {
        this.context = context;
    }

    void watch(Replica replica, Leader leader, long index) {
        if (young.isEmpty() && old.isEmpty()) {
            setAlarm();
        }
        young.add(new Watched(replica, leader, index));
    }

    /** Whether the node has missed a period and acknowledged nothing since, so that no entry should rely on it. */
    boolean isLate(int node) {
        return late.contains(node);
    }

    void acknowledgedBy(int node) {
        late.remove(node);
    }

    private void review() {
        for (Watched watched : old) {
            if (watched.replica.raft().leading() == watched.leader
                    && watched.leader.fallBack(watched.index, late::add)) {
                watched.replica.wake();
            }
        }
        old = young;
        young = new ArrayList<>();
        if (!old.isEmpty()) {
            setAlarm();
        }
    }

    private void setAlarm() {
        context.disk.after(PERIOD_MICROS, this::review);
    }
}
