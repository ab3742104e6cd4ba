package io.lhstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Scanner;
import org.slf4j.LoggerFactory;

/** A data folder's note of the memory that holds its contents. A node starts without it, as it must on a full disk. */
record MemoryMark(Path data) {
    /** In MiB. The heap follows from the memory, unless an option of the JVM sets it. */
    record Room(long memory, long heap) {
        static Room ofThisProcess(MemoryBudget memory) {
            return new Room(memory.mebibytes(), Runtime.getRuntime().maxMemory() >> 20);
        }
    }

    Optional<Room> read() {
        try (Scanner words = new Scanner(file(), ISO_8859_1)) {
            return Optional.of(new Room(words.nextLong(), words.nextLong()));
        } catch (IOException | NoSuchElementException unknown) {
            return Optional.empty();
        }
    }

    /** By the node that holds the folder. */
    void write(MemoryBudget memory) {
        Room room = Room.ofThisProcess(memory);
        try {
            if (!read().equals(Optional.of(room))) {
                Files.writeString(file(), room.memory + " " + room.heap + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(MemoryMark.class).warn("cannot write {}: {}", file(), e.toString());
        }
    }

    private Path file() {
        return data.resolve("memory");
    }
}
