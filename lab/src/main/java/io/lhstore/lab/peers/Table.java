package io.lhstore.lab.peers;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The comparison's summary. p99 and CPU are those of the median round; the last three columns are medians. */
final class Table {
    private Table() {}

    static String of(boolean openLoop, List<Turn> turns) {
        var table = new StringBuilder("""
            Transactions a second %s; the ratio is lhstore's, round by round.
                           median    worst  p99 ms  CPU us  ratio (worst) | idle ms  512 at once (p99 ms)
            """.formatted(
                openLoop ? "with p99 within " + RateSearch.P99_LIMIT.toMillis() + " ms" : "at the best concurrency"));
        Map<Compare.Job, Map<Compare.Contender, List<Turn>>> grouped = turns.stream()
                .collect(Collectors.groupingBy(
                        Turn::job,
                        TreeMap::new,
                        Collectors.groupingBy(Turn::system, TreeMap::new, Collectors.toList())));
        grouped.values()
                .forEach(systems -> systems.values()
                        .forEach(own -> table.append(line(own, systems.getOrDefault(Compare.Contender.lhstore, own)))));
        return table.append("%,d checks, %,d wrong"
                        .formatted(
                                turns.stream()
                                        .mapToLong(turn -> turn.verdict().checks())
                                        .sum(),
                                turns.stream()
                                        .mapToLong(turn -> turn.verdict().wrong())
                                        .sum()))
                .toString();
    }

    private static String line(List<Turn> own, List<Turn> reference) {
        Turn median = median(own, Turn::bestRate);
        Measurement peak = median(own, turn -> turn.peak().perSecond()).peak();
        ToDoubleFunction<Turn> idle = turn -> turn.idle().total().millisAt(50);
        ToDoubleFunction<Turn> ratio = turn -> reference.get(turn.round() - 1).bestRate() / turn.bestRate();
        return "%-5s %-8s %,7d  %,7d  %6.1f  %6.0f  %5.2f (%5.2f) | %7.2f  %,11.0f (%.0f)%n"
                .formatted(
                        median.job(),
                        median.system(),
                        Math.round(median.bestRate()),
                        Math.round(
                                own.stream().mapToDouble(Turn::bestRate).min().orElseThrow()),
                        median.best().map(run -> run.total().millisAt(99)).orElse(Double.NaN),
                        median.best().map(Measurement::serverCpuMicrosPerCommit).orElse(Double.NaN),
                        ratio.applyAsDouble(median(own, ratio)),
                        own.stream().mapToDouble(ratio).min().orElseThrow(),
                        idle.applyAsDouble(median(own, idle)),
                        peak.perSecond(),
                        peak.total().millisAt(99));
    }

    private static Turn median(List<Turn> turns, ToDoubleFunction<Turn> figure) {
        return turns.stream()
                .sorted(Comparator.comparingDouble(figure))
                .toList()
                .get((turns.size() - 1) / 2);
    }
}
