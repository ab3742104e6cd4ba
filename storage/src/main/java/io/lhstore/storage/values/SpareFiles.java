package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Freed value files. Writing one over again costs the kernel a fraction of what new pages do. */
final class SpareFiles {
    private record Spare(Path path, long bytes) {}

    private final Deque<Spare> files = new ConcurrentLinkedDeque<>();

    void add(Path file) throws IOException {
        files.add(new Spare(file, Files.size(file)));
    }

    @Nullable
    Path take() {
        Spare spare = files.pollLast();
        return spare == null ? null : spare.path;
    }

    long bytes() {
        return files.stream().mapToLong(Spare::bytes).sum();
    }

    /** Gives so many bytes back to the file system. */
    void trim(long bytes) throws IOException {
        for (Spare file; bytes > 0 && (file = files.pollFirst()) != null; ) {
            if (file.bytes <= bytes) {
                Files.delete(file.path);
            } else {
                try (FileChannel channel = FileChannel.open(file.path, WRITE)) {
                    channel.truncate(file.bytes - bytes);
                }
                files.addFirst(new Spare(file.path, file.bytes - bytes));
            }
            bytes -= file.bytes;
        }
    }
}
