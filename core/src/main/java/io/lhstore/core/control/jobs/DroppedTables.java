package io.lhstore.core.control.jobs;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes what belongs to dropped tables: their observers, sweeps and rules at once, and their keys by two sweeps. The
 * first begins with the drop. A transaction that held its locks by then may commit behind it, so the second waits until
 * the safe point has passed the first, and reads only what has changed since.
 */
final class DroppedTables {
    private static final int AT_ONCE = SweepPasses.MOST_OTHERS / 2;

    private final Layout layout;
    private final TableCatalog tables;
    private final ObserverCatalog observers;
    private final SweepPasses sweeps;

    DroppedTables(Layout layout, TableCatalog tables, ObserverCatalog observers, SweepPasses sweeps) {
        this.layout = layout;
        this.tables = tables;
        this.observers = observers;
        this.sweeps = sweeps;
    }

    /** To be called every tick, while the jobs that have just ended are still listed. */
    void review(Jobs jobs) {
        Catalog catalog = tables.catalog();
        List<ClusterJob.Builder> running = jobs.running();
        if (jobs.isRestoringAll()) {
            return;
        }
        for (ObserverDefinition observer : observers.observers().getObserversList()) {
            if (!catalog.exists(observer.getTable().getId())) {
                observers.drop(observer.getName());
            }
        }
        for (ClusterJob.Builder job : running) {
            SweepTask task = job.getSweep().getTask();
            if (!catalog.exists(task.getTable().getId()) && !task.getDropsTable() && !task.getAgain()) {
                ExpiryRules.in(List.of(job.build())).forEach(this::keep);
                var _ = sweeps.stop(job, SweepPlans.isRule(task) ? "" : "its table was dropped");
            }
        }
        for (TableEntry table : tables.catalog().set().getEntriesList()) {
            if (!Catalog.exists(table)) {
                clear(table, jobs);
            }
        }
    }

    /** A backup of an earlier snapshot has the table, and so must have its rules. */
    private void keep(SweepTask rule) {
        tables.catalog()
                .withId(rule.getTable().getId())
                .ifPresent(table -> tables.put(
                        table.toBuilder().addRules(rule.toByteString()).build()));
    }

    private void clear(TableEntry table, Jobs jobs) {
        if (table.getCleared()) {
            if (tables.mayForget(table)) {
                tables.forget(table);
            }
        } else if (table.getJob() != 0) {
            follow(
                    table,
                    jobs.all().stream()
                            .filter(job -> job.getId() == table.getJob())
                            .findAny()
                            .orElse(null));
        } else if ((table.getSwept() == 0 || layout.safePoint() > table.getEnded()) && hasRoom(jobs.running())) {
            ClusterJob.Builder job = ClusterJob.newBuilder();
            job.getSweepBuilder()
                    .getTaskBuilder()
                    .setAction(SweepTask.Action.DELETE)
                    .setDropsTable(true)
                    .setTo(table.getSwept())
                    .setTable(TableRef.newBuilder().setId(table.getId()).setName(table.getName()));
            if (sweeps.admit(job, List.of()) == null) {
                jobs.begin(job);
                tables.put(table.toBuilder().setJob(job.getId()).build());
            }
        }
    }

    /** One that has passed lost keys counts as done, since another could do no more. */
    private void follow(TableEntry table, @Nullable ClusterJob job) {
        if (job == null || (!SweepPlans.isRunning(job) && job.getSweep().getStage() == SweepPlan.Stage.STOPPING)) {
            tables.put(table.toBuilder().clearJob().build());
        } else if (!SweepPlans.isRunning(job)) {
            // The second sweep has waited until no snapshot had the table.
            tables.put((table.getSwept() != 0 ? table.toBuilder().clearRules() : table.toBuilder())
                    .clearJob()
                    .setSwept(job.getSweep().getTimestamp())
                    .setCleared(table.getSwept() != 0 || Plants.isOn("drop-sweeps-once"))
                    .setEnded(SweepPlans.end(job.getSweep()))
                    .build());
        }
    }

    private boolean hasRoom(List<ClusterJob.Builder> running) {
        return !RecoveryPlans.isRunning(layout.recovery())
                && running.stream().noneMatch(ClusterJob.Builder::hasRestore)
                && running.stream()
                                .filter(job -> job.getSweep().getTask().getDropsTable())
                                .count()
                        < AT_ONCE;
    }
}
