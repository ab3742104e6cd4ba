package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Read;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Status;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab bad-day}. It judges only faults, so it means the same on a machine that is too small for its nodes. */
@Command(
        name = "bad-day",
        description = "Splits under locks, a stale wake, and a flood in which workers and the oracle's leader die.")
public final class BadDay extends Experiment {
    private static final Dataset DATA = Dataset.overwrites(20_000);
    private static final List<Crashes.Stage> STAGES = List.of(Crashes.Stage.values());
    private static final int HOLDERS = 30;
    private static final int KEYS = 20;
    private static final int DEATHS = 30;
    private static final int CONCURRENCY = 256;
    private static final int SHORT_SECONDS = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    @Option(names = "--nodes")
    private int nodes = 8;

    @Option(names = "--clients", description = "Each may open a connection to every node.")
    private int clientCount = 2000;

    @Option(names = "--splits")
    private int splits = 300;

    @Option(names = "--seconds", description = "Of the flood.")
    private int seconds = 60;

    private final Map<KeyGroup, Boolean> outcomes = new ConcurrentHashMap<>();

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(nodes).bucketBytes(512 << 10);
    }

    @Override
    void conduct(Lab lab) {
        Crawl warm = lab.loadedCrawl(DATA);
        lab.warmUp(warm);
        lab.score.include(warm.audit(true));
        try (Clients crowd =
                Clients.connect(clientCount, () -> lab.cluster.builder().connect())) {
            var read = new Read(crowd, DATA);
            Parallel.forEach(clientCount, 64, client -> read.run(client, lab.random()));
            splitUnderLocks(lab);

            var crawl = new Crawl(crowd, DATA);
            run(lab, "the wake", crawl, Plan.closed(clientCount, 0, SHORT_SECONDS, seed(lab)));
            double peak = run(lab, "the peak", crawl, Plan.closed(CONCURRENCY, 2, SHORT_SECONDS, seed(lab)))
                    .perSecond();
            var faults = CompletableFuture.runAsync(() -> breakThings(lab), Thread::startVirtualThread);
            run(lab, "the flood", crawl, Plan.open(2 * peak, 0, seconds, seed(lab)));
            faults.join();
            lab.awaitRest();
            Measurement after = run(lab, "afterwards", crawl, Plan.open(peak / 4, 0, SHORT_SECONDS, seed(lab)));

            lab.score.none(
                    "failed or dropped afterwards",
                    after.total().failed() + after.total().dropped());
            lab.score.none("clients that commit nothing afterwards", stuck(lab, crowd));
            lab.score.note(crowd.traffic());
            lab.score.include(crawl.audit(true));
        }
        lab.score.none(
                "nodes that ended",
                IntStream.rangeClosed(1, nodes)
                        .filter(node -> lab.cluster.running(node).isEmpty())
                        .count());
        lab.score.report("owners that held locks or died", outcomes.size());
        outcomes.forEach((group, committed) -> group.expect(lab, committed));
        lab.verify();
    }

    private static long seed(Lab lab) {
        return lab.random().nextLong();
    }

    private static Measurement run(Lab lab, String phase, Crawl crawl, Plan plan) {
        Measurement measured = lab.runner(crawl).run(plan);
        lab.score.report(phase + ": commits a second", measured.perSecond());
        lab.score.report(phase + ": failed", (double) measured.total().failed());
        lab.score.report(phase + ": third forwards refused so far", (double)
                lab.admin.status().forwards().refusedThird());
        return measured;
    }

    private void splitUnderLocks(Lab lab) {
        var release = new CompletableFuture<Void>();
        try (Store patient =
                lab.cluster.builder().timeout(PATIENCE.multipliedBy(2)).connect()) {
            List<CompletableFuture<Void>> owners = IntStream.range(0, HOLDERS)
                    .mapToObj(holder -> hold(lab, patient, KeyGroup.named("held/" + holder, KEYS), release))
                    .toList();
            int before = lab.admin.status().buckets();
            lab.growTo(before + splits, PATIENCE);
            lab.score.atLeast("splits slept through", lab.admin.status().buckets() - before, splits);
            release.complete(null);
            owners.forEach(CompletableFuture::join);
        }
        lab.score.report("holders that were rolled back", (double)
                outcomes.values().stream().filter(committed -> !committed).count());
    }

    /** Returns once the keys are locked. */
    private CompletableFuture<Void> hold(Lab lab, Store store, KeyGroup group, CompletableFuture<Void> release) {
        var locked = new CompletableFuture<Void>();
        Runnable owner = () -> {
            try (Transaction transaction = group.written(lab, store)) {
                Crashes.stallAtLocks(transaction, () -> {
                    locked.complete(null);
                    release.join();
                    return true;
                });
                outcomes.put(group, true);
            } catch (ConflictException e) {
                outcomes.put(group, false);
            }
        };
        var ended = CompletableFuture.runAsync(owner, Thread::startVirtualThread);
        CompletableFuture.anyOf(locked, ended).join();
        return ended;
    }

    private void breakThings(Lab lab) {
        Lab.sleep(seconds / 3.0);
        Status status = lab.admin.status();
        int oracle = status.nodes().stream()
                .filter(node -> node.id() == status.oracleLeader())
                .mapToInt(lab::number)
                .findFirst()
                .orElseThrow();
        lab.cluster.kill(oracle);
        lab.score.note("killed the oracle's leader, node " + status.oracleLeader());
        Parallel.forEach(DEATHS, DEATHS, death -> die(lab, death));
        lab.cluster.start(oracle);
    }

    private void die(Lab lab, long death) {
        Crashes.Stage stage = STAGES.get((int) (death % STAGES.size()));
        KeyGroup group = KeyGroup.named("dying/" + death, KEYS);
        try (Store victim = lab.cluster.builder().connect()) {
            Crashes.dieAt(group.written(lab, victim), stage);
            outcomes.put(group, stage == Crashes.Stage.PRIMARY_COMMITTED);
        } catch (StoreException e) {
            lab.score.note("a worker failed before its death: " + e.getMessage());
        }
    }

    private long stuck(Lab lab, Clients crowd) {
        var stuck = new AtomicLong();
        Parallel.forEach(clientCount, 64, client -> {
            KeyGroup group = KeyGroup.named("recovered/" + client, 3);
            try (Transaction transaction = group.written(lab, crowd.store(client))) {
                transaction.commit();
            } catch (StoreException e) {
                lab.score.note("client " + client + " failed: " + e.getMessage());
                stuck.incrementAndGet();
            }
        });
        return stuck.get();
    }
}
