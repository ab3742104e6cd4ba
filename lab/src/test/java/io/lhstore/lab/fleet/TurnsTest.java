package io.lhstore.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.client.SlowTransaction;
import io.lhstore.client.SlowTransaction.Step;
import io.lhstore.lab.floor.Leg;
import io.lhstore.lab.floor.Trace;
import io.lhstore.lab.floor.Traced;
import io.lhstore.lab.score.Scorecard;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.TypeConversionException;

class TurnsTest {
    private static final Instant BEGIN = Instant.ofEpochSecond(1000);

    @Test
    void badTurnsAreRefused() {
        for (String text : List.of("store", "store:0", "store:5:gap2", "floor:5:gap", "rest:5")) {
            assertThatThrownBy(() -> turn(text)).isInstanceOf(TypeConversionException.class);
        }
    }

    @Test
    void theStoreIsHeldToTheBestFloorWithItsRateAndFault() {
        var out = new StringWriter();
        var score = new Scorecard(new PrintWriter(out));
        BesideFloor.judge(
                Outcome.pooled(List.of(
                        outcome("floor:1000", 40, List.of()),
                        outcome("floor:1000:gap2", 20, List.of()),
                        outcome("floor:500", 1, List.of()),
                        outcome("floor:1000:paused", 30, List.of()),
                        outcome("store:1000", 40, List.of()),
                        outcome("store:1000", 40, List.of()),
                        outcome("store:1000:paused", 40, List.of()))),
                score);
        score.finish();
        assertThat(out.toString().lines().filter(line -> line.contains("MISSED")))
                .hasSize(2)
                .allMatch(line -> line.matches("store:1000: p(50|99), as a multiple of the floor's 20.*"));
    }

    @Test
    void aLegEndsWithItsSlowestAnswer() {
        Trace trace = traceOf(
                1,
                step("timestamps", 1, "0", 0, 5),
                step("get", 1, "4", 3, 9),
                step("get", 1, "5", 3, 6),
                step("prewrite", 1, "6", 10, 20),
                step("prewrite", 1, "7/2", 11, 30),
                step("commit", 1, "4", 34, 50));
        assertThat(Stream.of(Leg.values()).map(trace::millis))
                .containsExactly(0.0, 3.0, 6.0, 1.0, 20.0, 4.0, 16.0, 0.0);
        assertThat(Stream.of(Leg.READ, Leg.LOCK, Leg.DECISION).map(trace::lastAnswer))
                .containsExactly(4, 7, 4);
    }

    @Test
    void earlierAttemptsCountAsReruns() {
        Trace trace = traceOf(
                2,
                step("get", 1, "4", 3, 9),
                step("prewrite", 1, "6", 10, 20),
                step("get", 2, "4", 30, 35),
                step("prewrite", 2, "6", 35, 42),
                step("commit", 2, "4", 42, 50));
        assertThat(trace.millis(Leg.RERUNS)).isEqualTo(30);
        assertThat(trace.millis()).isEqualTo(50);
    }

    @Test
    void theMachineThatTheSlowestWaitedForIsNamed() {
        List<Trace> traces = IntStream.range(0, 1000)
                .mapToObj(number -> {
                    Trace trace = Trace.empty();
                    trace.add(Leg.READ, 30_000_000, number % 4);
                    trace.add(Leg.LOCK, number < 15 ? 90_000_000 : 10_000_000, number < 15 ? 7 : number % 4);
                    return trace;
                })
                .toList();
        assertThat(Breakdown.of("calm", outcome("store:1000", 40, traces), _ -> "workers'"))
                .contains("    100% in lock", "    100% waiting for machine 7");
    }

    @Test
    void aHotRowsRateCountsTheCommitsOfAllMachines() {
        var counts = new TreeMap<>(Map.of(BEGIN, 7L, BEGIN.plusSeconds(4), 57L));
        Trace trace = traceOf(2, step("get", 2, "4", 30, 35), step("prewrite", 2, "6", 35, 42));
        assertThat(HotRow.figures(counts, 0, List.of(trace)))
                .containsEntry("a hot row's commits a second", 12.5)
                .containsEntry("ms for its holder's lock", 7.0);
    }

    private static Trace traceOf(int attempts, Step... steps) {
        var tracer = new Tracer(new Fleet()::machineAt);
        tracer.accept(new SlowTransaction(BEGIN.minusMillis(1), Duration.ofMillis(9), 1, true, List.of(), List.of()));
        tracer.accept(new SlowTransaction(BEGIN, Duration.ofMillis(50), attempts, true, List.of(steps), List.of()));
        List<Trace> traces = tracer.traces(Window.of(BEGIN, 1));
        assertThat(traces).hasSize(1);
        return traces.getFirst();
    }

    private static Step step(String name, int attempt, String node, int from, int to) {
        return new Step(name, attempt, "host:740" + node, BEGIN.plusMillis(from), Duration.ofMillis(to - from));
    }

    private static Turn turn(String text) {
        return new Turn.Parser().convert(text);
    }

    private static Outcome outcome(String turn, int millis, List<Trace> traces) {
        var micros = new Histogram(2);
        micros.recordValueWithCount(millis * 1000L, 1000);
        var all = new Measurement(List.of(new Tally(micros, 0, 0, 0, 0, 0)), Tally.sum(List.of()), null);
        return Outcome.of(turn(turn), List.of(new Stretch(9, Usage.NONE, new Traced(all, traces))));
    }
}
