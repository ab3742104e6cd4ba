package io.lhstore.core.control.jobs;

import com.google.protobuf.ByteString;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.control.retention.Horizons;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.TableOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's jobs, with the changes that the table does not show yet. It records them, has a live node carry each
 * on, and ignores what comes late. What a job does is up to its {@link JobKind}.
 */
public final class Jobs {
    /** Of each kind. Every delta of the table carries them. */
    private static final int ENDED_KEPT = 4;

    public final Horizons horizons;
    private final Layout layout;
    private final Roster roster;
    private final RestorePhases restore;
    private final SweepPasses sweep;
    private final TableCatalog tables;
    private final DroppedTables droppedTables;
    private final ContinuousBackups continuous = new ContinuousBackups();
    private final List<ClusterJob.Builder> jobs = new ArrayList<>();
    private final List<ClusterJob> retired = new ArrayList<>();

    /** The newest round, and those after which this leader has given rounds only to deletions that a recovery repeats. */
    private final Set<Long> freshRounds = new HashSet<>();

    public Jobs(Layout layout, Roster roster, ObserverCatalog catalog, TableCatalog tables, SweepPasses sweep) {
        this.tables = tables;
        droppedTables = new DroppedTables(layout, tables, catalog, sweep);
        this.sweep = sweep;
        horizons = sweep.horizons;
        this.layout = layout;
        this.roster = roster;
        restore = new RestorePhases(layout, catalog, tables, horizons::fence);
        layout.jobs().forEach(job -> jobs.add(job.toBuilder()));
        freshRounds.add(newestRound());
    }

    public List<ClusterJob> all() {
        return jobs.stream().map(ClusterJob.Builder::build).toList();
    }

    List<ClusterJob.Builder> running() {
        return jobs.stream().filter(job -> job.getState() == State.RUNNING).toList();
    }

    /** Records a job that has been admitted. */
    void begin(ClusterJob.Builder wanted) {
        long id = nextRound(wanted);
        List<ClusterJob.Builder> ended = jobs.stream()
                .filter(job -> job.getPlanCase() == wanted.getPlanCase() && job.getState() != State.RUNNING)
                // It names the backup that may refill the cluster, and is where history begins.
                .filter(job -> horizon() == 0 || Restorations.horizon(List.of(job)) != horizon())
                .toList();
        jobs.add(wanted.setId(id).setRound(id).setState(State.RUNNING));
        for (ClusterJob.Builder old : ended.subList(0, Math.max(0, ended.size() - ENDED_KEPT))) {
            jobs.removeIf(job -> job.getId() == old.getId());
            retired.add(old.build());
        }
    }

    /** Those that have left {@link #all} since the last call. Somebody may still be waiting for their end. */
    public List<ClusterJob> takeRetired() {
        List<ClusterJob> taken = List.copyOf(retired);
        retired.clear();
        return taken;
    }

    /** The timestamp of the last whole restore, below which no bucket answers, or 0. */
    public long horizon() {
        return Restorations.horizon(jobs);
    }

    public void hear(Report report) {
        report.getGroupsList().forEach(restore::hear);
        sweep.hear(report);
    }

    /** Returns why not, or null. An order about a round that is over is no error: its sender sees that in the answer. */
    public @Nullable String grant(JobOrder order) {
        if (order.hasDropRule()) {
            jobs.stream()
                    .filter(job -> isRunningRule(job)
                            && job.getSweep().getTask().getName().equals(order.getDropRule()))
                    .forEach(rule -> sweep.stop(rule, ""));
            return null;
        }
        if (order.hasSubmit()) {
            return freshRounds.contains(order.getRound()) ? submit(order.getSubmit().toBuilder()) : null;
        }
        for (ClusterJob.Builder job : jobs) {
            if (job.getRound() == order.getRound() && job.getState() == State.RUNNING) {
                return direct(job, order);
            } else if (job.getRound() == order.getRound() && order.hasReported()) {
                job.setReported(true);
            }
        }
        return null;
    }

