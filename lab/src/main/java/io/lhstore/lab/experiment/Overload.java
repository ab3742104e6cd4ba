package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab overload}. */
@Command(name = "overload", description = "Offers twice the peak rate, and then compares its stores with new ones.")
public final class Overload extends Experiment {
    private static final int PEAK_CONCURRENCY = 1024;
    private static final int SHORT_SECONDS = 5;

    @Option(names = "--pages")
    private int pages = Dataset.DEFAULT_PAGES;

    @Option(names = "--seconds")
    private int seconds = 60;

    @Option(names = "--warm-up", paramLabel = "SECONDS")
    private int warmUpSeconds = 60;

    @Option(names = "--nodes")
    private int nodes = 5;

    @Option(names = "--direct", description = "Clients take all steps themselves, as in a large cluster.")
    private boolean direct;

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(nodes);
    }

    @Override
    Store.Builder client(Store.Builder builder) {
        return direct ? builder.coordinated(false) : builder;
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.crawl(pages));
        // On saturated cores, the compilers take this long.
        closedLoop(lab, crawl, warmUpSeconds);
        double peak = closedLoop(lab, crawl, 2 * SHORT_SECONDS).perSecond();
        lab.score.report("peak, in a closed loop, transactions a second", peak);

        Measurement flood = lab.runner(crawl)
                .run(Plan.open(2 * peak, 0, seconds, lab.random().nextLong()));
        long backlogGone = System.nanoTime();
        lab.score.note("of the peak, every 5 s: "
                + IntStream.range(0, seconds / SHORT_SECONDS)
                        .mapToObj(i -> flood.slice(i * SHORT_SECONDS, (i + 1) * SHORT_SECONDS))
                        .map(part -> Math.round(100 * part.perSecond() / peak) + "%")
                        .toList());
        lab.score.atLeast("commits at twice the peak, % of the peak", 100 * flood.perSecond() / peak, 95);
        lab.score.report("failed transactions", (double) flood.total().failed());
        lab.score.report("arrivals that the generator dropped from its full backlog", (double)
                flood.total().dropped());
        lab.score.atMost(
                "until no bucket is a replica short, s",
                lab.await("all replicas are there", Duration.ofMinutes(1), status -> status.underReplicated() == 0),
                SHORT_SECONDS);

        Lab.sleep(SHORT_SECONDS - Lab.secondsSince(backlogGone));
        Measurement after = lab.runner(crawl)
                .run(Plan.open(peak / 2, 0, SHORT_SECONDS, lab.random().nextLong()));
        lab.score.report(
                "p99 at half the peak, from 5 s after the backlog, ms",
                after.total().millisAt(99));
        double old = closedLoop(lab, crawl, SHORT_SECONDS).perSecond();
        lab.score.include(crawl.audit(true));
        try (Clients fresh = Clients.connect(
                lab.clients.stores().size(), () -> client(lab.cluster.builder()).connect())) {
            fresh.introduce();
            Crawl again = new Crawl(fresh, crawl.data());
            lab.score.atLeast(
                    "the stores' rate afterwards, % of new ones'",
                    100 * old / closedLoop(lab, again, SHORT_SECONDS).perSecond(), 85);
            lab.score.include(again.audit(false));
        }
    }

    private static Measurement closedLoop(Lab lab, Crawl crawl, int seconds) {
        return lab.runner(crawl)
                .run(Plan.closed(PEAK_CONCURRENCY, 2, seconds, lab.random().nextLong()));
    }
}
