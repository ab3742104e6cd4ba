package io.lhstore.storage.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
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

    /** The first table is the upper one. RocksDB would add any others that have to go with it. */
    private record Step(List<SstFileMetaData> tables, int level, long pieceBytes) {
        long bytes() {
            return tables.stream().mapToLong(SstFileMetaData::size).sum();
        }
    }

    private final RocksDB rocks;
    private final ColumnFamilyHandle family;
    private final long room;
    private final List<LevelMetaData> levels;

    PiecewiseCompaction(RocksDB rocks, ColumnFamilyHandle family, long room) {
        this.rocks = rocks;
        this.family = family;
        this.room = room;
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
        try (CompactionOptions options = new CompactionOptions()) {
            options.setCompression(CompressionType.LZ4_COMPRESSION).setOutputFileSizeLimit(step.pieceBytes);
            List<String> names =
                    step.tables.stream().map(SstFileMetaData::fileName).toList();
            rocks.compactFiles(options, family, names, step.level, 0, null);
        }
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
                .map(table -> new Step(withOverlap(table, lower), lower.level(), 2 * piece(room)))
                .min(Comparator.comparingLong(Step::bytes))
                .orElseThrow();
        if (merge.bytes() <= room) {
            return merge;
        }
        SstFileMetaData largest = merge.tables.stream()
                .max(Comparator.comparingLong(SstFileMetaData::size))
                .orElseThrow();
        SstFileMetaData cut = largest.size() > room / 4 ? largest : merge.tables.getFirst();
        boolean canBeCut = cut.size() <= room && cut.size() > 2 * MIN_PIECE_BYTES && cut.numEntries() > PIECES;
        int level = cut.equals(merge.tables.getFirst()) ? upper.level() : lower.level();
        return canBeCut ? new Step(List.of(cut), level, piece(cut.size())) : null;
    }

    private static long piece(long bytes) {
        return Math.max(MIN_PIECE_BYTES, bytes / PIECES);
    }

    private static List<SstFileMetaData> withOverlap(SstFileMetaData table, LevelMetaData lower) {
        List<SstFileMetaData> tables = new ArrayList<>(List.of(table));
        for (SstFileMetaData other : lower.files()) {
            if (Arrays.compareUnsigned(other.smallestKey(), table.largestKey()) <= 0
                    && Arrays.compareUnsigned(table.smallestKey(), other.largestKey()) <= 0) {
                tables.add(other);
            }
        }
        return tables;
    }
}
