package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreePortsTest {
    @Test
    void aStoppedClusterKeepsItsPorts(@TempDir Path folder) throws IOException {
        int kept;
        try (FreePorts ports = FreePorts.claim(5, 0)) {
            ports.keepWhileExists(Files.createFile(folder.resolve("plan")));
            kept = ports.first();
        }
        try (FreePorts next = FreePorts.claim(5, 0)) {
            assertThat(next.first()).isNotEqualTo(kept);
        }
    }
}
