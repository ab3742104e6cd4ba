package io.lhstore.storage.rocks;

import java.nio.file.Path;
import java.util.List;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Merges the newest small tables of the versions within level 0. RocksDB rewrites all of the next level once level 0 has
 * so many tables, however little they hold, and under a moderate load checkpoints flush the stage long before it is full.
 */
final class Level0Merges {
    private static final int TABLES = 12;

    private final RocksDB rocks;
    private long reviewed = -1;

    Level0Merges(RocksDB rocks) {
        this.rocks = rocks;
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
            try (CompactionOptions options = new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
                rocks.compactFiles(options, newestFirst.reversed().subList(0, TABLES), 0, 0, null);
            }
        }
    }
}
