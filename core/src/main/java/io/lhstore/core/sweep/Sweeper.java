package io.lhstore.core.sweep;

import io.lhstore.core.admission.Admission;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.routing.Coordination;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.LinkedHashMap;
import java.util.Map;

/** Works on the passes that the table lists. Nothing of it is durable: the table says how far each has come. */
public final class Sweeper {
    private record Name(long generation, long round, long timestamp, boolean counts) {}

    private final Context context;
    private final Replicas replicas;
    private final Coordination coordination;
    private final Admission admission;
    private Map<Name, Pass> passes = new LinkedHashMap<>();
    private long version;
    private long generation;
    private boolean isQuick;

    public Sweeper(Context context, Replicas replicas, Coordination coordination, Admission admission) {
        this.context = context;
        this.replicas = replicas;
        this.coordination = coordination;
        this.admission = admission;
    }

    public void tick() {
        if (version != context.layout.version() || generation != context.generation()) {
            follow();
        }
        // Each has a share of its own, so one that waits for a lock or a bucket holds up no other.
        double percent = (double) context.settings.get(Setting.BULK_PERCENT) / Math.max(1, passes.size());
        for (Pass pass : passes.values()) {
            pass.tick(percent);
        }
    }

    private void follow() {
        version = context.layout.version();
        generation = context.generation();
        isQuick = context.layout.jobs().stream()
                .filter(SweepPlans::isRunning)
                .map(job -> job.getSweep().getTask())
                .anyMatch(task -> TableIds.isOrdered(task.getTable().getId()) && !SweepPlans.isRule(task));
        Map<Name, Pass> before = passes;
        passes = new LinkedHashMap<>();
        for (ClusterJob job : context.layout.jobs()) {
            // One that is being stopped takes no more steps, but reports its last ones.
            // Its ledgers are then read by another pass, since a step of this one may never end.
            if (SweepPlans.isRunning(job)
                    && (job.getSweep().getStage() == SweepPlan.Stage.SWEEPING
                            || job.getSweep().getStage() == SweepPlan.Stage.STOPPING)
                    && !job.getSweep().getPaused()
                    && !RecoveryPlans.isRunning(context.layout.recovery())) {
                Name name = new Name(
                        generation,
                        job.getRound(),
                        job.getSweep().getTimestamp(),
                        job.getSweep().getCountAt() != 0);
                Pass known = before.remove(name);
                Pass pass =
                        known != null ? known : new Pass(context, replicas, admission.bulk, coordination::sweep, job);
                pass.follow(job.getSweep());
                passes.put(name, pass);
            }
        }
        before.values().forEach(Pass::end);
    }

    /**
     * Whether somebody waits for a sweep of an ordered table. Its work may take milliseconds, and its seven steps would
     * each wait for a report. So those that bring news go at once.
     */
    public boolean isQuick() {
        return isQuick;
    }

    public boolean hasFinishedUntold() {
        return passes.values().stream().anyMatch(Pass::hasFinishedUntold);
    }

    public void report(Report.Builder report) {
        report.setWallMillis(context.clock.wall());
        passes.values().forEach(pass -> report.addSweeps(pass.report()));
    }

    /** The control group has a new leader. */
    public void tellAgain() {
        passes.values().forEach(Pass::tellAgain);
    }
}
