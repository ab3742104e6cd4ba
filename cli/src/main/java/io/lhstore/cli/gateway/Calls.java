package io.lhstore.cli.gateway;

import io.lhstore.cli.gateway.Bodies.Cell;
import io.lhstore.client.Columns;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Outcome;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowSpan;
import io.lhstore.server.http.HttpService;
import io.lhstore.server.http.Room;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The calls on keys, for one request. */
record Calls(Store store, Function<String, Table> tables, Room.Share room) {
    /** Values' sizes are not known beforehand. So a read begins with few keys, and takes more at once if those were small. */
    private static final int FIRST_KEYS = 4;

    private static final int MOST_KEYS_AT_ONCE = 32;
    private static final int BYTES_AT_ONCE = 4 << 20;

    /** The one that has the name now. Nodes refuse it at a snapshot in which the name meant another. */
    Table table(@Nullable String name) {
        return name == null ? Table.DEFAULT : tables.apply(name);
    }

    /** The client would let a deletion of a reserved key pass, such as that of a commit's receipt. */
    Key key(@Nullable String table, byte[] row, byte[] column) {
        Key key = table(table).key(row, column);
        ReservedRows.refuse(key.encoded());
        return key;
    }

    /** The newest, unless one is named, for reading the tables with those ids. */
    Snapshot open(@Nullable String name, LongStream read) {
        if (name == null) {
            return store.snapshot();
        }
        Cursor cursor = Cursor.parse(name);
        Snapshot snapshot = store.snapshotAt(cursor.timestamp());
        try {
            cursor.requireHistoryOf(snapshot);
            read.distinct().forEach(table -> store.admin().tables().requireAt(cursor.timestamp(), table));
            return snapshot;
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    Optional<byte[]> get(Key key, @Nullable String at) {
        try (Snapshot snapshot = open(at, LongStream.of(key.tableId()))) {
            Optional<byte[]> value = snapshot.get(key);
            value.ifPresent(bytes -> room.take(bytes.length));
            return value;
        }
    }

    /** An empty value is a deletion. */
    Bodies.Outcome write(Key key, Optional<byte[]> value) {
        return committedAt(store.transact(tx -> {
                    value.ifPresentOrElse(bytes -> tx.put(key, bytes), () -> tx.delete(key));
                    return tx;
                })
                .commitTimestamp());
    }

    Bodies.Found read(Bodies.Read read) {
        List<Cell> asked = orNone(read.keys());
        LimitExceededException.check("a read", asked.size(), Limits.TRANSACTION_KEYS, "keys");
        List<Key> keys = asked.stream().map(this::key).toList();
        List<Cell> entries = new ArrayList<>();
        long bytes = 0;
        try (Snapshot snapshot = open(read.snapshot(), keys.stream().mapToLong(Key::tableId))) {
            while (entries.size() < keys.size()) {
                int count = entries.isEmpty()
                        ? FIRST_KEYS
                        : Math.clamp(BYTES_AT_ONCE / (1 + bytes / entries.size()), 1, MOST_KEYS_AT_ONCE);
                List<Key> some = keys.subList(entries.size(), Math.min(keys.size(), entries.size() + count));
                Map<Key, byte[]> found = snapshot.getAll(some);
                for (Key key : some) {
                    byte[] value = found.get(key);
                    int size = value == null ? 0 : value.length;
                    bytes += size;
                    LimitExceededException.check("a read", bytes, HttpService.BODY_BYTES, "bytes of values");
                    room.take(size);
                    entries.add(Cell.of(asked.get(entries.size()).table(), key, value));
                }
            }
            return new Bodies.Found(snapshot.cursor().toString(), entries, null);
        }
    }

    Bodies.Outcome commit(Bodies.Commit commit) {
        if (commit.snapshot() == null || commit.writes() == null) {
            throw new IllegalArgumentException("a commit needs writes, and the snapshot that /v1/read has given");
        }
        Map<Key, Optional<byte[]>> writes = new HashMap<>();
        commit.writes().forEach(cell -> writes.put(key(cell), cell.written()));
        List<RowSpan> reads = new ArrayList<>();
        orNone(commit.reads()).forEach(cell -> reads.add(new RowSpan(key(cell).encoded(), null)));
        for (Cell listed : orNone(commit.listings())) {
            Key first = key(listed);
            Columns.startingWith(first.column())
                    .in(table(listed.table()), first.row())
                    .ifPresent(span -> reads.add(span.within(span.from())));
        }
        OptionalLong timestamp = store.commitOnce(Cursor.parse(commit.snapshot()), writes, reads);
        return timestamp.isPresent() ? committedAt(timestamp.getAsLong()) : new Bodies.Outcome(true, null);
    }

    Bodies.Outcome settle(Bodies.Settle settle) {
        Outcome outcome = store.outcome(Objects.requireNonNullElse(settle.handle(), ""));
        return outcome.committed() ? committedAt(outcome.commitTimestamp()) : new Bodies.Outcome(false, null);
    }

    private static Bodies.Outcome committedAt(long timestamp) {
        return new Bodies.Outcome(true, Long.toString(timestamp));
    }

    private Key key(Cell cell) {
        return key(cell.table(), cell.rowBytes(), cell.columnBytes());
    }

    private static List<Cell> orNone(@Nullable List<Cell> cells) {
        return Objects.requireNonNullElse(cells, List.of());
    }
}
