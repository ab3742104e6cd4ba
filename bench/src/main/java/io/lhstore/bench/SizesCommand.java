package io.lhstore.bench;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Verification;
import io.lhstore.protocol.Limits;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Times each client call alone, from the smallest input to the largest, in steps of about ten. */
@Command(
        name = "calls",
        description = "Times each client call on small and large inputs. Leaves about 200 MB of rows named sizes-*.")
final class SizesCommand implements Callable<Integer> {
    private static final int SMALL_VALUE_BYTES = 64;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Spec
    private CommandSpec spec = CommandSpec.create();

    private final SplittableRandom random = new SplittableRandom(1);
    private boolean wrong;

    @Override
    public Integer call() {
        try (Store store = cluster.connect()) {
            String run = "sizes-" + store.timestamp();
            out().printf("%-44s %10s%n", "call", "median ms");
            time("timestamp", 5001, () -> store.timestamp() > 0);
            for (int bytes : List.of(SMALL_VALUE_BYTES, Limits.VALUE_BYTES / 10, Limits.VALUE_BYTES)) {
                timeKeys(store, List.of(Key.of(run + "-value-" + bytes)), bytes, bytes == SMALL_VALUE_BYTES ? 5001 : 5);
            }
            for (int count : List.of(1000, 10_000, Limits.TRANSACTION_KEYS)) {
                timeKeys(store, keys(0, count, i -> Key.of(run + "-" + count + "-" + i)), SMALL_VALUE_BYTES, 3);
            }
            timeKeys(store, keys(0, 7, i -> Key.of(run + "-large-" + i)), Limits.VALUE_BYTES, 1);
            long columns = 0;
            for (int count : List.of(10, 10_000, 100_000, 1_000_000)) {
                timeList(store, run + "-row-" + count, count);
                columns += count;
            }
            timeWholeStore(store, columns);
        }
        return wrong ? 1 : 0;
    }

    private static List<Key> keys(int from, int to, IntFunction<Key> key) {
        return IntStream.range(from, to).mapToObj(key).toList();
    }

    private void timeKeys(Store store, List<Key> keys, int bytes, int repeats) {
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        String size = "%,d x %,d bytes".formatted(keys.size(), bytes);
        time("transact: put " + size, repeats, () -> putAll(store, keys, value));
        time("transact: get " + size, repeats, () -> {
            Map<Key, byte[]> found = store.transact(tx -> tx.getAll(keys));
            return keys.stream().allMatch(key -> Arrays.equals(found.get(key), value));
        });
    }

    private static boolean putAll(Store store, List<Key> keys, byte[] value) {
        return store.transact(tx -> {
            keys.forEach(key -> tx.put(key, value));
            return true;
        });
    }

    private void timeList(Store store, String row, int columns) {
        for (int from = 0; from < columns; from += Limits.TRANSACTION_KEYS) {
            int to = Math.min(columns, from + Limits.TRANSACTION_KEYS);
            putAll(store, keys(from, to, i -> Key.of(row, "c" + i)), new byte[Long.BYTES]);
        }
        try (Snapshot snapshot = store.snapshot()) {
            time(
                    "list %,d columns".formatted(columns),
                    3,
                    () -> snapshot.list(row, "").count() == columns);
            time(
                    "list the first of them",
                    21,
                    () -> snapshot.list(row, "").findFirst().isPresent());
        }
    }

    private void timeWholeStore(Store store, long atLeast) {
        try (Snapshot snapshot = store.snapshot()) {
            long keys = snapshot.scan().count();
            time(
                    "scan %,d keys".formatted(keys),
                    3,
                    () -> keys >= atLeast && snapshot.scan().count() == keys);
        }
        time("verify", 1, () -> {
            Verification verification = store.admin().verify();
            verification.problems().forEach(out()::println);
            return verification.problems().isEmpty();
        });
        time("status", 21, () -> !store.admin().status().nodes().isEmpty());
    }

    private void time(String name, int repeats, BooleanSupplier checkedCall) {
        long[] nanos = new long[repeats];
        boolean right = true;
        for (int i = 0; i < repeats; i++) {
            long start = System.nanoTime();
            right &= checkedCall.getAsBoolean();
            nanos[i] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        out().printf("%-44s %10.2f%s%n", name, nanos[repeats / 2] / 1e6, right ? "" : "  WRONG ANSWER");
        wrong |= !right;
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
