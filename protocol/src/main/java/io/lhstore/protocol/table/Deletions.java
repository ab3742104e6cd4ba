package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which deletions among a cluster's jobs must outlast the loss of a bucket's writes. */
public final class Deletions {

    private Deletions() {}

    /** The plan, with all that had ended. No clock can tell which of them a survivor lacks. */
    public static RecoveryPlan listedIn(RecoveryPlan plan, List<ClusterJob> jobs) {
        Stream<SweepPlan> deleted = standing(jobs)
                .filter(job -> job.getState() == State.DONE || job.getSweep().getEnded() != 0)
                .filter(job -> outlasts(job.getSweep(), jobs))
                .map(Deletions::reach);
        Stream<SweepPlan> expired =
                rules(jobs, 0).filter(rule -> rule.getExpiredBefore() != 0).map(Deletions::ofWholePasses);
        List<SweepPlan> lost = merged(Stream.concat(deleted, expired));
        boolean hasSurvivor = plan.getGroupsList().stream()
                .anyMatch(group -> Groups.isBucket(group.getGroup()) && group.getSurvivor() != 0);
        List<SweepTask> undone = plan.getUndoneList().stream()
                .filter(task ->
                        lost.stream().noneMatch(deletion -> deletion.getTask().equals(task)))
                .toList();
        return plan.toBuilder()
                .clearDeletions()
                .addAllDeletions(hasSurvivor ? lost : List.of())
                .clearUndone()
                .addAllUndone(undone)
                .build();
    }

    /** One for each pair of prefixes, which takes all that they took. */
    private static List<SweepPlan> merged(Stream<SweepPlan> deletions) {
        return List.copyOf(deletions
                .collect(Collectors.toMap(SweepPlan::getTask, one -> one, Deletions::both, LinkedHashMap::new))
                .values());
    }

    private static SweepPlan both(SweepPlan one, SweepPlan other) {
        long timestamp = Math.max(one.getTimestamp(), other.getTimestamp());
        List<Long> refills = Stream.concat(one.getRefillsList().stream(), other.getRefillsList().stream())
                .filter(commit -> commit >= timestamp)
                .distinct()
                .toList();
        return one.toBuilder()
                .setTimestamp(timestamp)
                .clearRefills()
                .addAllRefills(refills)
                .build();
    }

    /** As much of a deletion as {@link #took} needs. It is the same for each repetition. */
    public static SweepPlan reach(ClusterJob job) {
        return SweepPlan.newBuilder()
                .setTask(ordered(job))
                .setTimestamp(job.getSweep().getTimestamp())
                .addAllRefills(job.getSweep().getRefillsList())
                .build();
    }

    /** Whether a deletion that has ended leaves nothing of the value that the key got at that commit. */
    public static boolean took(SweepPlan deletion, ByteString key, long commit) {
        return (commit < deletion.getTimestamp() || deletion.getRefillsList().contains(commit))
                && SweepPlans.takes(deletion.getTask(), key);
    }

    /** Whether the refill does not load that key. The commit is the one in the backup, or 0 if that is unknown. */
    public static boolean leavesOut(RestorePlan refill, ByteString key, long commit) {
        long latest = commit == 0 ? refill.getBackupTimestamp() : commit;
        return refill.getDeletionsList().stream().anyMatch(task -> SweepPlans.takes(task, key))
                || refill.getStraddlingList().stream().anyMatch(deletion -> took(deletion, key, latest));
    }

    /** The expiry rules, dropped ones too, that were at work after that snapshot, unless that work may have been undone. */
    public static Stream<SweepPlan> rules(List<ClusterJob> jobs, long snapshot) {
        List<ClusterJob> rewinds = rewinds(jobs).stream()
                .filter(rewind -> SweepPlans.isRunning(rewind) || SweepPlans.end(rewind.getSweep()) > snapshot)
                .toList();
        return jobs.stream()
                .map(ClusterJob::getSweep)
                .filter(rule -> SweepPlans.isRuleSince(rule, snapshot) && outlasts(rule, jobs))
                .filter(rule -> {
                    SweepPlan passes = rule.toBuilder()
                            .setTimestamp(rule.getExpiredBefore())
                            .build();
                    return rewinds.stream().noneMatch(rewind -> mayUndo(rewind, passes));
                });
    }

    /** The deletion that takes the same keys as the rule's whole passes did. */
    public static SweepPlan ofWholePasses(SweepPlan rule) {
        return SweepPlan.newBuilder()
                .setTask(SweepTask.newBuilder()
                        .setAction(Action.DELETE)
                        .setRowPrefix(rule.getTask().getRowPrefix())
                        .setColumnPrefix(rule.getTask().getColumnPrefix()))
                .setTimestamp(rule.getExpiredBefore())
                .build();
    }

    private static List<ClusterJob> rewinds(List<ClusterJob> jobs) {
        return jobs.stream().filter(job -> does(job, Action.REWIND)).toList();
    }

    /** The deletions that nobody has stopped, and whose keys no rewind may have brought back. */
    public static Stream<ClusterJob> standing(List<ClusterJob> jobs) {
        List<ClusterJob> rewinds = rewinds(jobs);
        return jobs.stream()
                .filter(job -> does(job, Action.DELETE) && job.getSweep().getStage() != Stage.STOPPING)
                .filter(job -> rewinds.stream().noneMatch(rewind -> mayUndo(rewind, job.getSweep())));
    }

    /** Whether the cluster's own backup at that timestamp may have both keys that the deletion takes, and ones it spares. */
    public static boolean straddles(ClusterJob deletion, long backup, List<ClusterJob> jobs) {
        SweepPlan plan = deletion.getSweep();
        return plan.getTimestamp() != 0
                && plan.getTimestamp() <= backup
                && (SweepPlans.isRunning(deletion) || backup < SweepPlans.end(plan))
                && outlasts(plan, jobs);
    }

    /** Whether the cluster's keys descend from a time after its end. Each whole restore leads back to its backup. */
    public static boolean outlasts(SweepPlan deletion, List<ClusterJob> jobs) {
        List<RestorePlan> newestFirst = jobs.stream()
                .filter(Restorations::hasOpenedWhole)
                .map(ClusterJob::getRestore)
                .filter(restore -> restore.getTimestamp() >= deletion.getTimestamp())
                .sorted(Comparator.comparingLong(RestorePlan::getTimestamp).reversed())
                .toList();
        long until = Long.MAX_VALUE;
        for (RestorePlan restore : newestFirst) {
            if (restore.getTimestamp() < until) {
                until = restore.getOwn() ? restore.getBackupTimestamp() : 0;
            }
        }
        return SweepPlans.end(deletion) <= until;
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

    public static boolean does(ClusterJob job, Action action) {
        return job.getSweep().getTask().getAction() == action
                && !job.getSweep().getTask().getDryRun();
    }

    public static SweepTask ordered(ClusterJob job) {
        return job.getSweep().getTask().toBuilder().clearAgain().build();
    }
}
