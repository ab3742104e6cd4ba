package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.client.Columns;
import io.lhstore.client.DatedEntry;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The last few values of a key, however old they are. Each has a column of its own: the key's, {@code @}, and a number of
 * 12 digits. Nothing fetches a value that it does not return. Thread-safe.
 *
 * <p>Concurrent puts and deletions of one key write the same number, and so conflict, as plain ones do.
 *
 * <pre>{@code
 * Versions bodies = new Versions(3);
 * bodies.put(tx, pages.key(url, "content"), html);
 * }</pre>
 */
public final class Versions {
    /** Each call lists the names of them all. */
    private static final int MOST = 1000;

    private static final Pattern NUMBER = Pattern.compile("[0-9]{12}");

    private final int keep;

    /** Keeps so many, from 1 to 1,000. A key that has more loses them at its next put. */
    public Versions(int keep) {
        if (keep < 1 || keep > MOST) {
            throw new IllegalArgumentException("the number of versions must be from 1 to " + MOST);
        }
        this.keep = keep;
    }

    /** Adds the newest, and deletes those that are then too many. */
    public void put(Transaction transaction, Key key, byte[] value) {
        List<Key> stored = newestFirst(transaction, key);
        transaction.allOrNone(() -> {
            transaction.put(next(stored, key), value);
            stored.stream().skip(keep - 1L).forEach(transaction::delete);
        });
    }

    /** The newest. */
    public Optional<byte[]> get(Snapshot snapshot, Key key) {
        return newestFirst(snapshot, key).stream().findFirst().flatMap(snapshot::get);
    }

    /** The newest first, each with its commit's timestamp. They are fetched as the stream is consumed. */
    public Stream<DatedEntry> list(Snapshot snapshot, Key key) {
        return newestFirst(snapshot, key).stream()
                .limit(keep)
                .map(snapshot::getEntry)
                .flatMap(Optional::stream);
    }

    /** Deletes them all. */
    public void delete(Transaction transaction, Key key) {
        List<Key> stored = newestFirst(transaction, key);
        transaction.allOrNone(() -> {
            stored.forEach(transaction::delete);
            // The numbers begin anew, so a concurrent put would hide later ones if it didn't conflict.
            transaction.delete(next(stored, key));
        });
    }

    private static Key next(List<Key> stored, Key key) {
        long number = stored.isEmpty() ? 1 : Long.parseLong(suffix(stored.get(0), key)) + 1;
        return key.withColumn((prefix(key) + String.format(Locale.ROOT, "%012d", number)).getBytes(ISO_8859_1));
    }

    private static List<Key> newestFirst(Snapshot snapshot, Key key) {
        Columns columns = Columns.startingWith(prefix(key).getBytes(ISO_8859_1))
                .keysOnly()
                .backwards();
        return snapshot.list(new Table("", key.tableId()), key.row(), columns)
                .map(Entry::key)
                .filter(version -> NUMBER.matcher(suffix(version, key)).matches())
                .toList();
    }

    private static String prefix(Key key) {
        return new String(key.column(), ISO_8859_1) + "@";
    }

    private static String suffix(Key version, Key key) {
        return new String(version.column(), ISO_8859_1).substring(key.column().length + 1);
    }
}
