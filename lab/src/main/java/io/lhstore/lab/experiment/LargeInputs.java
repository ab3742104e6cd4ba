package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.workload.Values;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.protocol.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code bin/lab sizes}. */
@Command(name = "sizes", description = "Times each client call on large inputs, and at a tenth of the size.")
public final class LargeInputs extends Experiment {
    private static final int LARGEST_VALUE = Limits.VALUE_BYTES;
    private static final int SINGLE_CALLS = 1000;
    private static final int VALUES = 10;
    private static final int MOST_KEYS = Limits.TRANSACTION_KEYS;
    private static final int COLUMNS = 1_000_000;
    private static final int LOG_ROWS = 100_000;
    private static final int LOG_ROW_BYTES = 4096;
    private static final int SMALL_BYTES = 64;
    private static final int BATCH_ROWS = 1000;
    private static final int CONCURRENCY = 4;

    /** Time that is exactly linear comes out on either side of 10, so the target leaves room for noise. */
    private static final double LINEAR = 12;

    private final Map<String, Double> small = new LinkedHashMap<>();
    private final Map<String, Double> large = new LinkedHashMap<>();

    @Override
    void conduct(Lab lab) {
        timeAll(lab, 10, small);
        double smallMemory = lab.largestNodeMebibytes();
        timeAll(lab, 1, large);
        lab.score.report("largest node's memory at a tenth, MiB", smallMemory);
        lab.score.report("largest node's memory at full size, MiB", lab.largestNodeMebibytes());
        large.forEach((name, seconds) -> {
            double tenth = small.getOrDefault(name, 0.0);
            lab.score.atMost(
                    "%s: %.3f s, over %.3f s at a tenth".formatted(name, seconds, tenth), seconds / tenth, LINEAR);
        });
    }

    /** The larger pass overwrites the smaller one's keys, so a scan finds its own pass's and no others. */
    private static void timeAll(Lab lab, int divisor, Map<String, Double> times) {
        lab.score.note("at 1/" + divisor + " of the size");
        timeRestart(lab, divisor, times);
        // The restarted nodes compile their code during the first of these.
        timeCalls(lab, divisor, new HashMap<>());
        timeCalls(lab, divisor, times);
    }

    private static void timeCalls(Lab lab, int divisor, Map<String, Double> times) {
        var watch = new Stopwatch(lab, times);
        List<Key> singles = keys(SINGLE_CALLS / divisor, i -> Key.of("single/" + i));
        watch.time("1,000 small puts, one by one", () -> singles.forEach(key -> write(lab, List.of(key), SMALL_BYTES)));
        watch.time("1,000 small gets, one by one", () -> singles.forEach(key -> read(lab, List.of(key))));

        List<Key> values = keys(VALUES, i -> Key.of("value/" + i));
        watch.time("ten puts of 8 MiB", () -> values.forEach(key -> write(lab, List.of(key), LARGEST_VALUE / divisor)));
        watch.time("ten gets of 8 MiB", () -> values.forEach(key -> read(lab, List.of(key))));

        List<Key> many = keys(MOST_KEYS / divisor, i -> Key.of("many/" + i));
        watch.time("commit 100,000 keys", () -> write(lab, many, SMALL_BYTES));
        watch.time("get them in one call", () -> read(lab, many));

        List<Key> columns = keys(COLUMNS / divisor, i -> Key.of("wide", "column/" + i));
        watch.time("write 1,000,000 columns", () -> inBatches(columns, batch -> write(lab, batch, SMALL_BYTES)));
        watch.time("list them", () -> stream(lab, columns.size(), snapshot -> snapshot.list("wide", "")));
        int all = LOG_ROWS / divisor + singles.size() + values.size() + many.size() + columns.size();
        watch.time("scan all of the above", () -> stream(lab, all, Snapshot::scan));
        watch.time("verify it", lab::verify);
    }

    private static void timeRestart(Lab lab, int divisor, Map<String, Double> times) {
        List<Key> logged = keys(LOG_ROWS / divisor, i -> Key.of("logged/" + i));
        inBatches(logged, batch -> write(lab, batch, LOG_ROW_BYTES));
        new Stopwatch(lab, times).time("kill all and restart after 400 MB", () -> restart(lab));
        inBatches(logged, batch -> read(lab, batch));
    }

    private static void restart(Lab lab) {
        lab.cluster.down();
        IntStream.rangeClosed(1, lab.cluster.size()).parallel().forEach(lab.cluster::start);
        lab.admin.awaitHealthy();
    }

    private static List<Key> keys(int count, IntFunction<Key> name) {
        return IntStream.range(0, count).mapToObj(name).toList();
    }

    private static void inBatches(List<Key> keys, Consumer<List<Key>> task) {
        Parallel.forEach(
                keys.size() / BATCH_ROWS,
                CONCURRENCY,
                batch -> task.accept(keys.subList(batch * BATCH_ROWS, (batch + 1) * BATCH_ROWS)));
    }

    private static void write(Lab lab, List<Key> keys, int bytes) {
        SplittableRandom random = lab.random();
        Map<Key, byte[]> rows = HashMap.newHashMap(keys.size());
        keys.forEach(key -> rows.put(key, Values.fresh(key, bytes, random)));
        lab.clients.writeAll(0, rows);
    }

    private static void read(Lab lab, List<Key> keys) {
        Map<Key, byte[]> found = lab.clients.readAll(0, keys);
        keys.forEach(key -> check(lab, key, found.get(key)));
    }

    private static void stream(Lab lab, int expected, Function<Snapshot, Stream<Entry>> query) {
        Set<Key> seen = HashSet.newHashSet(expected);
        try (Snapshot snapshot = lab.clients.store(0).snapshot()) {
            query.apply(snapshot).forEach(entry -> {
                check(lab, entry.key(), entry.value());
                lab.score.checks().expect(seen.add(entry.key()), () -> entry.key() + " came twice");
            });
        }
        lab.score.checks().expect(seen.size() == expected, () -> seen.size() + " keys came, not " + expected);
    }

    private static void check(Lab lab, Key key, byte @Nullable [] value) {
        lab.score.checks().expect(Values.intact(key, value), () -> key + " is missing or damaged");
    }

    private record Stopwatch(Lab lab, Map<String, Double> times) {
        void time(String name, Runnable task) {
            long start = System.nanoTime();
            task.run();
            double seconds = Lab.secondsSince(start);
            times.put(name, seconds);
            lab.score.note("%s: %.3f s".formatted(name, seconds));
        }
    }
}
