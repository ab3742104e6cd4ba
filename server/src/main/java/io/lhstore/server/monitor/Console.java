package io.lhstore.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.client.admin.Top;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The data behind the console page. The node asks the cluster as any client would, and only while somebody looks. */
final class Console implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int LOCKS = 10;
    private static final int HOT_ROWS = 5;
    private static final int MOVES = 2000;
    /** Every view asks every node, so viewers share one. */
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    record View(
            long millis,
            Status status,
            Top.Latency latency,
            List<Top.Node> load,
            List<Top.Client> clients,
            List<HotRow> rows,
            List<Move> moves,
            List<Lock> locks) {}

    record HotRow(String kind, String row, double perSecond) {}

    record Move(int bucket, List<Integer> from, List<Integer> to) {}

    record Lock(String key, String primary, long ageMillis, int bucket, String owner) {}

    private final Supplier<Store> connect;
    private volatile @Nullable Store store;
    final Page now = new Page(this::view);
    final Page history = new Page(Admin::history);

    Console(Supplier<Store> connect) {
        this.connect = connect;
    }

    /** All are made on one thread. */
    final class Page {
        private final Function<Admin, Object> content;
        private byte[] json = {};
        private long madeAt = System.nanoTime() - FRESH_NANOS;

        private Page(Function<Admin, Object> content) {
            this.content = content;
        }

        synchronized byte[] json() {
            if (System.nanoTime() - madeAt >= FRESH_NANOS) {
                Store client = store == null ? connect.get() : store;
                store = client;
                try {
                    json = JSON.writeValueAsBytes(content.apply(client.admin()));
                } catch (JsonProcessingException e) {
                    throw new UncheckedIOException(e);
                }
                madeAt = System.nanoTime();
            }
            return json;
        }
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
                .map(lock -> new Lock(
                        lock.key().toString(),
                        lock.primary().toString(),
                        lock.ageMillis(),
                        lock.bucket(),
                        (lock.owner() + " " + lock.host()).strip()))
                .toList();
        Top top = admin.top(HOT_ROWS);
        List<HotRow> rows = Stream.of(
                        hot("conflicts", top.conflicts()), hot("writes", top.writes()), hot("reads", top.reads()))
                .flatMap(kind -> kind)
                .toList();
        return new View(millis, status, top.latency(), top.nodes(), top.clients(), rows, moves, locks);
    }

    private static Stream<HotRow> hot(String kind, List<Top.Row> rows) {
        return rows.stream().map(row -> new HotRow(kind, new String(row.key().row(), UTF_8), row.perSecond()));
    }

    @Override
    public void close() {
        Store client = store;
        if (client != null) {
            client.close();
        }
    }
}
