package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.StampOrder;
import io.lhstore.storage.rocks.View;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The newest versions in RocksDB between two keys: all of them, or those in some slots of the {@link ChangeIndex}. No
 * iterator reaches into a span that is skipped: RocksDB would pass all its tombstones in one call.
 */
final class StoredKeys implements AutoCloseable {
    private static final int STEPS_BEFORE_SEEK = 4;

    private final Database database;
    private final @Nullable LongList slots;
    final DeadSpans.@Nullable Jumps skipped;

    // Absent if there are no slots, as for most of a follower's reads.
    private @Nullable View view;
    private @Nullable RocksIterator iterator;

    private @Nullable ByteString key;
    private int slot;
    private final ByteString end;

    /** Null unless it goes backwards. */
    private @Nullable ByteString lowest;

    /** Where the next iterator goes on when this one has ended, or null if that is the end of all. */
    private @Nullable ByteString sequel;

    /** Those of the {@link StampOrder} when the iterator was opened, if it goes backwards. */
    private long breaksAtOpening;

    /** With slots, the iterator ends before this one, where the filtered part of its last target changes. */
    private long unreachedSlot;

    /** The slots are in order, and null stands for all. Spans are skipped only within one row, and so need no slots. */
    StoredKeys(Database database, byte[] end, @Nullable LongList slots, DeadSpans.@Nullable Jumps skipped) {
        this.database = database;
        this.skipped = skipped;
        this.end = UnsafeByteOperations.unsafeWrap(end);
        this.slots = slots;
    }

    private RocksIterator open(@Nullable ByteString from, ByteString to) {
        close();
        View bounded = View.until(to.toByteArray(), null);
        view = bounded;
        if (from != null) {
            bounded.downTo(from.toByteArray());
        }
        // Any other scan passes each block once, and would only push those of these out of the cache.
        boolean seeksRows = slots != null || skipped != null;
        iterator = database.rocks.newIterator(seeksRows ? bounded.forRows() : bounded.options.setFillCache(false));
        return iterator;
    }

    void seek(ByteString start) throws RocksDBException {
        DeadSpans.Span dead = skipped == null || !isBelow(start, end) ? null : skipped.around(start.toByteArray());
        if (dead != null) {
            seek(dead.to());
        } else if (!isBelow(start, end) || (slots != null && slots.isEmpty())) {
            key = null;
        } else {
            ByteString to = skipped == null ? end : skipped.firstAbove(start, end);
            sequel = isBelow(to, end) ? to : null;
            RocksIterator at = open(null, to);
            ByteString first = slots == null ? start : startOf(slots.getLong(0));
            jump(at, isBelow(start, first) ? first : start);
            settle(at);
        }
    }

    /** From now on it goes backwards, down to that key. Only within one row. */
    void seekLast(ByteString downTo) throws RocksDBException {
        lowest = downTo;
        stepBack(downTo);
    }

    /** Goes to the last key below the present one, or else below the end. */
    private void stepBack(ByteString downTo) throws RocksDBException {
        database.stampOrder.keepDuring(breaks -> {
            if (iterator != null && breaks == breaksAtOpening) {
                iterator.prev();
                key = keyAt(iterator);
            } else {
                breaksAtOpening = breaks;
                sequel = key == null ? end : key;
                key = null;
            }
            while (key == null && sequel != null) {
                seekBelow(sequel, downTo);
            }
        });
    }

    /** It looks no further than the next span that is skipped. */
    private void seekBelow(ByteString bound, ByteString downTo) throws RocksDBException {
        DeadSpans.Span dead = skipped == null ? null : skipped.lastBelow(bound);
        ByteString from = dead != null && isBelow(downTo, dead.to()) ? dead.to() : downTo;
        sequel = dead != null && isBelow(downTo, dead.from()) ? dead.from() : null;
        if (isBelow(from, bound)) {
            RocksIterator at = open(from, bound);
            at.seekForPrev(bound.toByteArray());
            if (bound.equals(keyAt(at))) {
                at.prev();
            }
            key = keyAt(at);
        }
    }

    /** Null at the end. */
    @Nullable
    ByteString key() {
        return key;
    }

    byte[] value() {
        return Objects.requireNonNull(iterator).value();
    }

    void next() throws RocksDBException {
        if (lowest != null) {
            stepBack(lowest);
        } else {
            Objects.requireNonNull(iterator).next();
            settle(iterator);
        }
    }

    /** Forwards, to the first key from that one on. Mostly it is near, and a seek costs as much as several steps. */
    void skipTo(ByteString target) throws RocksDBException {
        for (int steps = 0; key != null && isBelow(key, target); steps++) {
            if (steps < STEPS_BEFORE_SEEK) {
                next();
            } else {
                jump(Objects.requireNonNull(iterator), target);
                settle(iterator);
            }
        }
    }

    /** Goes on to the first key that is in one of the slots, and is not skipped. */
    private void settle(RocksIterator at) throws RocksDBException {
        while (true) {
            key = keyAt(at);
            if (key == null && sequel != null) {
                seek(sequel);
                return;
            } else if (slots == null) {
                return;
            }
            long own = key == null ? unreachedSlot : Keys.position(key) >>> ChangeIndex.SLOT_SHIFT;
            while (slot < slots.size() && slots.getLong(slot) < own) {
                slot++;
            }
            if (slot == slots.size()) {
                key = null;
                return;
            } else if (key != null && slots.getLong(slot) == own) {
                return;
            }
            jump(at, startOf(slots.getLong(slot)));
        }
    }

    private void jump(RocksIterator at, ByteString target) {
        at.seek(target.toByteArray());
        if (slots != null) {
            long last = Keys.position(target) | -1L >>> (View.FILTERED_BYTES * Byte.SIZE);
            unreachedSlot = (last >>> ChangeIndex.SLOT_SHIFT) + 1;
        }
    }

    private static @Nullable ByteString keyAt(RocksIterator at) throws RocksDBException {
        return Database.hasEntry(at) ? UnsafeByteOperations.unsafeWrap(at.key()) : null;
    }

    private static boolean isBelow(ByteString key, ByteString other) {
        return Keys.ORDER.compare(key, other) < 0;
    }

    private static ByteString startOf(long slot) {
        return Keys.startOf(slot << ChangeIndex.SLOT_SHIFT);
    }

    @Override
    public void close() {
        if (iterator != null) {
            iterator.close();
        }
        if (view != null) {
            view.close();
        }
    }
}
