package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.CounterColumns;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * What a cluster's jobs have deleted, which must outlast the loss of a bucket's writes. It is given as <i>reaches</i>:
 * plans with only a task, a timestamp and refills, for {@link #took}.
 */
@NullMarked
public final class Deletions {
    /** The timestamp of a reach that has only the keys of its refills. */
    public static final long ONLY_REFILLS = 1;

    private final List<ClusterJob> jobs;
    private final List<ClusterJob> rewinds;
    private final List<RestorePlan> restoresNewestFirst;
    private final long horizon;

    public Deletions(List<ClusterJob> jobs) {
        this.jobs = jobs;
        rewinds = jobs.stream()
                .filter(job -> does(job, Action.REWIND) && !changedNothing(job))
                .toList();
        restoresNewestFirst = jobs.stream()
                .filter(Restorations::hasOpenedWhole)
                .map(ClusterJob::getRestore)
                .sorted(Comparator.comparingLong(RestorePlan::getTimestamp).reversed())
                .toList();
        horizon = Restorations.horizon(jobs);
    }

    /** Those that may have changed a key. */
    public List<ClusterJob> rewinds() {
        return rewinds;
    }

    /** One that has started over may have found its keys already back, with a survivor or a refill. */
    private static boolean changedNothing(ClusterJob rewind) {
        SweepPlan plan = rewind.getSweep();
        return plan.getTimestamp() == 0
                ? rewind.getState() == State.FAILED
                : rewind.getState() == State.DONE
                        && rewind.getRound() == rewind.getId()
                        && plan.getTallied()
                        && !plan.getUndercounted()
                        && rewind.getProgress().getKeys() == 0;
    }

    /** The plan, with all that had ended. No clock can tell which of them a survivor lacks. */
    public RecoveryPlan listedIn(RecoveryPlan plan) {
        // The plan has only those that are still in the table.
        Stream<SweepTask> backfills = jobs.stream()
                .filter(job -> does(job, Action.BACKFILL) && job.getState() == State.DONE)
                .filter(job -> RecoveryPlans.mayLack(plan, job.getSweep()))
                .map(job -> job.getSweep().getTask());
        List<SweepTask> undone = Stream.concat(plan.getUndoneList().stream(), backfills)
                .filter(task -> task.getAction() != Action.DELETE)
                .distinct()
                .toList();
        RecoveryPlan.Builder listed =
                plan.toBuilder().clearDeletions().clearUndone().addAllUndone(undone);
        listed.clearRewound().addAllRewound(mayRevive(plan) ? rewoundTasks() : List.of());
        if (mayRevive(plan)) {
            Stream<SweepPlan> taken = Stream.concat(finished(), stoppedParts(plan));
            listed.addAllDeletions(merged(Stream.concat(taken.map(Deletions::reach), wholePasses(rules(0)))));
        }
        return listed.build();
    }

    /** What the stopped deletions are known to have done. A rebuilt control group stops those that were running. */
    private Stream<SweepPlan> stoppedParts(RecoveryPlan plan) {
        boolean stopsAll = RecoveryPlans.find(plan, Groups.CONTROL).isPresent();
        return deletionsSince(0)
                .filter(deletion ->
                        deletion.getEnded() == 0 && !deletion.getTask().getAgain())
                .filter(deletion -> deletion.getStage() == SweepPlan.Stage.STOPPING
                        || (stopsAll && deletion.getStage() == SweepPlan.Stage.SWEEPING))
                .map(Deletions::donePart)
                .filter(part -> SweepPlans.isPartial(part.getTask()))
                .flatMap(part -> lessRewinds(part, 0));
    }

    /** While it counts, its position moves on over keys that it has spared. */
    private static SweepPlan donePart(SweepPlan deletion) {
        SweepPlan.Builder part = deletion.toBuilder();
        part.getTaskBuilder()
                .setBelow(deletion.getCountAt() != 0 ? deletion.getStoppedAt() : deletion.getPosition())
                .addAllWithin(deletion.getSweptList());
        return part.build();
    }

    private List<SweepTask> rewoundTasks() {
        return Stream.concat(deletionsSince(0), rulesSince(0))
                .filter(sweep ->
                        !sweep.getTask().getAgain() && !rewindsOf(sweep, 0).isEmpty())
                .map(SweepPlan::getTask)
                .distinct()
                .toList();
    }

    /** A whole restore that is loading has found the cluster empty, and clears a survivor that has missed that. */
    private boolean mayRevive(RecoveryPlan plan) {
        ClusterJob restore = Restorations.running(jobs);
        return (restore == null
                        || !Restorations.isWhole(restore.getRestore())
                        || restore.getRestore().getPhase() != RestorePlan.Phase.LOADING)
                && plan.getGroupsList().stream()
                        .anyMatch(group -> Groups.isBucket(group.getGroup()) && group.getSurvivor() != 0);
    }

    /** The refill, with the lists for {@link #leavesOut}. */
    public RestorePlan listedIn(RestorePlan refill) {
        long backup = refill.getBackupTimestamp();
        List<SweepPlan> since =
                finished().filter(deletion -> backup < SweepPlans.end(deletion)).toList();
        Stream<SweepTask> whole = since.stream()
                .filter(deletion -> backup < deletion.getTimestamp())
                .map(deletion -> reach(deletion).getTask());
        Stream<SweepPlan> straddling = since.stream()
                .filter(deletion -> deletion.getTimestamp() <= backup)
                .map(Deletions::reach);
        Stream<SweepPlan> expired = wholePasses(rules(backup)
                .filter(rule -> finds(rule, rule.getExpiredBefore(), refill) && !mayHaveSpared(rule, refill)));
        return refill.toBuilder()
                .clearDeletions()
                .addAllDeletions(whole.distinct().toList())
                .clearStraddling()
                .addAllStraddling(merged(Stream.concat(straddling, expired)))
                .build();
    }

    /**
     * The reaches of all deletions and passes that were at work after the refill's backup, even if rewound. Of those
     * that were stopped, nothing says how much they took.
     */
    public List<SweepPlan> begunSince(RestorePlan refill) {
        long backup = refill.getBackupTimestamp();
        Stream<SweepPlan> passes = rulesSince(backup)
                .filter(rule -> finds(rule, RefillCommits.dueBefore(rule), refill))
                .map(rule -> rule.toBuilder()
                        .setTimestamp(RefillCommits.dueBefore(rule))
                        .build());
        return Stream.concat(deletionsSince(backup), passes).toList();
    }

    /** Those that may have changed keys after the refill's backup, oldest first. */
    public List<ClusterJob> rewindsSince(RestorePlan refill) {
        return rewinds.stream()
                .filter(job -> refill.getBackupTimestamp() < SweepPlans.end(job.getSweep()) && outlasts(job.getSweep()))
                .sorted(Comparator.comparingLong(ClusterJob::getId))
                .toList();
    }

    private Stream<SweepPlan> deletionsSince(long snapshot) {
        return jobs.stream()
                .filter(this::hasBegun)
                .map(ClusterJob::getSweep)
                .filter(deletion -> snapshot < SweepPlans.end(deletion));
    }

    /**
     * The refill as the sweeps since the last whole restore see it. If its backup is older than that, all its keys were
     * written then, whatever commits the backup has for them.
     */
    public RestorePlan aged(RestorePlan refill) {
        return isRestored(refill)
                ? refill.toBuilder().setBackupTimestamp(horizon).clearCuts().build()
                : refill;
    }

    private boolean isRestored(RestorePlan refill) {
        return refill.getBackupTimestamp() < horizon;
    }

    /** Whether the backup's keys below that bound were as old in the cluster that the rule went through. */
    private boolean finds(SweepPlan rule, long bound, RestorePlan refill) {
        return !isRestored(refill) || horizon < bound || SweepPlans.end(rule) <= horizon;
    }

    /** The commits of the opened refills whose keys had all been written before that. */
    public List<Long> refilledBefore(long bound) {
        SweepPlan pass = SweepPlan.newBuilder().setWrittenBefore(bound).build();
        return jobs.stream()
                .map(ClusterJob::getRestore)
                .filter(refill -> refill.getPhase() == RestorePlan.Phase.OPENING && refill.getTimestamp() > horizon)
                .filter(refill -> !refill.getUrl().isEmpty())
                .flatMap(refill -> RefillCommits.dueTo(pass, aged(refill)).stream())
                .filter(commit -> commit >= bound)
                .distinct()
                .toList();
    }

    /** Whether it is a deletion that has begun, and that no whole restore has undone. */
    private boolean hasBegun(ClusterJob job) {
        return does(job, Action.DELETE) && job.getSweep().getTimestamp() != 0 && outlasts(job.getSweep());
    }

    /** Those that have left no key, and the repetitions of such. */
    private Stream<SweepPlan> finished() {
        return jobs.stream()
                .filter(this::hasBegun)
                .filter(job -> job.getState() == State.DONE
                        || job.getSweep().getEnded() != 0
                        || job.getSweep().getTask().getAgain())
                .flatMap(job -> lessRewinds(job.getSweep(), 0));
    }

    private Stream<SweepPlan> rules(long snapshot) {
        return rulesSince(snapshot).flatMap(rule -> lessRewinds(rule, snapshot));
    }

    /** The expiry rules, dropped ones too, that were at work after that snapshot. */
    private Stream<SweepPlan> rulesSince(long snapshot) {
        return jobs.stream()
                .map(ClusterJob::getSweep)
                .filter(rule -> SweepPlans.isRuleSince(rule, snapshot) && outlasts(rule));
    }

    /** For each rule, the reach of a deletion that takes the same keys as its whole passes did. */
    private Stream<SweepPlan> wholePasses(Stream<SweepPlan> rules) {
        return rules.filter(rule -> rule.getExpiredBefore() != 0)
                .map(rule -> reach(rule.getTask(), rule.getExpiredBefore(), rule.getExpiredRefillsList()));
    }

    /**
     * Whether a dropped rule may have spared old keys of the backup, since it met them with an earlier refill's commits.
     * Passes below feature level 6 do so.
     */
    public boolean mayHaveSpared(SweepPlan rule, RestorePlan refill) {
        return rule.getStage() == SweepPlan.Stage.STOPPING
                && refilledBefore(rule.getExpiredBefore()).stream()
                        .anyMatch(commit -> refill.getBackupTimestamp() < commit
                                && commit < SweepPlans.end(rule)
                                && !rule.getExpiredRefillsList().contains(commit));
    }

    /** The rewinds that may have brought back keys which the sweep took, and which that snapshot has with their old commits. */
    public List<SweepTask> rewindsOf(SweepPlan sweep, long snapshot) {
        long since = SweepPlans.isRule(sweep.getTask())
                ? Math.max(snapshot, sweep.getExpiredBefore())
                : sweep.getTimestamp();
        return rewinds.stream()
                .filter(job -> job.getState() == State.RUNNING || SweepPlans.end(job.getSweep()) > since)
                .map(job -> job.getSweep().getTask())
                .filter(rewind -> rewind.getTo() < SweepPlans.end(sweep) && SweepPlans.overlap(rewind, sweep.getTask()))
                .toList();
    }

    /** The sweep, sparing the keys of {@link #rewindsOf} it. None if that leaves no key. */
    public Stream<SweepPlan> lessRewinds(SweepPlan sweep, long snapshot) {
        SweepTask.Builder task = sweep.getTask().toBuilder();
        for (SweepTask rewind : rewindsOf(sweep, snapshot)) {
            if (SweepPlans.takesAllOf(rewind, sweep.getTask())) {
                return Stream.of();
            } else if (!task.getSparedList().contains(rewind)) {
                task.addSpared(rewind);
            }
        }
        return Stream.of(sweep.toBuilder().setTask(task).build());
    }

    /** Whether the cluster's keys descend from a time after its end. Each whole restore leads back to its backup. */
    public boolean outlasts(SweepPlan deletion) {
        long until = Long.MAX_VALUE;
        for (RestorePlan restore : restoresNewestFirst) {
            if (restore.getTimestamp() >= deletion.getTimestamp() && restore.getTimestamp() < until) {
                until = restore.getOwn() ? restore.getBackupTimestamp() : 0;
            }
        }
        return SweepPlans.end(deletion) <= until;
    }

    /** Whether the jobs that the cluster remembers include every sweep that had not ended by then. */
    public static boolean reachBackTo(long timestamp, Collection<ClusterJob> remembered) {
        return remembered.size() < Layout.MOST_RETIRED
                || remembered.stream()
                        .anyMatch(job ->
                                job.getSweep().getEnded() != 0 && job.getSweep().getEnded() < timestamp);
    }

    /** One for each task, which takes all that they took. */
    private static List<SweepPlan> merged(Stream<SweepPlan> reaches) {
        return List.copyOf(
                reaches.collect(Collectors.toMap(SweepPlan::getTask, one -> one, Deletions::both, LinkedHashMap::new))
                        .values());
    }

    private static SweepPlan both(SweepPlan one, SweepPlan other) {
        long timestamp = Math.max(one.getTimestamp(), other.getTimestamp());
        List<Long> refills = Stream.concat(one.getRefillsList().stream(), other.getRefillsList().stream())
                .filter(commit -> commit >= timestamp)
                .distinct()
                .toList();
        return reach(one.getTask(), timestamp, refills);
    }

    /** It is the same for each repetition. */
    public static SweepPlan reach(SweepPlan deletion) {
        return reach(deletion.getTask(), deletion.getTimestamp(), deletion.getRefillsList());
    }

    /** It keeps a rule's name, so that nobody takes it for a deletion that was ordered. */
    public static SweepPlan reach(SweepTask task, long timestamp, List<Long> refills) {
        return SweepPlan.newBuilder()
                .setTask(task.toBuilder()
                        .setAction(Action.DELETE)
                        .clearAfterMillis()
                        .clearAgain())
                .setTimestamp(timestamp)
                .addAllRefills(refills)
                .build();
    }

    /** Whether a deletion that has ended leaves nothing of the value that the key got at that commit. */
    public static boolean took(SweepPlan deletion, ByteString key, long commit) {
        return reaches(deletion, commit)
                && SweepPlans.takes(deletion.getTask(), key)
                && !(SweepPlans.expires(deletion.getTask()) && CounterColumns.isAddition(key, commit));
    }

    /** The same for a key that it is sure to match. */
    public static boolean reaches(SweepPlan deletion, long commit) {
        return commit < deletion.getTimestamp() || deletion.getRefillsList().contains(commit);
    }

    /** Whether the refill does not load that key. The commit is the one in the backup, or 0 if that is unknown. */
    public static boolean leavesOut(RestorePlan refill, ByteString key, long commit) {
        long latest = commit == 0 ? refill.getBackupTimestamp() : commit;
        return refill.getDeletionsList().stream().anyMatch(task -> SweepPlans.takes(task, key))
                || refill.getStraddlingList().stream().anyMatch(deletion -> took(deletion, key, latest));
    }

    public static boolean does(ClusterJob job, Action action) {
        return job.getSweep().getTask().getAction() == action
                && !job.getSweep().getTask().getDryRun();
    }
}
