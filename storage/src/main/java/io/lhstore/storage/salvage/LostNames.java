package io.lhstore.storage.salvage;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty file that exists from before a table loses part of the index of names, until that has been rebuilt from the rows. */
public final class LostNames {
    private final Path folder;
    private final Path file;
    private final Disk disk;

    /** Odd while the file exists. It rises with each loss. */
    private volatile long state;

    LostNames(Path folder, Disk disk) throws IOException {
        this.folder = folder;
        this.disk = disk;
        file = folder.resolve("lost_names");
        state = Disk.exists(file) ? 1 : 0;
    }

    /** A read of the index counts only if this {@link #isWhole} before it, and is the same afterwards. */
    public long state() {
        return state;
    }

    public static boolean isWhole(long state) {
        return state % 2 == 0;
    }

    synchronized void mark() throws IOException {
        state = (state + 1) | 1;
        disk.whenThereIsRoom(0, () -> Files.write(file, new byte[0]));
        Disk.sync(folder);
    }

    /** A rebuilding that began in that state is durable, by a flush that was the first to reach the stamp. */
    public synchronized void rebuilt(long began, long stamp) {
        try {
            if (state == began) {
                SavedHoles.mark(folder, stamp, disk);
                Files.deleteIfExists(file);
                state = began + 1;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
