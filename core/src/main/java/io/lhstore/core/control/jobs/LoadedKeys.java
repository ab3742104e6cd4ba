package io.lhstore.core.control.jobs;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Says which keys from a backup or a standby's source may be half a transaction. They have no footprints, so that is each
 * one which was written while another range lacks commits, whichever of the two came first.
 */
final class LoadedKeys {
    private final List<ClusterJob> jobs;

    /** Of the last whole restore, which has undone all earlier losses. */
    private final long horizon;

    /** Takes all the jobs that the cluster remembers. */
    LoadedKeys(List<ClusterJob> jobs) {
        this.jobs = jobs;
        horizon = Restorations.horizon(jobs);
    }

    /** The first commit that the refill's backup has, and that another range may lack. Long.MAX_VALUE if there is none. */
    long firstLacked(RestorePlan refill, RecoveryPlan last) {
        long backup = refill.getBackupTimestamp();
        RangeSet refilled = new RangeSet();
        Restorations.ranges(refill).forEach(refilled::add);
        // A backup from after a loss has no key that was in doubt.
        LongStream bySurvivors = RecoveryPlans.all(last)
                .filter(plan -> plan.getTimestamp() > backup)
                .flatMap(plan -> plan.getGroupsList().stream())
                .filter(lost ->
                        RevivedKeys.mayLackWrites(lost) && !refilled.covers(Range.of(lost.getGroup(), lost.getLevel())))
                .mapToLong(LostGroup::getSince);
        LongStream byRefills = refillsBefore(refill.getTimestamp())
                .filter(earlier -> earlier.getTimestamp() > backup && Restorations.isBesideNewerKeys(refill))
                .mapToLong(RestorePlan::getBackupTimestamp);
        return LongStream.concat(bySurvivors, byRefills)
                .map(this::sinceRestore)
                .filter(since -> since < backup)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** For a refill that opens. */
    List<Doubt> ofRefill(RestorePlan refill, RecoveryPlan last) {
        long lacked = firstLacked(refill, last);
        Stream<Doubt> own = lacked == Long.MAX_VALUE
                ? Stream.of()
                : Stream.of(doubt(0, RefillCommits.from(refill, lacked), refill.getTimestamp()));
        Stream<Doubt> others = Restorations.ranges(refill).equals(List.of(Range.ALL))
                ? Stream.of()
                : Stream.concat(ofEarlierRefills(refill.getBackupTimestamp(), refill.getTimestamp()), ofOrigin(refill));
        return Stream.concat(own, others).toList();
    }

    /** For a recovery that has just got its timestamp. A survivor has all of a whole restore, or awaits its data. */
    List<Doubt> ofSurvivors(RecoveryPlan plan) {
        return plan.getGroupsList().stream()
                .filter(RevivedKeys::mayLackWrites)
                .map(LostGroup::getSince)
                .min(Long::compare)
                .stream()
                .flatMap(since -> ofEarlierRefills(since, plan.getTimestamp()))
                .toList();
    }

    private Stream<Doubt> ofEarlierRefills(long lacked, long now) {
        long since = sinceRestore(lacked);
        return refillsBefore(now)
                .filter(earlier -> since < earlier.getBackupTimestamp())
                .map(earlier -> doubt(0, RefillCommits.from(earlier, since), earlier.getTimestamp()));
    }

    /** All keys that the cluster began with, unless the refill is from the same backup or a later one. */
    private Stream<Doubt> ofOrigin(RestorePlan refill) {
        return jobs.stream()
                .filter(job ->
                        Restorations.hasOpenedWhole(job) && job.getRestore().getTimestamp() == horizon)
                .filter(job -> refill.getUrl().isEmpty()
                        || (refill.getBackupTimestamp() < snapshotOf(job)
                                && !refill.getBackup().equals(job.getRestore().getBackup())))
                .map(job -> job.getRestore().hasStandby() ? StandbyPlans.endOf(snapshotOf(job)) : horizon + 1)
                .map(end -> doubt(end, List.of(), 0));
    }

    private static long snapshotOf(ClusterJob origin) {
        return origin.getRestore().hasStandby()
                ? StandbyPlans.whole(origin)
                : origin.getRestore().getTimestamp();
    }

    private long sinceRestore(long since) {
        return Math.max(since, horizon + 1);
    }

    /** @param timestamp 0 for one that has yet to be taken */
    private Stream<RestorePlan> refillsBefore(long timestamp) {
        return jobs.stream()
                .map(ClusterJob::getRestore)
                .filter(refill -> refill.getPhase() == RestorePlan.Phase.OPENING && !Restorations.isWhole(refill))
                .filter(refill ->
                        refill.getTimestamp() > horizon && (timestamp == 0 || refill.getTimestamp() < timestamp));
    }

    /** For the versions from {@code since} on that are below {@code before}, or have one of those commits. */
    private static Doubt doubt(long before, List<Long> commits, long since) {
        return Doubt.newBuilder()
                .setCause(Doubt.Cause.LOADED)
                .setAllTables(true)
                .setSweep(Deletions.reach(RevivedKeys.ALL_KEYS, before, commits))
                .addRanges(Doubts.over(Range.ALL).setSince(since))
                .setOrigin(
                        "it came from a backup or a standby's source, and its transaction may have lost its write of another key")
                .build();
    }
}
