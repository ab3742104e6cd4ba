package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.runtime.Locks;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.wire.Command;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * A lock, as its leader proposes it and every replica holds it. It has all that its end needs to know of its keys and its
 * value, since those have left the processor's cache by then.
 */
@NullMarked
public final class HeldLock {
    private final long number;
    private final long start;
    private final ByteString key;
    private final ByteString primary;
    private final @Nullable ByteString value;

    /** Null if it was taken below feature level 7. */
    private final @Nullable ByteString footprint;

    private final long link;
    private final int bytes;
    private final int rowBytes;
    private final boolean isPrimary;
    private final boolean isInternal;

    /** For the {@link LockTable}. */
    @Nullable
    HeldLock next;

    public HeldLock(
            long number,
            long start,
            ByteString key,
            ByteString primary,
            @Nullable ByteString value,
            @Nullable ByteString footprint,
            long link) {
        this.number = number;
        this.start = start;
        this.key = key;
        this.primary = primary;
        this.value = value;
        this.footprint = footprint;
        this.link = link;
        rowBytes = key.size() + (value == null ? 0 : value.size());
        bytes = Locks.OVERHEAD_BYTES + rowBytes + primary.size();
        isPrimary = primary.equals(key);
        isInternal = KeyKind.of(key).isInternal();
    }

    /** It shares the command's bytes. */
    public static HeldLock of(Command lock) {
        return new HeldLock(
                lock.getLock(),
                lock.getStart(),
                lock.getKey(),
                lock.getPrimary(),
                lock.hasValue() ? lock.getValue() : null,
                lock.hasFootprint() ? lock.getFootprint() : null,
                lock.getLink());
    }

    /** It shares this lock's bytes. */
    public Command toCommand() {
        Command.Builder lock = Command.newBuilder()
                .setLock(number)
                .setStart(start)
                .setKey(key)
                .setPrimary(primary)
                .setLink(link);
        if (footprint != null) {
            lock.setFootprint(footprint);
        }
        return (value == null ? lock : lock.setValue(value)).build();
    }

    HeldLock numbered(long other) {
        return new HeldLock(other, start, key, primary, value, footprint, link);
    }

    /** Unique among its bucket's locks. */
    public long number() {
        return number;
    }

    public long start() {
        return start;
    }

    public ByteString key() {
        return key;
    }

    public ByteString primary() {
        return primary;
    }

    /** Null for a deletion. */
    public @Nullable ByteString value() {
        return value;
    }

    boolean hasFootprint() {
        return footprint != null;
    }

    public ByteString footprint() {
        return footprint == null ? Footprints.ANYWHERE : footprint;
    }

    public long link() {
        return link;
    }

    /** What it counts for in the memory for locks. */
    public int bytes() {
        return bytes;
    }

    /** Whether its transaction is decided at its own key. */
    public boolean isPrimary() {
        return isPrimary;
    }

    boolean isInternal() {
        return isInternal;
    }

    public RowChange.Version committedAt(long commit) {
        return new RowChange.Version(key, start, commit, value, footprint(), rowBytes);
    }
}
