package io.lhstore.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Finds the highest open-loop rate that keeps p99 within a limit for a whole run.
 *
 * <p>It comes down from the closed-loop peak. A trial is given up once it can no longer pass, so those that are too fast
 * cost a second or two, and the first that passes is itself the full-length run to report.
 */
public final class RateSearch {
    public static final Duration P99_LIMIT = Duration.ofMillis(50);

    private static final int PEAK_CONCURRENCY = 512;
    private static final int PEAK_SECONDS = 2;
    private static final double STEP_UP = 1.15;
    private static final double STEP_DOWN = 0.95;
    private static final int FINE_STEPS = 8;
    private static final double COARSE_STEP_DOWN = 0.75;
    private static final double LOWEST_RATE = 20;

    /** One open-loop run. */
    public record Trial(double offered, Measurement measurement) {}

    /**
     * What a search found.
     *
     * @param peak the closed-loop run that the search began with
     * @param best empty if no rate kept the limit
     */
    public record Result(Measurement peak, List<Trial> trials, Optional<Trial> best) {}

    private final Operation operation;
    private final LongSupplier serverCpuNanos;
    private final Duration limit;
    private final SplittableRandom seeds;
    private final Consumer<String> log;

    public RateSearch(
            Operation operation, LongSupplier serverCpuNanos, Duration limit, long seed, Consumer<String> log) {
        this.operation = operation;
        this.serverCpuNanos = serverCpuNanos;
        this.limit = limit;
        this.seeds = new SplittableRandom(seed);
        this.log = log;
    }

    public Result find(int warmUpSeconds, int seconds) {
        Measurement peak = run(Plan.closed(PEAK_CONCURRENCY, warmUpSeconds, PEAK_SECONDS, seeds.nextLong()));
        List<Trial> trials = new ArrayList<>();
        Optional<Trial> best = Optional.empty();
        int misses = 0;
        // A store with a long pipeline is not yet busy at the first concurrency.
        Measurement crowded = run(Plan.closed(2 * PEAK_CONCURRENCY, 1, PEAK_SECONDS, seeds.nextLong()));
        double rate = Math.max(peak.perSecond() / STEP_DOWN, crowded.perSecond());
        while (rate > best.map(Trial::offered).orElse(LOWEST_RATE)) {
            Trial trial = trial(rate, seconds);
            trials.add(trial);
            if (!trial.measurement.total().keeps(limit)) {
                rate *= ++misses <= FINE_STEPS ? STEP_DOWN : COARSE_STEP_DOWN;
                continue;
            }
            best = Optional.of(trial);
            if (misses > 0) {
                break;
            }
            rate *= STEP_UP;
        }
        return new Result(peak, trials, best);
    }

    /** One run outside the search, logged like those in it. */
    public Measurement run(Plan plan) {
        return run(plan, Run.Observer.NONE);
    }

    private Trial trial(double rate, int seconds) {
        var missed = new AtomicLong();
        // Above 1%, with room for the arrivals' own variance, so that a run that was given up never counts as kept.
        double hopeless = 0.011 * rate * seconds + 1;
        Run.Observer whileHopeful = (_, tally) -> missed.addAndGet(tally.missed(limit)) < hopeless;
        return new Trial(rate, run(Plan.open(rate, 1, seconds, seeds.nextLong()), whileHopeful));
    }

    private Measurement run(Plan plan, Run.Observer observer) {
        Measurement measurement =
                Run.start(operation, plan, serverCpuNanos, observer).finish();
        log.accept("%18s: %s".formatted(plan.pace(), measurement));
        return measurement;
    }
}
