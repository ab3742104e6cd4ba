package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Lock;
import io.lhstore.client.admin.Status;
import io.lhstore.client.testing.Crashes;
import io.lhstore.lab.score.KeyGroup;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code bin/lab split-under-locks}. Some owners hold their locks from before the splits until after the moves. Others
 * keep taking locks, and commit, roll back or die a moment later, beside a crawl.
 */
@Command(name = "split-under-locks", description = "Buckets split and move while hundreds of their keys are locked.")
public final class SplitUnderLocks extends Experiment {
    private static final int FIRST_NODES = 3;
    private static final int ADDED_NODES = 3;
    private static final int FIRST_BUCKETS = 8;
    private static final int LAST_BUCKETS = 32;
    private static final List<Crashes.Stage> STAGES = List.of(Crashes.Stage.values());
    private static final int KEYS = 20;
    private static final int PASSERS = 30;
    private static final double LONGEST_PASS = 1;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Option(names = "--holders", description = "Transactions that hold 20 locks each throughout.")
    private int holders = 1000;

    @Option(names = "--rate", description = "Crawl transactions a second.")
    private double rate = 1000;

    @Option(
            names = "--drain",
            description =
                    "Cause the moves by draining three of six nodes, not by adding three, so that no JVM is cold.")
    private boolean drain;

    private final Map<KeyGroup, Boolean> outcomes = new ConcurrentHashMap<>();
    private final DoubleAccumulator longestSeconds = new DoubleAccumulator(Math::max, 0);
    private final AtomicInteger failures = new AtomicInteger();

