package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.RowCounts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A search for the items of a queue or an index whose number of rows is in question, or which may be new. */
final class Leftovers {
    /** An index's named groups can be anywhere, and a large store takes hours to pass. */
    private static final int SCAN_MILLIS = 2000;

    /** A busy machine must not make a small store look large. */
    private static final int PROVING_MILLIS = 15_000;

    /** So many, of the rows that there should be, have to fit their number. */
    private static final int SAMPLED = 256;

    private final Spread spread;
    private final int rows;
    private volatile boolean any;
    private volatile boolean misplaced;
    private boolean whole = true;

    private Leftovers(Spread spread, int rows) {
        this.spread = spread;
        this.rows = rows;
    }

    /** @param mustProve the caller will refuse to go on unless it is whole, so it takes longer, and throws what stops it */
    static Leftovers search(Store store, Snapshot snapshot, Spread spread, int rows, boolean mustProve) {
        Leftovers found = new Leftovers(spread, rows);
        Columns sample = Columns.all().limit(Math.max(1, SAMPLED / rows)).oneOf(RowCounts.MOST);
        List<Stream<Entry>> samples = IntStream.range(0, RowCounts.MOST)
                .mapToObj(row -> snapshot.list(spread.stem() + row, sample))
                .toList();
        if (samples.stream().allMatch(row -> row.allMatch(found::fits)) && spread.isIndex()) {
            found.whole = found.scan(store, snapshot.timestamp(), mustProve);
        }
        return found;
    }

    /** Says whether it has come to its end in time. To close its snapshot ends the scan. */
    private boolean scan(Store store, long timestamp, boolean mustProve) {
        int millis = mustProve ? PROVING_MILLIS : SCAN_MILLIS;
        try (Snapshot same = store.snapshotAt(timestamp)) {
            Scan groups = Scan.all().rowPrefix(spread.header() + "/");
            CompletableFuture<Boolean> ended = Threads.supply(
                    () -> same.scan(groups).filter(Leftovers::isTerm).allMatch(this::fits), millis);
            Threads.expire(ended, millis);
            return ended.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof StoreException && !mustProve) {
                return false;
            }
            throw Threads.forCaller(e.getCause() == null ? e : e.getCause());
        }
    }

    private static boolean isTerm(Entry entry) {
        return RecipeKeys.includes(entry.key().encoded())
                && !RowCounts.includes(entry.key().encoded());
    }

    private boolean fits(Entry item) {
        String row = new String(item.key().row(), ISO_8859_1);
        int number = Integer.parseInt(row.substring(row.lastIndexOf('/') + 1));
        any = true;
        misplaced = !spread.finds(rows, number, item.key().column());
        return !misplaced;
    }

    boolean any() {
        return any;
    }

    /** Whether a user of that number of rows would miss one. */
    boolean anyMisplaced() {
        return misplaced;
    }

    /** Whether it has looked everywhere. */
    boolean isWhole() {
        return whole;
    }
}
