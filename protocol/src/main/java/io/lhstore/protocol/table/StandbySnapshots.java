package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The snapshots that a standby has. Its rows can't answer for a timestamp between two, since they lack the commits there. */
public final class StandbySnapshots {

    /** Every delta of the table carries them. */
    static final int MOST = 4096;

    private StandbySnapshots() {}

    /** Whether all buckets have copied that one, and it may still be read. */
    public static boolean has(StandbyPlan plan, long timestamp) {
        if (plan.getListedFrom() != 0 && timestamp >= plan.getListedFrom()) {
            return Collections.binarySearch(plan.getListedList(), timestamp) >= 0;
        }
        long from = plan.getOldest();
        for (StandbyPlan.Gap gap : plan.getGapsList()) {
            from = gap.getFrom() <= timestamp ? gap.getTo() : from;
        }
        return timestamp >= from && timestamp <= plan.getWhole().getTimestamp();
    }

    /** The last that it {@linkplain #has has} at or below that timestamp, or 0. */
    public static long lastUpTo(StandbyPlan plan, long timestamp) {
        return has(plan, timestamp)
                ? timestamp
                : plan.getListedList().stream().filter(any -> any < timestamp).reduce(0L, Math::max);
    }

    /** Whether a recovery has made the bucket pass over that snapshot. */
    public static boolean hasSkipped(CopyProgress bucket, long snapshot) {
        return bucket.getLacksAfter() < snapshot && snapshot < bucket.getLacksBefore();
    }

    /** The standby's whole snapshot if the bucket has that, and otherwise the last before it that it has, or 0. */
    public static long lastIn(CopyProgress bucket, long whole) {
        return hasSkipped(bucket, whole) ? bucket.getLacksAfter() : Math.min(bucket.getWhole(), whole);
    }

    /** Some bucket lacks those. */
    public static void forgetAfter(StandbyPlan.Builder plan, long snapshot) {
        list(plan, times(plan).headMap(snapshot, true));
    }

    /** Makes an earlier one the last. Nothing says how far the backfills were then. */
    public static void goBack(StandbyPlan.Builder plan, long earlier) {
        plan.getWholeBuilder()
                .setMillis(times(plan).getOrDefault(earlier, 0L))
                .setTimestamp(earlier)
                .getBackfillsBuilderList()
                .forEach(SweepPlan.Builder::clearPosition);
        forgetAfter(plan, earlier);
    }

    /** The Unix time of each listed one, or 0 if it was listed without. */
    private static NavigableMap<Long, Long> times(StandbyPlan.Builder plan) {
        boolean areDated = plan.getListedMillisCount() == plan.getListedCount();
        NavigableMap<Long, Long> times = new TreeMap<>();
        for (int i = 0; i < plan.getListedCount(); i++) {
            times.put(plan.getListed(i), areDated ? plan.getListedMillis(i) : 0);
        }
        return times;
    }

    private static void list(StandbyPlan.Builder plan, NavigableMap<Long, Long> times) {
        plan.clearListed().addAllListed(times.keySet()).clearListedMillis().addAllListedMillis(times.values());
    }

    /** Those that it has and that are held, in order. */
    public static List<Long> held(StandbyPlan plan, List<NamedHold> holds) {
        return holds.stream()
                .map(NamedHold::getTimestamp)
                .filter(held -> has(plan, held))
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether that one was held at a promotion, and nothing else has raised a bucket's horizon. */
    public static boolean outlastsPromotion(List<ClusterJob> jobs, long timestamp, long horizon) {
        RestorePlan origin = Restorations.origin(jobs);
        return origin != null
                && horizon <= origin.getTimestamp() + 1
                && origin.getStandby().getListedList().contains(timestamp);
    }

    /** Why a timestamp below its whole snapshot is refused, for people. */
    public static String lack(StandbyPlan plan, long timestamp) {
        List<Long> listed = plan.getListedList();
        int after = -1 - Collections.binarySearch(listed, timestamp);
        return "this standby has no snapshot at " + timestamp + ", which is too old or lies between two that it has"
                + " copied. Use " + (after > 0 ? listed.get(after - 1) + " or " : "")
                + (after < listed.size() ? listed.get(after) : plan.getWhole().getTimestamp());
    }

    /**
     * Lists the whole snapshot, and forgets those below {@code keptFrom}. If there are too many still, the oldest goes
     * that is not in use.
     */
    public static void addWhole(StandbyPlan.Builder plan, long keptFrom, LongPredicate isInUse) {
        long whole = plan.getWhole().getTimestamp();
        NavigableMap<Long, Long> times = times(plan);
        times.headMap(keptFrom).clear();
        if (times.size() >= MOST) {
            times.keySet().stream()
                    .filter(any -> !isInUse.test(any))
                    .findFirst()
                    .ifPresent(times::remove);
        }
        times.put(whole, plan.getWhole().getMillis());
        list(plan, times);
        if (plan.getListedFrom() == 0) {
            plan.setListedFrom(whole);
        }
    }
}
