package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab restarts}. */
@Command(name = "restarts", description = "Restarts every node in turn, as the manual says, with one more dead.")
public final class Restarts extends AtPeak {
    private static final int QUIET_SECONDS = 15;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @Option(names = "--nodes", description = "Not counting the dead one.")
    private int nodes = 5;

    @Option(names = "--buckets", description = "To start with; 0 leaves it to init.")
    private int buckets;

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options().nodes(nodes + 1).buckets(buckets);
    }

    @Override
    void prepare(Lab lab) {
        lab.cluster.kill(nodes + 1);
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        List<Status.Node> live =
                lab.admin.status().nodes().stream().filter(Status.Node::up).toList();
        lab.await(
                "the dead node's buckets are rebuilt",
                PATIENCE,
                status -> status.nodes().stream().allMatch(node -> node.up() || node.replicas() == 0));
        Run load = lab.startLoad(crawl, SHARE_OF_PEAK * peak);
        Lab.sleep(QUIET_SECONDS);
        int began = load.second();
        for (Status.Node node : live) {
            awaitOkToStop(lab, node);
            lab.cluster.stop(lab.number(node));
            lab.score.note("node " + node.id() + " has stopped");
            lab.cluster.start(lab.number(node));
            lab.score.note("node " + node.id() + " listens");
        }
        awaitOkToStop(lab, live.getFirst());
        Lab.sleep(QUIET_SECONDS);
        Measurement all = lab.stop(load);

        double quiet = all.slice(0, began).total().millisAt(99);
        Measurement restarts = all.slice(began, all.timeline().size());
        lab.score.report("p99 before, ms", quiet);
        lab.score.atMost("p99 during the restarts, ms", restarts.total().millisAt(99), 2 * quiet);
        lab.score.atMost("longest transaction, ms", restarts.total().maxMillis(), 250);
        lab.score.report(
                "median in the worst second, ms",
                restarts.timeline().stream()
                        .mapToDouble(second -> second.millisAt(50))
                        .max()
                        .orElseThrow());
        lab.score.none("failed or dropped", all.total().failed() + all.total().dropped());
        lab.score.report("all restarts took, s", restarts.timeline().size() - QUIET_SECONDS);
    }

    private static void awaitOkToStop(Lab lab, Status.Node node) {
        double waited = lab.await(
                "node " + node.id() + " may stop",
                PATIENCE,
                _ -> lab.admin.reasonsNotToStop(List.of(node.id())).isEmpty());
        if (Double.isInfinite(waited)) {
            throw new IllegalStateException(String.join("; ", lab.admin.reasonsNotToStop(List.of(node.id()))));
        }
    }
}
