package io.lhstore.client;

import io.lhstore.protocol.Keys;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The store as it was at one timestamp: exactly the transactions that committed below it. Any number of threads may
 * read it. Close it, since it keeps old versions from being cleaned up.
 *
 * <p>Reads throw {@link UnavailableException} at their deadline, and {@link SnapshotTooOldException} if the versions
 * are gone.
 */
public interface Snapshot extends AutoCloseable {
    long timestamp();

    /** What a later snapshot needs to give the {@linkplain #changes(Cursor, Scan) changes} since this one. */
    Cursor cursor();

    Optional<byte[]> get(Key key);

    /** The value with its commit's timestamp. It costs the node more than {@link #get}. */
    Optional<DatedEntry> getEntry(Key key);

    /** Reads the keys in parallel. Absent keys are left out; the others keep their order. */
    Map<Key, byte[]> getAll(Collection<Key> keys);

    /**
     * The row's columns that start with the prefix, in unsigned byte order. Pages are fetched as the stream is
     * consumed, which must happen before this snapshot closes.
     */
    default Stream<Entry> list(byte[] row, byte[] columnPrefix) {
        return list(row, Columns.startingWith(columnPrefix));
    }

    /** As {@link #list(byte[], byte[])}, from UTF-8. */
    default Stream<Entry> list(String row, String columnPrefix) {
        return list(Keys.utf8(row), Keys.utf8(columnPrefix));
    }

    /** Goes on where a listing stopped: only the columns above {@code afterColumn}, which is a whole column. */
    default Stream<Entry> list(byte[] row, byte[] columnPrefix, byte[] afterColumn) {
        return list(row, Columns.startingWith(columnPrefix).after(afterColumn));
    }

    /** As {@link #list(byte[], byte[], byte[])}, from UTF-8. */
    default Stream<Entry> list(String row, String columnPrefix, String afterColumn) {
        return list(Keys.utf8(row), Keys.utf8(columnPrefix), Keys.utf8(afterColumn));
    }

    /**
     * A range of the row's columns, forwards or backwards. With a limit, the first page is asked for at once, so listings
     * that are opened together are fetched in parallel.
     */
    default Stream<Entry> list(byte[] row, Columns columns) {
        return list(Table.DEFAULT, row, columns);
    }

    /** As {@link #list(byte[], Columns)}, in that table. */
    Stream<Entry> list(Table table, byte[] row, Columns columns);

    default Stream<Entry> list(Table table, String row, Columns columns) {
        return list(table, Keys.utf8(row), columns);
    }

    default Stream<Entry> list(Table table, String row, String columnPrefix) {
        return list(table, row, Columns.startingWith(columnPrefix));
    }

    /** As {@link #list(byte[], Columns)}, from UTF-8. */
    default Stream<Entry> list(String row, Columns columns) {
        return list(Keys.utf8(row), columns);
    }

    /** Every key of the default table once, fetched as for {@link #list}. Rows come in hash order, each with its columns in order. */
    default Stream<Entry> scan() {
        return scan(Scan.all());
    }

    /**
     * Some of the keys, in the same order, or by row in an {@linkplain Table#ordered ordered} table. The nodes filter
     * them, and serve transactions first.
     */
    Stream<Entry> scan(Scan scan);

    /** How many keys and rows that scan would give. The nodes count them, and send only numbers. */
    Count count(Scan scan);

    /**
     * The keys that were written or deleted between an earlier snapshot and this one, each once and as this one has it,
     * in hash order. The earlier snapshot with these changes is this snapshot. A transaction's own writes are not
     * among them. Timestamp 0 stands for an empty store, and so gives every key.
     *
     * <p>The stream throws {@link SnapshotTooOldException} if the history is gone, and is never short. The earlier
     * timestamp must be within the retention time, or held, and after the last restore.
     *
     * @throws IllegalArgumentException if {@code sinceTimestamp} is above this snapshot's
     * @throws SnapshotTooOldException if the cluster was ever recovered, unless a hold has the timestamp or it is no
     *     older than this store's first one since. Nodes that were given up may have issued it, so use a cursor
     */
    Stream<Change> changes(long sinceTimestamp, Scan scan);

    /**
     * The same since a saved {@link #cursor}. Unlike a timestamp alone, it says whose history it is in.
     *
     * @throws SnapshotTooOldException if it is from another cluster, or from before a recovery
     */
    Stream<Change> changes(Cursor since, Scan scan);

    /**
     * Those of the keys that {@link #changes(long, Scan)} would give, each with the timestamp of its last write or
     * deletion. It asks only for their rows. A transaction that writes the others overwrites nothing newer.
     */
    Map<Key, Long> changedSince(long sinceTimestamp, Collection<Key> keys);

    @Override
    void close();
}
