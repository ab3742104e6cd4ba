package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesReader;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a released version wrote must stay readable. If this fails, teach the code the old format: never replace an
 * archive. {@link SavedStore} writes one for a new format.
 */
class SavedStoreTest {
    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/saved"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void aSavedDataFolderHasEveryKeyAndTakesWrites(Path archive) throws Exception {
        extract(archive, "data");
        Cli cli = new Cli(folder, SavedStore.ADDRESS);
        Process node = SavedStore.startNode(cli);
        try {
            assertHasEveryKey(cli);
            assertThat(cli.run("verify").ok()).contains("0 problems");
            cli.run("put", "abandoned", "again").ok();
            assertThat(cli.run("get", "abandoned").ok()).isEqualTo("again\n");
        } catch (AssertionError e) {
            throw new AssertionError("the node's log:\n" + Files.readString(folder.resolve("log")), e);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void aSavedBackupRestoresEveryKey(Path archive) throws IOException {
        extract(archive, "backup");
        assertHasEveryKey(new Cli(folder, "").run("export", "-", "--from-backup", "backup"));
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1))) {
            Cli cli = new Cli(folder, cluster.addresses());
            cli.run("restore", "backup").ok();
            assertHasEveryKey(cli);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2",
                "3",
                "3-chain",
                "4",
                "4-30fd3a53",
                "4-c30eb61f",
                "5-818d2019",
                "5-d785ebff",
                "5-821164de",
                "5-2877d852",
                "5-6d6db948",
                "5-9668958a",
                "5-ee9e101f",
                "5-843d4ead",
                "5-zstd"
            })
    void aSavedBackupBringsItsObserversAndWhatWasPending(String format) throws IOException {
        for (String link : format.endsWith("chain") ? SavedChain.LINKS : List.of("backup")) {
            extract(Path.of("src/test/saved-backups/format-" + format + ".zip"), link);
        }
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore("file://" + folder.resolve("backup"));
            assertHasEveryKey(new Cli(folder, "").run("export", "-", "--from-backup", "backup"));
            assertHasEveryKey(new Cli(folder, cluster.addresses()));
            assertThat(store.observers().definitions())
                    .map(Observers.Definition::name)
                    .containsExactly("links", "score");
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers().pending(snapshot))
                        .containsExactly(new Observers.Notification("score", Key.of("a")));
            }
        }
    }

    @Test
    void aSavedRestorePointBringsTheNotificationsThatItBorrows() throws IOException {
        extract(Path.of("src/test/saved-backups/format-5-loans.zip"), "backup");
        String url = "file://" + folder.resolve("backup");
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            store.admin().backups().check(url);
            store.admin().backups().restore(url);
            assertHasEveryKey(new Cli(folder, "").run("export", "-", "--from-backup", "backup"));
            assertHasEveryKey(new Cli(folder, cluster.addresses()));
            assertThat(BacklogInPointsTest.pending(store)).isEqualTo(SavedLoans.pending());
        }
    }

    private void extract(Path archive, String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            SavedStore.copyTree(zip.getPath(name), folder.resolve(name));
        }
    }

    private static void assertHasEveryKey(Cli cli) throws IOException {
        // The deadline includes the node's start.
        assertHasEveryKey(cli.run("export", "-", "--timeout", "120s"));
    }

    private static void assertHasEveryKey(Cli.Result export) throws IOException {
        byte[] exported = export.ok().getBytes(StandardCharsets.UTF_8);
        Map<Key, byte[]> found = new HashMap<>();
        try (JsonLinesReader reader = new JsonLinesReader(new ByteArrayInputStream(exported))) {
            for (Cell cell; (cell = reader.next()) != null; ) {
                found.put(cell.key(), cell.value());
            }
        }
        Map<Key, byte[]> expected = SavedStore.contents();
        assertThat(found.keySet()).containsExactlyInAnyOrderElementsOf(expected.keySet());
        assertThat(expected.keySet())
                .filteredOn(key -> !Arrays.equals(found.get(key), expected.get(key)))
                .as("keys with a wrong value")
                .isEmpty();
    }
}
