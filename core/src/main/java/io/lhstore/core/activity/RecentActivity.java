package io.lhstore.core.activity;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.wire.Activity;
import java.util.ArrayDeque;
import java.util.Deque;

/** A node's last few minutes, with which the console's charts open. */
public final class RecentActivity {
    private static final int PERIOD_MILLIS = 2000;
    private static final int PERIODS = 90;

    private final Context context;
    private final Deque<Activity.Period> periods = new ArrayDeque<>();
    private Activity.Period totals = Activity.Period.getDefaultInstance();
    private long dueAt = PERIOD_MILLIS;

    public RecentActivity(Context context) {
        this.context = context;
    }

    public void tick() {
        if (context.now() < dueAt) {
            return;
        }
        dueAt += PERIOD_MILLIS;
        Activity.Period before = totals;
        totals = Activity.Period.newBuilder()
                .setCommits(context.counters.get(Counter.COMMITS))
                .setReads(context.counters.get(Counter.READS))
                .setConflicts(context.counters.get(Counter.CONFLICTS) + context.counters.get(Counter.TURNS))
                .addAllLatencyCounts(context.surroundings.load().getLatencyCountsList())
                .build();
        Activity.Period.Builder period = totals.toBuilder()
                .setCommits(totals.getCommits() - before.getCommits())
                .setReads(totals.getReads() - before.getReads())
                .setConflicts(totals.getConflicts() - before.getConflicts());
        for (int bin = 0; bin < before.getLatencyCountsCount(); bin++) {
            period.setLatencyCounts(bin, totals.getLatencyCounts(bin) - before.getLatencyCounts(bin));
        }
        periods.addFirst(period.build());
        if (periods.size() > PERIODS) {
            periods.removeLast();
        }
    }

    /** Newest first. */
    public Iterable<Activity.Period> periods() {
        return periods;
    }
}