    private @Nullable String submit(ClusterJob.Builder wanted) {
        if (wanted.getPlanCase() == ClusterJob.PlanCase.PLAN_NOT_SET) {
            return "this node does not know that kind of job";
        }
        if (wanted.hasSweep() && isStandby()) {
            return "this cluster is a standby, and runs no sweeps";
        } else if (wanted.getRestore().hasStandby() && running().stream().anyMatch(ClusterJob.Builder::hasSweep)) {
            return "a standby runs no sweeps: stop this cluster's sweeps and expiry rules first";
        }
        String badRules = InheritedRules.objection(wanted.getRestore().getRulesList(), all());
        if (badRules != null) {
            return badRules;
        }
        String badTable = tables.objection(wanted.getSweep().getTask());
        if (badTable != null) {
            return badTable;
        }
        JobKind kind = kind(wanted);
        List<ClusterJob.Builder> running = running().stream()
                .filter(job -> job.getPlanCase() == wanted.getPlanCase())
                .toList();
        List<ClusterJob.Builder> rivals =
                running.stream().filter(job -> kind.areRivals(job, wanted)).toList();
        if (!rivals.stream().allMatch(rival -> givesWay(rival, wanted))) {
            return null;
        }
        String objection = kind.admit(
                wanted,
                running.stream().filter(job -> !kind.areRivals(job, wanted)).toList());
        if (objection == null) {
            rivals.forEach(rival -> kind.stop(rival, ""));
            begin(wanted);
        }
        return objection;
    }

    /** One change stops a rule and records the next of its name, so there is never none. */
    private boolean givesWay(ClusterJob.Builder rival, ClusterJob.Builder wanted) {
        return isRunningRule(rival)
                && !SweepPlans.goesOnWith(rival.getSweep(), wanted.getSweep().getTask());
    }

    /** Whether it is the feed of a continuous backup that has been stopped. */
    public boolean hasLeft(String feed) {
        return jobs.stream()
                .anyMatch(job -> job.hasContinuous()
                        && job.getState() != State.RUNNING
                        && ContinuousPlans.feed(job).equals(feed));
    }

    public boolean hasRule() {
        return jobs.stream()
                .anyMatch(job -> isRunningRule(job) && !job.getSweep().getPaused());
    }

    private static boolean isRunningRule(ClusterJob.Builder job) {
        return SweepPlans.isRunning(job) && SweepPlans.isRule(job.getSweep().getTask());
    }

    private @Nullable String direct(ClusterJob.Builder job, JobOrder order) {
        JobKind kind = kind(job);
        if (order.hasAbandon()) {
            return kind.stop(job, "");
        } else if (order.hasPromote()) {
            return kind.promote(job);
        } else if (order.hasJoin()) {
            String objection = kind.join(job, order.getJoin());
            if (objection == null) {
                job.setAttended(order.getJoin().getAttended())
                        .setCommand(order.getJoin().getCommand());
            }
            return objection;
        } else if (!kind.hasWork(job)) {
            return null;
        }
        switch (order.getActionCase()) {
            case PROGRESS -> noteProgress(job, order.getProgress());
            case TROUBLE -> noteTrouble(job, order.getTrouble());
            case FINISH -> kind.finish(job.setProgress(order.getFinish()));
            case START_OVER -> startOver(job, order.getStartOver());
            case FAIL -> {
                // Work that has been done is given up only by an operator.
                if (job.getRound() == job.getId()
                        && job.getProgress().getCheckpoint().isEmpty()) {
                    return kind.stop(job, order.getFail());
                }
                noteTrouble(job, order.getFail());
            }
            case SUBMIT, JOIN, ABANDON, PROMOTE, REPORTED, DROP_RULE, ACTION_NOT_SET -> {}
        }
        return null;
    }

    /** A carrier that has only just begun knows no checkpoint yet. */
    private static void noteProgress(ClusterJob.Builder job, JobProgress progress) {
        ByteString checkpoint = job.getProgress().getCheckpoint();
        if (!progress.getCheckpoint().isEmpty() && !progress.getCheckpoint().equals(checkpoint)) {
            job.clearTrouble();
        }
        if (!progress.getCheckpoint().isEmpty() || checkpoint.isEmpty()) {
            job.setProgress(progress);
        }
    }

    /** The trouble may be the carrier's own, so another has the next try. */
    private void noteTrouble(ClusterJob.Builder job, String trouble) {
        job.setTrouble(trouble).setTries(job.getTries() + 1).setCarrier(carrierAfter(job.getCarrier()));
    }

    void startOver(ClusterJob.Builder job, String reason) {
        job.setRound(nextRound(job)).clearProgress().setTrouble(reason).setTries(job.getTries() + 1);
        kind(job).startOver(job);
    }

