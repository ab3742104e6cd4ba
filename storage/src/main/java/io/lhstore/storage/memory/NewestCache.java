package io.lhstore.storage.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest version, or the absence of one, for keys that were lately read or made. A lookup in
 * RocksDB misses the processor's cache some thirty times even when all is in memory, and one here does twice.
 *
 * <p>Entries are appended to a ring, which writes over the oldest. One that is read near the ring's end is appended
 * again. A new version of the same length takes its key's entry over, so overwrites do not turn the ring. A lookup
 * takes no lock: it checks afterwards that neither the ring nor an overwrite has come to what it read.
 */
public final class NewestCache implements AutoCloseable {
    /** The range's entries below the offset are void. */
    private record Cleared(Range range, long offset) {}

    private static final int RING_BYTES_PER_INDEX_BYTE = 8;

    private static final VarHandle SLOTS = JAVA_LONG.varHandle();
    private static final VarHandle EDITIONS = JAVA_INT.varHandle();
    private static final int MIN_CHUNK_BYTES = 1 << 20;

    /** Large enough to get huge pages. */
    private static final int MAX_CHUNK_BYTES = 8 << 20;

    private static final int SET_BYTES = 64;
    private static final int TICKETS = 1 << 12;
    private static final int MAX_CLEARED = 32;

    // An entry is the key's length, the value's length, an edition, the key and the value, padded to the unit.
    /** Rises before and after each overwrite, so it is odd during one. */
    private static final int EDITION_AT = 2 * Short.BYTES;

    private static final int HEADER_BYTES = EDITION_AT + Integer.BYTES;

    private static final int UNIT = 16;

    // A slot is a tag from the key's hash, a bit that is off during a trial, and the entry's offset in units, counted
    // from the ring's first lap.
    private static final long TAG = -1L << 48;
    private static final long EARNED = 1L << 47;

    private final Arena arena = Arena.ofShared();
    private final int chunkBytes;

    /** Allocated as the ring first reaches them, so that an idle node takes no memory. */
    private final MemorySegment[] chunks;

    /** A key has a set of slots, in one line of the processor's cache. No two slots of a set have the same tag. */
    private final MemorySegment slots;

    /** By a key's hash, a count of writes, from which a reader learns that what it looked up may be out of date. */
    private final AtomicIntegerArray tickets = new AtomicIntegerArray(TICKETS);

    /** The offsets that {@link #touchEntries} has found. */
    private final long[] ahead = new long[LookAhead.CHANGES];

    /** Held for every change but a slot's promotion. */
    private final ReentrantLock changing = new ReentrantLock();

    private long head = UNIT;

    /** Entries below this offset are gone. */
    private volatile long tail = UNIT;

    /** Entries below this offset are in the last quarter of their life. */
    private volatile long aging;

    private volatile List<Cleared> cleared = List.of();

