package io.lhstore.client;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.ScanFilter;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Which keys {@link Snapshot#scan(Scan)} reads. It is immutable: each method returns a narrower scan.
 *
 * <pre>{@code
 * snapshot.scan(Scan.all().part(3, 200).columnPrefix("link:").after(lastKeyDone))
 * }</pre>
 */
public final class Scan {
    private static final Scan ALL =
            new Scan(Keys.startOf(0), ScanFilter.newBuilder().setLast(-1).build(), null);

    private final ByteString from;
    private final ScanFilter filter;
    private final @Nullable Gaps gaps;

    private Scan(ByteString from, ScanFilter filter, @Nullable Gaps gaps) {
        this.from = from;
        this.filter = filter;
        this.gaps = gaps;
    }

    /** All keys of the default table. */
    public static Scan all() {
        return ALL;
    }

    /** That table's keys instead. */
    public Scan table(Table table) {
        return new Scan(
                from, filter.toBuilder().setTable(table.id()).clearAllTables().build(), gaps);
    }

    /**
     * For tools that copy or measure a whole cluster: the keys of all tables instead, with those that dropped tables have
     * left so far. {@link Key#tableId} tells them apart.
     */
    public Scan allTables() {
        return new Scan(from, filter.toBuilder().clearTable().setAllTables(true).build(), gaps);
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
        long end = Long.compareUnsigned(last, filter.getLast()) < 0 ? last : filter.getLast();
        return new Scan(
                later(Keys.startOf(first)), filter.toBuilder().setLast(end).build(), gaps);
    }

    /** Rows are stored by hash, so the nodes still pass over all keys. They send only these. */
    public Scan rowPrefix(byte[] prefix) {
        LimitExceededException.check("a row prefix", prefix.length, Limits.ROW_BYTES, "bytes");
        return new Scan(
                from,
                filter.toBuilder()
                        .setRowPrefix(narrower(filter.getRowPrefix(), prefix))
                        .build(),
                gaps);
    }

    public Scan rowPrefix(String prefix) {
        return rowPrefix(Keys.utf8(prefix));
    }

    private static ByteString narrower(ByteString earlier, byte[] prefix) {
        ByteString later = ByteString.copyFrom(prefix);
        if (!later.startsWith(earlier) && !earlier.startsWith(later)) {
            throw new IllegalArgumentException("no key has both prefixes: give each prefix a scan of its own");
        }
        return later.startsWith(earlier) ? later : earlier;
    }

    public Scan columnPrefix(byte[] prefix) {
        LimitExceededException.check("a column prefix", prefix.length, Limits.COLUMN_BYTES, "bytes");
        return new Scan(
                from,
                filter.toBuilder()
                        .setColumnPrefix(narrower(filter.getColumnPrefix(), prefix))
                        .build(),
                gaps);
    }

    public Scan columnPrefix(String prefix) {
        return columnPrefix(Keys.utf8(prefix));
    }

    /** Goes on where a scan stopped that gave this key last. The key need not exist. */
    public Scan after(Key key) {
        return new Scan(later(key.encoded().concat(ByteString.copyFrom(new byte[1]))), filter, gaps);
    }

    /**
     * Goes on without the buckets that give no answer within the store's timeout, and without keys whose locks have
     * been undecided for ten seconds or half of that timeout, or which have no sound copy. What
     * it leaves out is added to {@code gaps}.
     */
    public Scan skipUnavailable(Gaps gaps) {
        return new Scan(from, filter.toBuilder().setSkipUndecided(true).build(), gaps);
    }

    /** The first encoded key, for tools that speak the wire protocol. */
    public ByteString from() {
        return from;
    }

    /** For tools that speak the wire protocol. */
    public ScanFilter filter() {
        return filter;
    }

    /** Null unless it skips what is unavailable. */
    public @Nullable Gaps gaps() {
        return gaps;
    }

    private ByteString later(ByteString key) {
        return Keys.ORDER.compare(key, from) > 0 ? key : from;
    }

    private static long boundary(int parts, int count) {
        return BigInteger.valueOf(parts)
                .shiftLeft(Long.SIZE)
                .divide(BigInteger.valueOf(count))
                .longValue();
    }
}
