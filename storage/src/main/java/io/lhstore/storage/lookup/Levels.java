package io.lhstore.storage.lookup;

import io.lhstore.storage.lookup.IndexedTable.Place;
import io.lhstore.storage.record.FlatKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of versions at one moment. They go on giving right answers after a compaction has replaced them. */
final class Levels {
    /** @param indexed null if only RocksDB can read it */
    record Table(
            int level,
            Bound first,
            Bound last,
            @Nullable IndexedTable indexed,
            @Nullable TableFilter filter) {}

    /** A table's first or last key. */
    static final class Bound {
        private final byte[] key;
        private final long position;

        Bound(byte[] stamped) {
            key = Arrays.copyOf(stamped, stamped.length - Long.BYTES);
            position = ByteBuffer.wrap(Arrays.copyOf(key, Long.BYTES)).getLong();
        }

        int compare(FlatKey other) {
            return position == other.position
                    ? Arrays.compareUnsigned(key, other.bytes)
                    : Long.compareUnsigned(position, other.position);
        }
    }

    private final List<List<Table>> runs;

    /** @param runs the newest first. Each has tables in the order of their keys: a level, or one table of level 0. */
    Levels(List<List<Table>> runs) {
        this.runs = runs;
    }

    Places locate(FlatKey key) {
        long hash = RocksFunctions.filterHash(key.bytes);
        List<Place> places = new ArrayList<>(2);
        int likely = 0;
        boolean isLikely = true;
        for (List<Table> run : runs) {
            for (int i = firstReaching(run, key); i < run.size(); i++) {
                Table table = run.get(i);
                if (table.first.compare(key) > 0) {
                    break;
                } else if (table.indexed == null || table.indexed.clears(key)) {
                    return new Places(this, places, likely, false);
                } else if (table.filter == null || table.filter.mayHave(key, hash)) {
                    table.indexed.locate(key, places);
                    likely = isLikely ? places.size() : likely;
                    // Level 0 has so many filters that one of them often errs.
                    isLikely &= table.level == 0;
                }
            }
        }
        return new Places(this, places, likely, true);
    }

    private static int firstReaching(List<Table> run, FlatKey key) {
        int low = 0;
        for (int high = run.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (run.get(middle).last.compare(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
