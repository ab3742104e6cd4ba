package io.lhstore.client.recipes;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Keys;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * Sorted terms, each with a value, which writers keep in their own transactions. It answers "all pages of this site" and
 * other ranges without a scan. Terms are spread over rows by their hash, so rising ones make no hot row, and only writers
 * of the same term conflict. Where several things have one term, end it with what tells them apart. Thread-safe.
 *
 * <pre>{@code
 * pages.group(host).put(tx, url, new byte[0]);
 * pages.group(host).list(snapshot, Columns.startingWith("https://example.org/docs/").limit(40));
 * }</pre>
 */
public final class Index {
    private final String name;
    private final RowCount count;
    private final String group;

    /**
     * Opens the index, and creates it with 16 rows if it is new. Its rows begin with the name and {@code #index}.
     *
     * @throws IllegalArgumentException if it has no number of rows, and has terms or may have: in a store that takes over
     *     15 s to scan, create it with a number
     */
    public Index(Store store, String name) {
        this(store, name, OptionalInt.empty());
    }

    /** The same with 1 to 1,024 rows for each group, which an existing index must have. Every listing reads them all. */
    public Index(Store store, String name, int rows) {
        this(store, name, OptionalInt.of(rows));
    }

    private Index(Store store, String name, OptionalInt wanted) {
        this(name, RowCount.agree(store, Spread.ofIndex(name), wanted), "");
    }

    private Index(String name, RowCount count, String group) {
        this.name = name;
        this.count = count;
        this.group = group;
    }

    /**
     * A part of the index with terms and rows of its own, such as one site's. Rows never split, so an index that outgrows a
     * few gigabytes needs groups. A new {@code Index} stands for the group with the empty name.
     */
    public Index group(String group) {
        return new Index(name, count, group);
    }

    /** A term has up to 8 KiB. */
    public void put(Transaction transaction, byte[] term, byte[] value) {
        count.write(transaction, () -> transaction.put(keyOf(term), value));
    }

    public void put(Transaction transaction, String term, byte[] value) {
        put(transaction, Keys.utf8(term), value);
    }

    public void delete(Transaction transaction, byte[] term) {
        count.write(transaction, () -> transaction.delete(keyOf(term)));
    }

    public void delete(Transaction transaction, String term) {
        delete(transaction, Keys.utf8(term));
    }

    public Optional<byte[]> get(Snapshot snapshot, byte[] term) {
        count.confirm(snapshot);
        return snapshot.get(keyOf(term));
    }

    public Optional<byte[]> get(Snapshot snapshot, String term) {
        return get(snapshot, Keys.utf8(term));
    }

    /** Those terms, in order, as the {@linkplain Key#column columns} of the entries. The rows are read in parallel. */
    public Stream<Entry> list(Snapshot snapshot, Columns terms) {
        count.confirm(snapshot);
        return MergedRows.of(count.rows, terms, (i, share) -> snapshot.list(row(i), share));
    }

    private Key keyOf(byte[] term) {
        return Key.of(row(Spread.rowOf(term, count.rows)), term);
    }

    private byte[] row(long number) {
        return Keys.utf8(Spread.stemOfGroup(name, group) + number);
    }
}
