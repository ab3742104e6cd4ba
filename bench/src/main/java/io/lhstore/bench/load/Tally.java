package io.lhstore.bench.load;

import java.time.Duration;
import java.util.Collection;
import org.HdrHistogram.Histogram;

/**
 * The operations that ended in some stretch of time.
 *
 * @param micros the latencies of those that succeeded
 * @param dropped arrivals that were never started because the backlog was full
 * @param serverCpuNanos zero where the servers' processes are not known
 */
public record Tally(Histogram micros, long failed, long dropped, long retries, long mostRetries, long serverCpuNanos) {
    /** Latencies are kept to 1%, which leaves a second's histogram small enough to keep them all. */
    static final int SIGNIFICANT_DIGITS = 2;

    public static Tally sum(Collection<Tally> parts) {
        var micros = new Histogram(SIGNIFICANT_DIGITS);
        parts.forEach(part -> micros.add(part.micros));
        return new Tally(
                micros,
                parts.stream().mapToLong(Tally::failed).sum(),
                parts.stream().mapToLong(Tally::dropped).sum(),
                parts.stream().mapToLong(Tally::retries).sum(),
                parts.stream().mapToLong(Tally::mostRetries).max().orElse(0),
                parts.stream().mapToLong(Tally::serverCpuNanos).sum());
    }

    public long committed() {
        return micros.getTotalCount();
    }

    public double millisAt(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1000.0;
    }

    public double maxMillis() {
        return micros.getMaxValue() / 1000.0;
    }

    /** Whether p99 was within {@code limit}, with nothing failed or dropped. */
    public boolean keeps(Duration limit) {
        return committed() > 0 && failed + dropped == 0 && missed(limit) * 100 <= committed();
    }

    /** The operations that failed, were dropped, or took longer than {@code limit}. */
    long missed(Duration limit) {
        long inTime = micros.getCountBetweenValues(0, Math.min(limit.toNanos() / 1000, micros.getMaxValue()));
        return failed + dropped + committed() - inTime;
    }

    @Override
    public String toString() {
        return "%,8d done  p99 %7.1f ms  max %7.1f ms".formatted(committed(), millisAt(99), maxMillis())
                + (failed > 0 ? "  %,d failed".formatted(failed) : "")
                + (dropped > 0 ? "  %,d dropped".formatted(dropped) : "");
    }
}
