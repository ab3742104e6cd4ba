package io.lhstore.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A data folder that a test opens again and again. */
public final class TestFolder implements AutoCloseable {
    public static final long MEMORY_BYTES = DataFolder.MIN_MEMORY_BYTES;

    private DataFolder open;

    DataFolder reopen(Path path) {
        return reopen(path, MEMORY_BYTES);
    }

    DataFolder reopen(Path path, long memoryBytes) {
        close();
        try {
            open = DataFolder.open(path, memoryBytes, 0);
            return open;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        if (open != null) {
            open.close();
            open = null;
        }
    }
}