    @Override
    LocalCluster.Options shape() {
        return super.shape()
                .nodes(drain ? FIRST_NODES + ADDED_NODES : FIRST_NODES)
                .buckets(FIRST_BUCKETS)
                .bucketBytes(1 << 20);
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.crawl(1000));
        Run load = lab.startLoad(crawl, rate);
        Set<Integer> firstNodes = lab.admin.status().nodes().stream()
                .limit(FIRST_NODES)
                .map(Status.Node::id)
                .collect(Collectors.toSet());
        var release = new CompletableFuture<Void>();
        List<CompletableFuture<Void>> owners = new ArrayList<>();
        try (Store patient =
                lab.cluster.builder().timeout(PATIENCE.multipliedBy(3)).connect()) {
            for (int i = 0; i < holders; i++) {
                var locked = new CompletableFuture<Void>();
                KeyGroup group = KeyGroup.named("held/" + i, KEYS);
                boolean commits = i % 2 == 0;
                double delay = i * 0.002;
                owners.add(inBackground(() -> stall(lab, patient, group, commits, () -> {
                    locked.complete(null);
                    release.join();
                    Lab.sleep(delay);
                })));
                CompletableFuture.anyOf(locked, owners.getLast()).join();
            }
            Map<Key, Lock> before = heldLocks(lab);
            IntStream.range(0, PASSERS).forEach(passer -> owners.add(inBackground(() -> pass(lab, passer, release))));

            lab.growTo(LAST_BUCKETS, PATIENCE);
            move(lab, firstNodes);
            scoreTravel(lab, before, heldLocks(lab), firstNodes);
            release.complete(null);
            owners.forEach(CompletableFuture::join);
        }
        Measurement measured = lab.stop(load);
        outcomes.forEach((group, committed) -> group.expect(lab.clients, lab.score, committed));
        lab.score.include(crawl.audit(true));
        lab.verify();
        lab.score.report("owners that committed, rolled back or died", outcomes.size());
        lab.score.none(
                "failed transactions",
                failures.get() + measured.total().failed() + measured.total().dropped());
        lab.score.atMost("longest step of an owner, ms", longestSeconds.get() * 1000, 250);
        lab.score.atMost("longest crawl transaction, ms", measured.total().maxMillis(), 250);
    }

    private void move(Lab lab, Set<Integer> firstNodes) {
        Predicate<Status.Node> done;
        if (drain) {
            firstNodes.forEach(lab.admin::drain);
            done = node -> firstNodes.contains(node.id()) == (node.replicas() == 0);
        } else {
            IntStream.range(0, ADDED_NODES).forEach(_ -> lab.cluster.add());
            done = node -> node.leaders() > 0;
        }
        lab.await(
                "the buckets have moved",
                PATIENCE,
                status -> status.moving() == 0
                        && status.nodes().stream().filter(done).count() == FIRST_NODES + ADDED_NODES);
    }

    private void pass(Lab lab, int passer, CompletableFuture<Void> release) {
        Store store = lab.clients.store(passer);
        for (int turn = 0; !release.isDone(); turn++) {
            KeyGroup group = KeyGroup.named("passing/" + passer + "/" + turn, KEYS);
            var random = lab.random();
            double pause = random.nextDouble(LONGEST_PASS);
            if (random.nextInt(3) > 0) {
                stall(lab, store, group, random.nextBoolean(), () -> Lab.sleep(pause));
                continue;
            }
            Crashes.Stage stage = STAGES.get(random.nextInt(STAGES.size()));
            long start = System.nanoTime();
            Crashes.dieAt(group.written(store, lab.random()), stage);
            longestSeconds.accumulate(Lab.secondsSince(start));
            outcomes.put(group, stage == Crashes.Stage.PRIMARY_COMMITTED);
            Lab.sleep(pause);
        }
    }

    /** Takes the locks, runs {@code holding}, and ends. The steps before and after it are timed. */
    private void stall(Lab lab, Store store, KeyGroup group, boolean commits, Runnable holding) {
        var stepStart = new AtomicLong(System.nanoTime());
        try (Transaction transaction = group.written(store, lab.random())) {
            long committedAt = Crashes.stallAtLocks(transaction, () -> {
                longestSeconds.accumulate(Lab.secondsSince(stepStart.get()));
                holding.run();
                stepStart.set(System.nanoTime());
                return commits;
            });
            outcomes.put(group, committedAt != 0);
        } catch (ConflictException e) {
            outcomes.put(group, false);
            failures.incrementAndGet();
            lab.score.note("an owner failed: " + e.getMessage());
        }
        longestSeconds.accumulate(Lab.secondsSince(stepStart.get()));
    }

    private Map<Key, Lock> heldLocks(Lab lab) {
        Set<Key> keys = IntStream.range(0, holders)
                .boxed()
                .flatMap(i -> KeyGroup.named("held/" + i, KEYS).keys().stream())
                .collect(Collectors.toSet());
        Map<Key, Lock> held = lab.admin.locks(2 * keys.size()).stream()
                .filter(lock -> keys.contains(lock.key()))
                .collect(Collectors.toMap(Lock::key, lock -> lock, (first, _) -> first));
        lab.score
                .checks()
                .expect(held.size() == keys.size(), () -> held.size() + " of " + keys.size() + " locks are there");
        return held;
    }

    private static void scoreTravel(Lab lab, Map<Key, Lock> before, Map<Key, Lock> after, Set<Integer> firstNodes) {
        Map<Integer, Long> travellers = after.values().stream()
                .filter(lock ->
                        before.containsKey(lock.key()) && before.get(lock.key()).bucket() != lock.bucket())
                .filter(lock -> !firstNodes.contains(lock.node())
                        && firstNodes.contains(
                                Objects.requireNonNull(before.get(lock.key())).node()))
                .collect(Collectors.groupingBy(Lock::bucket, Collectors.counting()));
        lab.score.atLeast("children, split off under locks, that moved to another leader", travellers.size(), 1);
        lab.score.atLeast(
                "locks held throughout in the fullest of them",
                (double) travellers.values().stream()
                        .mapToLong(Long::longValue)
                        .max()
                        .orElse(0),
                500);
    }

    private static CompletableFuture<Void> inBackground(Runnable task) {
        return CompletableFuture.runAsync(task, Thread::startVirtualThread);
    }
}
