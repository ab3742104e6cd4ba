package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup by 0.3.0 of several buckets, which were one when nearly all of their notifications were spilled. */
@Timeout(300)
class OldNoticesTest {
    private static final List<Key> PENDING =
            IntStream.range(0, 400).mapToObj(i -> Key.of("page" + i, "content")).toList();

    @TempDir
    Path folder;

    @BeforeEach
    void extract() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/saved-backups/format-3-spilled.zip"))) {
            SavedStore.copyTree(zip.getPath("backup"), folder.resolve("backup"));
        }
    }

    @Test
    void aRestoreAndARefillBringEveryNotification() throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3).replicas(1).buckets(3))) {
            Cli cli = new Cli(folder, cluster.addresses());
            cli.run("restore", "backup").ok();
            assertThat(pending(cluster)).containsExactlyInAnyOrderElementsOf(PENDING);

            // The notifications of bucket 1 are in the file of bucket 0.
            refill(cluster, cli, 1);
            assertThat(pending(cluster)).containsExactlyInAnyOrderElementsOf(PENDING);
        }
    }

    @Test
    void aLostBucketsFileGivesTheHealthyOnesWhatItKeptForThem() throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3).replicas(1).buckets(3))) {
            Cli cli = new Cli(folder, cluster.addresses());
            cli.run("restore", "backup").ok();
            try (Store store = cluster.builder().connect()) {
                store.observers().drop("index");
                store.observers().define("index", "content");
            }
            refill(cluster, cli, 0);
            // The few that were never spilled are in the files of their own buckets.
            assertThat(pending(cluster)).doesNotHaveDuplicates().hasSizeGreaterThan(370);
        }
    }

    private void refill(LocalCluster cluster, Cli cli, int bucket) throws IOException {
        int node;
        try (Store store = cluster.builder().connect()) {
            node = store.admin().copying().layout().replicas(bucket).getFirst();
        }
        cluster.kill(node);
        Files.move(cluster.data(node), folder.resolve("lost"));
        cluster.start(node);
        cli.run("recover", "--lost", "" + node, "--accept-loss", "--backup", "backup")
                .ok();
    }

    private static List<Key> pending(LocalCluster cluster) {
        try (Store store = cluster.builder().connect();
                Snapshot snapshot = store.snapshot()) {
            return store.observers()
                    .pending(snapshot)
                    .map(Observers.Notification::key)
                    .toList();
        }
    }
}
