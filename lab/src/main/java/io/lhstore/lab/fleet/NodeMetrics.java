package io.lhstore.lab.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A node's page for Prometheus. */
@FunctionalInterface
interface NodeMetrics {
    NodeMetrics NONE = Map::of;
    String LEADERS = "buckets that it leads";

    Map<String, Double> read() throws IOException;

    static NodeMetrics at(String address) {
        return () -> {
            try (InputStream page =
                    URI.create("http://" + address + "/metrics").toURL().openStream()) {
                return new String(page.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("lhstore_"))
                        .collect(Collectors.toMap(
                                line -> line.substring("lhstore_".length(), line.lastIndexOf(' ')),
                                line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
            }
        };
    }

    /** What the node waited for between two readings, and how it stood at the second. */
    static Map<String, Double> figures(Map<String, Double> before, Map<String, Double> after, double seconds) {
        if (after.isEmpty()) {
            return Map.of();
        }
        Map<String, Double> grown = new TreeMap<>(after);
        grown.replaceAll((name, value) -> value - before.getOrDefault(name, 0.0));
        Map<String, Double> figures = new TreeMap<>();
        for (String operation : List.of("timestamps", "get", "prewrite", "commit")) {
            figures.put(
                    "ms in the node: " + operation, meanMillis(grown, "request", "{operation=\"" + operation + "\"}"));
        }
        figures.put("ms for a sync", meanMillis(grown, "disk_work", "{lane=\"log\"}"));
        figures.put("ms for a loop's turn", meanMillis(grown, "loop_turn", ""));
        figures.put("syncs a second", grown.getOrDefault("disk_work_seconds_count{lane=\"log\"}", 0.0) / seconds);
        figures.put("ms of garbage collection a second", 1000 * grown.getOrDefault("gc_seconds_total", 0.0) / seconds);
        figures.put("MB of buckets sent a second", grown.getOrDefault("snapshot_bytes_total", 0.0) / 1e6 / seconds);
        figures.put("ms that a permit takes", 1000 * after.getOrDefault("permit_wait_seconds", 0.0));
        figures.put("set aside", after.getOrDefault("impaired", 0.0));
        figures.put(LEADERS, after.getOrDefault("leaders", 0.0));
        return figures;
    }

    private static double meanMillis(Map<String, Double> grown, String histogram, String labels) {
        return 1000
                * grown.getOrDefault(histogram + "_seconds_sum" + labels, 0.0)
                / Math.max(1, grown.getOrDefault(histogram + "_seconds_count" + labels, 0.0));
    }
}
