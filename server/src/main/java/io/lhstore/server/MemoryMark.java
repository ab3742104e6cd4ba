package io.lhstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** A data folder's note of a {@code --memory} that holds its contents. A node starts without it, as it must on a full disk. */
record MemoryMark(Path data) {
    /** In MiB, or 0 if nothing is known. */
    long read() {
        try {
            return Long.parseLong(Files.readString(file(), ISO_8859_1).strip());
        } catch (IOException | NumberFormatException unknown) {
            return 0;
        }
    }

    /** By the node that holds the folder. */
    void write(MemoryBudget memory) {
        try {
            if (read() != memory.mebibytes()) {
                Files.writeString(file(), memory.mebibytes() + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(MemoryMark.class).warn("cannot write {}: {}", file(), e.toString());
        }
    }

    private Path file() {
        return data.resolve("memory");
    }
}
