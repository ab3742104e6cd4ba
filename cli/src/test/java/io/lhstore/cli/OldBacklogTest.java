package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.protocol.table.FeatureLevel;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A data folder of 0.3.0 with 400 notifications for the observer "index", 300 of them in pages of the ledger. */
@Timeout(300)
class OldBacklogTest {
    @TempDir
    Path folder;

    @Test
    void onlyTheSnapshotsBeforeADropKeepTheLedger() throws IOException, InterruptedException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/saved-unfinished/0.3.0-backlog.zip"))) {
            SavedStore.copyTree(zip.getPath("data"), folder.resolve("data"));
        }
        Cli cli = new Cli(folder, SavedStore.ADDRESS);
        Process node = SavedStore.startNode(cli);
        try {
            // Only a process with the folder's host names can reach the node.
            ProcessBuilder builder =
                    cli.process(List.of()).redirectError(folder.resolve("err").toFile());
            builder.command().set(builder.command().size() - 1, Drop.class.getName());
            try (BufferedReader counts = builder.start().inputReader()) {
                assertThat(counts.lines().toList())
                        .as(Files.readString(folder.resolve("err")))
                        .containsExactly("400", "0");
            }
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    /** Drops the observer once the upgrade has ended, and counts what is pending in a snapshot before and one after. */
    static final class Drop {
        private Drop() {}

        public static void main(String[] arguments) {
            try (Store store = Store.builder()
                    .addresses(SavedStore.ADDRESS)
                    .timeout(Duration.ofMinutes(2))
                    .connect()) {
                await().atMost(Duration.ofMinutes(2))
                        .ignoreExceptions()
                        .until(() -> store.admin().status().featureLevel() == FeatureLevel.SUPPORTED);
                try (Snapshot before = store.snapshot()) {
                    store.observers().drop("index");
                    try (Snapshot after = store.snapshot()) {
                        System.out.println(store.observers().pending(before).count());
                        System.out.println(store.observers().pending(after).count());
                    }
                }
            }
        }
    }
}
