package io.lhstore.lab.fleet;

import io.lhstore.bench.workload.Dataset;
import picocli.CommandLine.Option;

/** The crawl and its clients. Rates and counts are those of all machines together. */
final class Load {
    @Option(names = "--rate", description = "Crawl transactions a second.")
    int rate = 2000;

    @Option(names = "--clients", description = "Separate clients.")
    int clients = 2000;

    @Option(names = "--concurrency", description = "Transactions at once in the closed loop that comes first.")
    int concurrency = 512;

    @Option(names = "--warm-up", description = "Seconds of that loop that don't count. Half as many follow that do.")
    int warmUp = 30;

    @Option(
            names = "--turn-seconds",
            description = "That count in each turn of the floor or the store, after four more.")
    int turnSeconds = 10;

    @Option(names = "--pages")
    int pages = 200_000;

    @Option(names = "--scores")
    long scores = 2_000_000_000;

    @Option(names = "--buckets", description = "To start with; 0 leaves that to init.")
    int buckets;

    @Option(names = "--links", arity = "1", description = "Whether the workers use link agents.")
    boolean links = true;

    Dataset data() {
        return Dataset.crawl(pages).withScores(scores);
    }

    void check() {
        if (rate < 1 || clients < 1 || warmUp < 1 || turnSeconds < 1) {
            throw new IllegalArgumentException("--rate, --clients, --warm-up and --turn-seconds must be 1 or more");
        }
        var _ = data();
    }

    /** So many clients share one whose transactions are split into legs, which makes about 2,000 of those a second. */
    int tracedOneIn() {
        return Math.ceilDiv(rate, 2000);
    }
}
