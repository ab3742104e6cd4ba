package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Entry;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backups by the nodes, to a folder that they share. */
@Timeout(300)
class BackupTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** Keys of many sizes, some of which compress. */
    static void fill(Store store, int batches) {
        IntStream.range(0, batches)
                .parallel()
                .forEach(batch -> store.transact(tx -> {
                    Random random = new Random(batch);
                    for (int i = 0; i < 500; i++) {
                        byte[] value = new byte[i % 50 == 0 ? 50_000 : random.nextInt(600)];
                        if (i % 100 != 0) {
                            random.nextBytes(value);
                        }
                        tx.put(Key.of("row" + batch + "/" + i / 5, "column" + i % 5), value);
                    }
                    return null;
                }));
    }

    static List<Entry> everything(Store store) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.scan().toList();
        }
    }

    @Test
    void aBackupAndARestoreThatEachLoseANodeGiveEveryKeyOnAnotherSize() {
        String url = "file://" + folder.resolve("back up");
        List<Entry> saved;
        try (LocalCluster cluster = cluster("first", 3, 200);
                Store store = cluster.builder().connect()) {
            fill(store, 40);
            store.observers().define("changed", "column1");
            store.observers().define("triggered");
            store.transact(tx -> {
                tx.put(Key.of("new", "column1"), new byte[1]);
                IntStream.range(0, 700).forEach(row -> tx.trigger("triggered", Key.of("row" + row)));
                return null;
            });
            saved = everything(store);
            Backups.Progress end = save(store, url, () -> cluster.kill(2));
            assertThat(cluster.running(2)).isEmpty();
            assertThat(end.keys()).isEqualTo(saved.size());
            assertThat(store.admin().holds().list())
                    .map(Holds.Hold::deletionsOnly)
                    .containsExactly(true);
        }
        try (LocalCluster cluster = cluster("second", 4, 5);
                Store store = cluster.builder().connect()) {
            // An empty cluster may still remember deletions.
            Key deleted = saved.getFirst().key();
            store.transact(tx -> {
                tx.delete(deleted);
                return null;
            });
            restore(store, folder.resolve("back up"), () -> cluster.kill(3));
            assertThat(cluster.running(3)).isEmpty();
            assertThat(everything(store)).isEqualTo(saved);
            cluster.start(3);
            store.admin().awaitHealthy();
            assertThat(store.observers().backlog("triggered")).isEqualTo(700);
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers()
                                .pending(snapshot)
                                .filter(pending -> pending.observer().equals("changed")))
                        .containsExactly(new Observers.Notification("changed", Key.of("new", "column1")));
            }
            assertThat(store.admin().verify().problems()).isEmpty();
        }
    }

    @Test
    void bothResumeAfterEverythingHasDied() {
        Path backup = folder.resolve("backup");
        String url = "file://" + backup;
        List<Entry> saved;
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("first"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(1)
                                .replicas(1)
                                .buckets(200)
                                .retention(Duration.ofSeconds(1)));
                Store store = cluster.builder().connect()) {
            fill(store, 20);
            saved = everything(store);
            interrupt(cluster, fault -> save(store, url, fault));
            store.transact(tx -> {
                saved.subList(0, 500).forEach(entry -> tx.delete(entry.key()));
                return null;
            });
            Cli cli = new Cli(folder, cluster.addresses());
            assertThat(cli.run("hold", "list").ok()).startsWith("backup-");
            cli.run("restore", url, "--check").fails(2, "never finished");
            cli.run("backup", url).fails(2, "--resume");
            cli.run("backup", url, "--resume").ok();
            assertThat(cli.run("hold", "list").ok()).startsWith("chain-").hasLineCount(1);
        }
        try (LocalCluster cluster = cluster("second", 1, 3);
                Store store = cluster.builder().connect()) {
            interrupt(cluster, fault -> restore(store, backup, fault));
            // It needs no command.
            store.admin().awaitHealthy();
            assertThat(everything(store)).isEqualTo(saved);
            Entry changed = new Entry(saved.get(0).key(), new byte[] {42});
            store.transact(tx -> {
                tx.put(changed.key(), changed.value());
                tx.delete(saved.get(1).key());
                return null;
            });
            Cli cli = new Cli(folder, cluster.addresses());
            Cli.Result repeated = cli.run("restore", backup.toString());
            repeated.ok();
            assertThat(repeated.err()).contains("nothing was loaded now");
            cli.run("restore", url).fails(2, "not empty");
            assertThat(everything(store))
                    .isEqualTo(Stream.concat(Stream.of(changed), saved.stream().skip(2))
                            .toList());
        }
    }

    @Test
    void aNodeThatIsToldToStopDoesNotEndABackup() {
        try (LocalCluster cluster = cluster("first", 3, 200);
                Store store = cluster.builder().connect()) {
            fill(store, 10);
            Backups.Progress end = save(store, "file://" + folder.resolve("backup"), () -> cluster.stop(2));
            assertThat(cluster.running(2)).isEmpty();
            assertThat(end.keys()).isEqualTo(5000);
        }
    }

    @Test
    void whatHasNoQuorumIsLeftOutAndListed() {
        String url = "file://" + folder.resolve("backup");
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("first"))
                        .up(LocalCluster.Options.forTests().nodes(4).replicas(1).buckets(32));
                Store store = cluster.builder().connect()) {
            fill(store, 2);
            List<Entry> all = everything(store);
            List<Range> lost = store.admin().table().getPlacementsList().stream()
                    .filter(placement -> placement.getGroup() >= 0 && placement.getReplicas(0) == 4)
                    .map(BackupTest::range)
                    .toList();
            List<Entry> left = all.stream()
                    .filter(entry -> lost.stream()
                            .noneMatch(range ->
                                    range.contains(Keys.position(entry.key().encoded()))))
                    .toList();
            assertThat(left).isNotEmpty().hasSizeLessThan(all.size());
            cluster.kill(4);

            Gaps expected = new Gaps();
            lost.forEach(range -> expected.add(new Gap(range.first(), range.last(), null)));
            // Each of the three waits out its timeout, which is long enough for a busy machine's live buckets.
            Cli cli = new Cli(folder, cluster.addresses());
            CompletableFuture<Cli.Result> skipping = CompletableFuture.supplyAsync(
                    () -> cli.run("backup", "backup", "--skip-unavailable", "--timeout", "10s"),
                    Thread::startVirtualThread);
            try (Store hasty = cluster.builder().timeout(Duration.ofSeconds(10)).connect();
                    Snapshot snapshot = hasty.snapshot()) {
                Gaps gaps = new Gaps();
                CompletableFuture<List<Entry>> scanned = CompletableFuture.supplyAsync(
                        () -> snapshot.scan(Scan.all().skipUnavailable(gaps)).toList(), Thread::startVirtualThread);
                long began = System.nanoTime();
                assertThatThrownBy(() -> hasty.admin().backups().save(url + "-hasty"))
                        .isInstanceOf(UnavailableException.class);
                // The nodes' own timeout is 30 s.
                assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(30));
                assertThat(scanned.join()).isEqualTo(left);
                assertThat(gaps.list()).isEqualTo(expected.list());
            }
            Cli.Result backup = skipping.join();
            backup.ok();
            for (Cli.Result result : List.of(backup, cli.run("restore", "backup", "--check"))) {
                result.ok();
                assertThat(result.err())
                        .contains(
                                "the backup is partial",
                                "left out: " + expected.list().getFirst())
                        .doesNotContain("whole");
            }

            try (LocalCluster other = cluster("second", 1, 1);
                    Store target = other.builder().connect()) {
                assertThatThrownBy(() -> target.admin().backups().restore(url)).hasMessageContaining("partial");
                assertThat(target.admin()
                                .backups()
                                .skippingUnavailable(true)
                                .restore(url)
                                .gaps())
                        .isEqualTo(expected.list());
                assertThat(everything(target)).isEqualTo(left);
            }
        }
    }

    @Test
    void aHoldOutlivesItsProcessAndARestartAndThenEnds() {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1).retention(Duration.ofSeconds(1)));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            cli.run("put", "key", "old").ok();
            long before = store.timestamp();
            String at = cli.run("hold", "create", "nightly", "--for", "1h").ok().strip();
            cli.run("hold", "create", "nightly", "--for", "1h").fails(2, "already");
            cli.run("hold", "create", "nightly", "--at", at, "--for", "1h", "--deletions-only")
                    .fails(2, "keeps old values");
            cli.run("hold", "create", "two words", "--for", "1h").fails(2, "without spaces");
            cli.run("put", "key", "new").ok();
            cluster.kill(1);
            cluster.start(1);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> store.admin().table().getSafePoint() > before);
            assertThat(store.admin().table().getFence()).isEqualTo(Long.parseLong(at));
            assertThat(cli.run("get", "key", "--at", at).ok()).isEqualTo("old\n");

            Holds holds = store.admin().holds();
            assertThat(holds.renew("nightly", Duration.ofSeconds(2)).timestamp())
                    .isEqualTo(Long.parseLong(at));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> store.admin().table().getSafePoint() > Long.parseLong(at));
            assertThatThrownBy(() -> store.snapshotAt(Long.parseLong(at)).get(Key.of("key")))
                    .isInstanceOf(SnapshotTooOldException.class);
            assertThatThrownBy(() -> holds.renew("nightly", Duration.ofHours(1)))
                    .isInstanceOf(RefusedException.class);
            cli.run("hold", "create", "late", "--at", at, "--for", "1h").fails(2, "too old");
            cli.run("hold", "release", "nightly").fails(1, "no hold");
        }
    }

    private static Range range(Placement bucket) {
        return Range.of(bucket.getGroup(), bucket.getLevel());
    }

    private LocalCluster cluster(String name, int nodes, int buckets) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests()
                        .nodes(nodes)
                        .replicas(Math.min(nodes, 3))
                        .buckets(buckets));
    }

    private static boolean isUnderWay(Backups.Progress progress) {
        return !progress.checking() && progress.partsDone() > 0 && progress.partsDone() < progress.parts();
    }

    /** A lock holds one part back until the fault has struck, so the backup can't end before. */
    private static Backups.Progress save(Store store, String url, Runnable fault) {
        CompletableFuture<Void> locked = new CompletableFuture<>();
        CompletableFuture<Boolean> commit = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try (Transaction tx = store.begin()) {
                tx.put(Key.of("in the way"), new byte[0]);
                Crashes.stallAtLocks(tx, () -> locked.complete(null) && commit.join());
            }
        });
        locked.join();
        return midway(store, fault, () -> commit.complete(false)).save(url);
    }

    /** One file can be checked, but not loaded until the fault has struck. */
    private static void restore(Store store, Path backup, Runnable fault) {
        midway(store, fault, new GatedFile(backup, 1)::open).restore("file://" + backup);
    }

    private static Backups midway(Store store, Runnable fault, Runnable letGo) {
        AtomicBoolean struck = new AtomicBoolean();
        return store.admin().backups().reporting(progress -> {
            if (isUnderWay(progress) && !struck.getAndSet(true)) {
                try {
                    fault.run();
                } finally {
                    letGo.run();
                }
            }
        });
    }

    /** Ends the call and the only node in the middle of the work. */
    private static void interrupt(LocalCluster cluster, Consumer<Runnable> work) {
        assertThatThrownBy(() -> work.accept(() -> {
                    cluster.kill(1);
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        cluster.start(1);
    }
}
