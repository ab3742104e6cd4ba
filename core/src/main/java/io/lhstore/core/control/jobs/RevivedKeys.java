package io.lhstore.core.control.jobs;

import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.OlderSweeps;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says which keys of a survivor or a backup may have been deleted in the lost bucket, where {@link Deletions} can't tell
 * whether they were. To delete them again could lose data, and to show them could revive it, so they are in doubt.
 */
final class RevivedKeys {
    static final SweepTask ALL_KEYS =
            SweepTask.newBuilder().setWithRecipes(true).build();
    private static final SweepTask ADDITIONS =
            SweepTask.newBuilder().setRowPrefix(CombinerQueues.PREFIX_BYTES).build();
    private static final String FOLDED = "its combiner may have folded these additions already";

    private final List<ClusterJob> jobs;
    private final Deletions deletions;
    private final boolean mayHaveCombiners;

    /** Takes all the jobs that the cluster remembers, each once. */
    RevivedKeys(List<ClusterJob> jobs, ObserverSet observers) {
        this.jobs = jobs;
        deletions = new Deletions(jobs);
        mayHaveCombiners = observers.getObserversList().stream()
                .anyMatch(observer -> !observer.hasColumnPrefix() && !Parked.isName(observer.getName()));
    }

    /** For a recovery that has just got its timestamp. */
    List<Doubt> ofSurvivors(RecoveryPlan plan, Collection<ClusterJob> retired) {
        List<Doubt> doubts = new ArrayList<>();
        for (ClusterJob job : jobs) {
            if (job.hasSweep() && !job.getSweep().getTask().getDryRun()) {
                ofSweep(job, asFarAsItMayHaveGone(job, plan), plan).forEach(doubts::add);
                ofOlderNodes(job, plan).forEach(doubts::add);
            }
        }
        List<DoubtRange> beyondMemory = plan.getGroupsList().stream()
                .filter(RevivedKeys::mayLackWrites)
                .filter(lost -> !Deletions.reachBackTo(lost.getSince(), retired))
                .map(lost ->
                        Doubts.over(Range.of(lost.getGroup(), lost.getLevel())).build())
                .toList();
        doubts.add(doubt(
                        Deletions.reach(ALL_KEYS, firstEnd(retired, plan.getTimestamp()), List.of()),
                        beyondMemory,
                        "its bucket has missed more sweeps than the cluster remembers, and one may have deleted it")
                .toBuilder()
                .setAllTables(true)
                .build());
        if (mayHaveCombiners) {
            long now = plan.getTimestamp();
            doubts.add(doubt(Deletions.reach(ADDITIONS, now, List.of()), lacking(plan, now, 0), FOLDED));
        }
        return doubts.stream().filter(doubt -> doubt.getRangesCount() > 0).toList();
    }

    private Stream<Doubt> ofSweep(ClusterJob job, SweepPlan sweep, RecoveryPlan plan) {
        SweepTask task = sweep.getTask();
        long end = SweepPlans.end(sweep);
        if (sweep.getTimestamp() == 0 || task.getAgain() || !deletions.outlasts(sweep)) {
            return Stream.of();
        } else if (task.getAction() == Action.REWIND && deletions.rewinds().contains(job)) {
            return Stream.of(doubt(
                    Deletions.reach(sweep),
                    lacking(plan, end, task.getTo()),
                    "the `rewind` of sweep " + job.getId() + " may have undone its last write"));
        }
        boolean isUnknown = switch (task.getAction()) {
            case DELETE -> (job.getState() != State.DONE && sweep.getEnded() == 0) || isPartlyRewound(sweep);
            case EXPIRE ->
                RefillCommits.dueBefore(sweep) > sweep.getExpiredBefore()
                        || sweep.getRefillsCount() > 0
                        || !deletions.rewindsOf(sweep, 0).isEmpty();
            case NONE, REWIND, BACKFILL, UNRECOGNIZED -> false;
        };
        List<Long> refills = Stream.concat(sweep.getRefillsList().stream(), sweep.getExpiredRefillsList().stream())
                .toList();
        long bound = Math.max(RefillCommits.dueBefore(sweep), sweep.getExpiredBefore());
        return isUnknown
                ? Stream.of(doubt(Deletions.reach(task, bound, refills), lacking(plan, end, 0), mayHaveTaken(job)))
                : Stream.of();
    }

    private Stream<Doubt> ofOlderNodes(ClusterJob job, RecoveryPlan plan) {
        SweepPlan sweep = job.getSweep();
        long end = OlderSweeps.end(sweep);
        return end == 0 || !deletions.outlasts(sweep)
                ? Stream.of()
                : Stream.of(doubt(
                        OlderSweeps.reach(sweep),
                        lacking(plan, end, sweep.getTask().getTo()),
                        "sweep " + job.getId() + " may have changed it, as 0.6.0 spared no index or queue"));
    }

