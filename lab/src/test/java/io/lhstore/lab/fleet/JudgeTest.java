package io.lhstore.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.lab.score.Scorecard;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class JudgeTest {
    private static final Timetable TIMES = new Timetable(0, 600);

    @Test
    void fiveSlowSecondsAfterTheWakeAndEachFaultPass() {
        assertThat(misses(second -> second % 150 < 5 && second / 150 != 1)).isEmpty();
    }

    @Test
    void aSixthDoesNot() {
        assertThat(misses(second -> second >= 300 && second < 306))
                .singleElement()
                .asString()
                .startsWith("after the oracle's death: seconds until");
    }

    @Test
    void norDoesSlownessLongAfterAFault() {
        assertThat(misses(second -> second >= 500 && second < 503))
                .singleElement()
                .asString()
                .startsWith("after the lost machine: p99 from 5 s on");
    }

    @Test
    void aHostThatSeveralPartsShareCountsOnce() {
        var first = new Usage(List.of(new Usage.Amount("CPU", "a", 5)), Map.of());
        var second = new Usage(List.of(new Usage.Amount("CPU", "b", 2)), Map.of());
        assertThat(Usage.totals(List.of(first, first, second))).isEqualTo(Map.of("CPU", 7L));
    }

    @Test
    void noTransactionMayTakeOverThreeSeconds() {
        assertThat(misses(second -> second == 450, 3_100_000))
                .singleElement()
                .asString()
                .startsWith("after the lost machine: longest");
    }

    private static List<String> misses(IntPredicate slow) {
        return misses(slow, 900_000);
    }

    private static List<String> misses(IntPredicate slow, int slowMicros) {
        List<Tally> seconds = IntStream.range(0, TIMES.seconds())
                .mapToObj(second -> {
                    var micros = new Histogram(2);
                    micros.recordValueWithCount(slow.test(second) ? slowMicros : 9_000, 1000);
                    return new Tally(micros, 0, 0, 0, 0, 0);
                })
                .toList();
        var out = new StringWriter();
        var score = new Scorecard(new PrintWriter(out));
        new Judge(new Load(), new Ordeal(), TIMES, score)
                .latency(new Measurement(seconds, Tally.sum(List.of()), null), 50);
        score.finish();
        return out.toString().lines().filter(line -> line.contains("MISSED")).toList();
    }
}
