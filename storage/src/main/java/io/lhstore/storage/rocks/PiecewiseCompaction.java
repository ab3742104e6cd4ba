package io.lhstore.storage.rocks;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Compacts in steps that fit the free space. RocksDB asks for the same compaction again and again when it does not fit,
 * as after another program has taken the room. Level 0 would fill until writes stop, and no deletion would free a byte.
 */
final class PiecewiseCompaction {
    /** A step's output is cut so finely that a piece fits together with what it overlaps in the next level. */
    private static final int PIECES = 16;

    private static final long MIN_PIECE_BYTES = 32 << 10;

    /** The first table is an upper one. Out of level 0, RocksDB adds those of the next level that have to go with them. */
    private record Step(List<SstFileMetaData> tables, int level, long pieceBytes) {
        long bytes() {
            return tables.stream().mapToLong(SstFileMetaData::size).sum();
        }
    }

    private final RocksDB rocks;
    private final ManifestCopy manifestCopy;
    private final ColumnFamilyHandle family;
    private final long room;
    private final int stampBytes;
    private final List<LevelMetaData> levels;

    PiecewiseCompaction(RocksDB rocks, ManifestCopy manifestCopy, ColumnFamilyHandle family, long room) {
        this.rocks = rocks;
        this.manifestCopy = manifestCopy;
        this.family = family;
        this.room = room;
        // Only the keys of the versions, which are the default family, end in a stamp.
        stampBytes = family.getID() == 0 ? Long.BYTES : 0;
        levels = rocks.getColumnFamilyMetaData(family).levels();
    }

    /** Returns false if there was no step to take. */
    boolean step() throws RocksDBException {
        List<LevelMetaData> sorted = levels.stream()
                .filter(level -> level.level() > 0 && !level.files().isEmpty())
                .toList();
        Step step = outOfLevel0(sorted.isEmpty() ? levels.getLast() : sorted.getFirst());
        for (int i = 1; step == null && i < sorted.size(); i++) {
            step = down(sorted.get(i - 1), sorted.get(i));
        }
        if (step == null) {
            return false;
        }
        List<String> names = step.tables.stream().map(SstFileMetaData::fileName).toList();
        manifestCopy.compactFiles(rocks, family, names, step.level, step.pieceBytes);
        return true;
    }

    long largestTableBytes() {
        return levels.stream()
                .flatMap(level -> level.files().stream())
                .mapToLong(SstFileMetaData::size)
                .max()
                .orElse(0);
    }

    /** Each of its tables has all keys, so the oldest go into the whole next level, or into an empty one above that. */
    private @Nullable Step outOfLevel0(LevelMetaData next) {
        List<SstFileMetaData> oldestFirst = levels.getFirst().files().reversed();
        if (oldestFirst.isEmpty()) {
            return null;
        }
        boolean joins = next.size() + oldestFirst.getFirst().size() <= room;
        int level = joins ? next.level() : next.level() - 1;
        long left = joins ? room - next.size() : room;
        int count = 0;
        for (; count < oldestFirst.size() && oldestFirst.get(count).size() <= left; count++) {
            left -= oldestFirst.get(count).size();
        }
        return count == 0 || level == 0 ? null : new Step(oldestFirst.subList(0, count), level, piece(room));
    }

    /** The smallest merge of a table into the lower level. If even that is too large, one of its tables is cut up. */
    private @Nullable Step down(LevelMetaData upper, LevelMetaData lower) {
        Step merge = upper.files().stream()
                .map(table -> withOverlap(withOverlap(List.of(table), upper), lower))
                .map(tables -> new Step(tables, lower.level(), 2 * piece(room)))
                .min(Comparator.comparingLong(Step::bytes))
                .orElseThrow();
        if (merge.bytes() <= room) {
            return merge;
        }
        SstFileMetaData largest = merge.tables.stream()
                .max(Comparator.comparingLong(SstFileMetaData::size))
                .orElseThrow();
        SstFileMetaData cut = largest.size() > room / 4 ? largest : merge.tables.getFirst();
        LevelMetaData level = upper.files().contains(cut) ? upper : lower;
        Step step = new Step(withOverlap(List.of(cut), level), level.level(), piece(cut.size()));
        return step.bytes() <= room && cut.size() > 2 * MIN_PIECE_BYTES && cut.numEntries() > PIECES ? step : null;
    }

    private static long piece(long bytes) {
        return Math.max(MIN_PIECE_BYTES, bytes / PIECES);
    }

    /** Adds the level's tables that RocksDB would take along. The versions of one key may lie in a chain of them. */
    private List<SstFileMetaData> withOverlap(List<SstFileMetaData> tables, LevelMetaData level) {
        Set<SstFileMetaData> all = new LinkedHashSet<>(tables);
        List<SstFileMetaData> overlap;
        do {
            byte[] first = all.stream()
                    .map(SstFileMetaData::smallestKey)
                    .min(this::compare)
                    .orElseThrow();
            byte[] last = all.stream()
                    .map(SstFileMetaData::largestKey)
                    .max(this::compare)
                    .orElseThrow();
            overlap = level.files().stream()
                    .filter(other -> compare(other.smallestKey(), last) <= 0 && compare(first, other.largestKey()) <= 0)
                    .toList();
        } while (all.addAll(overlap));
        return List.copyOf(all);
    }

    private int compare(byte[] key, byte[] other) {
        return Arrays.compareUnsigned(key, 0, key.length - stampBytes, other, 0, other.length - stampBytes);
    }
}
