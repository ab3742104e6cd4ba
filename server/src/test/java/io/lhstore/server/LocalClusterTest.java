package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NullMarked
class LocalClusterTest {
    @Test
    void twoDotsAfterASymbolicLinkLeadWhereTheFileSystemSays(@TempDir Path folder) throws IOException {
        Path link =
                Files.createSymbolicLink(folder.resolve("link"), Files.createDirectories(folder.resolve("far/away")));
        Path meant = Files.createDirectories(folder.resolve("far/cluster/certs/node"));
        Files.createDirectories(folder.resolve("cluster/certs/node"));

        Path found =
                LocalCluster.at(link.resolve("../cluster")).tlsFolder("node").orElseThrow();

        assertThat(found.toRealPath()).isEqualTo(meant.toRealPath());
    }
}
