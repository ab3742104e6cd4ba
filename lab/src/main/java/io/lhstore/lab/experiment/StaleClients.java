package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Read;
import io.lhstore.client.Statistics;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab stale-clients}. */
@Command(
        name = "stale-clients",
        description = "Clients sleep through splits and the moves that follow, and then all start at once.")
public final class StaleClients extends Experiment {
    /** It adds no pages, so that every adjustment is for a split that was slept through. */
    private static final Dataset DATA = Dataset.overwrites(50_000);

    /** Long enough for a client to close its connections. Those with current images sleep too, for a fair comparison. */
    private static final int IDLE_SECONDS = 80;

    private static final int BURST_SECONDS = 3;
    private static final int WARM_UP_SECONDS = 10;
    private static final int READS_TO_LEARN = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    enum Images {
        hints,
        paper,
        frozen
    }

    @Option(names = "--clients")
    private int clientCount = 2000;

    @Option(names = "--splits")
    private int splits = 300;

    @Option(
            names = "--images",
            description = "hints: every reply has the file state; paper: only forwards adjust; frozen: nothing does.")
    private Images images = Images.hints;

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(4).bucketBytes(768 << 10);
    }

    @Override
    void conduct(Lab lab) {
        warmUp(lab);
        lab.awaitRest();
        try (Clients sleepers = connectAndLearn(lab, images, clientCount);
                Clients understudies = connectAndLearn(lab, images, Math.ceilDiv(clientCount, 2))) {
            long fellAsleep = System.nanoTime();
            int before = lab.admin.status().buckets();
            lab.cluster.add();
            lab.growTo(before + splits, PATIENCE);
            lab.awaitRest();
            lab.makeRoom();
            Lab.sleep(IDLE_SECONDS - Lab.secondsSince(fellAsleep));
            try (Clients current = connectAndLearn(lab, Images.hints, clientCount)) {
                Lab.sleep(IDLE_SECONDS);
                // Otherwise the crowd that goes first would warm the servers' caches for the other,
                // and have the code for waking and forwarding compiled.
                warmUp(lab);
                rehearse(lab, understudies);
                int atWaking = lab.admin.status().buckets();
                lab.score.atLeast("splits slept through", atWaking - before, splits);
                List<Statistics> asleep = statistics(sleepers);
                var crawl = new Crawl(sleepers, DATA);
                Measurement stale = burst(lab, crawl);
                scoreRouting(lab, asleep, statistics(sleepers));
                lab.score.report("splits after they woke", lab.admin.status().buckets() - atWaking);
                lab.score.include(crawl.audit(true));
                // Both crowds' connections together could pass the limit on open files.
                sleepers.close();

                crawl = new Crawl(current, DATA);
                scoreThroughput(lab, stale, burst(lab, crawl));
                lab.score.include(crawl.audit(true));
            }
        }
    }

    private void warmUp(Lab lab) {
        Crawl crawl = lab.loadedCrawl(DATA);
        lab.runner(crawl)
                .run(Plan.closed(clientCount, 0, WARM_UP_SECONDS, lab.random().nextLong()));
        lab.score.include(crawl.audit(true));
    }

    private void rehearse(Lab lab, Clients understudies) {
        try (understudies) {
            var crawl = new Crawl(understudies, DATA);
            burst(lab, crawl);
            lab.score.include(crawl.audit(true));
        }
    }

    private void scoreThroughput(Lab lab, Measurement stale, Measurement current) {
        double first = stale.slice(0, 1).perSecond();
        lab.score.report("commits in the first second", first);
        double share = 100 * first / current.slice(0, 1).perSecond();
        String name = "the same, in % of that with current images";
        if (images == Images.hints) {
            lab.score.atLeast(name, share, 90);
        } else {
            lab.score.report(name, share);
        }
        lab.score.report("in the first three seconds, %", 100 * stale.perSecond() / current.perSecond());
        lab.score.none(
                "failed transactions", stale.total().failed() + current.total().failed());
    }

    /** Clients that have worked for a moment, and so have an image, a placement table and connections. */
    private Clients connectAndLearn(Lab lab, Images mode, int count) {
        Store.Builder builder =
                lab.cluster.builder().hints(mode != Images.paper).frozenImage(mode == Images.frozen);
        Clients clients = Clients.connect(count, builder::connect);
        var read = new Read(clients, DATA);
        Parallel.forEach(READS_TO_LEARN * count, 64, client -> read.run(client, lab.random()));
        lab.score.include(read.audit(true));
        return clients;
    }

    private Measurement burst(Lab lab, Crawl crawl) {
        return lab.runner(crawl)
                .run(Plan.closed(clientCount, 0, BURST_SECONDS, lab.random().nextLong()));
    }

    private void scoreRouting(Lab lab, List<Statistics> before, List<Statistics> after) {
        double requests = growth(before, after, Statistics::requests);
        lab.score.report("requests forwarded once, %", 100 * growth(before, after, Statistics::forwardsOne) / requests);
        lab.score.report(
                "requests forwarded twice, %", 100 * growth(before, after, Statistics::forwardsTwo) / requests);
        lab.score.atMost(
                "most forwards of a request",
                after.stream().mapToInt(Statistics::maxForwards).max().orElseThrow(),
                2);
        lab.score.none(
                "requests refused for needing a third, in the whole run",
                Math.max(
                        after.stream().mapToLong(Statistics::refusedThird).sum(),
                        lab.admin.status().forwards().refusedThird()));
        double adjustments = growth(before, after, Statistics::adjustments) / clientCount;
        if (images == Images.hints) {
            lab.score.atMost("adjustments a client", adjustments, 1);
        } else {
            lab.score.report("adjustments a client", adjustments);
        }
    }

    private static List<Statistics> statistics(Clients clients) {
        return clients.stores().stream().map(Store::statistics).toList();
    }

    private static double growth(List<Statistics> before, List<Statistics> after, ToLongFunction<Statistics> count) {
        return IntStream.range(0, before.size())
                .mapToDouble(i -> (double) (count.applyAsLong(after.get(i)) - count.applyAsLong(before.get(i))))
                .sum();
    }
}
