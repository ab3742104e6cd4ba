package io.lhstore.client;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RowSpan;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which of a row's columns to {@linkplain Snapshot#list(byte[], Columns) list}. Columns compare as unsigned bytes, and
 * strings are encoded as UTF-8. Each call gives a new value. A column must pass all the bounds given, which are the same
 * in both directions.
 *
 * <pre>{@code
 * Columns.startingWith("fetched:").to("fetched:2027").backwards().limit(10)
 * }</pre>
 */
public final class Columns {
    private final ByteString prefix;
    private final ByteString from;
    private final @Nullable ByteString to;
    private final boolean backwards;
    private final long limit;
    private final int listings;
    private final boolean keysOnly;

    private Columns(
            ByteString prefix,
            ByteString from,
            @Nullable ByteString to,
            boolean backwards,
            long limit,
            int listings,
            boolean keysOnly) {
        this.prefix = prefix;
        this.from = from;
        this.to = to;
        this.backwards = backwards;
        this.limit = limit;
        this.listings = listings;
        this.keysOnly = keysOnly;
    }

    public static Columns all() {
        return startingWith("");
    }

    public static Columns startingWith(byte[] prefix) {
        ByteString first = checked(prefix);
        return new Columns(first, first, null, false, Long.MAX_VALUE, 0, false);
    }

    public static Columns startingWith(String prefix) {
        return startingWith(Keys.utf8(prefix));
    }

    /** Only this column and those above it. */
    public Columns from(byte[] column) {
        return notBelow(checked(column));
    }

    public Columns from(String column) {
        return from(Keys.utf8(column));
    }

    /** Only the columns above this one. */
    public Columns after(byte[] column) {
        return notBelow(RowSpan.after(checked(column)));
    }

    public Columns after(String column) {
        return after(Keys.utf8(column));
    }

    /** Only the columns below this one. */
    public Columns to(byte[] column) {
        ByteString end = checked(column);
        return to != null && Keys.ORDER.compare(to, end) < 0
                ? this
                : new Columns(prefix, from, end, backwards, limit, listings, keysOnly);
    }

    public Columns to(String column) {
        return to(Keys.utf8(column));
    }

    /** The highest column first. */
    public Columns backwards() {
        return new Columns(prefix, from, to, true, limit, listings, keysOnly);
    }

    /** At most so many. Unlike a stream's limit, it also spares the node the rest. */
    public Columns limit(long columns) {
        if (columns < 0) {
            throw new IllegalArgumentException("the limit must not be negative");
        }
        return new Columns(prefix, from, to, backwards, columns, listings, keysOnly);
    }

    /**
     * For one of so many listings that are read side by side, as when they are merged. Together they read no further ahead
     * than 16 MiB, and two entries each. Each asks at once for its share of the limit, and for the rest only if that is used up.
     */
    public Columns oneOf(int listings) {
        if (listings < 1) {
            throw new IllegalArgumentException("there must be at least one listing");
        }
        return new Columns(prefix, from, to, backwards, limit, listings, keysOnly);
    }

    /** Every value comes empty. The nodes send none, and read no large one. */
    public Columns keysOnly() {
        return new Columns(prefix, from, to, backwards, limit, listings, true);
    }

    public boolean isKeysOnly() {
        return keysOnly;
    }

    /** As given to {@link #oneOf}, or 0. */
    public int listings() {
        return listings;
    }

    public long limit() {
        return limit;
    }

    public boolean isBackwards() {
        return backwards;
    }

    public byte[] prefix() {
        return prefix.toByteArray();
    }

    /** For tools that speak the wire protocol: the bounds in that row, or nothing if no column can pass them. */
    public Optional<RowSpan> in(byte[] row) {
        return in(Table.DEFAULT, row);
    }

    public Optional<RowSpan> in(Table table, byte[] row) {
        ByteString first = table.key(row).encoded();
        return limit == 0 || !from.startsWith(prefix) || (to != null && Keys.ORDER.compare(from, to) >= 0)
                ? Optional.empty()
                : Optional.of(new RowSpan(first.concat(from), to == null ? ByteString.EMPTY : first.concat(to)));
    }

    private Columns notBelow(ByteString column) {
        return Keys.ORDER.compare(column, from) <= 0
                ? this
                : new Columns(prefix, column, to, backwards, limit, listings, keysOnly);
    }

    private static ByteString checked(byte[] column) {
        LimitExceededException.check("a column", column.length, Limits.COLUMN_BYTES, "bytes");
        return ByteString.copyFrom(column);
    }
}
