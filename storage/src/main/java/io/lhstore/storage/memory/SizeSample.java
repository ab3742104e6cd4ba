package io.lhstore.storage.memory;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the live bytes of ranges from a sample of the keys. A key of at least one <em>unit</em> of bytes is always
 * in it, and a smaller one is with a chance in proportion to its size, and then stands for a whole unit. The key's hash
 * decides, so an overwrite needs no read and a repeated write changes nothing. The unit grows with the data, which
 * keeps about a thousand entries or more for the average range: a standard error of 3% at most, unless
 * memory is too short for so many.
 */
public final class SizeSample {

    private static final int MIN_ENTRIES = 1 << 17;
    private static final int ENTRIES_PER_RANGE = 1 << 11;
    private static final int MAX_ENTRIES = 1 << 21;
    private static final int UNIT_BITS = 6;

    /** With its copies while it is saved, an entry takes up to 56 bytes of a heap that is at least as large as that memory. */
    private static final int MEMORY_PER_ENTRY = 512;

    /** A large value's key and address take about this share of its bytes in the tables, at most. */
    private static final int POINTER_SHARE = 16;

    private static final class Entries extends Long2IntOpenHashMap {
        private static final long serialVersionUID = 1;

        long touch(FlatKey[] keys, int count) {
            long sum = 0;
            for (int i = 0; i < count; i++) {
                int place = (int) HashCommon.mix(idOf(keys[i])) & mask;
                sum += key[place] + value[place];
            }
            return sum;
        }
    }

    /** From the high half of a position over half of the key's hash, to the size over the logarithm of its unit. */
    private final Entries entries = new Entries();

    private final int mostEntries;
    private int capacity = MIN_ENTRIES;
    private int logUnit;
    private long total;
    private long large;

    private long removedLarge;
    private long everRemovedLarge;
    private long deletedTable;
    private boolean changed;

    /** The ranges last asked for cut the positions into pieces, whose bytes are kept up to date. */
    private List<Range> asked = List.of();

    private long[] pieceStarts = {0};
    private long[] pieceBytes = {0};

    /** @param memoryBytes of the rows */
    public SizeSample(ByteBuffer saved, ByteBuffer savedDeleted, long memoryBytes) {
        mostEntries = Math.clamp(memoryBytes / MEMORY_PER_ENTRY, MIN_ENTRIES, MAX_ENTRIES);
        deletedTable = savedDeleted.hasRemaining() ? savedDeleted.getLong() : 0;
        if (saved.hasRemaining()) {
            capacity = saved.getInt();
            logUnit = saved.getInt();
            removedLarge = saved.getLong();
            entries.ensureCapacity(saved.remaining() / (Long.BYTES + Integer.BYTES));
        }
        while (saved.hasRemaining()) {
            set(saved.getLong(), saved.getInt());
        }
        changed = false;
    }

    /** The key now takes so many bytes, or 0 if it was deleted. */
    public synchronized void record(FlatKey key, int bytes) {
        long id = idOf(key);
        int old = set(id, entry(id, bytes));
        countRemoved(bytes < Stored.LARGE_BYTES ? largeWeight(old) : 0);
        deletedTable += bytes == 0 ? tableBytes(weight(old), largeWeight(old)) : 0;
        if (total >> logUnit > capacity || entries.size() > mostEntries) {
            logUnit++;
            thin();
        } else if (logUnit > 0 && total >> logUnit < capacity / 4 && entries.size() < mostEntries / 4) {
            logUnit--;
        }
    }

    /** A {@link LookAhead.Table}, for the thread that records. */
    public long touch(FlatKey[] keys, int count) {
        return entries.touch(keys, count);
    }

    private static long idOf(FlatKey key) {
        return (key.position & -1L << 32) | key.hash >>> 32;
    }

    /** Returns whether the range held anything. */
    public synchronized boolean clear(Range range) {
        long totalBefore = total;
        long largeBefore = large;
        LongArrayList inRange = new LongArrayList();
        entries.keySet().forEach((long id) -> {
            if (range.contains(id)) {
                inRange.add(id);
            }
        });
        inRange.forEach((long id) -> set(id, 0));
        countRemoved(largeBefore - large);
        return total < totalBefore;
    }

    private void countRemoved(long largeBytes) {
        removedLarge += largeBytes;
        everRemovedLarge += largeBytes;
    }

    public synchronized long total() {
        return total;
    }

    /** The live bytes in the value log, with a margin of several standard errors. */
    public synchronized long largeBytesAtMost() {
        double unit = 1L << logUnit;
        return large + (long) (4 * Math.sqrt(large * unit) + 16 * unit);
    }

