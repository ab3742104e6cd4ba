package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.StampOrder;
import io.lhstore.storage.rocks.View;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The newest versions in RocksDB between two keys: all of them, or those in some slots of the {@link ChangeIndex}. */
final class StoredKeys implements AutoCloseable {
    private final Database database;
    private final @Nullable LongList slots;
    final DeadSpans.@Nullable Jumps skipped;

    // Absent if there are no slots, as for most of a follower's reads.
    private final @Nullable View view;
    private @Nullable RocksIterator iterator;

    private @Nullable ByteString key;
    private int slot;
    private final byte[] end;
    private boolean goesBackwards;

    /** Those of the {@link StampOrder} when the iterator was opened, if it goes backwards. */
    private long breaksAtOpening;

    /** With slots, the iterator ends before this one, where the filtered part of its last target changes. */
    private long unreachedSlot;

    /** The slots are in order, and null stands for all. Spans are skipped only within one row. */
    StoredKeys(Database database, byte[] end, @Nullable LongList slots, DeadSpans.@Nullable Jumps skipped) {
        this.database = database;
        this.skipped = skipped;
        this.end = end;
        this.slots = slots;
        view = slots != null && slots.isEmpty() ? null : View.until(end, null);
    }

    private RocksIterator open(View view) {
        if (iterator != null) {
            iterator.close();
        }
        // Any other scan passes each block once, and would only push those of these out of the cache.
        boolean seeksRows = slots != null || skipped != null;
        iterator = database.rocks.newIterator(seeksRows ? view.forRows() : view.options.setFillCache(false));
        return iterator;
    }

    void seek(ByteString start) throws RocksDBException {
        if (view != null) {
            RocksIterator at = open(view);
            ByteString first = slots == null ? start : startOf(slots.getLong(0));
            jump(at, Keys.ORDER.compare(first, start) > 0 ? first : start);
            settle(at);
        }
    }

    /** From now on it goes backwards, down to that key. Only within one row. */
    void seekLast(ByteString downTo) throws RocksDBException {
        goesBackwards = true;
        Objects.requireNonNull(view).downTo(downTo.toByteArray());
        stepBack();
    }

    /** Goes to the last key below the present one, or else below the end. */
    private void stepBack() throws RocksDBException {
        database.stampOrder.keepDuring(breaks -> {
            RocksIterator at = iterator;
            if (at != null && breaks == breaksAtOpening) {
                at.prev();
            } else {
                breaksAtOpening = breaks;
                at = open(Objects.requireNonNull(view));
                seekBelow(at, key == null ? end : key.toByteArray());
            }
            settleBackwards(at);
        });
    }

    private static void seekBelow(RocksIterator at, byte[] bound) throws RocksDBException {
        at.seekForPrev(bound);
        if (Database.hasEntry(at) && Arrays.equals(at.key(), bound)) {
            at.prev();
        }
    }

    private void settleBackwards(RocksIterator at) throws RocksDBException {
        while (true) {
            key = Database.hasEntry(at) ? UnsafeByteOperations.unsafeWrap(at.key()) : null;
            DeadSpans.Span dead = key == null || skipped == null ? null : skipped.around(key.toByteArray());
            if (dead == null) {
                return;
            }
            seekBelow(at, dead.from().toByteArray());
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
        if (goesBackwards) {
            stepBack();
        } else {
            Objects.requireNonNull(iterator).next();
            settle(iterator);
        }
    }

    /** Goes on to the first key that is in one of the slots, and is not skipped. */
    private void settle(RocksIterator at) throws RocksDBException {
        while (true) {
            byte[] found = Database.hasEntry(at) ? at.key() : null;
            key = found == null ? null : UnsafeByteOperations.unsafeWrap(found);
            DeadSpans.Span dead = found == null || skipped == null ? null : skipped.around(found);
            if (dead != null) {
                jump(at, dead.to());
                continue;
            }
            if (slots == null) {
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
