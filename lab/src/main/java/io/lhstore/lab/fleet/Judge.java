package io.lhstore.lab.fleet;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Tally;
import io.lhstore.client.Statistics;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.Scorecard;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Holds what the workers measured to the conditions of a pass. */
record Judge(Load load, Ordeal ordeal, Timetable times, Scorecard score) {
    private static final int ROUND_TRIPS = 50;
    private static final int TIMES_THE_FLOOR = 2;
    private static final int LONGEST_MILLIS = 3000;

    /** Arrivals are random, so a run that keeps up may still commit a little less than its rate. */
    static final double KEPT_UP = 0.98;

    void rates(List<Workers.Awake> results, double floorsP99) {
        Measurement run =
                Measurement.merge(results.stream().map(Workers.Awake::run).toList());
        double roundTrip = results.stream()
                .mapToDouble(Workers.Awake::roundTripMillis)
                .sorted()
                .toArray()[results.size() / 2];
        Measurement surge =
                Measurement.merge(results.stream().map(Workers.Awake::surge).toList());
        score.note("the run: " + run);
        score.note("the surge: " + surge);
        score.atLeast("commits a second", run.perSecond(), KEPT_UP * load.rate);
        score.atLeast("commits a second in the surge", surge.perSecond(), KEPT_UP * Ordeal.SURGE * load.rate);
        score.report("p99 in the surge, ms", surge.total().millisAt(99));
        Tally all = Tally.sum(List.of(run.total(), surge.total()));
        score.none("failed or dropped", all.failed() + all.dropped());
        score.report("loaded round trip, ms", roundTrip);
        score.report(ROUND_TRIPS + " of those, ms", ROUND_TRIPS * roundTrip);
        score.report("the floor's p99, ms", floorsP99);
        // Machines that are quick enough for the goal itself are held to that.
        latency(run, Math.max(TIMES_THE_FLOOR * floorsP99, (double) RateSearch.P99_LIMIT.toMillis()));
    }

    void latency(Measurement run, double limit) {
        for (int second = 0; second < run.timeline().size(); second++) {
            if (!keeps(run.timeline().get(second), limit)) {
                score.note(
                        "slow second %4d: %s".formatted(second, run.timeline().get(second)));
            }
        }
        score.report("p50, ms", run.total().millisAt(50));
        var events = times.events(ordeal.faults);
        events.forEach((second, event) -> after(
                event,
                run.slice(second, Objects.requireNonNullElse(events.higherKey(second), times.seconds())),
                limit));
    }

    void costs(Outcome calm) {
        long commits = calm.all().total().committed();
        Usage.totals(calm.stretches().stream().map(Stretch::usage).toList())
                .forEach((what, amount) -> score.report("for each commit, " + what, (double) amount / commits));
    }

    void routing(List<Workers.Awake> results, int bucketsAtWaking, Status beforeFaults) {
        int image = results.stream()
                .mapToInt(Workers.Awake::newestImageAtWaking)
                .max()
                .orElseThrow();
        Statistics all = results.stream()
                .map(Workers.Awake::sinceConnecting)
                .reduce(Statistics::plus)
                .orElseThrow();
        score.atLeast("splits that every client slept through", bucketsAtWaking - image, ordeal.splits);
        score.atMost("most forwards of a request", all.maxForwards(), 2);
        score.none(
                "third forwards refused before any fault",
                beforeFaults.forwards().refusedThird());
        if (ordeal.faults) {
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
        score.atMost(
                "after " + event + ": longest transaction, ms", stretch.total().maxMillis(), LONGEST_MILLIS);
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
