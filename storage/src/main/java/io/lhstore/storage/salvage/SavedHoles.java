package io.lhstore.storage.salvage;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * An empty file whose name has a stamp from which on the rows know of all blocks that were blanked. A manifest that loses
 * its end takes the rows back, but not the blanking, and those keys would then look absent.
 */
public final class SavedHoles {
    private static final String PREFIX = "holes_saved.";

    private SavedHoles() {}

    static void mark(Path contents, long stamp, Disk disk) throws IOException {
        List<Long> earlier = stampsIn(contents);
        disk.whenThereIsRoom(0, () -> Files.write(contents.resolve(PREFIX + stamp), new byte[0]));
        Disk.sync(contents);
        for (long old : earlier) {
            Files.delete(contents.resolve(PREFIX + old));
        }
    }

    /** By rows that have this as their {@code State.PROGRESS}. */
    public static boolean areForgotten(Path contents, ByteBuffer progress) throws IOException {
        long reached = progress.hasRemaining() ? progress.getLong(Long.BYTES) : 0;
        return stampsIn(contents).stream().anyMatch(stamp -> stamp > reached);
    }

    static boolean existIn(Path contents) throws IOException {
        return !stampsIn(contents).isEmpty();
    }

    private static List<Long> stampsIn(Path contents) throws IOException {
        return Disk.list(contents).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches(PREFIX + "\\d+"))
                .map(name -> Long.parseLong(name.substring(PREFIX.length())))
                .toList();
    }
}
