package io.lhstore.storage.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.NullMarked;

/** A file that holds the room to rewrite the largest table, where no other program can take it. Only one thread holds it. */
@NullMarked
final class SpareRoom {
    private final Path file;
    private final Disk disk;

    SpareRoom(Path file, Disk disk) {
        this.file = file;
        this.disk = disk;
    }

    /** It grows only on a disk that has as much to spare again, so that it never takes back what it has just given. */
    void hold(long bytes) throws IOException {
        long size = file.toFile().length();
        if (size > 2 * bytes) {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                channel.truncate(bytes);
            }
        } else if (size < bytes && !disk.isTight() && disk.spareBytes() > 3 * bytes) {
            try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
                Disk.writeNoise(channel, size, bytes);
            }
        }
    }

    /** Returns whether it held any. */
    boolean release() throws IOException {
        return Files.deleteIfExists(file);
    }
}
