package io.lhstore.lab.fleet;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Tally;
import io.lhstore.client.Statistics;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.Scorecard;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Holds what the workers measured to the conditions of a pass. */
record Judge(Load load, Timetable times, Scorecard score) {
    private static final int ROUND_TRIPS = 50;

    /** Arrivals are random, so a run that keeps up may still commit a little less than its rate. */
    private static final double KEPT_UP = 0.98;

    void rates(Measurement peak, Measurement run, List<Workers.Result> results) {
        double roundTrip = results.stream()
                .mapToDouble(Workers.Result::roundTripMillis)
                .sorted()
                .toArray()[results.size() / 2];
        Measurement surge =
                Measurement.merge(results.stream().map(Workers.Result::surge).toList());
        score.note("the run: " + run);
        score.note("the surge: " + surge);
        score.report("closed loop, commits a second", peak.perSecond());
        score.report("closed loop, p99, ms", peak.total().millisAt(99));
        score.atLeast("commits a second", run.perSecond(), KEPT_UP * load.rate);
        score.atLeast("commits a second in the surge", surge.perSecond(), KEPT_UP * Load.SURGE * load.rate);
        score.report("p99 in the surge, ms", surge.total().millisAt(99));
        Tally all = Tally.sum(List.of(peak.total(), run.total(), surge.total()));
        score.none("failed or dropped", all.failed() + all.dropped());
        score.report("loaded round trip, ms", roundTrip);
        // Within one machine, fifty round trips are shorter than one commit.
        latency(run, Math.max(ROUND_TRIPS * roundTrip, (double) RateSearch.P99_LIMIT.toMillis()));
    }

    void latency(Measurement run, double limit) {
        for (int second = 0; second < run.timeline().size(); second++) {
            if (!keeps(run.timeline().get(second), limit)) {
                score.note(
                        "slow second %4d: %s".formatted(second, run.timeline().get(second)));
            }
        }
        score.report("p50, ms", run.total().millisAt(50));
        if (load.faults) {
            after("the wake", run.slice(0, times.oracleDies()), limit);
            after("the oracle's death", run.slice(times.oracleDies(), times.machineIsLost()), limit);
            after("the lost machine", run.slice(times.machineIsLost(), times.seconds()), limit);
        } else {
            after("the wake", run, limit);
        }
    }

    void costs(Measurement run, List<Usage> usage) {
        long commits = run.slice(times.calmBegins(), times.calmEnds()).total().committed();
        Usage.totals(usage)
                .forEach((what, amount) -> score.report("for each commit, " + what, (double) amount / commits));
    }

    void routing(List<Workers.Result> results, int bucketsAtWaking, Status beforeFaults) {
        int image = results.stream()
                .mapToInt(Workers.Result::newestImageAtWaking)
                .max()
                .orElseThrow();
        Statistics all = results.stream()
                .map(Workers.Result::sinceConnecting)
                .reduce(Statistics::plus)
                .orElseThrow();
        score.atLeast("splits that every client slept through", bucketsAtWaking - image, load.splits);
        score.atMost("most forwards of a request", all.maxForwards(), 2);
        score.none(
                "third forwards refused before any fault",
                beforeFaults.forwards().refusedThird());
        if (load.faults) {
            score.report("those of the clients' own requests, in the whole run", (double) all.refusedThird());
        } else {
            score.none("those of the clients' own requests, in the whole run", all.refusedThird());
        }
    }

    /** p99 is back from the first of five seconds in a row that keep the limit. */
    private void after(String event, Measurement stretch, double limit) {
        List<Tally> seconds = stretch.timeline();
        double back = IntStream.rangeClosed(0, seconds.size() - Timetable.GRACE)
                .filter(first -> seconds.subList(first, first + Timetable.GRACE).stream()
                        .allMatch(second -> keeps(second, limit)))
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
        score.report(
                "after " + event + ": longest transaction, ms", stretch.total().maxMillis());
        score.atMost("after " + event + ": seconds until p99 is back", back, Timetable.GRACE);
        score.atMost(
                "after " + event + ": p99 from 5 s on, ms",
                stretch.slice(Timetable.GRACE, seconds.size()).total().millisAt(99),
                limit);
    }

    private static boolean keeps(Tally second, double limitMillis) {
        return second.keeps(Duration.ofNanos((long) (limitMillis * 1e6)));
    }
}
