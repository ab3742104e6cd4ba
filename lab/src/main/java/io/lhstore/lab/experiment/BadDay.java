package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Read;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.KeyGroup;
import io.lhstore.lab.score.Owners;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(nodes).bucketBytes(512 << 10);
    }

    @Override
    void conduct(Lab lab) {
        var owners = new Owners(lab.score);
        Crawl warm = lab.loadedCrawl(DATA);
        lab.warmUp(warm);
        lab.score.include(warm.audit(true));
        try (Clients crowd =
                Clients.connect(clientCount, () -> lab.cluster.builder().connect())) {
            var read = new Read(crowd, DATA);
            Parallel.forEach(clientCount, 64, client -> read.run(client, lab.random()));
            splitUnderLocks(lab, owners);

            var crawl = new Crawl(crowd, DATA);
            run(lab, "the wake", crawl, Plan.closed(clientCount, 0, SHORT_SECONDS, seed(lab)));
            double peak = run(lab, "the peak", crawl, Plan.closed(CONCURRENCY, 2, SHORT_SECONDS, seed(lab)))
                    .perSecond();
            var faults = CompletableFuture.runAsync(() -> breakThings(lab, owners), Thread::startVirtualThread);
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
        owners.audit(lab.clients);
        lab.score.report("failures among them", owners.failures());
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

    private void splitUnderLocks(Lab lab, Owners owners) {
        var release = new CompletableFuture<Void>();
        try (Store patient =
                lab.cluster.builder().timeout(PATIENCE.multipliedBy(2)).connect()) {
            List<CompletableFuture<Void>> holders = IntStream.range(0, HOLDERS)
                    .mapToObj(holder -> owners.hold(patient, KeyGroup.named("held/" + holder, KEYS), release))
                    .toList();
            int before = lab.admin.status().buckets();
            lab.growTo(before + splits, PATIENCE);
            lab.score.atLeast("splits slept through", lab.admin.status().buckets() - before, splits);
            release.complete(null);
            holders.forEach(CompletableFuture::join);
        }
    }

    private void breakThings(Lab lab, Owners owners) {
        Lab.sleep(seconds / 3.0);
        Status status = lab.admin.status();
        int oracle = status.nodes().stream()
                .filter(node -> node.id() == status.oracleLeader())
                .mapToInt(lab::number)
                .findFirst()
                .orElseThrow();
        lab.cluster.kill(oracle);
        lab.score.note("killed the oracle's leader, node " + status.oracleLeader());
        Parallel.forEach(DEATHS, DEATHS, death -> owners.die(lab.cluster.builder(), death));
        lab.cluster.start(oracle);
    }

    private long stuck(Lab lab, Clients crowd) {
        var stuck = new AtomicLong();
        Parallel.forEach(clientCount, 64, client -> {
            KeyGroup group = KeyGroup.named("recovered/" + client, 3);
            try (Transaction transaction = group.written(crowd.store(client), lab.random())) {
                transaction.commit();
            } catch (StoreException e) {
                lab.score.note("client " + client + " failed: " + e.getMessage());
                stuck.incrementAndGet();
            }
        });
        return stuck.get();
    }
}