    /** A copy, so that the writer need not wait while it is put in order. */
    public LargeSizes largeSizes() {
        LongArrayList sampled = new LongArrayList();
        synchronized (this) {
            Long2IntMaps.fastForEach(entries, e -> {
                if (largeWeight(e.getIntValue()) > 0) {
                    sampled.add((e.getLongKey() & -1L << 32) | largeWeight(e.getIntValue()));
                }
            });
        }
        return new LargeSizes(sampled.toLongArray());
    }

    /** The bytes of large values that were deleted or cleared since the opening. */
    public synchronized long everRemovedLargeBytes() {
        return everRemovedLarge;
    }

    /** The bytes of large values that were deleted or cleared, and whose space is still to be given back. */
    public synchronized long removedLargeBytes() {
        return removedLarge;
    }

    /** Takes so many off, if that is more than none. */
    public synchronized void forgetRemovedLargeBytes(long bytes) {
        long forgotten = Math.clamp(bytes, 0, removedLarge);
        removedLarge -= forgotten;
        changed |= forgotten > 0;
    }

    /** The live bytes that RocksDB holds, before compression. */
    public synchronized long tableBytes() {
        return tableBytes(total, large);
    }

    /** How much of {@link #tableBytes} has been deleted, and may still be in the tables. */
    public synchronized long deletedTableBytes() {
        return deletedTable;
    }

    /** A compaction has removed so many of those. */
    public synchronized void forgetDeletedTableBytes(long bytes) {
        deletedTable -= bytes;
    }

    private static long tableBytes(long all, long large) {
        return all - large + large / POINTER_SHARE;
    }

    public synchronized long[] sizes(List<Range> ranges) {
        if (!ranges.isEmpty() && !ranges.equals(asked)) {
            cutAt(ranges);
        }
        long[] sizes = new long[ranges.size()];
        for (int i = 0; i < sizes.length; i++) {
            Range range = ranges.get(i);
            for (int piece = pieceOf(range.first()), last = pieceOf(range.last()); piece <= last; piece++) {
                sizes[i] += pieceBytes[piece];
            }
        }
        return sizes;
    }

    public synchronized byte[] saveDeleted() {
        return ByteBuffer.allocate(Long.BYTES).putLong(deletedTable).array();
    }

    /** Null if nothing changed since the last call. */
    public synchronized byte @Nullable [] save() {
        if (!changed) {
            return null;
        }
        changed = false;
        ByteBuffer out =
                ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + entries.size() * (Long.BYTES + Integer.BYTES));
        out.putInt(capacity).putInt(logUnit).putLong(removedLarge);
        Long2IntMaps.fastForEach(entries, e -> out.putLong(e.getLongKey()).putInt(e.getIntValue()));
        return out.array();
    }

    /** 0 if the key is left out. */
    private int entry(long id, int bytes) {
        long draw = HashCommon.murmurHash3(id) >>> 1 >>> (63 - logUnit);
        return draw < bytes ? bytes << UNIT_BITS | logUnit : 0;
    }

    private static int logUnitOf(int entry) {
        return entry & ((1 << UNIT_BITS) - 1);
    }

    private static long weight(int entry) {
        return entry == 0 ? 0 : Math.max(entry >>> UNIT_BITS, 1L << logUnitOf(entry));
    }

    private static long largeWeight(int entry) {
        return entry >>> UNIT_BITS >= Stored.LARGE_BYTES ? weight(entry) : 0;
    }

    /** Returns the entry that it replaces. */
    private int set(long id, int entry) {
        int old = entry == 0 ? entries.remove(id) : entries.put(id, entry);
        if (old != entry) {
            changed = true;
            total += weight(entry) - weight(old);
            large += largeWeight(entry) - largeWeight(old);
            pieceBytes[pieceOf(id)] += weight(entry) - weight(old);
        }
        return old;
    }

    private void thin() {
        for (long id : entries.keySet().toLongArray()) {
            int old = entries.get(id);
            if (logUnitOf(old) < logUnit) {
                set(id, entry(id, old >>> UNIT_BITS));
            }
        }
    }

    private void cutAt(List<Range> ranges) {
        asked = List.copyOf(ranges);
        capacity = Math.clamp((long) ranges.size() * ENTRIES_PER_RANGE, MIN_ENTRIES, MAX_ENTRIES);
        pieceStarts = LongStream.concat(
                        LongStream.of(0),
                        ranges.stream().flatMapToLong(range -> LongStream.of(range.first(), range.last() + 1)))
                .map(position -> position >>> 32)
                .sorted()
                .distinct()
                .toArray();
        pieceBytes = new long[pieceStarts.length];
        for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(entries)) {
            pieceBytes[pieceOf(entry.getLongKey())] += weight(entry.getIntValue());
        }
    }

    private int pieceOf(long position) {
        int found = Arrays.binarySearch(pieceStarts, position >>> 32);
        return found >= 0 ? found : -found - 2;
    }
}