    /** Unless one whole rewind led back to before it. Then that rewind's own doubt has all the keys that stayed deleted. */
    private boolean isPartlyRewound(SweepPlan deletion) {
        List<SweepTask> undoing = deletions.rewindsOf(deletion, 0);
        List<ClusterJob> later = deletions.rewinds().stream()
                .filter(rewind -> SweepPlans.end(rewind.getSweep()) > deletion.getTimestamp()
                        && SweepPlans.overlap(rewind.getSweep().getTask(), deletion.getTask()))
                .toList();
        return !undoing.isEmpty()
                && !(later.size() == 1
                        && later.getFirst().getState() == State.DONE
                        && later.getFirst().getSweep().getTimestamp() > SweepPlans.end(deletion)
                        && undoing.getFirst().getTo() <= deletion.getTimestamp());
    }

    /** The table of a rebuilt control group may be old. A sweep that ran in it may have gone on until that recovery. */
    private static SweepPlan asFarAsItMayHaveGone(ClusterJob job, RecoveryPlan last) {
        SweepPlan known = job.getSweep();
        long until = RecoveryPlans.all(last)
                .filter(plan -> plan.getStoppedList().contains(known.getTask())
                        && known.getStage() == SweepPlan.Stage.STOPPING
                        && Generations.isReplaced(job.getId(), plan.getFirstIndex()))
                .mapToLong(RecoveryPlan::getTimestamp)
                .filter(timestamp -> timestamp != 0)
                .findFirst()
                .orElse(0);
        if (until == 0) {
            return known;
        }
        SweepPlan.Builder sweep = known.toBuilder().setLease(until);
        if (SweepPlans.isRule(known.getTask())) {
            long age = Timestamps.ofMillis(known.getTask().getAfterMillis());
            sweep.setTimestamp(until).setLapWrittenBefore(Math.max(1, until - age));
        } else if (known.getTimestamp() == 0) {
            long began = known.getWrittenBefore() != 0 ? known.getWrittenBefore() : until;
            sweep.setTimestamp(began).setWrittenBefore(began);
        }
        return sweep.build();
    }

    /** The sweeps that are forgotten had ended by then. */
    private static long firstEnd(Collection<ClusterJob> retired, long otherwise) {
        return retired.stream()
                .mapToLong(job -> job.getSweep().getEnded())
                .filter(ended -> ended != 0)
                .min()
                .orElse(otherwise);
    }

    /** The ranges whose survivors may lack a commit up to {@code end}, for their keys that were written from {@code since} on. */
    private static List<DoubtRange> lacking(RecoveryPlan plan, long end, long since) {
        return plan.getGroupsList().stream()
                .filter(lost -> mayLackWrites(lost) && lost.getSince() <= end)
                .map(lost -> Doubts.over(Range.of(lost.getGroup(), lost.getLevel()))
                        .setSince(since)
                        .build())
                .toList();
    }

    static boolean mayLackWrites(LostGroup lost) {
        return RecoveryPlans.mayLackLocks(lost) && lost.getSurvivor() != 0;
    }

    /** For a refill that opens. It would have been refused, had a sweep been stopped before it began. */
    List<Doubt> ofRefill(RestorePlan refill) {
        List<Long> commits = RefillCommits.all(refill);
        List<DoubtRange> ranges = Restorations.ranges(refill).stream()
                .map(range -> Doubts.over(range).build())
                .toList();
        List<Doubt> doubts = new ArrayList<>();
        for (ClusterJob job : jobs) {
            SweepPlan sweep = job.getSweep();
            List<Long> due =
                    sweep.getRefillsList().stream().filter(commits::contains).toList();
            if (sweep.getStage() == SweepPlan.Stage.STOPPING
                    && !due.isEmpty()
                    && (Deletions.does(job, Action.DELETE) || SweepPlans.isRule(sweep.getTask()))) {
                doubts.add(doubt(
                        Deletions.reach(sweep.getTask(), Deletions.ONLY_REFILLS, due), ranges, mayHaveTaken(job)));
            }
        }
        if (mayHaveCombiners && Restorations.isBesideNewerKeys(refill)) {
            doubts.add(doubt(Deletions.reach(ADDITIONS, Deletions.ONLY_REFILLS, commits), ranges, FOLDED));
        }
        return doubts;
    }

    /** It names no prefix, since a client with limited rights may read it. */
    private static String mayHaveTaken(ClusterJob job) {
        return (SweepPlans.isRule(job.getSweep().getTask()) ? "the expiry rule" : "the `delete`") + " of sweep "
                + job.getId() + " may have deleted it";
    }

    private static Doubt doubt(SweepPlan reach, List<DoubtRange> ranges, String origin) {
        return Doubt.newBuilder()
                .setCause(Doubt.Cause.REVIVED)
                .setSweep(reach)
                .addAllRanges(ranges)
                .setOrigin(origin)
                .build();
    }
}
