package io.lhstore.lab.fleet;

import io.lhstore.bench.workload.Dataset;
import picocli.CommandLine.Option;

/** What is asked of the cluster. Rates and counts are those of all machines together. */
final class Load {
    static final double SURGE = 1.3;

    @Option(names = "--rate", description = "Crawl transactions a second.")
    double rate = 2000;

    @Option(names = "--clients", description = "Separate clients.")
    int clients = 2000;

    @Option(names = "--seconds", description = "At that rate.")
    int seconds = 60;

    @Option(names = "--surge-seconds", description = "At 1.3 times the rate, afterwards.")
    int surgeSeconds = 15;

    @Option(names = "--concurrency", description = "Transactions at once in the closed loop that comes first.")
    int concurrency = 512;

    @Option(names = "--warm-up", description = "Seconds of that loop that don't count. Half as many follow that do.")
    int warmUp = 30;

    @Option(names = "--pages")
    int pages = 200_000;

    @Option(names = "--scores")
    long scores = 2_000_000_000;

    @Option(names = "--buckets", description = "To start with; 0 leaves that to init.")
    int buckets;

    @Option(names = "--splits", description = "That the clients sleep through.")
    int splits = 300;

    @Option(names = "--links", arity = "1", description = "Whether the workers use link agents.")
    boolean links = true;

    @Option(names = "--faults", arity = "1", description = "Whether the oracle's leader is killed, and a machine lost.")
    boolean faults = true;

    Dataset data() {
        return Dataset.crawl(pages).withScores(scores);
    }
}
