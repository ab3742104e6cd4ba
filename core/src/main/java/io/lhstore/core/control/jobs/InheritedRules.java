package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expiry rules that come with a backup or a standby's source. They begin paused: a restore must not delete what it has
 * just brought back, and the source may have dropped a rule since it was last heard.
 */
final class InheritedRules {
    private InheritedRules() {}

    /** Returns why a restore can't bring these, or null. */
    static @Nullable String objection(List<SweepTask> inherited, List<ClusterJob> jobs) {
        if (!inherited.stream().allMatch(SweepPlans::isRule)) {
            return "a restore brings no sweeps but expiry rules";
        } else if (!inherited.isEmpty() && ExpiryRules.in(jobs).size() + inherited.size() > ExpiryRules.MOST) {
            return "with the backup's, the cluster would have over " + ExpiryRules.MOST
                    + " expiry rules: drop some of its own";
        }
        return inherited.stream()
                .map(SweepPlans::problem)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** The cluster's own rule of the same name stands. */
    static Stream<ClusterJob.Builder> paused(List<SweepTask> inherited, List<ClusterJob> jobs) {
        Set<String> taken =
                ExpiryRules.in(jobs).stream().map(SweepTask::getName).collect(Collectors.toSet());
        return inherited.stream()
                .filter(rule -> !taken.contains(rule.getName()))
                .map(rule -> ClusterJob.newBuilder()
                        .setSweep(ExpiryRules.pause(SweepPlan.newBuilder().setTask(rule))));
    }
}
