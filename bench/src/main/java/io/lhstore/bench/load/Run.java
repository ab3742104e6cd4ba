package io.lhstore.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Load in progress. Each operation has a virtual thread; the schedule and the seconds are kept by platform threads, so
 * that busy carriers delay operations, which counts as latency, but never their arrival.
 */
public final class Run {
    /** With this many seconds of arrivals unfinished, more are dropped and counted, so overload can't exhaust memory. */
    private static final int BACKLOG_SECONDS = 3;

    private static final int LEAST_BACKLOG = 100;
    private static final int MOST_BACKLOG = 200_000;

    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Hears of each measured second as it ends. */
    @FunctionalInterface
    public interface Observer {
        Observer NONE = (_, _) -> true;

        /** Returns whether the run goes on. The first second is 1. */
        boolean secondEnded(int second, Tally tally);
    }

    private final Operation operation;
    private final Plan plan;
    private final Meter meter;
    private final int slotCount;
    private final Semaphore slots;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Measurement> result;
    private volatile boolean stopAsked;
    private volatile boolean ended;

    private Run(Operation operation, Plan plan, LongSupplier serverCpuNanos, Observer observer) {
        this.operation = operation;
        this.plan = plan;
        meter = new Meter(serverCpuNanos);
        slotCount = switch (plan.pace()) {
            case Pace.Open(double perSecond) ->
                (int) Math.clamp(perSecond * BACKLOG_SECONDS, LEAST_BACKLOG, MOST_BACKLOG);
            case Pace.Closed(int concurrency) -> concurrency;
        };
        slots = new Semaphore(slotCount);
        result = CompletableFuture.supplyAsync(
                () -> measure(observer),
                task -> Thread.ofPlatform().name("load-clock").daemon().start(task));
    }

    public static Run start(Operation operation, Plan plan, Observer observer) {
        return start(operation, plan, () -> 0, observer);
    }

    /** As above, reading the servers' CPU time once a second. */
    public static Run start(Operation operation, Plan plan, LongSupplier serverCpuNanos, Observer observer) {
        return new Run(operation, plan, serverCpuNanos, observer);
    }

    /** The index in the timeline of the second now running; negative during the warm-up. */
    public int second() {
        return (int) ((System.nanoTime() - startNanos) / SECOND) - plan.warmUpSeconds();
    }

    /** Ends the run with the current second, and waits for it. */
    public Measurement stop() {
        stopAsked = true;
        return finish();
    }

    /** Waits until the plan's time is over and every operation has ended. */
    public Measurement finish() {
        return result.join();
    }

    private Measurement measure(Observer observer) {
        var random = new SplittableRandom(plan.seed());
        switch (plan.pace()) {
            case Pace.Open(double perSecond) -> {
                // The scheduler holds a slot, so that the drain below waits for it too.
                slots.acquireUninterruptibly();
                Thread.ofPlatform().name("load-arrivals").daemon().start(() -> schedule(perSecond, random));
            }
            case Pace.Closed(int concurrency) -> {
                slots.acquireUninterruptibly(concurrency);
                for (int worker = 0; worker < concurrency; worker++) {
                    int first = worker;
                    SplittableRandom own = random.split();
                    Thread.startVirtualThread(() -> work(first, concurrency, own));
                }
            }
        }
        List<Tally> timeline = new ArrayList<>();
        try {
            long boundary = startNanos + plan.warmUpSeconds() * SECOND;
            if (plan.warmUpSeconds() > 0) {
                sleepUntil(boundary);
                meter.takeTally();
            }
            do {
                boundary += SECOND;
                sleepUntil(boundary);
                timeline.add(meter.takeTally());
            } while (observer.secondEnded(timeline.size(), timeline.getLast())
                    && !stopAsked
                    && timeline.size() < plan.seconds());
        } finally {
            ended = true;
        }
        slots.acquireUninterruptibly(slotCount);
        return new Measurement(timeline, meter.takeTally(), meter.firstFailure());
    }

    private void schedule(double perSecond, SplittableRandom random) {
        double offsetNanos = 0;
        for (long arrivals = 0; ; arrivals++) {
            offsetNanos += random.nextExponential() * SECOND / perSecond;
            long due = startNanos + (long) offsetNanos;
            sleepUntil(due);
            if (ended) {
                slots.release();
                return;
            }
            long sequence = arrivals;
            SplittableRandom own = random.split();
            if (slots.tryAcquire()) {
                Thread.startVirtualThread(() -> {
                    time(due, sequence, own);
                    slots.release();
                });
            } else {
                meter.dropped();
            }
        }
    }

    private void work(int first, int stride, SplittableRandom random) {
        for (long sequence = first; !ended; sequence += stride) {
            time(System.nanoTime(), sequence, random.split());
        }
        slots.release();
    }

    private void time(long due, long sequence, SplittableRandom random) {
        try {
            int retries = operation.run(sequence, random);
            meter.succeeded(System.nanoTime() - due, retries);
        } catch (RuntimeException | Error e) {
            meter.failed(e);
        }
    }

    private void sleepUntil(long deadline) {
        for (long left; !ended && (left = deadline - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(Math.min(left, SECOND / 10));
        }
    }
}
