package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * Keeps what sweeps have deleted from coming back with a survivor or a backup that is older. A deletion takes only keys
 * that were last written before its timestamp, so to repeat it at that timestamp takes nothing that it had spared.
 */
@NullMarked
public final class LostDeletions {
    private static final int AT_ONCE = SweepPasses.MOST_OTHERS / 2;

    private final Layout layout;
    private final Archives archives;
    private final Jobs jobs;

    /** Those that the recoveries up to {@link #recovery} have listed, and that have yet to begin again. */
    private final Queue<SweepPlan> due = new ArrayDeque<>();

    private long recovery;

    public LostDeletions(Layout layout, Archives archives, Jobs jobs) {
        this.layout = layout;
        this.archives = archives;
        this.jobs = jobs;
    }

    /** For a plan that is about to be recorded, perhaps in one change with the end of a job. */
    public RecoveryPlan listedIn(RecoveryPlan plan) {
        return Deletions.listedIn(
                plan, Stream.concat(all(), jobs.all().stream()).toList());
    }

    /** To be called every tick, after the jobs' own review. */
    public void review() {
        ClusterJob known = Restorations.running(layout.jobs());
        for (ClusterJob.Builder job : jobs.running()) {
            if (job.hasRestore() && job.getRestore().getTimestamp() == 0) {
                List<Long> cuts = cuts(job.getRestore());
                job.getRestoreBuilder().clearCuts().addAllCuts(cuts);
            }
            if (job.getRestore().getPhase() != RestorePlan.Phase.LOADING || Restorations.isWhole(job.getRestore())) {
                continue;
            }
            List<SweepTask> deletions = since(job.getRestore().getBackupTimestamp());
            List<SweepPlan> straddling = straddling(job.getRestore());
            // A round's lists are final once the table shows them, so that every page is loaded alike.
            if (known == null
                    || known.getRound() != job.getRound()
                    || known.getRestore().getTimestamp() == 0) {
                job.getRestoreBuilder()
                        .clearDeletions()
                        .addAllDeletions(deletions)
                        .clearStraddling()
                        .addAllStraddling(straddling);
            } else if (!deletions.containsAll(job.getRestore().getDeletionsList())
                    || !stillStand(job.getRestore().getStraddlingList(), straddling)) {
                jobs.startOver(job, "a deletion whose keys it left out may have been rewound");
            }
        }
        for (ClusterJob job : jobs.all()) {
            if (job.getRestore().getTimestamp() != 0 && !Restorations.isWhole(job.getRestore())) {
                extendSweeps(job);
            }
        }
        if (!RecoveryPlans.isRunning(layout.recovery())) {
            repeat();
        }
    }

    private boolean holdsFor(SweepPlan deletion, long backup) {
        return deletion.getTimestamp() > backup && Deletions.outlasts(deletion, all().toList());
    }

    /** One that still runs deletes the refilled keys itself, so that observers hear of it. */
    private Stream<ClusterJob> ended() {
        return Deletions.standing(all().toList())
                .filter(job ->
                        job.getState() == State.DONE || job.getSweep().getTask().getAgain());
    }

    private List<SweepTask> since(long backup) {
        return ended().filter(job -> holdsFor(job.getSweep(), backup))
                .map(Deletions::ordered)
                .distinct()
                .toList();
    }

    /** The commits in another cluster's backup say nothing about this one's deletions. */
    private List<SweepPlan> straddling(RestorePlan refill) {
        if (!refill.getOwn()) {
            return List.of();
        }
        List<ClusterJob> all = all().toList();
        return Stream.concat(
                        ended().filter(job -> Deletions.straddles(job, refill.getBackupTimestamp(), all))
                                .map(Deletions::reach),
                        Deletions.rules(all, refill.getBackupTimestamp())
                                .filter(rule -> rule.getExpiredBefore() != 0)
                                .map(Deletions::ofWholePasses))
                .distinct()
                .toList();
    }

    /** A rule may have made more passes since. */
    private static boolean stillStand(List<SweepPlan> listed, List<SweepPlan> now) {
        return listed.stream()
                .allMatch(one -> now.stream()
                        .anyMatch(other ->
                                other.getTask().equals(one.getTask()) && other.getTimestamp() >= one.getTimestamp()));
    }

