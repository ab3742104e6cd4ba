package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.shared.Exit;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders that 0.2.0 left in the middle of its work. Each cluster had been given 20 keys. */
class UnfinishedWorkTest {
    @TempDir
    Path folder;

    /** One node, with the mark of a restore. */
    @Test
    void anUnfinishedRestoreServesNothingUntilItIsAbandoned() throws Exception {
        Cli cli = new Cli(folder, SavedStore.ADDRESS);
        Process node = start(cli, "restore");
        try {
            awaitProblem(cli, "a restore of 0.2.0 is unfinished");
            cli.run("get", "k1", "--timeout", "2s").fails(Exit.UNAVAILABLE);

            assertThat(cli.run("restore", "--abandon", "--timeout", "120s").err())
                    .contains("stay");

            assertThat(cli.run("scan", "--timeout", "120s").ok()).hasLineCount(20);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    /** The survivor of two nodes with one replica each. The other's bucket has been rebuilt, and not filled. */
    @Test
    void aBucketThatARecoveryLeftEmptyAwaitsItsData() throws Exception {
        Cli cli = new Cli(folder, SavedStore.ADDRESS);
        Process node = start(cli, "recovery");
        try {
            awaitProblem(cli, "lost the data");

            cli.run("recover", "--accept-loss", "--backup", "backup", "--timeout", "120s")
                    .ok();

            assertThat(cli.run("scan", "--timeout", "120s").ok()).hasLineCount(20);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private Process start(Cli cli, String work) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/saved-unfinished/0.2.0-" + work + ".zip"))) {
            SavedStore.copyTree(zip.getPath("data"), folder.resolve("data"));
            if (Files.exists(zip.getPath("backup"))) {
                SavedStore.copyTree(zip.getPath("backup"), folder.resolve("backup"));
            }
        }
        return SavedStore.startNode(cli);
    }

    private static void awaitProblem(Cli cli, String problem) {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        String status;
        do {
            status = cli.run("status").out();
        } while (!status.contains(problem) && Instant.now().isBefore(deadline));
        assertThat(status).contains(problem);
    }
}
