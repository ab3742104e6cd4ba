package io.lhstore.storage.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ReopenException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;

/**
 * An empty file that says whether a folder's tables must be searched for blocks that an earlier version blanked, in a form
 * that RocksDB now refuses. That reads them all, so it is done only for a reason, and only once.
 */
public final class BlankSearch {
    private final Path contents;
    private final Path due;
    private final Path done;
    private final Disk disk;

    /** The folder is RocksDB's. */
    public BlankSearch(Path folder, Disk disk) {
        this.disk = disk;
        contents = folder.resolveSibling(".");
        due = contents.resolve("blank_search.due");
        done = contents.resolve("blank_search.done");
    }

    /** Durably, for the next opening. Returns false if it has been done. */
    public boolean request() throws IOException {
        if (Disk.exists(done)) {
            return false;
        }
        disk.whenThereIsRoom(0, () -> Files.write(due, new byte[0]));
        Disk.sync(contents);
        return true;
    }

    /** Throws a {@link ReopenException} if such a block may be the cause. RocksDB does not say which table it refuses. */
    public void reopenIfItMayCure(RocksDBException failure) {
        try {
            if (String.valueOf(failure.getMessage()).contains("bad block contents") && request()) {
                throw new ReopenException(
                        "A table in " + contents.normalize() + " may have a damaged block from before the upgrade",
                        failure);
            }
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }

    public boolean isDue() throws IOException {
        return Disk.exists(due);
    }

    public void finish() throws IOException {
        Files.move(due, done, ATOMIC_MOVE);
    }
}
