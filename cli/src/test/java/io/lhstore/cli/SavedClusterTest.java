package io.lhstore.cli;

import static io.lhstore.cli.SavedCluster.ABANDONED;
import static io.lhstore.cli.SavedCluster.AFTER;
import static io.lhstore.cli.SavedCluster.BEFORE;
import static io.lhstore.cli.SavedCluster.DECIDED;
import static io.lhstore.cli.SavedCluster.DOOMED;
import static io.lhstore.cli.SavedCluster.IMPORTED;
import static io.lhstore.cli.SavedCluster.PAGES;
import static io.lhstore.cli.SavedCluster.SWEPT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Change;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Configuration;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** As {@link SavedStoreTest}, for a cluster with unfinished work. {@link SavedCluster} writes the archives. */
class SavedClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** These have no imported pages, settings or revocations. */
    private static final List<String> EARLY = List.of("0.4.0-b658f7cd.zip", "0.5.0-ab5e0725.zip", "0.5.0-8db31372.zip");

    private static final List<String> WITHOUT_FEED = EARLY.subList(0, 2);

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/saved-clusters"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theNodesGoOnWhereTheyWereKilled(Path archive) throws Exception {
        extract(archive, SavedCluster.FOLDERS);
        try (SavedCluster cluster = new SavedCluster(folder)) {
            cluster.check(SavedClusterTest.class, archive.getFileName().toString());
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theChainRestoresTheKeysAndWhatWasPending(Path archive) throws IOException {
        extract(archive, SavedCluster.LINKS);
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore("file://" + folder.resolve(SavedCluster.LINKS.getLast()));
            try (Snapshot now = store.snapshot()) {
                assertHas(now, Map.of(PAGES, AFTER, DOOMED, BEFORE));
            }
            assertObserversGoOn(store);
        }
    }

    public static void main(String[] arguments) {
        try (Store store = Store.builder()
                .addresses(SavedCluster.ADDRESSES)
                .timeout(PATIENCE)
                .connect()) {
            assertSweepsGoOn(store.admin().sweeps());
            boolean early = EARLY.contains(arguments[0]);
            try (Snapshot now = store.snapshot()) {
                assertHas(now, Map.of(PAGES, AFTER, DECIDED, AFTER, early ? List.of() : IMPORTED, AFTER));
            }
            if (!early) {
                Configuration configuration = store.admin().configuration();
                assertThat(configuration.settings()).isEqualTo(SavedCluster.SETTINGS);
                assertThat(configuration.revoked()).containsExactly(SavedCluster.REVOKED.toString(16));
            }
            assertHoldsKeepThePast(store);
            if (!WITHOUT_FEED.contains(arguments[0])) {
                try (Feed.Batch batch = store.feed("reader").read()) {
                    assertThat(batch.changes().map(Change::key))
                            .containsAll(PAGES)
                            .containsAll(SWEPT)
                            .containsAll(DOOMED);
                }
            }
            assertObserversGoOn(store);
            store.transact(tx -> {
                ABANDONED.forEach(key -> tx.put(key, AFTER));
                return null;
            });
        }
    }

    private static void assertSweepsGoOn(Sweeps sweeps) {
        assertThat(sweeps.expiryRules()).map(Sweeps.Rule::name).containsExactly("century");
        assertThat(sweeps.list())
                .filteredOn(sweep -> !sweep.task().contains("century"))
                .map(sweep -> sweeps.await(sweep.id(), _ -> {}))
                .map(Sweep::keys)
                .containsExactly((long) SWEPT.size(), (long) DOOMED.size());
    }

    private static void assertHoldsKeepThePast(Store store) {
        Map<String, Holds.Hold> holds =
                store.admin().holds().list().stream().collect(Collectors.toMap(Holds.Hold::name, hold -> hold));
        assertThat(holds.get("follower").deletionsOnly()).isTrue();
        long held = holds.get("release").timestamp();
        try (Snapshot then = store.snapshotAt(held);
                Snapshot now = store.snapshot()) {
            assertHas(then, Map.of(PAGES, BEFORE, SWEPT, BEFORE, DOOMED, BEFORE));
            assertThat(now.changes(held, Scan.all())
                            .filter(change -> change.value().isEmpty())
                            .map(Change::key))
                    .containsExactlyInAnyOrderElementsOf(
                            Stream.concat(SWEPT.stream(), DOOMED.stream()).toList());
        }
    }

    @SuppressWarnings("try")
    private static void assertObserversGoOn(Store store) {
        Observers observers = store.observers();
        Combiner combiner = new Combiner(store, "sums");
        try (Snapshot now = store.snapshot()) {
            assertThat(observers
                            .pending(now)
                            .filter(pending -> pending.observer().equals("index"))
                            .map(Observers.Notification::key)
                            .distinct())
                    .containsExactlyInAnyOrderElementsOf(PAGES);
        }
        try (var _ = observers.run("index", 16, (tx, key) -> tx.put(Key.of(key.row(), BEFORE), AFTER));
                var _ = combiner.run(1)) {
            observers.awaitIdle(PATIENCE);
        }
        try (Snapshot now = store.snapshot()) {
            assertThat(now.scan(Scan.all().columnPrefix(BEFORE))).hasSameSizeAs(PAGES);
            assertThat(combiner.get(now, SavedCluster.TOTAL)).isEqualTo(SavedCluster.ADDITIONS);
            assertThat(now.scan(Scan.all().rowPrefix("combiner:"))).isEmpty();
        }
    }

    /** Exactly those keys, beside the combiner's queues. */
    private static void assertHas(Snapshot snapshot, Map<List<Key>, byte[]> values) {
        Map<Key, String> expected = new HashMap<>();
        values.forEach((keys, value) -> keys.forEach(key -> expected.put(key, new String(value, UTF_8))));
        assertThat(snapshot.scan()
                        .filter(entry -> !new String(entry.key().row(), UTF_8).startsWith("combiner:"))
                        .collect(Collectors.toMap(entry -> entry.key(), entry -> new String(entry.value(), UTF_8))))
                .isEqualTo(expected);
    }

    private void extract(Path archive, List<String> names) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            for (String name : names) {
                SavedStore.copyTree(zip.getPath(name), folder.resolve(name));
            }
        }
    }
}
