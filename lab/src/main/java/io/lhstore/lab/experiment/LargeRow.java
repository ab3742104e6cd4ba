package io.lhstore.lab.experiment;

import io.lhstore.bench.workload.Values;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab large-row}. */
@Command(
        name = "large-row",
        description = "Restarts a replica of one huge row, and moves another, while it is written.")
public final class LargeRow extends Experiment {
    private static final int NODES = 4;
    private static final int NODE_MEBIBYTES = 1024;
    private static final int VALUE_BYTES = 1 << 20;
    private static final String ROW = "large";

    /** Each poll of the status writes this many, which makes about 20 MB a second. */
    private static final int COLUMNS_PER_POLL = 6;

    @Option(names = "--mebibytes", description = "The row's size before the move.")
    private int mebibytes = 5000;

    private int columns;
    private double largestNode;

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options()
                .nodes(NODES)
                .buckets(1)
                .bucketBytes(64L << 30)
                .memory((long) NODE_MEBIBYTES << 20)
                .set(Map.of("leaders-per-node", "0", "repair-millis", "600000"));
    }

    @Override
    void conduct(Lab lab) {
        write(lab, mebibytes * 4 / 5);
        int restarted = lab.number(follower(lab));
        lab.cluster.kill(restarted);
        write(lab, mebibytes - columns);
        long snapshotsBefore = snapshots(lab);
        lab.cluster.start(restarted);
        lab.score.report("catching up on a fifth of the row, s", writeUntil(lab, "all is healthy", Status::healthy));
        lab.score.none("snapshots for that", snapshots(lab) - snapshotsBefore);

        int drained = follower(lab).id();
        lab.admin.drain(drained);
        lab.score.report(
                "the move, s",
                writeUntil(
                        lab,
                        "the row has moved",
                        status -> status.healthy()
                                && status.nodes().stream()
                                        .anyMatch(node -> node.id() == drained && node.replicas() == 0)));
        try (Snapshot snapshot = lab.clients.store(0).snapshot()) {
            long listed = snapshot.list(Key.of(ROW).row(), new byte[0])
                    .filter(entry -> entry.value().length == VALUE_BYTES)
                    .count();
            lab.score.checks().expect(listed == columns, () -> "listed " + listed + " columns of " + columns);
        }
        write(lab, 1);
        lab.score.report("the row at the end, MiB", columns);
        lab.score.atMost("largest node, MiB", largestNode, NODE_MEBIBYTES);
        lab.score.none(
                "nodes that stopped",
                IntStream.rangeClosed(1, NODES)
                        .filter(node -> lab.cluster.running(node).isEmpty())
                        .count());
    }

    private double writeUntil(Lab lab, String what, Predicate<Status> condition) {
        return lab.await(what, Duration.ofMinutes(10), status -> {
            write(lab, COLUMNS_PER_POLL);
            return condition.test(status);
        });
    }

    private void write(Lab lab, int count) {
        for (int i = 0; i < count; i++) {
            Key key = Key.of(ROW, "column" + columns++);
            lab.clients.writeAll(0, Map.of(key, Values.fresh(key, VALUE_BYTES, lab.random())));
            largestNode = Math.max(largestNode, lab.largestNodeMebibytes());
        }
    }

    private static Status.Node follower(Lab lab) {
        return lab.admin.status().nodes().stream()
                .filter(node -> node.replicas() > 0 && node.leaders() == 0)
                .findFirst()
                .orElseThrow();
    }

    private static long snapshots(Lab lab) {
        return lab.admin.status().counters().getOrDefault("snapshots_sent", 0L);
    }
}
