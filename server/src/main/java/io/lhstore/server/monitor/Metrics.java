package io.lhstore.server.monitor;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.Condition;
import io.lhstore.protocol.wire.FeedLag;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.ObserverLoad;
import io.lhstore.protocol.wire.Request.OperationCase;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Keeps the timings of a node's process, and joins them with its other figures for Prometheus. Thread-safe. */
public final class Metrics {
    /** Of each loop, so many names are shown. */
    public static final int CLIENTS = 20;

    private static final String PREFIX = "lhstore_";
    static final String COUNTER_SUFFIX = "_total";
    private static final long STALL_NANOS = Duration.ofMillis(100).toNanos();

    private final Histogram turns = timings(
                    "loop_turn", "Turns of the node's loops. All of a loop's requests wait for a long one.")
            .build();
    private final Histogram work = timings("disk_work", "Calls to the disk. In the lane `log`, each is one fsync.")
            .labelNames("lane")
            .build();
    private final Histogram requests = timings("request", "A sample of clients' requests, from arrival to answer.")
            .labelNames("operation")
            .build();
    private final Map<Enum<?>, DistributionDataPoint> byLabel = new ConcurrentHashMap<>();
    private final LongAdder stalls = new LongAdder();

    public void turnTook(long nanos) {
        turns.observe(Unit.nanosToSeconds(nanos));
        if (nanos > STALL_NANOS) {
            stalls.increment();
        }
    }

    public void workTook(Lane lane, long nanos) {
        observe(work, lane, nanos);
    }

    public void requestTook(OperationCase operation, long nanos) {
        observe(requests, operation, nanos);
    }

    private void observe(Histogram histogram, Enum<?> label, long nanos) {
        DistributionDataPoint series = byLabel.get(label);
        if (series == null) {
            series = histogram.labelValues(label.name().toLowerCase(Locale.ROOT));
            byLabel.put(label, series);
        }
        series.observe(Unit.nanosToSeconds(nanos));
    }

    HistogramSnapshot requestTimes() {
        return requests.collect();
    }

    MetricSnapshots snapshot(ProcessReadings readings) {
        Map<String, Number> figures = LoopFigures.of(readings.loops());
        figures.putAll(readings.figures());
        MetricSnapshot refusals = takeRefusals(figures);
        figures.put("healthy", readings.problems().isEmpty() ? 1 : 0);
        figures.put("loops", readings.count());
        figures.put("loop_stalls_total", stalls.sum());
        addProcess(figures);
        MetricSnapshots.Builder all = MetricSnapshots.builder()
                .metricSnapshot(turns.collect())
                .metricSnapshot(work.collect())
                .metricSnapshot(requests.collect());
        all.metricSnapshot(holdups(readings)).metricSnapshot(refusals);
        Collection<ObserverLoad> observers = observers(readings);
        all.metricSnapshot(byObserver("backlog", "Pending notifications.", observers, ObserverLoad::getBacklog));
        all.metricSnapshot(byObserver(
                "age_seconds",
                "The age of the oldest pending change.",
                observers,
                load -> Unit.millisToSeconds(load.getAgeMillis())));
        all.metricSnapshot(
                byObserver("failing_keys", "Keys whose last run failed.", observers, ObserverLoad::getFailing));
        all.metricSnapshot(
                byFeed("lag_seconds", "How far its slowest part is behind.", readings, FeedLag::getLagMillis));
        all.metricSnapshot(
                byFeed("left_seconds", "Until it ends, unless it is acknowledged.", readings, FeedLag::getLeftMillis));
        all.metricSnapshot(byClient("requests_per_second", readings, Activity.Client::getRequests));
        all.metricSnapshot(byClient("bytes_per_second", readings, Activity.Client::getBytes));
        all.metricSnapshot(byClient("conflicts_per_second", readings, Activity.Client::getConflicts));
        all.metricSnapshot(byClient("waiting", readings, Activity.Client::getWaiting));
        figures.forEach((name, value) -> all.metricSnapshot(single(PREFIX + name, value.doubleValue())));
        return all.build();
    }

    static MetricSnapshots ofAgent(String kind, Map<String, Number> own) {
        Map<String, Number> figures = new TreeMap<>(own);
        addProcess(figures);
        MetricSnapshots.Builder all = MetricSnapshots.builder();
        figures.forEach((name, value) -> all.metricSnapshot(single(PREFIX + kind + "_" + name, value.doubleValue())));
        return all.build();
    }

