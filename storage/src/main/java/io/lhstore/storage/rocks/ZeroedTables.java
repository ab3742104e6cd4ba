package io.lhstore.storage.rocks;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;

/**
 * The tables in which a long bad block was written over with zeros. RocksDB's iterators take that for an empty block, but
 * its {@code Get} may crash the process there. So an empty file names each such table for as long as it exists, and
 * {@link PointReads} makes no {@code Get} meanwhile. See journal/bugs/long-blocks-cannot-be-blanked.md.
 */
public final class ZeroedTables {
    private static final String PREFIX = "zeroed.";
    private static final String TABLE_SUFFIX = ".sst";

    /** Shared by each {@code Get}, and held alone to add a table. */
    final StampedLock gets = new StampedLock();

    private final Path contents;
    private final Disk disk;
    private final Set<Path> tables = ConcurrentHashMap.newKeySet();

    /** The folder is RocksDB's. While that is open, only {@link Database#zeroed} may be used. */
    public ZeroedTables(Path folder, Disk disk) throws IOException {
        this.disk = disk;
        contents = folder.resolveSibling(".");
        for (Path file : Disk.list(contents)) {
            String name = file.getFileName().toString();
            if (name.matches(PREFIX + "\\d+")) {
                tables.add(folder.resolve(name.substring(PREFIX.length()) + TABLE_SUFFIX));
            }
        }
    }

    /** Before the zeros are written. Once it returns, no {@code Get} is under way, and none begins, even after a crash. */
    public void add(Path table) throws IOException {
        disk.whenThereIsRoom(0, () -> Files.write(markOf(table), new byte[0]));
        Disk.sync(contents);
        long held = gets.writeLock();
        tables.add(table);
        gets.unlockWrite(held);
    }

    boolean isEmpty() {
        return tables.isEmpty();
    }

    boolean has(Table table) {
        return tables.contains(table.path());
    }

    /** It goes by the files: a read may still use a table that RocksDB no longer lists. */
    void forgetDeleted() throws IOException {
        for (Path table : Set.copyOf(tables)) {
            if (!Disk.exists(table)) {
                Files.deleteIfExists(markOf(table));
                tables.remove(table);
            }
        }
    }

    private Path markOf(Path table) {
        return contents.resolve(PREFIX + table.getFileName().toString().replace(TABLE_SUFFIX, ""));
    }
}
