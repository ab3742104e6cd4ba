package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.backup.BackupCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupPlaceTest {
    @Test
    void twoDotsAfterALinkLeadWhereOtherProgramsGo(@TempDir Path folder) throws IOException {
        Path place = Files.createDirectories(folder.resolve("far/x"));
        Path link = Files.createSymbolicLink(folder.resolve("link"), Files.createDirectory(folder.resolve("far/y")));

        assertThat(BackupCommands.urlOf(link + "/../x")).isEqualTo("file://" + link + "/../x");
        assertThat(Path.of(link + "/../x").toRealPath()).isEqualTo(place.toRealPath());
        assertThat(BackupCommands.urlOf(place + "/.././z")).isEqualTo("file://" + place.resolveSibling("z"));
    }
}
