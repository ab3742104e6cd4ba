package io.lhstore.bench.load;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Collects the ends of operations from many threads, for one thread that takes tallies. */
final class Meter {
    private final Recorder micros = new Recorder(Tally.SIGNIFICANT_DIGITS);
    private final AtomicLong failed = new AtomicLong();
    private final AtomicLong dropped = new AtomicLong();
    private final AtomicLong retries = new AtomicLong();
    private final AtomicLong mostRetries = new AtomicLong();
    private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();
    private final LongSupplier serverCpuNanos;
    private long cpuAtLastTally;

    Meter(LongSupplier serverCpuNanos) {
        this.serverCpuNanos = serverCpuNanos;
        cpuAtLastTally = serverCpuNanos.getAsLong();
    }

    void succeeded(long nanos, int reruns) {
        micros.recordValue(nanos / 1000);
        if (reruns > 0) {
            retries.addAndGet(reruns);
            mostRetries.accumulateAndGet(reruns, Math::max);
        }
    }

    void failed(Throwable cause) {
        failed.incrementAndGet();
        firstFailure.compareAndSet(null, cause.toString());
    }

    void dropped() {
        dropped.incrementAndGet();
    }

    @Nullable
    String firstFailure() {
        return firstFailure.get();
    }

    /** Everything since the last tally. */
    Tally takeTally() {
        long cpuBefore = cpuAtLastTally;
        var latencies = new Histogram(Tally.SIGNIFICANT_DIGITS);
        latencies.add(micros.getIntervalHistogram());
        cpuAtLastTally = serverCpuNanos.getAsLong();
        return new Tally(
                latencies,
                failed.getAndSet(0),
                dropped.getAndSet(0),
                retries.getAndSet(0),
                mostRetries.getAndSet(0),
                // The sum falls when a server process ends.
                Math.max(0, cpuAtLastTally - cpuBefore));
    }
}
