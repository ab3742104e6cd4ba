package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.workload.Crawl;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab overload}. */
@Command(name = "overload", description = "Offers twice the peak rate, and then half of it.")
public final class Overload extends AtPeak {
    private static final int AFTER_SECONDS = 5;

    @Option(names = "--seconds")
    private int seconds = 20;

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        RateSearch runner = lab.runner(crawl);
        Measurement flood =
                runner.run(Plan.open(2 * peak, 0, seconds, lab.random().nextLong()));
        Measurement after =
                runner.run(Plan.open(peak / 2, 0, AFTER_SECONDS, lab.random().nextLong()));
        lab.score.atLeast("commits at twice the peak, % of the peak", 100 * flood.perSecond() / peak, 80);
        lab.score.report("failed transactions", (double) flood.total().failed());
        lab.score.report("arrivals that the generator dropped from its full backlog", (double)
                flood.total().dropped());
        lab.score.report(
                "p99 at half the peak straight afterwards, ms", after.total().millisAt(99));
    }
}
