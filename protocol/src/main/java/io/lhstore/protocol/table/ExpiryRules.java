package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.List;
import java.util.stream.Stream;

/** The expiry rules of a table. A paused one has been stopped, but stays until it is set again or dropped. */
public final class ExpiryRules {
    public static final int PAUSE_LEVEL = 7;

    private ExpiryRules() {}

    /** Those that are in force or paused. No two have one name. */
    public static List<SweepTask> in(List<ClusterJob> jobs) {
        return running(jobs)
                .filter(rule -> rule.getStage() != SweepPlan.Stage.STOPPING || rule.getPaused())
                .map(SweepPlan::getTask)
                .toList();
    }

    public static List<SweepTask> pausedIn(List<ClusterJob> jobs) {
        return running(jobs)
                .filter(SweepPlan::getPaused)
                .map(SweepPlan::getTask)
                .toList();
    }

    public static SweepPlan.Builder pause(SweepPlan.Builder rule) {
        return rule.setStage(SweepPlan.Stage.STOPPING).setPaused(true);
    }

    private static Stream<SweepPlan> running(List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(SweepPlans::isRunning)
                .map(ClusterJob::getSweep)
                .filter(sweep -> SweepPlans.isRule(sweep.getTask()));
    }
}
