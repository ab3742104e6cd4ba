package io.lhstore.server.monitor;

import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.NodeInfo;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The figures that each loop has, as one for the process: amounts add up, and of the others the worst counts. */
final class LoopFigures {
    private static final Set<String> COUNTS = Set.of(
            "replicas",
            "replicas_unproven",
            "replicas_leaderless",
            "leaders",
            "locks",
            "rows_holes",
            "rows_compactions_running");

    private static final Set<String> WORST_IF_LOW = Set.of("table_version", "scrub_percent", "scrub_finished_seconds");

    private LoopFigures() {}

    static Map<String, Number> of(List<Readings> loops) {
        Map<String, Number> figures = new TreeMap<>();
        for (Readings loop : loops) {
            of(loop).forEach((name, value) -> figures.merge(name, value, (one, other) -> join(name, one, other)));
        }
        return figures;
    }

    private static Number join(String name, Number one, Number other) {
        if (WORST_IF_LOW.contains(name)) {
            return Math.min(one.doubleValue(), other.doubleValue());
        }
        return name.endsWith(Metrics.COUNTER_SUFFIX) || name.endsWith("_bytes") || COUNTS.contains(name)
                ? one.doubleValue() + other.doubleValue()
                : Math.max(one.doubleValue(), other.doubleValue());
    }

    private static Map<String, Number> of(Readings readings) {
        NodeInfo node = readings.node();
        Map<String, Number> figures = new TreeMap<>(readings.figures());
        node.getCountersMap().forEach((name, count) -> figures.put(name + Metrics.COUNTER_SUFFIX, count));
        figures.put("replicas", node.getReplicaCount());
        figures.put("replicas_unproven", readings.unproven());
        figures.put("replicas_leaderless", readings.leaderless());
        figures.put("leaders", node.getLeaderCount());
        figures.put("groups_benched", node.getBenchedCount());
        figures.put("locks", node.getLockCount());
        figures.put("snapshot_limit_bytes", node.getCopyLimit());
        figures.put("data_bytes", node.getBytes());
        figures.put("log_retained_bytes", node.getLogBytes());
        figures.put("compression_zstd", node.getZstd() ? 1 : 0);
        figures.put("disk_full", node.getDiskFull() ? 1 : 0);
        figures.put("disk_stuck", node.getCondition().getDiskStuck() ? 1 : 0);
        figures.put("erasure_late", node.getCondition().getErasureLate() ? 1 : 0);
        figures.put("keys_in_doubt", node.getCondition().getHasDoubts() ? 1 : 0);
        figures.put("rows_holes", node.getCondition().getHoles());
        figures.put("rows_lost", node.getCondition().getLostKeysCount() > 0 ? 1 : 0);
        figures.put("scrub_percent", node.getScrub().getPercent());
        figures.put("scrub_finished_seconds", node.getScrub().getFinishedMillis() / 1000);
        figures.put("scrub_overdue", node.getScrub().getOverdue() ? 1 : 0);
        figures.put("impaired", node.getCondition().getImpairment() == Impairment.UNIMPAIRED ? 0 : 1);
        figures.put("settling", node.getCondition().getSettling() ? 1 : 0);
        figures.put("queue_seconds", Unit.millisToSeconds(node.getQueueMillis()));

        figures.put("permit_wait_seconds", Unit.millisToSeconds(node.getPermitWaitMillis()));
        if (node.getCondition().hasBackup()) {
            var backup = node.getCondition().getBackup();
            figures.put("backup_lag_seconds", Unit.millisToSeconds(backup.getLagMillis()));
            figures.put("backup_interval_seconds", Unit.millisToSeconds(backup.getEveryMillis()));
            figures.put("backup_failing", backup.getFailing() ? 1 : 0);
        }
        if (node.getCondition().hasStandbyLagMillis()) {
            figures.put(
                    "standby_lag_seconds",
                    Unit.millisToSeconds(node.getCondition().getStandbyLagMillis()));
        }
        figures.put("expiry_rules_paused", node.getCondition().getPausedRules());
        figures.put("tables", node.getTables());
        figures.put("table_version", node.getTableVersion());
        return figures;
    }
}
