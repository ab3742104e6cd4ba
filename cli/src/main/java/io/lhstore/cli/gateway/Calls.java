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
import io.lhstore.protocol.RowSpan;
import io.lhstore.server.http.HttpService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls on keys, for one request. */
record Calls(Store store, Function<String, Table> tables) {
    /** Values' sizes are not known beforehand, so this bounds what is fetched beyond the limit. */
    private static final int KEYS_AT_ONCE = 32;

    Table table(@Nullable String name) {
        return name == null ? Table.DEFAULT : tables.apply(name);
    }

    /** The newest, unless one is named. */
    Snapshot open(@Nullable String name) {
        if (name == null) {
            return store.snapshot();
        }
        Cursor cursor = Cursor.parse(name);
        Snapshot snapshot = store.snapshotAt(cursor.timestamp());
        try {
            cursor.requireHistoryOf(snapshot);
            return snapshot;
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    Optional<byte[]> get(Key key, @Nullable String at) {
        try (Snapshot snapshot = open(at)) {
            return snapshot.get(key);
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
        try (Snapshot snapshot = open(read.snapshot())) {
            while (entries.size() < keys.size()) {
                List<Key> some = keys.subList(entries.size(), Math.min(keys.size(), entries.size() + KEYS_AT_ONCE));
                Map<Key, byte[]> found = snapshot.getAll(some);
                for (Key key : some) {
                    byte[] value = found.get(key);
                    bytes += value == null ? 0 : value.length;
                    LimitExceededException.check("a read", bytes, HttpService.BODY_BYTES, "bytes of values");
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
            Columns.startingWith(listed.columnBytes())
                    .in(table(listed.table()), listed.rowBytes())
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
        return table(cell.table()).key(cell.rowBytes(), cell.columnBytes());
    }

    private static List<Cell> orNone(@Nullable List<Cell> cells) {
        return Objects.requireNonNullElse(cells, List.of());
    }
}
