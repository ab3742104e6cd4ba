package io.lhstore.lab.fleet;

import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingDouble;

import io.lhstore.lab.floor.Leg;
import io.lhstore.lab.floor.Trace;
import io.lhstore.lab.floor.Traced;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Tables of where the time went: for each leg, for each kind of machine, and in the slowest transactions. */
final class Breakdown {
    private static final String ROW = "  %-44s %9s %9s %9s %9s %9s  %s";
    private static final int CULPRITS = 4;

    /** A figure is left out unless some machine has this much. */
    private static final double NOTABLE = 0.03;

    private record Sample(int asker, Trace trace) {}

    /** The time by which one leg of a slow transaction was over that leg's median. */
    private record Excess(Leg leg, int asker, int answerer, double millis) {}

    private final Outcome outcome;
    private final IntFunction<String> kinds;
    private final List<Sample> samples = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();

    private Breakdown(Outcome outcome, IntFunction<String> kinds) {
        this.outcome = outcome;
        this.kinds = kinds;
        for (Stretch stretch : outcome.stretches()) {
            Traced transactions = stretch.transactions();
            if (transactions != null) {
                transactions.sample().forEach(trace -> samples.add(new Sample(stretch.machine(), trace)));
            }
        }
    }

    static List<String> of(String title, Outcome outcome, IntFunction<String> kindOfMachine) {
        var breakdown = new Breakdown(outcome, kindOfMachine);
        breakdown.lines.add(title + ": " + outcome.all());
        if (!breakdown.samples.isEmpty()) {
            breakdown.legs();
            breakdown.legsByMachine();
            breakdown.wholesByMachine();
            breakdown.slowest();
        }
        breakdown.machines();
        return breakdown.lines;
    }

    /** How long each machine took for what it does once. */
    static List<String> ofStages(Map<Integer, Map<String, Double>> secondsByMachine) {
        Map<String, Map<Integer, Double>> stages = new TreeMap<>();
        secondsByMachine.forEach((machine, seconds) -> seconds.forEach((stage, took) ->
                stages.computeIfAbsent(stage, _ -> new TreeMap<>()).put(machine, took)));
        return Stream.concat(
                        Stream.of(heading("seconds of a workers' machine")),
                        stages.entrySet().stream().map(stage -> row(stage.getKey(), stage.getValue())))
                .toList();
    }

    private void legs() {
        lines.add(heading("ms of %,d transactions".formatted(samples.size())));
        var all = outcome.all().total();
        for (Leg leg : Leg.values()) {
            lines.add(row(leg.toString(), sorted(trace -> trace.millis(leg)), ""));
        }
        lines.add(row("together", sorted(Trace::millis), ""));
        lines.add(ROW.formatted(
                        "all, from when they were due",
                        number(all.micros().getMean() / 1000),
                        number(all.millisAt(50)),
                        number(all.millisAt(90)),
                        number(all.millisAt(99)),
                        number(all.maxMillis()),
                        "")
                .stripTrailing());
    }

    private void legsByMachine() {
        lines.add(heading("a machine's mean, ms"));
        for (Leg leg : List.of(Leg.START, Leg.READ, Leg.LOCK, Leg.DECISION)) {
            var mean = averagingDouble((Sample sample) -> sample.trace.millis(leg));
            lines.add(row(leg + ", by who asked", samples.stream().collect(groupingBy(Sample::asker, mean))));
            if (leg != Leg.START) {
                lines.add(row(
                        leg + ", by who answered last",
                        samples.stream()
                                .filter(sample -> sample.trace.lastAnswer(leg) != Trace.NOBODY)
                                .collect(groupingBy(sample -> sample.trace.lastAnswer(leg), mean))));
            }
        }
    }

    private void wholesByMachine() {
        Map<Integer, Double> p99 = new TreeMap<>();
        samples.stream()
                .collect(groupingBy(Sample::asker))
                .forEach((asker, own) -> p99.put(asker, at(sorted(own, Trace::millis), 0.99)));
        lines.add(row("together, a machine's own p99", p99));
        if (p99.size() > 1) {
            int worst = most(p99).findFirst().orElseThrow().getKey();
            List<Sample> others =
                    samples.stream().filter(sample -> sample.asker != worst).toList();
            lines.add(row("together, of all transactions but that one's", sorted(others, Trace::millis), ""));
        }
    }

