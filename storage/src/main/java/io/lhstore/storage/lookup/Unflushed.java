package io.lhstore.storage.lookup;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;

/** The keys that RocksDB may have newer versions of than the known {@link Levels}: in memtables, or in tables since. */
public final class Unflushed {
    /** What a batch writes. */
    public interface Keys {
        Keys NONE = new Keys() {
            @Override
            public int count() {
                return 0;
            }

            @Override
            public void forEachHash(IntConsumer action) {}
        };

        /** At least as many as there are. */
        int count();

        /** Gives the high half of each key's {@link FlatKey#hash}. */
        void forEachHash(IntConsumer action);
    }

    /** It then names one key in 400 wrongly. */
    private static final int KEYS_PER_WORD = 3;

    /** A Bloom filter of some batches in a row. */
    private static final class Batches {
        final long[] words;
        final CopyOnWriteArrayList<Range> ranges = new CopyOnWriteArrayList<>();
        int keys;

        /** RocksDB's sequence number before the last of them. */
        long after;

        Batches(int capacity) {
            words = new long[Math.ceilDiv(capacity, KEYS_PER_WORD)];
        }

        void add(int hash) {
            words[wordOf(hash)] |= bitsOf(hash);
        }

        boolean mayHave(FlatKey key) {
            for (Range range : ranges) {
                if (range.contains(key.position)) {
                    return true;
                }
            }
            int hash = (int) (key.hash >>> Integer.SIZE);
            return (words[wordOf(hash)] & bitsOf(hash)) == bitsOf(hash);
        }

        private int wordOf(int hash) {
            return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
        }

        /** A shift uses only the low six bits of its distance. */
        private static long bitsOf(int hash) {
            int mixed = HashCommon.murmurHash3(hash);
            return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
        }
    }

    private final int capacity;
    private final List<Batches> all = new CopyOnWriteArrayList<>();

    /** @param capacity the most keys in a batch */
    Unflushed(int capacity) {
        this.capacity = capacity;
    }

    /**
     * To be called before the batch is written. Until then readers find its keys in a stage, whose lock shows them these.
     *
     * @param sequence RocksDB's latest
     */
    synchronized void add(long sequence, Keys keys, List<Range> ranges) {
        if (all.isEmpty() || all.getLast().keys + keys.count() > capacity) {
            all.add(new Batches(capacity));
        }
        Batches last = all.getLast();
        last.after = sequence;
        last.keys += keys.count();
        last.ranges.addAllAbsent(ranges);
        keys.forEachHash(last::add);
    }

    boolean mayHave(FlatKey key) {
        for (Batches batches : all) {
            if (batches.mayHave(key)) {
                return true;
            }
        }
        return false;
    }

    /** The known levels have the write with this sequence number. So they have all of its batch, and the earlier ones. */
    synchronized void forgetThrough(long sequence) {
        all.removeIf(batches -> batches.after < sequence);
    }
}