    public NewestCache(long bytes) {
        chunkBytes = Math.clamp(Long.highestOneBit(bytes / 32), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        long ringBytes = bytes - bytes / (RING_BYTES_PER_INDEX_BYTE + 1);
        chunks = new MemorySegment[Math.max(2, (int) (ringBytes / chunkBytes))];
        slots = arena.allocate((long) chunks.length * chunkBytes / RING_BYTES_PER_INDEX_BYTE, SET_BYTES);
    }

    /** Empty if the key has no version, and null if that is not known. A {@code wanted} entry is kept longer. */
    public byte @Nullable [] get(FlatKey key, boolean wanted) {
        long at = slotOf(key);
        long slot = slotAt(at);
        byte[] value = hasTag(slot, key) ? valueAt(offsetOf(slot), key) : null;
        if (value == null || !wanted) {
            return value;
        }
        if (offsetOf(slot) < aging) {
            renew(at, slot, key);
        } else if ((slot & EARNED) == 0) {
            SLOTS.compareAndSet(slots, at, slot, slot | EARNED);
        }
        return value;
    }

    private byte @Nullable [] valueAt(long offset, FlatKey key) {
        if (isVoid(offset, key)) {
            return null;
        }
        MemorySegment chunk = chunkAt(offset);
        long at = offset & (chunkBytes - 1);
        int edition = (int) EDITIONS.getAcquire(chunk, at + EDITION_AT);
        int length = valueLength(chunk, at, key);
        if (length < 0) {
            return null;
        }
        byte[] value = new byte[length];
        MemorySegment.copy(chunk, JAVA_BYTE, at + HEADER_BYTES + key.bytes.length, value, 0, length);
        VarHandle.acquireFence();
        boolean untouched = edition % 2 == 0 && edition == (int) EDITIONS.getAcquire(chunk, at + EDITION_AT);
        return untouched && offset >= tail ? value : null;
    }

    /** Negative if the bytes there are not an entry of this key. */
    private int valueLength(MemorySegment chunk, long at, FlatKey key) {
        long valueAt = at + HEADER_BYTES + key.bytes.length;
        int length = Short.toUnsignedInt(chunk.get(JAVA_SHORT_UNALIGNED, at + Short.BYTES));
        boolean found = chunk.get(JAVA_SHORT_UNALIGNED, at) == key.bytes.length
                && valueAt + length <= chunkBytes
                && key.isAt(chunk, at + HEADER_BYTES, valueAt);
        return found ? length : -1;
    }

    /** The list is read first, because a clear leaves it only after the tail has passed. */
    private boolean isVoid(long offset, FlatKey key) {
        for (Cleared clear : cleared) {
            if (offset < clear.offset && clear.range.contains(key.position)) {
                return true;
            }
        }
        return offset < tail;
    }

    /** The value is read again, since the entry may have been written over meanwhile. A loop must not wait for this. */
    private void renew(long at, long slot, FlatKey key) {
        if (changing.tryLock()) {
            try {
                byte[] value = slotAt(at) == slot ? valueAt(offsetOf(slot), key) : null;
                if (value != null) {
                    put(at, key, ByteBuffer.wrap(value), EARNED);
                }
            } finally {
                changing.unlock();
            }
        }
    }

    /** To be taken before the lookup whose result goes to {@link #fill}. */
    public int ticket(FlatKey key) {
        return tickets.get(ticketOf(key));
    }

    public void fill(FlatKey key, int ticket, byte[] value) {
        changing.lock();
        try {
            if (ticket(key) == ticket) {
                put(slotOf(key), key, ByteBuffer.wrap(value), EARNED);
            }
        } finally {
            changing.unlock();
        }
    }

    /**
     * To be called for each write, once a lookup would find it. Most keys that are written are not read soon. So a key
     * keeps an entry that it has earned, and one that {@code isLikely} to be read gets one on trial, which is the first to make room.
     */
    public void written(FlatKey key, ByteBuffer value, boolean isLikely) {
        changing.lock();
        try {
            follow(key, value, isLikely);
        } finally {
            changing.unlock();
        }
    }

    private void follow(FlatKey key, ByteBuffer value, boolean isLikely) {
        tickets.setRelease(ticketOf(key), ticket(key) + 1);
        long at = slotOf(key);
        long slot = slotAt(at);
        boolean earned = isEarned(slot, key);
        if (!earned && !isLikely) {
            if (hasTag(slot, key)) {
                SLOTS.setRelease(slots, at, slot & TAG);
            }
        } else if (!isHeld(slot, key) || !overwrite(offsetOf(slot), key, value)) {
            put(at, key, value, earned ? EARNED : 0);
        }
    }

    /** Returns false if the key needs a new entry. */
    private boolean overwrite(long offset, FlatKey key, ByteBuffer value) {
        MemorySegment chunk = chunkAt(offset);
        long at = offset & (chunkBytes - 1);
        if (offset < aging || isVoid(offset, key) || valueLength(chunk, at, key) != value.limit()) {
            return false;
        }
        int edition = chunk.get(JAVA_INT, at + EDITION_AT);
        EDITIONS.setOpaque(chunk, at + EDITION_AT, edition + 1);
        VarHandle.storeStoreFence();
        putValue(chunk, at, key, value);
        EDITIONS.setRelease(chunk, at + EDITION_AT, edition + 2);
        return true;
    }

    public void clear(Range range) {
        changing.lock();
        try {
            makeVoid(range);
        } finally {
            changing.unlock();
        }
    }

    private void makeVoid(Range range) {
        for (int i = 0; i < TICKETS; i++) {
            tickets.incrementAndGet(i);
        }
        if (cleared.size() == MAX_CLEARED) {
            raiseTail(head);
        } else {
            cleared = Stream.concat(cleared.stream(), Stream.of(new Cleared(range, head)))
                    .toList();
        }
    }

    /** A {@link LookAhead.Table}, for the keys' slots. */
    public long touch(FlatKey[] keys, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots.get(JAVA_BYTE, setOf(keys[i]));
        }
        return sum;
    }