    /** To be called every tick. */
    public void review(Consumer<Question> ask) {
        for (ClusterJob.Builder job : running()) {
            boolean wasOpen = Restorations.hasOpenedWhole(job);
            String spoiled = kind(job).review(job, ask);
            if (spoiled != null) {
                startOver(job, spoiled);
            } else if (!wasOpen && Restorations.hasOpenedWhole(job)) {
                resumeBackfills(job.getRestore());
            }
            if (job.getState() != State.RUNNING) {
                job.clearCarrier().clearTrouble().getProgressBuilder().clearCheckpoint();
                // So its record is the last to go, however long ago it began.
                jobs.removeIf(other -> other.getId() == job.getId());
                jobs.add(job);
            } else if (job.getAttended() || !kind(job).hasWork(job)) {
                job.clearCarrier();
            } else if (!mayCarry(layout.member(job.getCarrier()))) {
                job.setCarrier(job.getCarrier() == 0 ? carrierAfter(0) : youngestCarrier());
            }
        }
        jobs.stream()
                .filter(job -> job.getRestore().getRulesCount() > 0)
                .toList()
                .forEach(this::inheritRules);
        droppedTables.review(this);
    }

    /** In the change of the table that opens the buckets, unless they have to wait for the end of an upgrade. */
    private void inheritRules(ClusterJob.Builder restored) {
        if (Restorations.hasOpenedWhole(restored) && layout.featureLevel() >= ExpiryRules.PAUSE_LEVEL) {
            InheritedRules.paused(restored.getRestore().getRulesList(), all()).forEach(this::begin);
            restored.getRestoreBuilder().clearRules();
        } else if (!Restorations.hasOpenedWhole(restored) && restored.getState() != State.RUNNING) {
            restored.getRestoreBuilder().clearRules();
        }
    }

    /** The change of the table that opens a standby also records these, so they begin once. */
    private void resumeBackfills(RestorePlan opened) {
        for (SweepPlan owed : opened.getStandby().getWhole().getBackfillsList()) {
            begin(OwedBackfills.resumed(owed, opened.getTimestamp(), RecoveryPlans.id(layout.recovery())));
        }
    }

    /** To be called after each {@link #review}. */
    public void followSource(Context context) {
        for (ClusterJob.Builder job : running()) {
            String spoiled = restore.follow(job, context);
            if (spoiled != null) {
                startOver(job, spoiled);
            }
        }
    }

    /** Returns why not, or null. */
    public @Nullable String grant(TableOrder order) {
        if (isStandby()) {
            return "this cluster is a standby, and has the tables of its source";
        } else if (isRestoringAll()) {
            return "the cluster is being restored, and its tables can't change until that ends";
        }
        return tables.grant(order);
    }

    boolean isRestoringAll() {
        return running().stream().anyMatch(job -> job.hasRestore() && Restorations.isWhole(job.getRestore()));
    }

    /** Until its promotion begins. */
    public boolean isStandby() {
        return running().stream()
                .anyMatch(job -> job.getRestore().hasStandby()
                        && !job.getRestore().getStandby().getPromoting());
    }

    private int carrierAfter(int node) {
        List<Integer> able = layout.members().stream()
                .filter(this::mayCarry)
                .map(Member::getId)
                .toList();
        return able.stream().filter(id -> id > node).findFirst().orElse(able.isEmpty() ? 0 : able.getFirst());
    }

    /** In a rolling restart, that one has had its turn. The next in any fixed order might be about to stop, each time. */
    private int youngestCarrier() {
        return layout.members().stream()
                .filter(this::mayCarry)
                .map(Member::getId)
                .min(Comparator.comparingLong(id -> roster.get(id).reports))
                .orElse(0);
    }

    /** The table calls a draining node so, whether it lives or not. */
    private boolean mayCarry(@Nullable Member member) {
        return member != null
                && roster.get(member.getId()).live
                && member.getRole() == Member.Role.ANY
                && (member.getState() == Member.State.UP || member.getState() == Member.State.DRAINING);
    }

    private long newestRound() {
        return jobs.stream().mapToLong(ClusterJob.Builder::getRound).max().orElse(0);
    }

    /** A control group that is rebuilt may forget a job, but its table's version jumps past all that were. */
    private long nextRound(ClusterJob.Builder job) {
        long round = Math.max(newestRound(), layout.version()) + 1;
        if (!job.getSweep().getTask().getAgain()) {
            freshRounds.clear();
        }
        freshRounds.add(round);
        return round;
    }

    private JobKind kind(ClusterJob.Builder job) {
        return switch (job.getPlanCase()) {
            case RESTORE -> restore;
            case SWEEP -> sweep;
            case CONTINUOUS -> continuous;
            case PLAN_NOT_SET -> throw new IllegalStateException("job " + job.getId() + " has no plan");
        };
    }
}
