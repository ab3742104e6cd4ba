package io.lhstore.simulator;

import io.lhstore.simulator.Simulation.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Many seeds on many threads, and the sum of what they counted. */
public final class Campaign {
    private static final int PROGRESS_EVERY = 10_000;
    private static final int LONGEST_REASON = 400;

    private final int mostFailures;
    private final Consumer<String> progress;
    private final List<Result> failures = new ArrayList<>();
    private final Map<String, Long> totals = new TreeMap<>();
    private final Map<String, Long> seedsWith = new TreeMap<>();
    private long finished;

    public Campaign(int mostFailures, Consumer<String> progress) {
        this.mostFailures = mostFailures;
        this.progress = progress;
    }

    public void run(long first, long count, int threads) {
        AtomicLong next = new AtomicLong(first);
        Runnable runner = () -> {
            long seed = next.getAndIncrement();
            while (seed < first + count && add(Simulation.run(seed, null))) {
                seed = next.getAndIncrement();
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(runner, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** Returns whether to go on. */
    private synchronized boolean add(Result result) {
        result.counts().forEach((name, count) -> {
            totals.merge(name, count, Long::sum);
            seedsWith.merge(name, count > 0 ? 1L : 0L, Long::sum);
        });
        Throwable failure = result.failure();
        if (failure != null) {
            failures.add(result);
            String reason = failure.toString().lines().findFirst().orElseThrow();
            progress.accept("seed %d FAILED: %s"
                    .formatted(result.seed(), reason.substring(0, Math.min(reason.length(), LONGEST_REASON))));
        }
        if (++finished % PROGRESS_EVERY == 0) {
            progress.accept(finished + " seeds so far, " + failures.size() + " failed");
        }
        return failures.size() < mostFailures;
    }

    synchronized long finished() {
        return finished;
    }

    synchronized List<Result> failures() {
        return List.copyOf(failures);
    }

    public synchronized Map<String, Long> totals() {
        return new TreeMap<>(totals);
    }

    synchronized String table() {
        StringBuilder table = new StringBuilder("%-44s %14s %9s%n".formatted("", "total", "in seeds"));
        totals.forEach((name, total) -> table.append("%-44s %,14d %,9d%n".formatted(name, total, seedsWith.get(name))));
        return table.toString();
    }
}
