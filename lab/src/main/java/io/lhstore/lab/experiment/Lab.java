package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Operation;
import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.ProcessCpu;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.load.Tally;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Values;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.Scorecard;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A running cluster, and the things that several experiments do to it. Times are in seconds. */
final class Lab implements AutoCloseable {
    private static final int WARM_UP = 10;
    private static final int WARM_UP_CONCURRENCY = 512;
    private static final int NOTEWORTHY_MILLIS = 250;
    private static final int PEAK_SECONDS = 5;
    private static final double POLL = 0.25;
    private static final int NOTE_EVERY_POLLS = 40;
    private static final int CALM_POLLS = 6;
    private static final int BALLAST_BYTES = 8 << 10;
    private static final int BALLAST_ROWS_PER_STEP = 250;

    final LocalCluster cluster;
    final Scorecard score;
    final Clients clients;
    final Admin admin;
    private final Store operator;
    private final SplittableRandom seeds;
    private long ballastRows;

    Lab(LocalCluster cluster, Scorecard score, int clientCount, long seed, UnaryOperator<Store.Builder> options) {
        this.cluster = cluster;
        this.score = score;
        seeds = new SplittableRandom(seed);
        clients = Clients.connect(
                clientCount, () -> options.apply(cluster.builder()).connect());
        clients.introduce();
        operator = cluster.builder().connect();
        admin = operator.admin();
    }

    static void sleep(double seconds) {
        long deadline = System.nanoTime() + (long) (seconds * 1e9);
        for (long left; (left = deadline - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
    }

    static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    synchronized SplittableRandom random() {
        return seeds.split();
    }

    Crawl loadedCrawl(Dataset data) {
        var crawl = new Crawl(clients, data);
        crawl.load(Shard.ONLY, score::note);
        return crawl;
    }

    /** Starts open-loop load that goes on until it is stopped, and returns once it has warmed up. */
    Run startLoad(Operation operation, double rate) {
        Run run = Run.start(
                operation, Plan.open(rate, WARM_UP, Plan.UNTIL_STOPPED, random().nextLong()), this::noteIfSlow);
        sleep(WARM_UP);
        return run;
    }

    Measurement stop(Run load) {
        Measurement measurement = load.stop();
        score.note("load: " + measurement);
        return measurement;
    }

    RateSearch runner(Operation operation) {
        return new RateSearch(operation, serverCpu(), RateSearch.P99_LIMIT, random().nextLong(), score::note);
    }

    /** Open-loop load on cold code would start with a backlog. */
    void warmUp(Operation operation) {
        runner(operation).run(Plan.closed(WARM_UP_CONCURRENCY, 0, WARM_UP, random().nextLong()));
    }

    /** The highest rate that keeps p99 within the limit. */
    double findPeak(Operation operation) {
        double peak = runner(operation)
                .find(WARM_UP, PEAK_SECONDS)
                .best()
                .orElseThrow(() -> new IllegalStateException("no rate keeps p99 within the limit"))
                .offered();
        score.report("peak, transactions a second", peak);
        return peak;
    }

    ProcessCpu serverCpu() {
        return new ProcessCpu(pids());
    }

    /** The largest resident size among the running nodes. */
    double largestNodeMebibytes() {
        return pids().stream().mapToLong(Lab::residentKibibytes).max().orElse(0) / 1024.0;
    }

    /** Polls the status, and returns how long the condition took: infinity if the time ran out. */
    double await(String what, Duration patience, Predicate<Status> condition) {
        long start = System.nanoTime();
        for (int polls = 1; secondsSince(start) < patience.toSeconds(); polls++) {
            Status status = admin.status();
            if (condition.test(status)) {
                score.note("%s after %.1f s: %s".formatted(what, secondsSince(start), describe(status)));
                return secondsSince(start);
            }
            if (polls % NOTE_EVERY_POLLS == 0) {
                score.note("waiting until " + what + ": " + describe(status));
            }
            sleep(POLL);
        }
        score.note("gave up waiting until " + what);
        return Double.POSITIVE_INFINITY;
    }

    /** Waits until the cluster is healthy, and nothing has split or moved for a while. */
    void awaitRest() {
        var calm = new Predicate<Status>() {
            private int buckets;
            private int polls;

            @Override
            public boolean test(Status status) {
                polls = status.healthy() && status.moving() == 0 && status.buckets() == buckets ? polls + 1 : 0;
                buckets = status.buckets();
                return polls >= CALM_POLLS;
            }
        };
        if (Double.isInfinite(await("the file is at rest", Duration.ofMinutes(2), calm))) {
            throw new IllegalStateException(
                    "the cluster did not come to rest: " + admin.status().problems());
        }
    }

    /** Writes rows that nothing else uses, at most 8 MiB a second, until the file has this many buckets. */
    double growTo(int buckets, Duration patience) {
        return await("the file has " + buckets + " buckets", patience, status -> {
            if (status.buckets() >= buckets) {
                return true;
            }
            long first = ballastRows;
            ballastRows += BALLAST_ROWS_PER_STEP;
            Parallel.forEach(BALLAST_ROWS_PER_STEP, 16, index -> {
                Key key = ballast(first + index);
                clients.writeAll(index, Map.of(key, Values.fresh(key, BALLAST_BYTES, random())));
            });
            return false;
        });
    }

    /** Deletes 16 MiB of those rows. Buckets never merge, so the next split is then that far off. */
    void makeRoom() {
        clients.store(0).transact(tx -> {
            for (int row = 0; row < (16 << 20) / BALLAST_BYTES; row++) {
                tx.delete(ballast(row));
            }
            return true;
        });
    }

    /** The number by which {@link LocalCluster} knows a node. */
    int number(Status.Node node) {
        return IntStream.rangeClosed(1, cluster.size())
                .filter(number -> cluster.address(number).equals(node.address()))
                .findFirst()
                .orElseThrow();
    }

    /** Compares the replicas, and checks that each key is in its bucket. */
    void verify() {
        List<String> problems = admin.verify().problems();
        score.checks().expect(problems.isEmpty(), () -> "verify found " + problems);
    }

    @Override
    public void close() {
        clients.close();
        operator.close();
    }

    private static Key ballast(long row) {
        return Key.of("ballast/" + row);
    }

    private boolean noteIfSlow(int second, Tally tally) {
        if (!tally.keeps(RateSearch.P99_LIMIT) || tally.maxMillis() > NOTEWORTHY_MILLIS) {
            score.note("slow second: " + tally);
        }
        return true;
    }

    private List<Long> pids() {
        return IntStream.rangeClosed(1, cluster.size())
                .boxed()
                .flatMap(node -> cluster.running(node).stream())
                .map(ProcessHandle::pid)
                .toList();
    }

    private static long residentKibibytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describe(Status status) {
        return "%d buckets, %d moving, %d under-replicated, %d locks; replicas %s, leaders %s"
                .formatted(
                        status.buckets(),
                        status.moving(),
                        status.underReplicated(),
                        status.locks(),
                        status.nodes().stream().map(Status.Node::replicas).toList(),
                        status.nodes().stream().map(Status.Node::leaders).toList());
    }
}
