package io.lhstore.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a run measured.
 *
 * @param timeline one tally a second, by the time at which operations ended
 * @param drain operations still running when the last second ended: they count for latency, not for throughput
 */
public record Measurement(
        List<Tally> timeline, Tally drain, @Nullable String firstFailure) {
    /** Adds up runs that started together, second by second. */
    public static Measurement merge(List<Measurement> runs) {
        int seconds = runs.stream().mapToInt(run -> run.timeline.size()).max().orElse(0);
        List<Tally> timeline = IntStream.range(0, seconds)
                .mapToObj(second -> Tally.sum(runs.stream()
                        .filter(run -> second < run.timeline.size())
                        .map(run -> run.timeline.get(second))
                        .toList()))
                .toList();
        return new Measurement(
                timeline,
                Tally.sum(runs.stream().map(Measurement::drain).toList()),
                runs.stream()
                        .map(Measurement::firstFailure)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null));
    }

    /** The seconds from {@code from} up to but not including {@code to}. */
    public Measurement slice(int from, int to) {
        return new Measurement(timeline.subList(from, to), Tally.sum(List.of()), firstFailure);
    }

    public Tally total() {
        var all = new ArrayList<>(timeline);
        all.add(drain);
        return Tally.sum(all);
    }

    public double perSecond() {
        return timeline.stream().mapToLong(Tally::committed).average().orElse(0);
    }

    public double serverCpuMicrosPerCommit() {
        Tally timed = Tally.sum(timeline);
        return timed.serverCpuNanos() / 1000.0 / Math.max(1, timed.committed());
    }

    @Override
    public String toString() {
        Tally total = total();
        var line =
                new StringBuilder("%,.0f a second; p50 %.2f, p99 %.1f, p99.9 %.1f, max %.1f ms; %,d retries, at most %d"
                        .formatted(
                                perSecond(),
                                total.millisAt(50),
                                total.millisAt(99),
                                total.millisAt(99.9),
                                total.maxMillis(),
                                total.retries(),
                                total.mostRetries()));
        if (total.serverCpuNanos() > 0) {
            line.append("; %.0f us of server CPU each".formatted(serverCpuMicrosPerCommit()));
        }
        if (total.dropped() > 0) {
            line.append("; %,d dropped".formatted(total.dropped()));
        }
        if (total.failed() > 0) {
            line.append("; %,d failed (%s)".formatted(total.failed(), firstFailure));
        }
        return line.toString();
    }
}