    private void slowest() {
        double p99 = at(sorted(Trace::millis), 0.99);
        Map<Leg, Double> medians = new EnumMap<>(Leg.class);
        Stream.of(Leg.values()).forEach(leg -> medians.put(leg, at(sorted(trace -> trace.millis(leg)), 0.5)));
        List<Excess> excesses = samples.stream()
                .filter(sample -> sample.trace.millis() >= p99)
                .flatMap(sample -> medians.entrySet().stream()
                        .map(median -> new Excess(
                                median.getKey(),
                                sample.asker,
                                sample.trace.lastAnswer(median.getKey()),
                                Math.max(0, sample.trace.millis(median.getKey()) - median.getValue()))))
                .toList();
        double all = excesses.stream().mapToDouble(Excess::millis).sum();
        var percent = summingDouble((Excess excess) -> 100 * excess.millis / all);
        lines.add("  where the slowest 1% lost their time");
        most(excesses.stream().collect(groupingBy(Excess::leg, percent)))
                .forEach(leg -> lines.add("    %3.0f%% in %s".formatted(leg.getValue(), leg.getKey())));
        most(excesses.stream()
                        .filter(excess -> excess.answerer != Trace.NOBODY)
                        .collect(groupingBy(Excess::answerer, percent)))
                .forEach(machine -> blame("waiting for", machine));
        most(excesses.stream().collect(groupingBy(Excess::asker, percent))).forEach(machine -> blame("on", machine));
    }

    private void blame(String how, Map.Entry<Integer, Double> share) {
        Map<String, Double> figures = figuresOf(share.getKey());
        lines.add("    %3.0f%% %s machine %d".formatted(share.getValue(), how, share.getKey())
                + Stream.of(Usage.STOLEN, Usage.BUSY, NodeMetrics.LEADERS)
                        .filter(figures::containsKey)
                        .map(name -> ", " + number(figures.getOrDefault(name, 0.0)) + " " + name)
                        .collect(joining()));
    }

    private static <T> Stream<Map.Entry<T, Double>> most(Map<T, Double> shares) {
        return shares.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(CULPRITS);
    }

    private void machines() {
        Map<String, Map<String, Map<Integer, Double>>> byKind = new TreeMap<>();
        outcome.stretches().stream()
                .map(Stretch::machine)
                .distinct()
                .forEach(machine -> figuresOf(machine)
                        .forEach((name, value) -> byKind.computeIfAbsent(kinds.apply(machine), _ -> new TreeMap<>())
                                .computeIfAbsent(name, _ -> new TreeMap<>())
                                .put(machine, value)));
        byKind.forEach((kind, figures) -> {
            lines.add(heading(kind + " machines"));
            figures.forEach((name, values) -> {
                if (values.values().stream().anyMatch(value -> value >= NOTABLE)) {
                    lines.add(row(name, values));
                }
            });
        });
    }

    private Map<String, Double> figuresOf(int machine) {
        return outcome.stretches().stream()
                .filter(stretch -> stretch.machine() == machine)
                .flatMap(stretch -> stretch.usage().figures().entrySet().stream())
                .collect(groupingBy(Map.Entry::getKey, averagingDouble(Map.Entry::getValue)));
    }

    private double[] sorted(ToDoubleFunction<Trace> millis) {
        return sorted(samples, millis);
    }

    private static double[] sorted(List<Sample> samples, ToDoubleFunction<Trace> millis) {
        return samples.stream().map(Sample::trace).mapToDouble(millis).sorted().toArray();
    }

    private static String heading(String title) {
        return ROW.formatted(title, "mean", "median", "90%", "99%", "last", "")
                .stripTrailing()
                .replaceFirst(" ", "\n");
    }

    private static String row(String name, Map<Integer, Double> byMachine) {
        return row(
                name,
                byMachine.values().stream().mapToDouble(value -> value).sorted().toArray(),
                most(byMachine)
                        .findFirst()
                        .map(last -> "machine " + last.getKey())
                        .orElse(""));
    }

    private static String row(String name, double[] sorted, String remark) {
        return ROW.formatted(
                        name,
                        number(Arrays.stream(sorted).average().orElse(0)),
                        number(at(sorted, 0.5)),
                        number(at(sorted, 0.9)),
                        number(at(sorted, 0.99)),
                        number(at(sorted, 1)),
                        remark)
                .stripTrailing();
    }

    private static double at(double[] sorted, double share) {
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1];
    }

    private static String number(double value) {
        return (value >= 100 ? "%,.0f" : value >= 10 ? "%.1f" : "%.2f").formatted(value);
    }
}
