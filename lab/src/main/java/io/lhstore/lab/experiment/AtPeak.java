package io.lhstore.lab.experiment;

import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** An experiment whose load is a multiple of the crawl's peak rate. */
abstract class AtPeak extends Experiment {
    /** The load under which faults are measured. */
    static final double SHARE_OF_PEAK = 0.7;

    @Option(names = "--pages")
    private int pages = Dataset.DEFAULT_PAGES;

    @Option(names = "--peak", paramLabel = "R", description = "The peak rate, if known. Otherwise it is searched for.")
    private @Nullable Double knownPeak;

    /** Before the data is loaded. */
    void prepare(Lab lab) {}

    /** Before the peak is searched for. */
    void awaitPrepared(Lab lab) {}

    abstract void disturb(Lab lab, Crawl crawl, double peak);

    @Override
    final void conduct(Lab lab) {
        prepare(lab);
        Crawl crawl = lab.loadedCrawl(Dataset.crawl(pages));
        lab.warmUp(crawl);
        awaitPrepared(lab);
        disturb(lab, crawl, knownPeak == null ? lab.findPeak(crawl) : knownPeak);
        lab.score.include(crawl.audit(true));
    }
}
