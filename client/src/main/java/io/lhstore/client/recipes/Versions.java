package io.lhstore.client.recipes;

import io.lhstore.client.DatedEntry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.Gapless;
import io.lhstore.client.driver.VersionColumns;
import io.lhstore.protocol.Timestamps;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The last few values of a key, however old they are. Each has a column of its own: the key's, {@code @}, and a number of
 * 12 digits. Nothing fetches a value that it does not return. Thread-safe.
 *
 * <p>Every put and deletion also writes the column without a number, which names the newest. So concurrent ones conflict,
 * as plain ones do, and an import knows which versions came after its own.
 *
 * <pre>{@code
 * Versions bodies = new Versions(3);
 * bodies.put(tx, pages.key(url, "content"), html);
 * }</pre>
 */
public final class Versions {
    /** Each call lists the names of them all. */
    private static final int MOST = 1000;

    private static final long MILLIS_AT_2026 = 1_767_225_600_000L;
    private static final long HIGHEST_FIRST_NUMBER = 900_000_000_000L;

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
        VersionColumns columns = VersionColumns.of(key);
        List<Key> stored = columns.newestFirst(transaction);
        long number = stored.isEmpty() ? firstNumber(transaction) : next(columns, stored);
        transaction.allOrNone(() -> {
            excludeOlderClients(transaction, columns, stored);
            transaction.put(columns.version(number), value);
            transaction.put(columns.head(), new VersionColumns.Head(number, false).bytes());
            stored.stream().skip(keep - 1L).forEach(transaction::delete);
        });
    }

    /** The newest. */
    public Optional<byte[]> get(Snapshot snapshot, Key key) {
        return VersionColumns.of(key).newestFirst(snapshot).stream().findFirst().flatMap(snapshot::get);
    }

    /** The newest first, each with its commit's timestamp. They are fetched as the stream is consumed. */
    public Stream<DatedEntry> list(Snapshot snapshot, Key key) {
        Stream<Key> kept = VersionColumns.of(key).newestFirst(snapshot).stream().limit(keep);
        return Gapless.map(kept, snapshot::getEntry).flatMap(Optional::stream);
    }

    /** Deletes them all. */
    public void delete(Transaction transaction, Key key) {
        VersionColumns columns = VersionColumns.of(key);
        List<Key> stored = columns.newestFirst(transaction);
        transaction.allOrNone(() -> {
            excludeOlderClients(transaction, columns, stored);
            transaction.delete(columns.head());
            transaction.delete(columns.deletionMark());
            stored.forEach(transaction::delete);
        });
    }

    /** Above the deleted versions that a rewind may yet bring back. It must never go back, which the time of day can. */
    private static long firstNumber(Transaction transaction) {
        long millis = Timestamps.millis(transaction.timestamp()) - MILLIS_AT_2026;
        return Math.max(1, Math.min(millis, HIGHEST_FIRST_NUMBER));
    }

    /** A client of 0.7.0 writes no head, and so conflicts only at this column. */
    private static void excludeOlderClients(Transaction transaction, VersionColumns columns, List<Key> stored) {
        transaction.delete(columns.version(next(columns, stored)));
    }

    private static long next(VersionColumns columns, List<Key> stored) {
        return stored.isEmpty() ? 1 : columns.number(stored.get(0)) + 1;
    }
}
