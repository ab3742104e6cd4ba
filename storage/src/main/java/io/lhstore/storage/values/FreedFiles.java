package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** Deletes files in steps. A file system that discards what it frees holds up the log's syncs for as long as that takes. */
final class FreedFiles {
    private final Deque<Path> files = new ArrayDeque<>();
    private volatile long bytes;

    synchronized void add(Path file) throws IOException {
        bytes += Files.size(file);
        files.add(file);
    }

    long bytes() {
        return bytes;
    }

    /** Gives up to so many bytes back to the file system. */
    synchronized void trim(long most) throws IOException {
        while (most > 0 && !files.isEmpty()) {
            long size = Files.size(files.getFirst());
            if (size <= most) {
                Files.delete(files.removeFirst());
            } else {
                try (FileChannel channel = FileChannel.open(files.getFirst(), WRITE)) {
                    channel.truncate(size - most);
                }
            }
            bytes -= Math.min(size, most);
            most -= size;
        }
    }
}
