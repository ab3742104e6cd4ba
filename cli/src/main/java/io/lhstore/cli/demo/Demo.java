package io.lhstore.cli.demo;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.load.Tally;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Verdict;
import io.lhstore.client.Statistics;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.client.admin.Verification;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** The demo's story, and its checks. */
final class Demo {
    static final int PAGES = 1000;

    private static final int NODES = 5;
    private static final int VICTIM = 1;
    private static final int SPLITS = 50;
    /** Buckets are tiny, and in proportion to the load, so that new pages split the file two or three times a second. */
    private static final long BUCKET_BYTES_PER_RATE = 80;

    private static final int WARM_UP_SECONDS = 5;
    private static final Duration ACT = Duration.ofSeconds(6);
    private static final Duration SPLIT_PATIENCE = Duration.ofMinutes(3);

    private final LocalCluster cluster;
    private final int rate;
    private final Instant started = Instant.now();
    private final List<String> failures = new ArrayList<>();

    Demo(LocalCluster cluster, int rate) {
        this.cluster = cluster;
        this.rate = rate;
    }

    /** Returns whether every check passed. */
    boolean run() throws IOException, InterruptedException {
        say("starting %d nodes, each a process of its own, with a file of one bucket in three replicas", NODES);
        cluster.up(LocalCluster.Options.forTests().nodes(NODES).buckets(1).bucketBytes(rate * BUCKET_BYTES_PER_RATE));
        // The second client hears of splits only as the LH* paper's clients do: by being forwarded.
        try (Store store = cluster.builder().connect();
                Store stale = cluster.builder().hints(false).connect()) {
            Admin admin = store.admin();
            Clients clients = new Clients(List.of(store, stale));
            Crawl crawl = new Crawl(clients, Dataset.crawl(PAGES));
            say("loading %,d pages; the console is at http://%s/", PAGES, cluster.address(2));
            crawl.load(Shard.ONLY, _ -> {});

            say("crawling at %,d transactions a second, after %d s to warm up", rate, WARM_UP_SECONDS);
            Run run = Run.start(crawl, Plan.open(rate, WARM_UP_SECONDS, Plan.UNTIL_STOPPED, 1), (second, tally) -> {
                if (second % 2 == 0 || tally.maxMillis() > 500) {
                    say("    %s  %,5d buckets", tally, store.statistics().image());
                }
                return true;
            });
            Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
            int firstBuckets = admin.status().buckets();
            Thread.sleep(ACT);
            int quietSeconds = run.second();
            crashNode(admin);
            crashWorker(store);
            int splits = awaitSplits(admin, firstBuckets);
            Measurement measured = run.stop();

            say("checking every page, link and score, and comparing all replicas");
            Verdict verdict = crawl.audit(true);
            Verification replicas = admin.verify();
            require(verdict.passed(), "wrong answers");
            require(measured.total().failed() + measured.total().dropped() == 0, "transactions failed: " + measured);
            require(splits >= SPLITS, "only " + splits + " splits");
            failures.addAll(replicas.problems());
            report(measured, quietSeconds, splits, admin.status(), clients);
            System.out.printf("answers         %s%n", verdict);
            System.out.printf(
                    "replicas        %,d keys compared, %d problems%n",
                    replicas.keys(), replicas.problems().size());
        }
        System.out.println(failures.isEmpty() ? "\nPASSED" : "\nFAILED: " + String.join("; ", failures));
        return failures.isEmpty();
    }

    private void crashNode(Admin admin) throws InterruptedException {
        say("kill -9 of node %d: its buckets elect other leaders", VICTIM);
        cluster.kill(VICTIM);
        Thread.sleep(ACT);
        say("starting node %d again", VICTIM);
        cluster.start(VICTIM);
        admin.awaitHealthy();
        say("node %d has caught up", VICTIM);
    }

    private void crashWorker(Store store) throws IOException, InterruptedException {
        DoomedWorker.startAndKill(cluster.addresses());
        say("kill -9 of a worker process in the middle of two commits: readers resolve its locks");
        int undecided = DoomedWorker.visible(store, DoomedWorker.UNDECIDED);
        int committed = DoomedWorker.visible(store, DoomedWorker.COMMITTED);
        say("before its commit point: %d of %d writes show", undecided, DoomedWorker.UNDECIDED.size());
        say("after its commit point: %d of %d writes show", committed, DoomedWorker.COMMITTED.size());
        require(
                undecided == 0 && committed == DoomedWorker.COMMITTED.size(),
                "the dead worker's commits are not atomic");
        Thread.sleep(ACT);
    }

    private static int awaitSplits(Admin admin, int firstBuckets) throws InterruptedException {
        Instant deadline = Instant.now().plus(SPLIT_PATIENCE);
        while (true) {
            int splits = admin.status().buckets() - firstBuckets;
            if (splits >= SPLITS || Instant.now().isAfter(deadline)) {
                return splits;
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private static void report(Measurement measured, int quietSeconds, int splits, Status status, Clients clients) {
        Tally total = measured.total();
        System.out.printf(
                """

                throughput      %,.0f transactions a second, as offered; %,d committed, %,d failed
                latency         %s before the crashes
                                %s in all
                splits          %,d under load, to %,d buckets (level %d, split pointer %d)
                forwards        of %,d requests, %,d took one and %,d took two; %,d were sent back instead of a third
                locks resolved  %,d rolled back, %,d rolled forward
                """,
                measured.perSecond(),
                total.committed(),
                total.failed() + total.dropped(),
                latency(measured.slice(0, quietSeconds).total()),
                latency(total),
                splits,
                status.buckets(),
                status.level(),
                status.splitPointer(),
                sum(clients, Statistics::requests),
                sum(clients, Statistics::forwardsOne),
                sum(clients, Statistics::forwardsTwo),
                sum(clients, Statistics::refusedThird),
                status.counters().getOrDefault("locks_rolled_back", 0L),
                status.counters().getOrDefault("locks_rolled_forward", 0L));
    }

    private static String latency(Tally tally) {
        return "p50 %.1f ms, p99 %.1f ms, max %.0f ms"
                .formatted(tally.millisAt(50), tally.millisAt(99), tally.maxMillis());
    }

    private static long sum(Clients clients, ToLongFunction<Statistics> count) {
        return clients.stores().stream().map(Store::statistics).mapToLong(count).sum();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            failures.add(otherwise);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void say(String format, Object... arguments) {
        System.out.printf(
                "%5.1f s  %s%n",
                Duration.between(started, Instant.now()).toMillis() / 1000.0, format.formatted(arguments));
    }
}
