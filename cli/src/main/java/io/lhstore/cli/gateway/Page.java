package io.lhstore.cli.gateway;

import com.google.protobuf.ByteString;
import io.lhstore.cli.gateway.Bodies.Cell;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Table;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One page of a listing or a scan. Its token has the snapshot, and the last key or the next position. */
final class Page {
    static final int DEFAULT_KEYS = 1000;
    static final int MOST_KEYS = 10_000;
    private static final int FULL_BYTES = 4 << 20;

    /** About what the client fetches ahead for a scan. */
    private static final int READ_AHEAD_BYTES = 16 << 20;

    /** Few keys may match, so a scan takes ever longer stretches of positions, and none after this time. */
    private static final long SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Of all positions a millionth, which in 40 TB is 40 MB. */
    private static final long FIRST_STRETCH = 1L << 44;

    private static final int GROWTH = 4;

    private final Calls calls;
    private final @Nullable String table;
    private final @Nullable String at;
    private final int limit;
    private final List<Cell> entries = new ArrayList<>();
    private ByteString place = ByteString.EMPTY;
    private long bytes;

    Page(Calls calls, @Nullable String table, @Nullable String snapshot, @Nullable String token, int limit) {
        this.calls = calls;
        this.table = table;
        this.limit = limit;
        if (token == null) {
            at = snapshot;
            return;
        }
        String[] parts = token.split("\\.", -1);
        if (parts.length == 2 && parts[1].matches("[\\w-]*") && parts[1].length() % 4 != 1) {
            place = ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[1]));
        }
        if (place.size() != Keys.POSITION_BYTES && !Keys.isValid(place)) {
            throw new IllegalArgumentException("page must be the 'next' of an earlier answer");
        } else if (snapshot != null && !snapshot.equals(parts[0])) {
            throw new IllegalArgumentException("the page is of another snapshot");
        }
        at = parts[0];
    }

    /** A token names its table, unless it is only a position. Nodes would not see that, since it is refused before. */
    private Table table() {
        Table named = calls.table(table);
        long earlier = Keys.isValid(place) ? Keys.table(place) : named.id();
        if (earlier == named.id()) {
            return named;
        } else if (earlier == Table.DEFAULT.id()
                || calls.store().admin().tables().list().stream().anyMatch(other -> other.id() == earlier)) {
            throw new IllegalArgumentException("the page is of another table");
        }
        throw new SnapshotTooOldException(
                "the page is too old: the table " + named + " has been dropped and created again since");
    }

    private Snapshot open() {
        return calls.open(at, LongStream.of(table().id()));
    }

    Bodies.Found list(byte[] row, byte[] prefix) {
        Columns columns = Columns.startingWith(prefix).limit(limit + 1L);
        if (!place.isEmpty() && !place.startsWith(table().key(row).encoded())) {
            throw new IllegalArgumentException("the page is of another row");
        }
        try (Snapshot snapshot = open()) {
            Columns rest = place.isEmpty() ? columns : columns.after(Keys.column(place));
            return found(snapshot, takeAll(snapshot.list(table(), row, rest)));
        }
    }

    Bodies.Found scan(Function<Table, Scan> rowsIn, byte[] columnPrefix) {
        Scan rows = rowsIn.apply(table());
        if (!place.isEmpty()) {
            rows = Keys.isValid(place) ? rows.after(Key.decode(place)) : rows.positions(Keys.position(place), -1);
        }
        calls.room().reserve(READ_AHEAD_BYTES);
        return rows.isInOrder() ? inOrder(rows, columnPrefix) : byHash(rows.columnPrefix(columnPrefix));
    }

    /** Few columns may match, so then the page goes no further than the row of some key that is not far away. */
    private Bodies.Found inOrder(Scan rows, byte[] columnPrefix) {
        try (Snapshot snapshot = open()) {
            Key far = columnPrefix.length == 0
                    ? null
                    : snapshot.scan(rows.keysOnly())
                            .skip(MOST_KEYS)
                            .map(Entry::key)
                            .findFirst()
                            .orElse(null);
            if (far == null) {
                return found(snapshot, takeAll(snapshot.scan(rows.columnPrefix(columnPrefix))));
            }
            Stream<Entry> before = snapshot.scan(rows.toRow(far.row()).columnPrefix(columnPrefix));
            Columns rest = Columns.startingWith(columnPrefix);
            ByteString row = RowSpan.rowOf(far.encoded());
            if (place.startsWith(row)) {
                rest = rest.after(Keys.column(place));
            }
            if (takeAll(before) && takeAll(snapshot.list(table(), far.row(), rest))) {
                place = place.startsWith(row) ? RowOrder.higher(place, far.encoded()) : far.encoded();
            }
            return found(snapshot, false);
        }
    }

    private Bodies.Found byHash(Scan scan) {
        long began = System.nanoTime();
        long end = scan.filter().getLast();
        try (Snapshot snapshot = open()) {
            long first = Keys.position(scan.from());
            for (long stretch = FIRST_STRETCH; ; stretch = Math.min(stretch, Long.MAX_VALUE / GROWTH) * GROWTH) {
                boolean isLast =
                        Long.compareUnsigned(first, end) >= 0 || Long.compareUnsigned(end - first, stretch) <= 0;
                boolean tookAll = takeAll(snapshot.scan(scan.positions(first, isLast ? end : first + stretch - 1)));
                if (!tookAll || isLast) {
                    return found(snapshot, tookAll);
                }
                first += stretch;
                place = Keys.startOf(first);
                if (System.nanoTime() - began > SCAN_NANOS) {
                    return found(snapshot, false);
                }
            }
        }
    }

    /** Says whether the page had room for all. */
    private boolean takeAll(Stream<Entry> found) {
        for (Iterator<Entry> more = found.iterator(); more.hasNext(); ) {
            if (entries.size() == limit || bytes >= FULL_BYTES) {
                return false;
            }
            Entry entry = more.next();
            calls.room().take(entry.key().encoded().size() + entry.value().length);
            entries.add(Cell.of(table, entry.key(), entry.value()));
            place = entry.key().encoded();
            bytes += place.size() + entry.value().length;
        }
        return true;
    }

    private Bodies.Found found(Snapshot snapshot, boolean isLast) {
        String name = snapshot.cursor().toString();
        String next = name + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(place.toByteArray());
        return new Bodies.Found(name, entries, isLast ? null : next);
    }
}
