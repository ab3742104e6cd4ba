package io.lhstore.lab.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lhstore.bench.workload.Values;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.lab.floor.Leg;
import io.lhstore.lab.floor.Trace;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Finds how often one row can commit beside the load. Each workers' machine keeps one transaction of a crawl's shape in that
 * row's queue, so all hold it equally often, as they do the crawl's own hottest row.
 */
final class HotRow implements AutoCloseable {
    private static final Key ROW = Key.of("full-load/hot-row");
    private static final int LINKS = 3;
    private static final int PAGE_BYTES = 1280;
    private static final int LINK_BYTES = 64;

    private final Store store;
    private final Tracer tracer;

    HotRow(Store.Builder client, Tracer tracer) {
        this.tracer = tracer;
        store = client.onSlow(Duration.ZERO, tracer).connect();
    }

    /**
     * Queues for the row throughout the window, on a virtual thread as the load does. Afterwards, the result gives the row's rate
     * and the mean legs of this machine's last attempts. It does not wait for the one that is still in the queue.
     */
    Supplier<Map<String, Double>> during(Window window) {
        NavigableMap<Instant, Long> counts = new ConcurrentSkipListMap<>();
        var failures = new LongAdder();
        long millis = Duration.between(Instant.now(), window.from()).toMillis();
        CompletableFuture.delayedExecutor(millis, MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    while (Instant.now().isBefore(window.to())) {
                        try {
                            long count = add();
                            counts.put(Instant.now(), count);
                        } catch (StoreException e) {
                            failures.increment();
                        }
                    }
                });
        return () -> figures(new TreeMap<>(counts), failures.sum(), tracer.traces(window));
    }

    /** @param counts the row's value after each commit of this machine */
    static Map<String, Double> figures(NavigableMap<Instant, Long> counts, long failures, List<Trace> traces) {
        Map<String, Double> figures = new TreeMap<>(Map.of("failures on a hot row", (double) failures));
        if (counts.size() > 1) {
            double seconds =
                    Duration.between(counts.firstKey(), counts.lastKey()).toNanos() / 1e9;
            long commits = counts.lastEntry().getValue() - counts.firstEntry().getValue();
            figures.put("a hot row's commits a second", commits / seconds);
        }
        for (Leg leg : List.of(Leg.READ, Leg.FUNCTION, Leg.LOCK, Leg.STAMP, Leg.DECISION)) {
            traces.stream()
                    .mapToDouble(trace -> trace.millis(leg))
                    .average()
                    .ifPresent(mean -> figures.put("ms for its holder's " + leg, mean));
        }
        return figures;
    }

    private long add() {
        String name = "full-load/beside-hot-row/" + ThreadLocalRandom.current().nextLong();
        Key page = Key.of(name + "/page");
        return store.transact(tx -> {
            long count = 1
                    + Values.version(tx.getAll(List.of(page, Key.of(name + "/policy"), ROW))
                            .get(ROW));
            tx.put(page, noise(PAGE_BYTES));
            for (int link = 0; link < LINKS; link++) {
                tx.put(Key.of(name + "/link/" + link), noise(LINK_BYTES));
            }
            tx.put(ROW, Values.number(count));
            return count;
        });
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }

    @Override
    public void close() {
        store.close();
    }
}
