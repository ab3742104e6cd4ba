package io.lhstore.server.monitor;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data behind the console page. The node asks the cluster as any client would, and only while somebody looks. */
final class Console implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int LOCKS = 10;
    private static final int MOVES = 2000;
    /** Every view asks every node, so viewers share one. */
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    record View(long millis, Status status, Latency latency, List<Move> moves, List<Lock> locks) {}

    /** One more count than bounds, which are in seconds. */
    record Latency(List<Double> bounds, List<Long> counts) {}

    record Move(int bucket, List<Integer> from, List<Integer> to) {}

    record Lock(String key, String primary, long ageMillis, int bucket) {}

    private final Metrics metrics;
    private final Supplier<Store> connect;
    private volatile @Nullable Store store;
    private byte[] json = {};
    private long madeAt = System.nanoTime() - FRESH_NANOS;

    Console(Metrics metrics, Supplier<Store> connect) {
        this.metrics = metrics;
        this.connect = connect;
    }

    synchronized byte[] json() {
        if (System.nanoTime() - madeAt >= FRESH_NANOS) {
            Store client = store == null ? connect.get() : store;
            store = client;
            try {
                json = JSON.writeValueAsBytes(view(client.admin()));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
            madeAt = System.nanoTime();
        }
        return json;
    }

    private View view(Admin admin) {
        long millis = System.nanoTime() / 1_000_000;
        Status status = admin.status();
        List<Move> moves = admin.table().getPlacementsList().stream()
                .filter(placement -> placement.getGroup() >= 0 && placement.getTargetCount() > 0)
                .limit(MOVES)
                .map(move -> new Move(move.getGroup(), move.getReplicasList(), move.getTargetList()))
                .toList();
        List<Lock> locks = admin.locks(LOCKS).stream()
                .map(lock ->
                        new Lock(lock.key().toString(), lock.primary().toString(), lock.ageMillis(), lock.bucket()))
                .toList();
        return new View(millis, status, latency(), moves, locks);
    }

    private Latency latency() {
        SortedMap<Double, Long> counts = new TreeMap<>();
        for (var operation : metrics.requestTimes().getDataPoints()) {
            for (ClassicHistogramBucket bin : operation.getClassicBuckets()) {
                counts.merge(bin.getUpperBound(), bin.getCount(), Long::sum);
            }
        }
        return new Latency(
                List.copyOf(counts.headMap(Double.POSITIVE_INFINITY).keySet()), List.copyOf(counts.values()));
    }

    @Override
    public void close() {
        Store client = store;
        if (client != null) {
            client.close();
        }
    }
}
