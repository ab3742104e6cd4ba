package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.LocalBackups;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Chains of backups, of real clusters. */
@Timeout(300)
class IncrementalBackupTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aChainOfThreeOutlastsCleanUpAndFitsAnotherClusterOrALostBucket() throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("first"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(3)
                                .replicas(1)
                                .buckets(3)
                                .set(Map.of("fence-millis", "500"))
                                .retention(Duration.ofSeconds(1)));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            Backups backups = store.admin().backups();
            BackupTest.fill(store, 1);
            List<Entry> first = BackupTest.everything(store);
            store.observers().define("dropped");
            trigger(store, "dropped");
            long full = backups.save(url("a")).timestamp();

            store.observers().drop("dropped");
            store.observers().define("kept");
            trigger(store, "kept");
            change(store, first.subList(0, 100), first.subList(100, 150));
            long deleted = store.timestamp();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> store.admin().table().getSafePoint() > deleted);
            assertThat(store.admin().holds().list()).map(Holds.Hold::timestamp).containsExactly(full);
            Cli.Result second = cli.run("backup", "b", "--since", "a");
            second.ok();
            assertThat(second.err()).contains("150 keys", "chain of 2", "can follow this one until");

            BackupTest.fill(store, 20);
            change(store, first.subList(50, 120), first.subList(140, 160));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> store.admin().status().buckets() > 3);
            List<Entry> saved = BackupTest.everything(store);
            Backups.Progress third = backups.since(url("b")).save(url("c"));
            assertThat(store.admin().holds().list()).map(Holds.Hold::timestamp).containsExactly(third.timestamp());
            restoresOnOneNode(saved);
            assertThat(backups.check(url("c"), third.timestamp() - 1).links()).isEqualTo(2);

            cluster.kill(3);
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);
            assertThat(cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "c")
                            .ok())
                    .contains("keys were loaded from the backup");
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
            assertThatThrownBy(() -> backups.since(url("c")).save(url("d"))).hasMessageContaining("before a recovery");
        }
    }

    @Test
    void aRefillLeavesOutWhatADeletionHadYetToTakeFromAnyLink() throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("first"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(3)
                                .replicas(1)
                                .buckets(3)
                                .retention(Duration.ofHours(1)));
                Store store = cluster.builder().connect()) {
            Backups backups = store.admin().backups();
            putRows(store, "kept");
            List<Entry> kept = BackupTest.everything(store);
            putRows(store, "site-early");
            backups.save(url("a"));
            putRows(store, "site-late");
            Sweep deletion = store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("site"));
            assertThat(backups.since(url("a"))
                            .save(url("b"), deletion.timestamp())
                            .keys())
                    .isEqualTo(kept.size());

            cluster.kill(3);
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);
            String report = new Cli(folder, cluster.addresses())
                    .run("recover", "--lost", "3", "--accept-loss", "--backup", "b")
                    .ok();

            assertThat(BackupTest.everything(store)).isEqualTo(kept);
            List<KeyGap> ranges = store.admin().copying().confirmedLayout().jobs().stream()
                    .flatMap(job -> job.getRestore().getRangesList().stream())
                    .toList();
            long refilled = kept.stream()
                    .map(entry -> Keys.position(entry.key().encoded()))
                    .filter(position -> ranges.stream()
                            .anyMatch(range -> new Range(range.getFirst(), range.getLast()).contains(position)))
                    .count();
            assertThat(refilled).isPositive();
            assertThat(report.lines())
                    .anyMatch(line -> line.startsWith(refilled + " keys were loaded from the backup"));
        }
    }

    private static void putRows(Store store, String prefix) {
        store.transact(tx -> {
            for (int row = 0; row < 100; row++) {
                tx.put(Key.of(prefix + row), new byte[1]);
            }
            return null;
        });
    }

    private void restoresOnOneNode(List<Entry> saved) throws IOException {
        try (LocalCluster cluster = oneNode("second");
                Store store = cluster.builder().connect()) {
            Backups backups = store.admin().backups();
            Path part = anyPart("a");
            byte[] sound = Files.readAllBytes(part);
            Files.write(part, new byte[0]);
            assertThatThrownBy(() -> backups.check(url("c"))).hasMessageContaining(part.getFileName() + " does not");
            assertThatThrownBy(() -> backups.restore(url("c"))).hasMessageContaining("damaged");
            Files.write(part, sound);
            backups.save(url("empty"));

            assertThat(backups.restore(url("c")).keys()).isEqualTo(saved.size());
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
            assertThat(store.observers().definitions())
                    .map(Observers.Definition::name)
                    .containsExactly("kept");
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers().pending(snapshot))
                        .containsExactly(new Observers.Notification("kept", Key.of("kept")));
            }
            assertThatThrownBy(() -> backups.since(url("c")).save(url("foreign")))
                    .hasMessageContaining("another cluster");
            assertThatThrownBy(() -> backups.since(url("empty")).save(url("cut")))
                    .hasMessageContaining("a restore came since");
        }
    }

    @Test
    void aLinkResumesOnlyAsItBeganAndChainsEnd() throws IOException {
        try (LocalCluster cluster = oneNode("only");
                Store store = cluster.builder().connect()) {
            Backups backups = LocalBackups.of(store);
            Holds holds = store.admin().holds();
            BackupTest.fill(store, 1);
            long before = store.timestamp();
            backups.save(url("a"));
            change(store, BackupTest.everything(store).subList(0, 10), List.of());
            Backups linking = backups.since(url("a"));
            assertThatThrownBy(() -> linking.save(url("b"), before)).hasMessageContaining("later snapshot");
            assertThatThrownBy(() -> linking.skippingUnavailable(true).save(url("b")))
                    .hasMessageContaining("can't skip");

            linking.save(url("b"));
            Files.delete(folder.resolve("b/SHA256SUMS"));
            Files.delete(folder.resolve("b/manifest.json"));
            Files.delete(anyPart("b"));
            assertThatThrownBy(() -> backups.resuming(true).save(url("b"))).hasMessageContaining("--since");
            assertThat(linking.resuming(true).save(url("b")).keys()).isEqualTo(10);
            assertThat(backups.check(url("b")).links()).isEqualTo(2);

            assertThat(backups.since(url("b"))
                            .chainingFor(Duration.ZERO)
                            .save(url("c"))
                            .chain())
                    .isEmpty();
            assertThat(holds.list()).isEmpty();

            for (int chain = 0; chain < 32; chain++) {
                holds.keepDeletions("chain-%016x".formatted(chain), store.timestamp(), Duration.ofDays(32 - chain));
            }
            backups.save(url("one more"));
            assertThat(holds.list()).hasSize(32).map(Holds.Hold::name).doesNotContain("chain-%016x".formatted(31));
        }
    }

    @Test
    void noBackupFollowsAChainWithADamagedFile() throws IOException {
        try (LocalCluster cluster = oneNode("only");
                Store store = cluster.builder().connect()) {
            Backups backups = store.admin().backups();
            putRows(store, "first");
            backups.save(url("a"));
            backups.since(url("a")).save(url("b"));
            Path part = anyPart("a");
            byte[] sound = Files.readAllBytes(part);
            byte[] damaged = sound.clone();
            damaged[damaged.length / 2] ^= 1;
            Files.write(part, damaged);
            for (Backups writer : List.of(backups, LocalBackups.of(store))) {
                assertThatThrownBy(() -> writer.since(url("b")).save(url("c")))
                        .hasMessageContainingAll(part.getFileName().toString(), "take a full backup");
            }

            Files.write(part, sound);
            change(store, BackupTest.everything(store).subList(0, 10), List.of());
            Backups.Progress saved = backups.since(url("b")).save(url("c"));
            assertThat(saved.keys()).isEqualTo(10);
            assertThat(saved.checking()).isFalse();
        }
    }

    private static void change(Store store, List<Entry> deleted, List<Entry> rewritten) {
        store.transact(tx -> {
            deleted.forEach(entry -> tx.delete(entry.key()));
            rewritten.forEach(entry -> tx.put(entry.key(), new byte[deleted.size()]));
            return null;
        });
    }

    private static void trigger(Store store, String observer) {
        store.transact(tx -> {
            tx.trigger(observer, Key.of(observer));
            return null;
        });
    }

    private Path anyPart(String backup) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(backup))) {
            return files.filter(file -> file.toString().endsWith(".keys"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private LocalCluster oneNode(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
    }

    private String url(String name) {
        return "file://" + folder.resolve(name);
    }
}
