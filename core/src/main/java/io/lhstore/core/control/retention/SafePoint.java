package io.lhstore.core.control.retention;

import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Placement;
import java.util.BitSet;

/** Advances the safe point in two steps: a fence is raised, and becomes safe once the whole hash space is clean at it. */
public final class SafePoint {
    private static final long LONGEST_ROUND_MILLIS = 60_000;
    /** Each bucket reports each round, and this keeps those reports to a few percent of the controller's core. */
    private static final int BUCKETS_PER_MILLI = 25;

    public final Excuses excuses;
    private final Layout layout;
    private final Settings settings;
    /** The table's buckets, at the table's levels, that are clean at the fence or excused. They never overlap. */
    private final BitSet clean = new BitSet();

    private int cleanCount;
    private long fence;
    private long safe;
    private long collectable;
    private long raisedAt;

    public SafePoint(Layout layout, Settings settings) {
        fence = layout.fence();
        safe = layout.safePoint();
        this.layout = layout;
        this.settings = settings;
        excuses = new Excuses(layout, settings);
        excuses.buckets().forEach(this::mark);
    }

    /** A round costs every bucket a log entry, so it is only as frequent as the retention time makes worthwhile. */
    private long roundMillis() {
        long eighth = layout.parameters().getRetentionMillis() / 8;
        long shortest = Math.max(settings.get(Setting.FENCE_MILLIS), layout.buckets() / BUCKETS_PER_MILLI);
        return Math.max(shortest, Math.min(eighth, LONGEST_ROUND_MILLIS));
    }

    public void hearCollectable(long timestamp) {
        if (timestamp != 0) {
            collectable = timestamp;
        }
    }

    /** A fact from a deeper level than the table's speaks for only a part of the entry's range. */
    public void hear(GroupFact fact, Placement placement) {
        if (fact.getClosed() && mayBeRefilled()) {
            // It counts as silent, so nodes remember the commits that the search after its refill will need.
            return;
        }
        // Such a leader can't become clean, and the room that it waits for may come only from clean-up.
        if (!fact.getWaitsForRoom()) {
            excuses.hear(fact.getGroup());
        }
        if (fact.getClean() >= fence && fact.getLevel() <= placement.getLevel()) {
            mark(fact.getGroup());
        }
    }

    /** Whether a closed bucket has lost its data, while the others have theirs. */
    private boolean mayBeRefilled() {
        ClusterJob restore = Restorations.running(layout.jobs());
        return layout.recovery().hasLineage()
                && (restore == null
                        || !Restorations.isWhole(restore.getRestore())
                        || Restorations.hasOpenedWhole(restore));
    }

    public void inherit(int parent, int child) {
        if (clean.get(parent)) {
            mark(child);
        }
    }

    private void mark(int bucket) {
        if (!clean.get(bucket)) {
            clean.set(bucket);
            cleanCount++;
        }
    }

    public void advance(Plan plan, long now) {
        if (safe < fence && excuses.excuseSilent(plan.extent(), plan::find, clean, safe, now)) {
            excuses.buckets().forEach(this::mark);
        }
        if (safe < fence && cleanCount == plan.bucketCount()) {
            safe = fence;
            excuses.roundEnded();
        }
        // After a recovery, a standby's promotion may have to go back to an earlier snapshot.
        if (safe == fence
                && collectable > fence
                && now - raisedAt >= roundMillis()
                // The search for torn transactions needs the versions that others have replaced.
                && !Doubts.awaitReview(layout.recovery())
                && !StandbyPlans.isRecovered(layout)
                && !StandbyPlans.isAboutToOpen(layout.jobs())) {
            fence = collectable;
            raisedAt = now;
            clean.clear();
            cleanCount = 0;
            excuses.recallHeard();
            excuses.awaitTheRest(now);
            excuses.buckets().forEach(this::mark);
        }
    }

    /** The first bucket from this one on that is not known to be clean at the fence. */
    public int nextUnclean(int bucket) {
        return clean.nextClearBit(bucket);
    }

    public long collectable() {
        return collectable;
    }

    public long fence() {
        return fence;
    }

    public long safe() {
        return safe;
    }
}
