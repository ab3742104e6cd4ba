package io.lhstore.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;

/**
 * A record is a row, a field is a column, and an operation is a transaction. The properties are {@code
 * lhstore.cluster} (addresses) and {@code lhstore.tls} (a folder of certificates).
 */
public final class LhstoreClient extends DB {
    // YCSB makes one binding for each thread. They share a Store, as an application's threads would.
    private static @Nullable Store shared;
    private static int users;

    @Override
    public void init() {
        acquire(getProperties());
    }

    @Override
    public void cleanup() {
        release();
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        String row = row(table, key);
        return attempt(() -> {
            try (Snapshot snapshot = store().snapshot()) {
                if (fields == null) {
                    columns(snapshot, row).forEach(entry -> addField(result, entry.key(), entry.value()));
                } else {
                    snapshot.getAll(fields.stream()
                                    .map(field -> Key.of(row, field))
                                    .toList())
                            .forEach((found, value) -> addField(result, found, value));
                }
            }
            return result.isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
    }

    /** Rows are hashed, so there is no range of them to scan. */
    @Override
    @SuppressWarnings("NonApiType") // YCSB chose the types.
    public Status scan(
            String table, String start, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        // An iterator gives its bytes once, and the transaction may run again.
        Map<Key, byte[]> writes = new HashMap<>();
        values.forEach((field, value) -> writes.put(Key.of(row(table, key), field), value.toArray()));
        return attempt(() -> store().transact(tx -> {
            writes.forEach(tx::put);
            return Status.OK;
        }));
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return update(table, key, values);
    }

    @Override
    public Status delete(String table, String key) {
        return attempt(() -> store().transact(tx -> {
            columns(tx, row(table, key)).forEach(entry -> tx.delete(entry.key()));
            return Status.OK;
        }));
    }

    private static String row(String table, String key) {
        return table + "/" + key;
    }

    private static List<Entry> columns(Snapshot snapshot, String row) {
        try (Stream<Entry> entries = snapshot.list(row, "")) {
            return entries.toList();
        }
    }

    private static void addField(Map<String, ByteIterator> record, Key key, byte[] value) {
        record.put(new String(key.column(), UTF_8), new ByteArrayByteIterator(value));
    }

    /** YCSB counts a returned error, but ends the whole run at an exception. */
    private static Status attempt(Supplier<Status> operation) {
        try {
            return operation.get();
        } catch (RuntimeException e) {
            System.err.println("lhstore: " + e);
            return Status.ERROR;
        }
    }

    /** Each thread passed through {@link #acquire} first, so it sees the Store without a lock. */
    private static Store store() {
        return Objects.requireNonNull(shared);
    }

    private static synchronized void acquire(Properties properties) {
        if (users == 0) {
            Store.Builder builder =
                    Store.builder().addresses(properties.getProperty("lhstore.cluster", "127.0.0.1:7400"));
            if (properties.containsKey("lhstore.tls")) {
                builder.tls(Path.of(properties.getProperty("lhstore.tls")));
            }
            shared = builder.connect();
        }
        users++;
    }

    private static synchronized void release() {
        if (--users == 0) {
            store().close();
        }
    }
}
