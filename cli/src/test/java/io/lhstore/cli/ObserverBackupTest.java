package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a backup owes its observers beyond the notifications that are pending as it runs. */
@Timeout(300)
class ObserverBackupTest {
    private static final List<Key> KEYS =
            IntStream.range(0, 300).mapToObj(i -> Key.of("page" + i, "content")).toList();

    @TempDir
    Path folder;

    @Test
    void aBackupOfAnEarlierSnapshotHasTheObserverThatWasDroppedSince() {
        try (LocalCluster cluster = cluster("first");
                Store store = cluster.builder().connect()) {
            store.observers().define("index", "content");
            write(store);
            try (Snapshot before = store.snapshot()) {
                store.observers().drop("index");
                new Cli(folder, cluster.addresses())
                        .run("backup", "backup", "--at", "" + before.timestamp())
                        .ok();
            }
        }
        assertAllPendingAfterRestore();
    }

    @Test
    void aBackupHasTheKeysThatABackfillHadYetToReach() {
        try (LocalCluster cluster = cluster("first");
                Store store = cluster.builder().connect()) {
            CompletableFuture<Boolean> commit = new CompletableFuture<>();
            startHeldBackfill(store, commit);
            CompletableFuture<?> saved = CompletableFuture.runAsync(
                    () -> store.admin().backups().save("file://" + folder.resolve("backup")),
                    Thread::startVirtualThread);
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(folder.resolve("backup/plan.json")));
            commit.complete(false);
            saved.join();
        }
        assertAllPendingAfterRestore();
    }

    @Test
    void aBackupOfASnapshotInsideABackfillThatHasEndedHasTheRestOfIt() {
        try (LocalCluster cluster = cluster("first");
                Store store = cluster.builder().connect()) {
            CompletableFuture<Boolean> commit = new CompletableFuture<>();
            Sweep backfill = startHeldBackfill(store, commit);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !store.admin().status().sweeps().isEmpty());
            try (Snapshot inside = store.snapshot()) {
                long timestamp = inside.timestamp();
                commit.complete(false);
                store.admin().sweeps().await(backfill.id(), _ -> {});
                // Until it has left the table.
                while (store.admin().sweeps().list().stream().anyMatch(sweep -> sweep.id() == backfill.id())) {
                    store.admin().sweeps().run(Sweep.Task.backfill("index").dryRun());
                }
                store.admin().backups().save("file://" + folder.resolve("backup"), timestamp);
            }
        }
        assertAllPendingAfterRestore();
    }

    @Test
    void aBackupHasTheRestOfABackfillThatBeganWhileItReadItsPlace() throws IOException, InterruptedException {
        try (LocalCluster cluster = cluster("first");
                Store store = cluster.builder().connect()) {
            store.admin().backups().save("file://" + folder.resolve("full"));
            Path manifest = folder.resolve("full/manifest.json");
            Path aside = Files.move(manifest, folder.resolve("aside"));
            assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor())
                    .isZero();
            CompletableFuture<?> saved = CompletableFuture.runAsync(
                    () -> store.admin()
                            .backups()
                            .since("file://" + folder.resolve("full"))
                            .save("file://" + folder.resolve("backup")),
                    Thread::startVirtualThread);
            CompletableFuture<Boolean> commit = new CompletableFuture<>();
            // The pipe opens once the backup reads it.
            try (OutputStream pipe = Files.newOutputStream(manifest)) {
                Files.move(aside, manifest, StandardCopyOption.REPLACE_EXISTING);
                startHeldBackfill(store, commit);
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> store.admin().sweeps().list().getFirst().timestamp() != 0);
                Files.copy(manifest, pipe);
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(folder.resolve("backup/plan.json")));
            commit.complete(false);
            saved.join();
        }
        assertAllPendingAfterRestore();
    }

    /** A live writer's locks hold the backfill back until it is told whether to commit. */
    private static Sweep startHeldBackfill(Store store, CompletableFuture<Boolean> commit) {
        write(store);
        store.observers().define("index", "content");
        CompletableFuture<Void> locked = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try (Transaction tx = store.begin()) {
                KEYS.forEach(tx::delete);
                Crashes.stallAtLocks(tx, () -> locked.complete(null) && commit.join());
            }
        });
        locked.join();
        return store.admin().sweeps().start(Sweep.Task.backfill("index"));
    }

    private static void write(Store store) {
        store.transact(tx -> {
            KEYS.forEach(key -> tx.put(key, new byte[1]));
            return null;
        });
        // The scan waits for the last of the locks.
        assertThat(store.<Long>transact(tx -> tx.scan().count())).isEqualTo(KEYS.size());
    }

    private void assertAllPendingAfterRestore() {
        try (LocalCluster cluster = cluster("second");
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore("file://" + folder.resolve("backup"));
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers().pending(snapshot).map(Observers.Notification::key))
                        .as("the pending keys")
                        .containsExactlyInAnyOrderElementsOf(KEYS);
            }
        }
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
    }
}