    /** Takes the loops' counts and the network's out of the figures, and joins them in one metric. */
    private static MetricSnapshot takeRefusals(Map<String, Number> figures) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + "refusals").help("Requests for which there was no room.");
        for (Reason reason : Reason.values()) {
            String name = Counters.nameOf(reason);
            counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of("reason", reason.label()))
                    .value(figures.getOrDefault(name + COUNTER_SUFFIX, 0).doubleValue()
                            + figures.getOrDefault(name, 0).doubleValue())
                    .build());
            figures.remove(name + COUNTER_SUFFIX);
            figures.remove(name);
        }
        return counter.build();
    }

    private static MetricSnapshot holdups(ProcessReadings readings) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name(PREFIX + "held_up_seconds")
                .help("Background work that stands still. Only the control group's leader has these.");
        // Only one loop of a process is in that group, but for a moment.
        for (Holdup holdup : readings.conditions()
                .map(Condition::getHoldupsList)
                .filter(list -> !list.isEmpty())
                .findFirst()
                .orElse(List.of())) {
            gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(
                            "work", holdup.getWork().name().toLowerCase(Locale.ROOT), "cause", holdup.getCause()))
                    .value(Unit.millisToSeconds(holdup.getMillis()))
                    .build());
        }
        return gauge.build();
    }

    private static Collection<ObserverLoad> observers(ProcessReadings readings) {
        Map<String, ObserverLoad> byName = new TreeMap<>();
        readings.conditions()
                .flatMap(condition -> condition.getObserversList().stream())
                .forEach(load -> byName.merge(
                        load.getName(),
                        load,
                        (one, other) -> one.toBuilder()
                                .setBacklog(one.getBacklog() + other.getBacklog())
                                .setFailing(one.getFailing() + other.getFailing())
                                .setAgeMillis(Math.max(one.getAgeMillis(), other.getAgeMillis()))
                                .build()));
        return byName.values();
    }

    private static MetricSnapshot byObserver(
            String name, String help, Collection<ObserverLoad> observers, ToDoubleFunction<ObserverLoad> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + "observer_" + name).help(help);
        observers.forEach(load -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("observer", load.getName()))
                .value(value.applyAsDouble(load))
                .build()));
        return gauge.build();
    }

    private static MetricSnapshot byFeed(
            String name, String help, ProcessReadings readings, ToLongFunction<FeedLag> millis) {
        Map<String, Long> byName = new TreeMap<>();
        readings.conditions()
                .flatMap(condition -> condition.getFeedsList().stream())
                .forEach(feed -> byName.put(feed.getName(), millis.applyAsLong(feed)));
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + "feed_" + name).help(help);
        byName.forEach((feed, value) -> gauge.dataPoint(
                new GaugeSnapshot.GaugeDataPointSnapshot(Unit.millisToSeconds(value), Labels.of("feed", feed), null)));
        return gauge.build();
    }

    private static MetricSnapshot byClient(
            String name, ProcessReadings readings, ToDoubleFunction<Activity.Client> value) {
        Map<Labels, Double> sums = new TreeMap<>();
        readings.loops().stream()
                .flatMap(loop -> loop.node().getActivity().getClientsList().stream())
                .forEach(client -> sums.merge(
                        Labels.of("name", client.getName(), "priority", client.getBatch() ? "batch" : "normal"),
                        value.applyAsDouble(client),
                        Double::sum));
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + "client_" + name);
        sums.forEach((labels, sum) -> gauge.dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(sum, labels, null)));
        return gauge.build();
    }

    private static void addProcess(Map<String, Number> figures) {
        figures.put(
                "heap_used_bytes",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        long collecting = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        figures.put("gc_seconds_total", Unit.millisToSeconds(collecting));
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(cpu -> figures.put("cpu_seconds_total", Unit.nanosToSeconds(cpu.toNanos())));
    }

    private static MetricSnapshot single(String name, double value) {
        if (name.endsWith(COUNTER_SUFFIX)) {
            return CounterSnapshot.builder()
                    .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .value(value)
                            .build())
                    .build();
        }
        return GaugeSnapshot.builder()
                .name(name)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value)
                        .build())
                .build();
    }

    private static Histogram.Builder timings(String name, String help) {
        return Histogram.builder()
                .name(PREFIX + name + "_seconds")
                .help(help)
                .withoutExemplars()
                .classicOnly()
                .classicUpperBounds(.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5);
    }
}
