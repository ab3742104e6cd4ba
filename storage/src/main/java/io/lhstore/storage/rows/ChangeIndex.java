package io.lhstore.storage.rows;

import io.lhstore.protocol.Range;
import io.lhstore.storage.rocks.Database;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * Which rows were written when. Rows are hashed and compactions mix old versions with new, so nothing else tells where
 * the changes are. It only narrows a search: it may name a row that has not changed, and what it can't vouch for is
 * found by a pass over all keys.
 *
 * <p>An entry is one long: a row's <em>slot</em>, which is the start of its position, and the time of its last write in a drain. Each drain adds a list
 * of them for each <em>chunk</em> of slots, in its own batch. The lists are kept by <em>epoch</em> and then by chunk,
 * and an epoch lasts until it has half as many entries as a stage has room for, or until its start is forgotten. So a search takes one seek for each epoch, however
 * small the drains were. See journal/changes.md.
 */
public final class ChangeIndex {
    /** The slots that may have changed, in order, up to a position where the search stopped. */
    record Found(LongArrayList slots, long last) {}

    /** Its first time is the newest of its first drain. */
    private record Epoch(long number, long entries, long firstTime, long newestTime) {}

    /** Every version that committed at {@code from} or later has an entry in these epochs, of which there is one at least. */
    private record Coverage(long from, List<Epoch> epochs) {}

    /** A position shifted by this is its slot. Even 200 TB of small rows have about one row to a slot. */
    static final int SLOT_SHIFT = 26;

    private static final int CHUNK_SHIFT = 52;

    /** A commit shifted by this is its time, in steps of 16 ms. */
    private static final int TIME_SHIFT = 24;

    private static final int TIME_BITS = Long.SIZE - (CHUNK_SHIFT - SLOT_SHIFT);
    private static final long TIME_MASK = (1L << TIME_BITS) - 1;

    /** With more changes than these hold, a pass over all keys costs about as much as finding them one by one. */
    private static final int EPOCHS = 48;

    /** A removal has RocksDB rewrite what is left, so it waits until one epoch in so many can go. */
    private static final int EPOCHS_PER_REMOVED = 3;

    /** The index is in the state's family, under the keys that start so. */
    private static final byte[] COVERAGE_KEY = {0};

    private static final int KEY_BYTES = 1 + 3 * Long.BYTES;
    private static final int CHUNK_AT = 1 + Long.BYTES;

    private final Database database;
    private final int epochEntries;
    private volatile Coverage coverage;
    private volatile long floor;

    /** @param stamp no stored version committed after it */
    ChangeIndex(Database database, long stamp, int epochEntries) throws RocksDBException {
        this.database = database;
        this.epochEntries = epochEntries;
        ByteBuffer saved = ByteBuffer.wrap(
                Objects.requireNonNullElse(database.rocks.get(database.state, COVERAGE_KEY), new byte[0]));
        long from = saved.hasRemaining() ? saved.getLong() : stamp + 1;
        List<Epoch> epochs = new ArrayList<>();
        while (saved.hasRemaining()) {
            epochs.add(new Epoch(saved.getLong(), saved.getLong(), saved.getLong(), saved.getLong()));
        }
        coverage = new Coverage(from, epochs.isEmpty() ? List.of(new Epoch(0, 0, 0, 0)) : epochs);
    }

    /** Nobody will ask for the changes from an earlier commit. */
    public void forgetBelow(long commit) {
        floor = Math.max(floor, commit);
    }

    /**
     * The slots in the range with a drained version from {@code since} on. It stops at the end of
     * a chunk once it has about {@code wanted}. Null if the index does not reach back that far.
     */
    @Nullable
    Found find(Range range, long since, int wanted) throws RocksDBException {
        try (Slice end = new Slice(key(Long.MAX_VALUE, 0, 0));
                ReadOptions options = new ReadOptions().setIterateUpperBound(end);
                RocksIterator lists = database.rocks.newIterator(database.state, options)) {
            // After the iterator was made, so that no epoch that this names has been removed from what that sees.
            Coverage covered = coverage;
            if (since < covered.from) {
                return null;
            }
            List<Epoch> epochs = covered.epochs.stream()
                    .filter(epoch -> epoch.newestTime >= since >>> TIME_SHIFT)
                    .toList();
            Search search = new Search(range, since >>> TIME_SHIFT);
            for (Epoch epoch : epochs) {
                search.read(lists, epoch, wanted / epochs.size());
            }
            return search.result();
        }
    }

    private static final class Search {
        private final long first;
        private final long earliest;
        private final LongArrayList slots = new LongArrayList();
        private long last;

        Search(Range range, long earliest) {
            first = range.first();
            last = range.last();
            this.earliest = earliest;
        }

