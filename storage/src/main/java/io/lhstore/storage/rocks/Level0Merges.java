package io.lhstore.storage.rocks;

import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Merges the newest small tables of the versions within level 0. RocksDB rewrites all of the next level once level 0 has
 * so many tables, however little they hold, and under a moderate load checkpoints flush the stage long before it is full.
 */
final class Level0Merges {
    private static final int TABLES = 12;

    private final RocksDB rocks;
    private final ManifestCopy manifestCopy;
    private long reviewed = -1;

    Level0Merges(RocksDB rocks, ManifestCopy manifestCopy) {
        this.rocks = rocks;
        this.manifestCopy = manifestCopy;
    }

    /** For one thread, which does the work. The result is no larger than {@code mostBytes}. */
    void review(long mostBytes) throws RocksDBException {
        // Listing the tables holds up RocksDB, so it is done only once they have changed.
        long changes = rocks.getLongProperty("rocksdb.current-super-version-number");
        if (changes == reviewed || mostBytes == 0) {
            return;
        }
        reviewed = changes;
        List<String> newestFirst = rocks.getColumnFamilyMetaData().levels().getFirst().files().stream()
                .takeWhile(table -> table.size() <= mostBytes / TABLES && !table.beingCompacted())
                .map(table -> Path.of(table.fileName()).getFileName().toString())
                .toList();
        if (newestFirst.size() >= TABLES) {
            List<String> oldest = newestFirst.reversed().subList(0, TABLES);
            manifestCopy.compactFiles(rocks, rocks.getDefaultColumnFamily(), oldest, 0, Long.MAX_VALUE);
        }
    }
}
