package io.lhstore.lab.experiment;

import io.lhstore.bench.Folders;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab growth}. */
@Command(
        name = "growth",
        description = "Nodes join and the file grows under load; then one node is lost and one drained.")
public final class Growth extends Experiment {
    private static final int QUIET_SECONDS = 20;
    private static final double SECONDS_BETWEEN_NODES = 3;
    private static final double BALANCE_PERCENT = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    @Option(names = "--nodes", description = "What the five nodes grow to.")
    private int nodes = 20;

    @Option(names = "--buckets", description = "What the file grows past.")
    private int buckets = 2000;

    @Option(names = "--rate", description = "Crawl transactions a second.")
    private double rate = 1000;

    @Override
    LocalCluster.Options shape() {
        return super.shape().bucketBytes(192 << 10).memory(1L << 30);
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.crawl(20_000));
        lab.awaitRest();
        Run load = lab.startLoad(crawl, rate);
        Lab.sleep(QUIET_SECONDS);

        int growthBegan = load.second();
        var grown = CompletableFuture.runAsync(() -> lab.growTo(buckets + 1, PATIENCE), Thread::startVirtualThread);
        while (lab.cluster.size() < nodes) {
            lab.cluster.add();
            Lab.sleep(SECONDS_BETWEEN_NODES);
        }
        grown.join();
        var latest = new AtomicReference<>(lab.admin.status());
        lab.await("the nodes are even", PATIENCE, status -> {
            latest.set(status);
            return isEven(status);
        });
        int growthEnded = load.second();
        Status even = Objects.requireNonNull(latest.get());
        lab.score.atLeast("buckets", even.buckets(), buckets + 1);
        lab.score.atMost("fullest node over the mean, % of bytes", excess(even, Status.Node::bytes), BALANCE_PERCENT);
        lab.score.atMost(
                "fullest node over the mean, % of leaders", excess(even, Status.Node::leaders), BALANCE_PERCENT);
        lab.score.none(
                "requests refused for needing a third forward", even.forwards().refusedThird());

        loseAndDrain(lab, even.nodes().getFirst(), even.nodes().getLast());
        Measurement measured = lab.stop(load);
        Measurement quiet = measured.slice(0, growthBegan);
        Measurement growing = measured.slice(growthBegan, growthEnded);
        lab.score.note("quiet: " + quiet);
        lab.score.note("growing: " + growing);
        lab.score.report("time from the first new node until all were even, s", growthEnded - growthBegan);
        lab.score.report("quiet p99, ms", quiet.total().millisAt(99));
        lab.score.atMost(
                "p99 while growing, ms",
                growing.total().millisAt(99),
                2 * quiet.total().millisAt(99));
        lab.score.none(
                "failed transactions",
                measured.total().failed() + measured.total().dropped());
        lab.score.include(crawl.audit(true));
        lab.verify();
    }

    private boolean isEven(Status status) {
        return status.healthy()
                && status.nodes().size() == nodes
                && Math.max(excess(status, Status.Node::bytes), excess(status, Status.Node::leaders))
                        <= BALANCE_PERCENT;
    }

    /** The first node also hosts the control and oracle groups, so they have to replace a member too. */
    private static void loseAndDrain(Lab lab, Status.Node lost, Status.Node drained) {
        lab.cluster.kill(lab.number(lost));
        Folders.delete(lab.cluster.data(lab.number(lost)));
        lab.score.note("destroyed node %d; draining node %d".formatted(lost.id(), drained.id()));
        lab.admin.drain(drained.id());
        double seconds = lab.await(
                "every bucket has three replicas on the other nodes",
                PATIENCE,
                status -> status.underReplicated() + status.leaderless() == 0
                        && status.nodes().stream()
                                .filter(node -> node.id() == lost.id() || node.id() == drained.id())
                                .allMatch(node -> node.replicas() == 0));
        lab.score.atMost("time until three replicas everywhere, grace period included, s", seconds, (double)
                PATIENCE.toSeconds());
    }

    private static double excess(Status status, ToLongFunction<Status.Node> load) {
        var loads = status.nodes().stream().mapToLong(load).summaryStatistics();
        return 100 * (loads.getMax() / loads.getAverage() - 1);
    }
}