    /** The same for the entries that will be written over, once the slots are there. For the writer alone. */
    public long touchEntries(FlatKey[] keys, int count) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            long slot = slotAt(slotOf(keys[i]));
            if (isHeld(slot, keys[i])) {
                ahead[found++] = offsetOf(slot);
            }
        }
        long sum = 0;
        for (int i = 0; i < found; i++) {
            MemorySegment chunk = chunkAt(ahead[i]);
            long at = ahead[i] & (chunkBytes - 1);
            sum += chunk.get(JAVA_BYTE, at) + chunk.get(JAVA_BYTE, Math.min(at + SET_BYTES, chunkBytes - 1));
        }
        return sum;
    }

    private boolean isEarned(long slot, FlatKey key) {
        return (slot & EARNED) != 0 && isHeld(slot, key);
    }

    private boolean isHeld(long slot, FlatKey key) {
        return hasTag(slot, key) && offsetOf(slot) >= tail;
    }

    private void put(long slot, FlatKey key, ByteBuffer value, long earned) {
        int bytes = Math.ceilDiv(HEADER_BYTES + key.bytes.length + value.limit(), UNIT) * UNIT;
        if (head == UNIT || bytes > (-head & (chunkBytes - 1))) {
            startChunk();
        }
        MemorySegment chunk = chunkAt(head);
        long at = head & (chunkBytes - 1);
        chunk.set(JAVA_SHORT_UNALIGNED, at, (short) key.bytes.length);
        chunk.set(JAVA_SHORT_UNALIGNED, at + Short.BYTES, (short) value.limit());
        chunk.set(JAVA_INT, at + EDITION_AT, 0);
        MemorySegment.copy(key.bytes, 0, chunk, JAVA_BYTE, at + HEADER_BYTES, key.bytes.length);
        putValue(chunk, at, key, value);
        SLOTS.setRelease(slots, slot, (key.hash & TAG) | earned | head / UNIT);
        head += bytes;
    }

    private static void putValue(MemorySegment chunk, long at, FlatKey key, ByteBuffer value) {
        long valueAt = at + HEADER_BYTES + key.bytes.length;
        MemorySegment.copy(value.array(), value.arrayOffset(), chunk, JAVA_BYTE, valueAt, value.limit());
    }

    private void startChunk() {
        long number = head == UNIT ? 0 : Math.ceilDiv(head, chunkBytes);
        head = Math.max(head, number * chunkBytes);
        if (number < chunks.length) {
            chunks[(int) number] = arena.allocate(chunkBytes, UNIT);
        }
        long gone = (number + 1 - chunks.length) * chunkBytes;
        aging = gone + (long) (chunks.length / 4) * chunkBytes;
        raiseTail(gone);
        VarHandle.storeStoreFence();
    }

    private void raiseTail(long offset) {
        tail = Math.max(tail, offset);
        cleared = cleared.stream().filter(clear -> clear.offset > tail).toList();
    }

    /** The slot with the key's tag, or else the one of its set that is worth least: gone, on trial, or oldest. */
    private long slotOf(FlatKey key) {
        long first = setOf(key);
        long gone = tail;
        long least = first;
        long leastWorth = Long.MAX_VALUE;
        for (int way = 0; way < SET_BYTES; way += Long.BYTES) {
            long slot = slotAt(first + way);
            if (hasTag(slot, key)) {
                return first + way;
            }
            long worth = offsetOf(slot) < gone ? 0 : slot & ~TAG;
            least = worth < leastWorth ? first + way : least;
            leastWorth = Math.min(worth, leastWorth);
        }
        return least;
    }

    private long slotAt(long at) {
        return (long) SLOTS.getAcquire(slots, at);
    }

    private long setOf(FlatKey key) {
        return ((Integer.toUnsignedLong((int) key.hash) * (slots.byteSize() / SET_BYTES)) >>> 32) * SET_BYTES;
    }

    private static int ticketOf(FlatKey key) {
        return (int) key.hash & (TICKETS - 1);
    }

    private static boolean hasTag(long slot, FlatKey key) {
        return ((slot ^ key.hash) & TAG) == 0;
    }

    private static long offsetOf(long slot) {
        return (slot & (EARNED - 1)) * UNIT;
    }

    private MemorySegment chunkAt(long offset) {
        return chunks[(int) ((offset >>> Integer.numberOfTrailingZeros(chunkBytes)) % chunks.length)];
    }

    @Override
    public void close() {
        arena.close();
    }
}
