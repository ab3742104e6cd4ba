package io.lhstore.client;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.ScanFilter;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which keys {@link Snapshot#scan(Scan)} reads. It is immutable: each method returns a narrower scan.
 *
 * <pre>{@code
 * snapshot.scan(Scan.all().part(3, 200).columnPrefix("link:").after(lastKeyDone))
 * snapshot.scan(pages.scan().fromRow("org.example/a").toRow("org.example/n").keysOnly())
 * }</pre>
 */
public final class Scan {
    /**
     * Where it begins.
     *
     * @param byHash a key or a position
     * @param inOrder a key, or empty
     */
    private record Start(long position, ByteString byHash, ByteString inOrder) {}

    private static final Scan ALL = new Scan(
            new Start(0, Keys.startOf(0), ByteString.EMPTY),
            ScanFilter.newBuilder().setLast(-1).build(),
            null,
            false,
            false);

    private final Start start;
    private final ScanFilter filter;
    private final @Nullable Gaps gaps;
    private final boolean keysOnly;
    private final boolean byHash;

    private Scan(Start start, ScanFilter filter, @Nullable Gaps gaps, boolean keysOnly, boolean byHash) {
        this.start = start;
        this.filter = filter;
        this.gaps = gaps;
        this.keysOnly = keysOnly;
        this.byHash = byHash;
    }

    private Scan with(ScanFilter.Builder narrower) {
        return with(start, narrower);
    }

    private Scan with(Start later, ScanFilter.Builder narrower) {
        ScanFilter built = narrower.build();
        String problem = ScanFilters.problem(built);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return new Scan(later, built, gaps, keysOnly, byHash);
    }

    /** All keys of the default table. */
    public static Scan all() {
        return ALL;
    }

    /** That table's keys instead. */
    public Scan table(Table table) {
        return with(filter.toBuilder().setTable(table.id()).clearAllTables());
    }

    /**
     * For tools that copy or measure a whole cluster: the keys of all tables instead, with those that dropped tables have
     * left so far. {@link Key#tableId} tells them apart.
     */
    public Scan allTables() {
        return with(filter.toBuilder().clearTable().setAllTables(true));
    }

    /**
     * One of {@code count} parts of about equal size, numbered from 1. Parts depend only on the rows' hashes, so those
     * of one timestamp add up to the whole, however the file splits meanwhile. A row is never divided.
     */
    public Scan part(int number, int count) {
        if (number < 1 || number > count) {
            throw new IllegalArgumentException("there is no part " + number + " of " + count + ": parts count from 1");
        }
        return positions(boundary(number - 1, count), boundary(number, count) - 1);
    }

    /** The rows at these positions, inclusive and unsigned, such as those of a {@link Gap}. */
    public Scan positions(long first, long last) {
        long lowest = Long.compareUnsigned(first, start.position) > 0 ? first : start.position;
        long end = Long.compareUnsigned(last, filter.getLast()) < 0 ? last : filter.getLast();
        return with(
                new Start(lowest, RowOrder.higher(start.byHash, Keys.startOf(first)), start.inOrder),
                filter.toBuilder().setLast(end));
    }

    /** In an ordered table the nodes read only these rows. In any other they pass over all keys, and send only these. */
    public Scan rowPrefix(byte[] prefix) {
        LimitExceededException.check("a row prefix", prefix.length, Limits.ROW_BYTES, "bytes");
        return with(filter.toBuilder()
                .setRowPrefix(narrower(List.of(filter.getRowPrefix()), List.of(prefix))
                        .get(0)));
    }

    public Scan rowPrefix(String prefix) {
        return rowPrefix(Keys.utf8(prefix));
    }

    /**
     * Only this row and those above it, as unsigned bytes.
     *
     * @throws IllegalArgumentException if the table is not ordered, or the range is reversed
     */
    public Scan fromRow(byte[] row) {
        return with(filter.toBuilder().setFromRow(RowOrder.higher(filter.getFromRow(), bound(row))));
    }

    public Scan fromRow(String row) {
        return fromRow(Keys.utf8(row));
    }

    /** Only the rows below this one. It throws as {@link #fromRow(byte[])} does. */
    public Scan toRow(byte[] row) {
        ByteString end = bound(row);
        return filter.hasToRow() && Keys.ORDER.compare(filter.getToRow(), end) < 0
                ? this
                : with(filter.toBuilder().setToRow(end));
    }

    public Scan toRow(String row) {
        return toRow(Keys.utf8(row));
    }

    private ByteString bound(byte[] row) {
        LimitExceededException.check("a row", row.length, Limits.ROW_BYTES, "bytes");
        if (!TableIds.isOrdered(filter.getTable())) {
            throw new IllegalArgumentException(ScanFilters.NOT_ORDERED);
        }
        return ByteString.copyFrom(row);
    }

    /** The prefixes of what starts with one of each list. */
    private static List<ByteString> narrower(List<ByteString> earlier, List<byte[]> later) {
        List<ByteString> both = later.stream()
                .map(ByteString::copyFrom)
                .flatMap(one -> earlier.stream()
                        .filter(other -> one.startsWith(other) || other.startsWith(one))
                        .map(other -> one.startsWith(other) ? one : other))
                .distinct()
                .toList();
        if (both.isEmpty()) {
            throw new IllegalArgumentException(
                    "no key has both prefixes: give each row prefix a scan of its own, or use columnPrefixes");
        }
        return both;
    }

    public Scan columnPrefix(byte[] prefix) {
        return columnPrefixes(List.of(prefix));
    }

    public Scan columnPrefix(String prefix) {
        return columnPrefixes(prefix);
    }

    /** Only the columns that start with any of these, of which there are 1 to 64. */
    public Scan columnPrefixes(List<byte[]> prefixes) {
        if (prefixes.isEmpty()) {
            throw new IllegalArgumentException("give at least one column prefix");
        }
        prefixes.forEach(
                prefix -> LimitExceededException.check("a column prefix", prefix.length, Limits.COLUMN_BYTES, "bytes"));
        List<ByteString> any = narrower(
                filter.getColumnPrefixesCount() > 0
                        ? filter.getColumnPrefixesList()
                        : List.of(filter.getColumnPrefix()),
                prefixes);
        return with(filter.toBuilder()
                .setColumnPrefix(any.stream().reduce(RowOrder::commonPrefix).orElseThrow())
                .clearColumnPrefixes()
                .addAllColumnPrefixes(any.size() > 1 ? any : List.of()));
    }

    public Scan columnPrefixes(String... prefixes) {
        return columnPrefixes(Stream.of(prefixes).map(Keys::utf8).toList());
    }

    /** Every value comes empty. The nodes send none, and read no large one. */
    public Scan keysOnly() {
        return new Scan(start, filter, gaps, true, byHash);
    }

    /**
     * An ordered table's rows come as any other's. The nodes then pass over the keys of all tables, but need no search
     * for each row. That is quicker for more than about a fifth of the cluster's rows.
     */
    public Scan inHashOrder() {
        return new Scan(start, filter, gaps, keysOnly, true);
    }

    /** Goes on where a scan stopped that gave this key last. The key need not exist. */
    public Scan after(Key key) {
        ByteString next = RowSpan.after(key.encoded());
        boolean isLater = start.inOrder.isEmpty() || RowOrder.KEYS.compare(next, start.inOrder) > 0;
        return with(
                new Start(start.position, RowOrder.higher(start.byHash, next), isLater ? next : start.inOrder),
                filter.toBuilder());
    }

    /**
     * Goes on without the buckets that give no answer within the store's timeout, and without keys whose locks have
     * been undecided for ten seconds or half of that timeout, or which have no sound copy. What
     * it leaves out is added to {@code gaps}. It is {@linkplain #inHashOrder in hash order}.
     */
    public Scan skipUnavailable(Gaps gaps) {
        return new Scan(start, filter.toBuilder().setSkipUndecided(true).build(), gaps, keysOnly, byHash);
    }

    /** Whether its rows come in byte order. */
    public boolean isInOrder() {
        return !byHash && gaps == null && TableIds.isOrdered(filter.getTable());
    }

    /**
     * For tools that read in hash order whatever the table.
     *
     * @throws IllegalArgumentException if it goes on after a key that may have come in the order of rows. Other keys follow
     *     that in hash order, so some would be left out
     */
    public void checkResumesByHash() {
        if (!byHash && !start.inOrder.isEmpty() && TableIds.isOrdered(filter.getTable())) {
            throw new IllegalArgumentException(
                    "this reads in hash order, so it can't go on after a key of a scan in order:"
                            + " give that row as --from or fromRow. If the key came in hash order, add --hash-order or inHashOrder()");
        }
    }

    public boolean isKeysOnly() {
        return keysOnly;
    }

    /** The first encoded key in hash order, for tools that speak the wire protocol. */
    public ByteString from() {
        return start.byHash;
    }

    /** The same in the order of rows, or empty. */
    public ByteString fromInOrder() {
        return start.inOrder.isEmpty()
                ? start.inOrder
                : Keys.encode(filter.getTable(), Keys.row(start.inOrder), Keys.column(start.inOrder));
    }

    /** For tools that speak the wire protocol: those of its part, unless that has none. */
    public Optional<Range> positions() {
        return Long.compareUnsigned(start.position, filter.getLast()) > 0
                ? Optional.empty()
                : Optional.of(new Range(start.position, filter.getLast()));
    }

    /** For tools that speak the wire protocol. */
    public ScanFilter filter() {
        return filter;
    }

    /** Null unless it skips what is unavailable. */
    public @Nullable Gaps gaps() {
        return gaps;
    }

    private static long boundary(int parts, int count) {
        return BigInteger.valueOf(parts)
                .shiftLeft(Long.SIZE)
                .divide(BigInteger.valueOf(count))
                .longValue();
    }
}
