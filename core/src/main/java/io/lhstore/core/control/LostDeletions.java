package io.lhstore.core.control;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.RecoveryPlans;
import io.lhstore.protocol.Restorations;
import io.lhstore.protocol.SweepPlans;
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
final class LostDeletions {
    private static final int AT_ONCE = SweepPasses.MOST_OTHERS / 2;

    private final Layout layout;
    private final Archives archives;
    private final Jobs jobs;

    /** Those that the recoveries up to {@link #recovery} have listed, and that have yet to begin again. */
    private final Queue<SweepPlan> due = new ArrayDeque<>();

    private long recovery;

    LostDeletions(Layout layout, Archives archives, Jobs jobs) {
        this.layout = layout;
        this.archives = archives;
        this.jobs = jobs;
    }

    /** For a plan that is about to be recorded. A rebuilt control group lists none: it may have forgotten a rewind. */
    RecoveryPlan listedIn(RecoveryPlan plan) {
        if (layout.featureLevel() < SweepPasses.TALLIES_LEVEL) {
            return plan;
        }
        List<SweepPlan> lost = standing()
                .filter(job -> job.getState() == State.DONE && RecoveryPlans.mayLack(plan, job.getSweep()))
                .map(job -> SweepPlan.newBuilder()
                        .setTask(ordered(job))
                        .setTimestamp(job.getSweep().getTimestamp())
                        .build())
                .distinct()
                .toList();
        List<SweepTask> undone = plan.getUndoneList().stream()
                .filter(task ->
                        lost.stream().noneMatch(deletion -> deletion.getTask().equals(task)))
                .toList();
        return plan.toBuilder()
                .clearDeletions()
                .addAllDeletions(lost)
                .clearUndone()
                .addAllUndone(undone)
                .build();
    }

    /** To be called every tick, after the jobs' own review. */
    void review() {
        ClusterJob known = Restorations.running(layout.jobs());
        for (ClusterJob.Builder job : jobs.running()) {
            if (job.getRestore().getPhase() != RestorePlan.Phase.LOADING || Restorations.isWhole(job.getRestore())) {
                continue;
            }
            List<SweepTask> deletions = since(job.getRestore().getBackupTimestamp());
            // A round's list is final once the table shows it, so that every page is loaded alike.
            if (known == null
                    || known.getRound() != job.getRound()
                    || known.getRestore().getTimestamp() == 0) {
                job.getRestoreBuilder().clearDeletions().addAllDeletions(deletions);
            } else if (!deletions.containsAll(job.getRestore().getDeletionsList())) {
                jobs.startOver(job, "a deletion whose keys it left out has been stopped");
            }
        }
        if (!RecoveryPlans.isRunning(layout.recovery())) {
            repeat();
        }
    }

    /** All the keys of a backup were written before those, unless a whole restore has brought others since. */
    private List<SweepTask> since(long backup) {
        long restored = all().filter(job ->
                        job.hasRestore() && job.getState() == State.DONE && Restorations.isWhole(job.getRestore()))
                .mapToLong(job -> job.getRestore().getTimestamp())
                .reduce(backup, Math::max);
        return standing()
                .filter(job -> job.getSweep().getStage() == Stage.STARTING
                        || job.getSweep().getTimestamp() > restored)
                .map(LostDeletions::ordered)
                .distinct()
                .toList();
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
                && job.getSweep().getTimestamp() == deletion.getTimestamp()
                && (job.getState() == State.RUNNING || job.getSweep().getLease() >= recovery.getTimestamp()));
    }

    /** The deletions that nobody has stopped, and whose keys no rewind may have brought back. */
    private Stream<ClusterJob> standing() {
        List<ClusterJob> rewinds = all().filter(job -> does(job, Action.REWIND)).toList();
        return all().filter(job -> does(job, Action.DELETE) && job.getSweep().getStage() != Stage.STOPPING)
                .filter(job -> rewinds.stream().noneMatch(rewind -> mayUndo(rewind, job.getSweep())));
    }

    private static boolean mayUndo(ClusterJob rewind, SweepPlan deletion) {
        SweepTask task = rewind.getSweep().getTask();
        return task.getTo() < SweepPlans.end(deletion)
                && (rewind.getState() == State.RUNNING || SweepPlans.end(rewind.getSweep()) > deletion.getTimestamp())
                && overlap(task.getRowPrefix(), deletion.getTask().getRowPrefix())
                && overlap(task.getColumnPrefix(), deletion.getTask().getColumnPrefix());
    }

    private static boolean overlap(ByteString prefix, ByteString other) {
        return prefix.startsWith(other) || other.startsWith(prefix);
    }

    private static boolean does(ClusterJob job, Action action) {
        return job.getSweep().getTask().getAction() == action
                && !job.getSweep().getTask().getDryRun();
    }

    private static SweepTask ordered(ClusterJob job) {
        return job.getSweep().getTask().toBuilder().clearAgain().build();
    }

    private Stream<ClusterJob> all() {
        return Stream.concat(archives.jobs().stream(), layout.jobs().stream());
    }
}
