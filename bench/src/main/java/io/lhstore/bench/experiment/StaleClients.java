package io.lhstore.bench.experiment;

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

/** {@code bench stale-clients}. */
@Command(
        name = "stale-clients",
        description = "Clients sleep through splits and the moves that follow, and then all start at once.")
public final class StaleClients extends Experiment {
    private static final Dataset DATA = Dataset.crawl(50_000);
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
        return super.shape().nodes(4).bucketBytes(2 << 20);
    }

    @Override
    void conduct(Lab lab) {
        Crawl warmUp = lab.loadedCrawl(DATA);
        lab.awaitRest();
        Measurement stale;
        try (Clients sleepers = connectAndLearn(lab, images)) {
            int before = lab.admin.status().buckets();
            lab.cluster.add();
            lab.growTo(before + splits, PATIENCE);
            lab.runner(warmUp).run(Plan.closed(clientCount, 0, WARM_UP_SECONDS, 0));
            lab.score.include(warmUp.audit(true));
            lab.awaitRest();
            lab.score.atLeast("splits slept through", lab.admin.status().buckets() - before, splits);

            List<Statistics> asleep = statistics(sleepers);
            var crawl = new Crawl(sleepers, DATA);
            stale = burst(lab, crawl);
            score(lab, asleep, statistics(sleepers));
            lab.score.include(crawl.audit(true));
        }
        try (Clients current = connectAndLearn(lab, Images.hints)) {
            var crawl = new Crawl(current, DATA);
            Measurement fresh = burst(lab, crawl);
            lab.score.include(crawl.audit(true));
            double first = (double) stale.timeline().getFirst().committed();
            lab.score.report("commits in the first second", first);
            double share = 100 * first / fresh.timeline().getFirst().committed();
            String name = "the same, in % of that with current images";
            if (images == Images.hints) {
                lab.score.atLeast(name, share, 90);
            } else {
                lab.score.report(name, share);
            }
            lab.score.none(
                    "failed transactions",
                    stale.total().failed() + fresh.total().failed());
        }
    }

    /** Clients that have worked for a moment, and so have an image, a placement table and connections. */
    private Clients connectAndLearn(Lab lab, Images mode) {
        Store.Builder builder =
                lab.cluster.builder().hints(mode != Images.paper).frozenImage(mode == Images.frozen);
        Clients clients = Clients.connect(clientCount, builder::connect);
        var read = new Read(clients, DATA);
        Parallel.forEach(READS_TO_LEARN * clientCount, 64, client -> read.run(client, lab.random()));
        lab.score.include(read.audit(true));
        return clients;
    }

    private Measurement burst(Lab lab, Crawl crawl) {
        return lab.runner(crawl)
                .run(Plan.closed(clientCount, 0, BURST_SECONDS, lab.random().nextLong()));
    }

    private void score(Lab lab, List<Statistics> before, List<Statistics> after) {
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
