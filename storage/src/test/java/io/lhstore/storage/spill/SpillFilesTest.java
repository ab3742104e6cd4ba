package io.lhstore.storage.spill;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Spill;
import io.lhstore.core.io.SpillContract;
import io.lhstore.protocol.wire.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFilesTest extends SpillContract {
    @TempDir
    Path folder;

    @Override
    protected Spill open() {
        return new SpillFiles(folder);
    }

    @Test
    void startsEmpty() {
        open().put(1, ENTRIES);
        open();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFailedWriteIsReportedAndNotThrown() throws IOException {
        Spill spill = open();
        Files.delete(folder);
        assertThat(spill.put(1, ENTRIES)).isFalse();
    }

    @Test
    void damageNeverGivesAWrongEntry() throws IOException {
        Spill spill = open();
        spill.put(1, ENTRIES);
        Path file = folder.resolve("1.entries");
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
            byte[] flipped = whole.clone();
            flipped[at] ^= (byte) (1 << at % 8);
            byte[] cut = Arrays.copyOf(whole, at);
            for (byte[] damaged : List.of(flipped, cut, Arrays.copyOf(cut, whole.length))) {
                Files.write(file, damaged);
                List<LogEntry> read = spill.get(1, 1, Integer.MAX_VALUE);
                assertThat(read).isEqualTo(ENTRIES.subList(1, 1 + read.size()));
            }
        }
    }
}
