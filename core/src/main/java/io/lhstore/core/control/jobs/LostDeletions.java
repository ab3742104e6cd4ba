package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    private final List<SweepPlan> due = new ArrayList<>();

    private RecoveryPlan recovery = RecoveryPlan.getDefaultInstance();

    public LostDeletions(Layout layout, Archives archives, Jobs jobs) {
        this.layout = layout;
        this.archives = archives;
        this.jobs = jobs;
    }

    /** For a plan that is about to be recorded, perhaps in one change with the end of a job. */
    public RecoveryPlan listedIn(RecoveryPlan plan) {
        return new Deletions(Stream.concat(all(), jobs.all().stream()).toList()).listedIn(plan);
    }

    /** The recorded plan or its next step, for the change that may give it its timestamp or open a refill. */
    public RecoveryPlan amended(RecoveryPlan plan) {
        return plan.hasLineage() ? withDoubts(withRunningSweeps(plan)) : plan;
    }

    private RecoveryPlan withDoubts(RecoveryPlan plan) {
        boolean isTimed = plan.getTimestamp() != layout.recovery().getTimestamp();
        List<RestorePlan> opening = opening().toList();
        if (layout.featureLevel() < FeatureLevel.DOUBTS || (!isTimed && opening.isEmpty())) {
            return plan;
        }
        Map<Long, ClusterJob> byId = new TreeMap<>();
        Stream.concat(all(), jobs.all().stream()).forEach(job -> byId.put(job.getId(), job));
        RevivedKeys revived = new RevivedKeys(List.copyOf(byId.values()), layout.observers());
        Set<Doubt> doubts = new LinkedHashSet<>(isTimed ? revived.ofSurvivors(plan, archives.jobs()) : List.of());
        opening.forEach(refill -> doubts.addAll(revived.ofRefill(refill)));
        LoadedKeys loaded = new LoadedKeys(List.copyOf(byId.values()));
        doubts.addAll(isTimed ? loaded.ofSurvivors(plan) : List.of());
        opening.forEach(refill -> doubts.addAll(loaded.ofRefill(refill, plan)));
        plan.getDoubtsList()
                .forEach(known -> doubts.remove(known.toBuilder().clearId().build()));
        RecoveryPlan.Builder amended = plan.toBuilder();
        doubts.forEach(doubt -> Doubts.add(amended, doubt.toBuilder(), layout));
        return amended.build();
    }

    /** The refills that the coming change opens. */
    private Stream<RestorePlan> opening() {
        return jobs.running().stream()
                .filter(job -> job.getRestore().getPhase() == RestorePlan.Phase.OPENING && !isShownOpening(job))
                .map(ClusterJob.Builder::getRestore)
                .filter(restore -> !Restorations.isWhole(restore));
    }

    /**
     * A running sweep may have taken any of
     * the keys that are due to it before their bucket was lost. So it counts as having taken them all, even if it is stopped later.
     */
    private RecoveryPlan withRunningSweeps(RecoveryPlan plan) {
        Set<SweepPlan> listed = new LinkedHashSet<>();
        for (List<Long> commits : opening().map(RefillCommits::all).toList()) {
            for (SweepPlan sweep : deleting().toList()) {
                List<Long> taken = sweep.getRefillsList().stream()
                        .filter(commits::contains)
                        .toList();
                if (!taken.isEmpty()) {
                    listed.add(Deletions.reach(sweep.getTask(), Deletions.ONLY_REFILLS, taken));
                }
            }
        }
        List<SweepPlan> recorded = layout.recovery().getDeletionsList();
        if (listed.isEmpty() && recorded.size() == plan.getDeletionsCount()) {
            return plan;
        }
        recorded.forEach(listed::remove);
        return plan.toBuilder()
                .clearDeletions()
                .addAllDeletions(recorded)
                .addAllDeletions(listed)
                .build();
    }

    private boolean isShownOpening(ClusterJob.Builder refill) {
        return layout.jobs().stream()
                .anyMatch(job -> job.getRound() == refill.getRound()
                        && job.getRestore().getPhase() == RestorePlan.Phase.OPENING);
    }

    /** The deletions and rules that operators have ordered, and not stopped. */
    private Stream<SweepPlan> deleting() {
        return jobs.running().stream()
                .filter(job -> Deletions.does(job.build(), Action.DELETE)
                        || SweepPlans.isRule(job.getSweep().getTask()))
                .map(ClusterJob.Builder::getSweep)
                .filter(sweep ->
                        sweep.getStage() != Stage.STOPPING && !sweep.getTask().getAgain());
    }

    /** To be called every tick, after the jobs' own review. */
    public void review() {
        if (jobs.running().stream()
                .anyMatch(job -> job.hasSweep() || job.getRestore().getRangesCount() > 0)) {
            Deletions deletions = new Deletions(all().toList());
            for (ClusterJob.Builder job : jobs.running()) {
                if (job.hasSweep()) {
                    extend(job, deletions);
                } else if (!Restorations.isWhole(job.getRestore())) {
                    plan(job, deletions);
                }
            }
        }
        if (!RecoveryPlans.isRunning(layout.recovery())) {
            repeat();
        }
    }

    /** The cuts are final once it has its timestamp, and its lists once the table shows that, so that every page is loaded alike. */
    private void plan(ClusterJob.Builder refill, Deletions deletions) {
        RestorePlan plan = refill.getRestore();
        if (plan.getTimestamp() == 0) {
            List<SweepPlan> sweeps = jobs.running().stream()
                    .map(ClusterJob.Builder::getSweep)
                    .filter(sweep -> goesByAge(sweep, deletions))
                    .toList();
            long lacked = new LoadedKeys(all().toList()).firstLacked(plan, layout.recovery());
            RestorePlan cut = plan.toBuilder()
                    .clearCuts()
                    .addAllCuts(RefillCommits.cuts(sweeps, plan.getBackupTimestamp(), lacked))
                    .build();
            refill.getRestoreBuilder()
                    .clearCuts()
                    .addAllCuts(deletions.aged(cut).getCutsList());
        } else if (plan.getPhase() == RestorePlan.Phase.LOADING) {
            RestorePlan listed = deletions.listedIn(plan);
            ClusterJob known = Restorations.running(layout.jobs());
            if (known == null
                    || known.getRound() != refill.getRound()
                    || known.getRestore().getTimestamp() == 0) {
                refill.setRestore(listed);
            } else if (!new HashSet<>(listed.getDeletionsList()).containsAll(plan.getDeletionsList())
                    || !stillStand(plan.getStraddlingList(), listed.getStraddlingList())) {
                jobs.startOver(refill, "a deletion whose keys it left out may have been rewound");
            }
        }
    }

    /** A rule may have made more passes since. */
    private static boolean stillStand(List<SweepPlan> listed, List<SweepPlan> now) {
        Map<SweepTask, Long> reached =
                now.stream().collect(Collectors.toMap(SweepPlan::getTask, SweepPlan::getTimestamp));
        return listed.stream().allMatch(one -> reached.getOrDefault(one.getTask(), 0L) >= one.getTimestamp());
    }

    /** Whether the sweep deletes those of a backup's keys that are old enough. */
    private static boolean goesByAge(SweepPlan sweep, Deletions deletions) {
        return switch (sweep.getTask().getAction()) {
            case DELETE ->
                sweep.getStage() == Stage.SWEEPING && !sweep.getTask().getAgain() && deletions.outlasts(sweep);
            case EXPIRE -> sweep.getStage() != Stage.STOPPING;
            case NONE, REWIND, BACKFILL, UNRECOGNIZED -> false;
        };
    }

    /** A new round, since a node whose table lacks a refill would pass over its keys. */
    private void extend(ClusterJob.Builder job, Deletions deletions) {
        SweepPlan sweep = job.getSweep();
        Stream<Long> refilled = jobs.all().stream()
                .filter(refill -> refill.getRestore().getTimestamp() != 0 && !Restorations.isWhole(refill.getRestore()))
                .flatMap(refill -> due(sweep, refill, deletions).stream());
        List<Long> more = Stream.concat(refilled, newlyDue(sweep, deletions))
                .filter(commit -> !SweepPlans.covers(sweep, commit))
                .distinct()
                .toList();
        if (!more.isEmpty()) {
            job.getSweepBuilder().addAllRefills(more);
            jobs.startOver(job, "a refill brings back keys that are older than it");
        }
    }

    private static List<Long> due(SweepPlan sweep, ClusterJob refill, Deletions deletions) {
        RestorePlan plan = refill.getRestore();
        if (sweep.getTask().getAction() == Action.BACKFILL && sweep.getStage() == Stage.SWEEPING) {
            return RefillCommits.all(plan);
        }
        boolean isPast = SweepPlans.isRule(sweep.getTask()) && refill.getState() != State.RUNNING;
        return !isPast && goesByAge(sweep, deletions) ? RefillCommits.dueTo(sweep, deletions.aged(plan)) : List.of();
    }

    /** Only one whole pass of a rule has each commit of a past refill, since such a pass reads all keys that are older. */
    private static Stream<Long> newlyDue(SweepPlan rule, Deletions deletions) {
        if (!SweepPlans.isRule(rule.getTask()) || rule.getStage() != Stage.SWEEPING) {
            return Stream.of();
        }
        List<Long> taken = rule.getExpiredRefillsList();
        return deletions.refilledBefore(rule.getWrittenBefore()).stream().filter(commit -> !taken.contains(commit));
    }

    private void repeat() {
        if (!recovery.equals(layout.recovery())) {
            due.clear();
            RecoveryPlans.all(layout.recovery())
                    .filter(plan -> Deletions.reachBackTo(plan.getTimestamp(), archives.jobs()))
                    .flatMap(this::unrepeated)
                    .distinct()
                    .forEach(due::add);
        }
        recovery = layout.recovery();
        long running = jobs.running().stream()
                .filter(job -> job.getSweep().getTask().getAgain())
                .count();
        for (SweepPlan deletion : due.stream()
                .filter(this::isLeftOver)
                .limit(Math.max(0, AT_ONCE - running))
                .toList()) {
            due.remove(deletion);
            SweepPlan.Builder plan = deletion.toBuilder();
            plan.getTaskBuilder().setAgain(true);
            jobs.begin(ClusterJob.newBuilder()
                    .setSweep(plan.setStage(Stage.SWEEPING)
                            .setWrittenBefore(plan.getTimestamp())
                            .setLease(recovery.getTimestamp())
                            .setRecovery(RecoveryPlans.id(recovery))
                            .setTallied(true)));
        }
    }

    /** The sweep that refilled keys are due to comes first, so that it counts them. */
    private boolean isLeftOver(SweepPlan deletion) {
        return deleting().allMatch(sweep -> Collections.disjoint(sweep.getRefillsList(), deletion.getRefillsList()));
    }

    private Stream<SweepPlan> unrepeated(RecoveryPlan plan) {
        Set<SweepPlan> repeated = all().filter(job -> job.getSweep().getTask().getAgain()
                        && (job.getState() == State.RUNNING || job.getSweep().getLease() >= plan.getTimestamp()))
                .map(job -> Deletions.reach(job.getSweep()))
                .collect(Collectors.toSet());
        return plan.getDeletionsList().stream().filter(deletion -> !repeated.contains(deletion));
    }

    private Stream<ClusterJob> all() {
        return Stream.concat(archives.jobs().stream(), layout.jobs().stream());
    }
}
