package io.lhstore.storage.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DiskTest {
    @TempDir
    Path path;

    /** ENOSPC, as when no inode is left, and EDQUOT. */
    @ParameterizedTest
    @ValueSource(ints = {28, 122})
    void aWriteWaitsForRoomThoughBytesAreFree(int error) throws IOException {
        AtomicInteger tries = new AtomicInteger();
        int succeeded = new Disk(path).whenThereIsRoom(1, () -> {
            if (tries.incrementAndGet() <= 3) {
                throw new FileSystemException("1.segment", null, Libc.describe(error));
            }
            return tries.get();
        });
        assertThat(succeeded).isEqualTo(4);
    }

    @Test
    void anyOtherErrorIsNotWaitedOut() {
        assertThatThrownBy(() -> new Disk(path).whenThereIsRoom(1, () -> {
                    throw new IOException("Input/output error");
                }))
                .hasMessage("Input/output error");
    }
}
