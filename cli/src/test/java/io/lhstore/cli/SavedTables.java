package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Counter;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;
import io.lhstore.client.recipes.MergingCombiner;
import io.lhstore.client.recipes.Versions;
import io.lhstore.client.testing.Crashes;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes an archive for {@link SavedTablesTest}: a backup and restore points with tables and every recipe, and the nodes'
 * folders after a recovery has left keys in doubt. Earlier archives hold this too, so it may only be added to.
 */
final class SavedTables {
    static final List<String> BACKUPS = List.of("backup", "points");

    /** What {@code lhstore doubts} printed. */
    static final String DOUBTS = "doubts.jsonl";

    /** In order. They are rows of the ordered table, terms of the index, and items of the queue. */
    static final List<String> NAMES =
            IntStream.range(10, 50).mapToObj(i -> "name" + i).toList();

    static final Versions VERSIONS = new Versions(3);

    private SavedTables() {}

    static MergingCombiner<Long> maxima(Store store) {
        return new MergingCombiner<>(store, "maxima", MergingCombiner.LONGS, Math::max);
    }

    /** Takes the archive to write. Run it in an empty folder, with {@code -Djdk.net.hosts.file=hosts}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path here = Path.of("").toAbsolutePath();
        SavedCluster cluster = new SavedCluster(here, "--set", "lock-expiry-millis=600000");
        try (Store store = Store.connect(SavedCluster.ADDRESSES);
                cluster) {
            store.admin().init(1, 6, 64 << 20, Duration.ofMinutes(1));
            fill(store);
            String points = "file://" + here.resolve("points");
            store.admin().continuousBackup().start(points, Duration.ofSeconds(1), Duration.ofHours(1));
            SavedPoints.await(
                    new PointArchive(Archive.at(points)),
                    catalog -> catalog.newest().isPresent());
            store.admin().continuousBackup().stop();
            store.admin().backups().save("file://" + here.resolve("backup"));
            loseLastDisk(store, cluster, here);
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            for (String data : SavedCluster.FOLDERS) {
                Files.createDirectory(zip.getPath(data));
                SavedStore.copyTree(Path.of(data, "current"), zip.getPath(data, "current"));
            }
            for (String name : List.of("backup", "points", DOUBTS)) {
                SavedStore.copyTree(Path.of(name), zip.getPath(name));
            }
        }
    }

    private static void fill(Store store) {
        Table dropped = store.admin().tables().create("pages");
        commit(store, tx -> tx.put(dropped.key("dropped"), bytes("gone")));
        store.admin().tables().drop("pages");
        Table pages = store.admin().tables().create("pages");
        Table sorted = store.admin().tables().createOrdered("sorted");
        store.admin()
                .sweeps()
                .run(Sweep.Task.expire("century", Duration.ofDays(36_500))
                        .table(pages)
                        .rowPrefix("page"));

        Combiner sums = new Combiner(store, "sums");
        sums.define();
        maxima(store).define();
        Index index = new Index(store, "terms", 2);
        DueQueue queue = new DueQueue(store, "work", 2);
        for (String name : NAMES) {
            commit(store, tx -> {
                tx.put(sorted.key(name), bytes(name));
                index.group("site").put(tx, name, bytes(name));
                queue.add(tx, bytes(name), Instant.EPOCH);
                sums.add(tx, pages.key("total"), 1);
                maxima(store).add(tx, pages.key("most"), (long) NAMES.indexOf(name));
                new Counter(store, "visits").add(tx, 2);
                new Counter(store, pages, "visits").add(tx, 3);
                VERSIONS.put(tx, pages.key("page", "content"), bytes(name));
                VERSIONS.put(tx, Key.of("deleted", "content"), bytes(name));
            });
        }
        commit(store, tx -> VERSIONS.delete(tx, Key.of("deleted", "content")));
    }

    /** Each transaction writes one row that is then lost, and one that is not. */
    private static void loseLastDisk(Store store, SavedCluster cluster, Path here) throws IOException {
        List<Key> lost = rows(store, true);
        List<Key> kept = rows(store, false);
        for (int i = 0; i < lost.size(); i++) {
            Transaction tx = store.begin();
            tx.put(lost.get(i), bytes("half"));
            tx.put(kept.get(i), bytes("half"));
            if (i % 2 == 0) {
                tx.commit();
            } else {
                Crashes.dieAt(tx, Crashes.Stage.PRIMARY_COMMITTED);
            }
        }
        cluster.kill(2);
        Disk.deleteTree(here.resolve("node3"));
        cluster.start(2);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.cli.run("recover", "--lost", "3").code() == 1);
        cluster.cli
                .run("recover", "--lost", "3", "--accept-loss", "--backup", "file://" + here.resolve("backup"))
                .ok();
        String doubts = cluster.cli.run("doubts").out();
        assertThat(doubts).contains("\"torn\"", "\"undecided\"");
        Files.writeString(here.resolve(DOUBTS), doubts);
    }

    private static List<Key> rows(Store store, boolean onLastNode) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Key.of("half/" + i))
                .filter(key -> (store.admin().locate(key.row()).leader() == 3) == onLastNode)
                .limit(12)
                .toList();
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static void commit(Store store, Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return null;
        });
    }
}
