package io.lhstore.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest version, or the absence of one, for keys that were lately read or given a large value. A lookup in RocksDB
 * misses the processor's cache some thirty times even when all is in memory, and one here does twice.
 *
 * <p>Entries are appended to a ring, which writes over the oldest. A lookup takes no lock: it checks afterwards that
 * the ring has not come round to what it read.
 */
final class NewestCache implements AutoCloseable {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int BYTES_PER_SLOT = 128;
    private static final int WAYS = 4;
    private static final int TICKETS = 1 << 12;

    /** An entry is the key's length, the value's length, the key and the value, padded to a multiple of the unit. */
    private static final int HEADER_BYTES = 2 * Short.BYTES;

    private static final int UNIT = 16;

    /** A slot is a tag from the key's hash over the entry's offset in units, counted from the ring's first lap. */
    private static final long TAG = -1L << 48;

    private final Arena arena = Arena.ofShared();

    /** Allocated as the ring first reaches them, so that an idle node takes no memory. */
    private final MemorySegment[] chunks;

    /** A key has a set of slots, and no two slots of a set have the same tag. */
    private final AtomicLongArray slots;

    /** By a key's hash, a count of writes, from which a reader learns that what it looked up may be out of date. */
    private final AtomicIntegerArray tickets = new AtomicIntegerArray(TICKETS);

    private long head = UNIT;

    /** Entries below this offset are gone. */
    private volatile long tail = UNIT;

    NewestCache(long bytes) {
        chunks = new MemorySegment[Math.max(2, (int) (bytes / CHUNK_BYTES))];
        slots = new AtomicLongArray(chunks.length * (CHUNK_BYTES / BYTES_PER_SLOT));
    }

    /** Empty if the key has no version, and null if that is not known. */
    byte @Nullable [] get(FlatKey key) {
        long slot = slots.get(slotOf(key));
        long offset = offsetOf(slot);
        if (!hasTag(slot, key) || offset < tail) {
            return null;
        }
        MemorySegment chunk = chunkAt(offset);
        long at = offset % CHUNK_BYTES;
        long valueAt = at + HEADER_BYTES + key.bytes.length;
        int length = Short.toUnsignedInt(chunk.get(JAVA_SHORT_UNALIGNED, at + Short.BYTES));
        if (chunk.get(JAVA_SHORT_UNALIGNED, at) != key.bytes.length
                || valueAt + length > CHUNK_BYTES
                || !key.isAt(chunk, at + HEADER_BYTES, valueAt)) {
            return null;
        }
        byte[] value = new byte[length];
        MemorySegment.copy(chunk, JAVA_BYTE, valueAt, value, 0, length);
        VarHandle.acquireFence();
        return offset < tail ? null : value;
    }

    /** To be taken before the lookup whose result goes to {@link #fill}. */
    int ticket(FlatKey key) {
        return tickets.get(ticketOf(key));
    }

    synchronized void fill(FlatKey key, int ticket, byte[] value) {
        if (ticket(key) == ticket) {
            put(slotOf(key), key, value, 0, value.length);
        }
    }

    /** To be called for each write, once a lookup would find it. Most keys that are written are not read soon. */
    synchronized void written(FlatKey key, ByteBuffer value, boolean evenIfAbsent) {
        tickets.setRelease(ticketOf(key), ticket(key) + 1);
        int slot = slotOf(key);
        if (evenIfAbsent || (hasTag(slots.get(slot), key) && offsetOf(slots.get(slot)) >= tail)) {
            put(slot, key, value.array(), value.arrayOffset(), value.limit());
        }
    }

    synchronized void clear() {
        for (int i = 0; i < TICKETS; i++) {
            tickets.incrementAndGet(i);
        }
        tail = head;
    }

    /** Brings the key's slots into the processor's cache. The result means nothing. */
    long touch(FlatKey key) {
        return slots.getPlain(setOf(key));
    }

    private void put(int slot, FlatKey key, byte[] value, int from, int length) {
        int bytes = Math.ceilDiv(HEADER_BYTES + key.bytes.length + length, UNIT) * UNIT;
        if (head % CHUNK_BYTES + bytes > CHUNK_BYTES) {
            head = Math.ceilDiv(head, CHUNK_BYTES) * CHUNK_BYTES;
        }
        long lap = head / CHUNK_BYTES - chunks.length;
        if (lap < 0 && chunkAt(head) == null) {
            chunks[(int) (head / CHUNK_BYTES)] = arena.allocate(CHUNK_BYTES);
        } else if ((lap + 1) * CHUNK_BYTES > tail) {
            tail = (lap + 1) * CHUNK_BYTES;
            VarHandle.storeStoreFence();
        }
        MemorySegment chunk = chunkAt(head);
        long at = head % CHUNK_BYTES;
        chunk.set(JAVA_SHORT_UNALIGNED, at, (short) key.bytes.length);
        chunk.set(JAVA_SHORT_UNALIGNED, at + Short.BYTES, (short) length);
        MemorySegment.copy(key.bytes, 0, chunk, JAVA_BYTE, at + HEADER_BYTES, key.bytes.length);
        MemorySegment.copy(value, from, chunk, JAVA_BYTE, at + HEADER_BYTES + key.bytes.length, length);
        slots.setRelease(slot, (key.hash & TAG) | head / UNIT);
        head += bytes;
    }

    /** The slot with the key's tag, or else the oldest of its set. */
    private int slotOf(FlatKey key) {
        int first = setOf(key);
        int oldest = first;
        for (int slot = first; slot < first + WAYS; slot++) {
            if (hasTag(slots.get(slot), key)) {
                return slot;
            }
            oldest = offsetOf(slots.get(slot)) < offsetOf(slots.get(oldest)) ? slot : oldest;
        }
        return oldest;
    }

    private int setOf(FlatKey key) {
        return (int) ((Integer.toUnsignedLong((int) key.hash) * (slots.length() / WAYS)) >>> 32) * WAYS;
    }

    private static int ticketOf(FlatKey key) {
        return (int) key.hash & (TICKETS - 1);
    }

    private static boolean hasTag(long slot, FlatKey key) {
        return ((slot ^ key.hash) & TAG) == 0;
    }

    private static long offsetOf(long slot) {
        return (slot & ~TAG) * UNIT;
    }

    private MemorySegment chunkAt(long offset) {
        return chunks[(int) (offset / CHUNK_BYTES % chunks.length)];
    }

    @Override
    public void close() {
        arena.close();
    }
}
