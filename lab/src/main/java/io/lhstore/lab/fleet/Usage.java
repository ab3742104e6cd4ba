package io.lhstore.lab.fleet;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What some processes and their host did in a {@link Window}.
 *
 * @param amounts are set against the commits
 * @param figures are compared between machines
 */
record Usage(List<Amount> amounts, Map<String, Double> figures) {
    static final Usage NONE = new Usage(List.of(), Map.of());
    static final String STOLEN = "cores taken by its host";
    static final String BUSY = "cores busy";

    /** @param source tells apart the processes or hosts, since several parts may share one and must count it once */
    record Amount(String what, String source, long amount) {}

    /** @param processes by their kind */
    record Watcher(String host, Map<String, ProcessHandle> processes, NodeMetrics metrics) {
        /** Waits through the window. */
        Usage during(Window window) throws IOException, InterruptedException {
            Thread.sleep(Duration.between(Instant.now(), window.from()));
            Kernel before = Kernel.read(processes);
            Map<String, Double> countedBefore = metrics.read();
            Thread.sleep(Duration.between(Instant.now(), window.to()));
            Kernel after = Kernel.read(processes);
            Map<String, Double> figures = after.figuresSince(before);
            figures.putAll(NodeMetrics.figures(countedBefore, metrics.read(), after.secondsSince(before)));
            return new Usage(after.amountsSince(before, host), figures);
        }
    }

    Usage with(Map<String, Double> more) {
        Map<String, Double> all = new TreeMap<>(figures);
        all.putAll(more);
        return new Usage(amounts, all);
    }

    static Map<String, Long> totals(List<Usage> all) {
        Map<String, Long> totals = new TreeMap<>();
        Set<List<String>> counted = new HashSet<>();
        all.stream()
                .flatMap(usage -> usage.amounts.stream())
                .filter(amount -> counted.add(List.of(amount.what, amount.source)))
                .forEach(amount -> totals.merge(amount.what, amount.amount, Long::sum));
        return totals;
    }
}
