package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** Deletes files in steps. A file system that discards what it frees holds up the log's syncs for as long as that takes. */
final class FreedFiles {
    /** It takes so many bytes, which are less than its length if it has been punched. */
    private record Freed(Path path, long bytes) {}

    private final Deque<Freed> files = new ArrayDeque<>();
    private volatile long bytes;

    synchronized void add(Path file, long taken) {
        bytes += taken;
        files.add(new Freed(file, taken));
    }

    long bytes() {
        return bytes;
    }

    /** Gives about so many bytes back to the file system. A file that is gone already counts as given back. */
    synchronized void trim(long most) throws IOException {
        while (most > 0 && !files.isEmpty()) {
            Freed first = files.getFirst();
            long left = Disk.exists(first.path) ? Math.max(0, first.bytes - most) : 0;
            if (left == 0) {
                Files.deleteIfExists(first.path);
            } else {
                try (FileChannel channel = FileChannel.open(first.path, WRITE)) {
                    channel.truncate(channel.size() * left / first.bytes);
                }
            }
            files.removeFirst();
            if (left > 0) {
                files.addFirst(new Freed(first.path, left));
            }
            bytes -= first.bytes - left;
            most -= first.bytes - left;
        }
    }
}