        void read(RocksIterator lists, Epoch epoch, int wanted) throws RocksDBException {
            int enough = slots.size() + wanted;
            for (lists.seek(key(epoch.number, first >>> CHUNK_SHIFT, 0)); Database.hasEntry(lists); lists.next()) {
                ByteBuffer key = ByteBuffer.wrap(lists.key());
                long chunk = key.getLong(CHUNK_AT);
                if (key.getLong(1) != epoch.number || chunk > last >>> CHUNK_SHIFT) {
                    return;
                }
                for (ByteBuffer list = ByteBuffer.wrap(lists.value()); list.hasRemaining(); ) {
                    add(chunk, list.getLong());
                }
                if (slots.size() > enough && chunk < last >>> CHUNK_SHIFT) {
                    last = ((chunk + 1) << CHUNK_SHIFT) - 1;
                }
            }
        }

        private void add(long chunk, long entry) {
            long slot = (chunk << (CHUNK_SHIFT - SLOT_SHIFT)) | (entry >>> TIME_BITS);
            if ((entry & TIME_MASK) >= earliest && slot >= first >>> SLOT_SHIFT) {
                slots.add(slot);
            }
        }

        Found result() {
            slots.removeIf(slot -> slot > last >>> SLOT_SHIFT);
            Arrays.sort(slots.elements(), 0, slots.size());
            return new Found(slots, last);
        }
    }

    /** One drain's part, which goes into its batch. */
    final class Addition {
        private final WriteBatch batch;
        private final long from = Math.max(coverage.from, floor);
        private final List<Epoch> epochs = new ArrayList<>(coverage.epochs);
        private final Epoch epoch;
        private final LongArrayList list = new LongArrayList();
        private long chunk;
        private long entries;
        private long newestTime;

        Addition(WriteBatch batch) {
            this.batch = batch;
            Epoch current = epochs.getLast();
            boolean ends =
                    current.entries >= epochEntries || (current.entries > 0 && current.firstTime < from >>> TIME_SHIFT);
            epoch = ends ? new Epoch(current.number + 1, 0, 0, 0) : epochs.removeLast();
            entries = epoch.entries;
            newestTime = epoch.newestTime;
        }

        /** For each version, in the order of the keys. */
        void add(long position, long commit) throws RocksDBException {
            if (commit < from) {
                return;
            }
            if (position >>> CHUNK_SHIFT != chunk) {
                putList();
                chunk = position >>> CHUNK_SHIFT;
            }
            long entry = ((position >>> SLOT_SHIFT) << TIME_BITS) | (commit >>> TIME_SHIFT);
            boolean sameSlot = !list.isEmpty() && (list.topLong() ^ entry) >>> TIME_BITS == 0;
            list.add(sameSlot ? Math.max(list.popLong(), entry) : entry);
            newestTime = Math.max(newestTime, commit >>> TIME_SHIFT);
        }

        private void putList() throws RocksDBException {
            if (!list.isEmpty()) {
                ByteBuffer value = ByteBuffer.allocate(list.size() * Long.BYTES);
                value.asLongBuffer().put(list.elements(), 0, list.size());
                batch.put(database.state, key(epoch.number, chunk, entries), value.array());
                entries += list.size();
                list.clear();
            }
        }

        /** To be called before the batch is written. */
        void finish() throws RocksDBException {
            putList();
            long keptFrom = removeOldEpochs();
            epochs.add(new Epoch(epoch.number, entries, epoch.entries == 0 ? newestTime : epoch.firstTime, newestTime));
            ByteBuffer saved =
                    ByteBuffer.allocate((1 + 4 * epochs.size()) * Long.BYTES).putLong(keptFrom);
            epochs.forEach(kept -> saved.putLong(kept.number)
                    .putLong(kept.entries)
                    .putLong(kept.firstTime)
                    .putLong(kept.newestTime));
            batch.put(database.state, COVERAGE_KEY, saved.array());
            coverage = new Coverage(keptFrom, List.copyOf(epochs));
        }

        /** Returns the commit from which the rest are whole. */
        private long removeOldEpochs() throws RocksDBException {
            long obsolete = epochs.stream()
                    .takeWhile(old -> old.newestTime < from >>> TIME_SHIFT)
                    .count();
            List<Epoch> removed = epochs.subList(0, (int) Math.max(obsolete, epochs.size() - EPOCHS));
            if (removed.isEmpty() || removed.size() * EPOCHS_PER_REMOVED < epochs.size()) {
                return from;
            }
            batch.deleteRange(database.state, key(0, 0, 0), key(removed.getLast().number + 1, 0, 0));
            long after = removed.stream()
                    .mapToLong(old -> (old.newestTime + 1) << TIME_SHIFT)
                    .reduce(from, Math::max);
            removed.clear();
            return after;
        }
    }

    private static byte[] key(long epoch, long chunk, long list) {
        return ByteBuffer.allocate(KEY_BYTES)
                .put(COVERAGE_KEY)
                .putLong(epoch)
                .putLong(chunk)
                .putLong(list)
                .array();
    }
}