    /** They are final once the refill has its timestamp, so that every page is loaded alike. */
    private List<Long> cuts(RestorePlan refill) {
        if (Restorations.isWhole(refill) || !refill.getOwn() || layout.featureLevel() < RefillCommits.FEATURE_LEVEL) {
            return List.of();
        }
        return RefillCommits.cuts(
                jobs.running().stream()
                        .map(ClusterJob.Builder::getSweep)
                        .filter(sweep -> goesByAge(sweep, refill))
                        .toList(),
                refill.getBackupTimestamp());
    }

    /** Whether the sweep deletes those of the backup's keys that are old enough. A whole restore has made all keys new. */
    private boolean goesByAge(SweepPlan sweep, RestorePlan refill) {
        return switch (sweep.getTask().getAction()) {
            case DELETE ->
                sweep.getStage() == Stage.SWEEPING
                        && !sweep.getTask().getAgain()
                        && Deletions.outlasts(sweep, all().toList());
            case EXPIRE ->
                sweep.getStage() != Stage.STOPPING && refill.getOwn() && jobs.horizon() < refill.getBackupTimestamp();
            case NONE, REWIND, BACKFILL, UNRECOGNIZED -> false;
        };
    }

    /** A new round, since a node whose table lacks the refill would pass over its keys. */
    private void extendSweeps(ClusterJob refill) {
        for (ClusterJob.Builder job : jobs.running()) {
            SweepPlan sweep = job.getSweep();
            List<Long> more = due(sweep, refill).stream()
                    .filter(commit -> !SweepPlans.covers(sweep, commit))
                    .toList();
            if (!more.isEmpty()) {
                job.getSweepBuilder().addAllRefills(more);
                jobs.startOver(job, "a refill brings back keys that are older than it");
            }
        }
    }

    /** A rule forgets a refill after one whole pass, since it would otherwise read all keys that are older in each. */
    private List<Long> due(SweepPlan sweep, ClusterJob refill) {
        RestorePlan plan = refill.getRestore();
        if (sweep.getTask().getAction() == Action.BACKFILL && sweep.getStage() == Stage.SWEEPING) {
            return RefillCommits.all(plan);
        }
        boolean isPast = SweepPlans.isRule(sweep.getTask()) && refill.getState() != State.RUNNING;
        return !isPast && goesByAge(sweep, plan) ? RefillCommits.dueTo(sweep, plan) : List.of();
    }

    private void repeat() {
        if (recovery != RecoveryPlans.id(layout.recovery())) {
            recovery = RecoveryPlans.id(layout.recovery());
            due.clear();
            RecoveryPlans.all(layout.recovery())
                    .filter(plan -> archives.hasSweepsSince(plan.getTimestamp()))
                    .flatMap(plan -> plan.getDeletionsList().stream().filter(deletion -> !isRepeated(deletion, plan)))
                    .distinct()
                    .forEach(due::add);
        }
        while (!due.isEmpty()
                && jobs.running().stream()
                                .filter(job -> job.getSweep().getTask().getAgain())
                                .count()
                        < AT_ONCE) {
            SweepPlan.Builder plan = due.remove().toBuilder();
            plan.getTaskBuilder().setAgain(true);
            jobs.begin(ClusterJob.newBuilder()
                    .setSweep(plan.setStage(Stage.SWEEPING)
                            .setWrittenBefore(plan.getTimestamp())
                            .setLease(layout.recovery().getTimestamp())
                            .setRecovery(recovery)
                            .setTallied(true)));
        }
    }

    private boolean isRepeated(SweepPlan deletion, RecoveryPlan recovery) {
        return all().anyMatch(job -> job.getSweep().getTask().getAgain()
                && Deletions.reach(job).equals(deletion)
                && (job.getState() == State.RUNNING || job.getSweep().getLease() >= recovery.getTimestamp()));
    }

    private Stream<ClusterJob> all() {
        return Stream.concat(archives.jobs().stream(), layout.jobs().stream());
    }
}
