package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.testing.Crashes;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes an archive for {@link SavedClusterTest}: the folders of three nodes that were killed in the midst of their work,
 * and a chain of backups from just before. Earlier archives hold this too, so it may only be added to.
 */
final class SavedCluster implements AutoCloseable {
    static final List<String> FOLDERS = List.of("node1", "node2", "node3");
    static final List<String> LINKS = List.of("full", "middle", "last");
    static final String ADDRESSES = "saved.invalid:17401,saved.invalid:17402,saved.invalid:17403";

    /** Observed, and more than the nodes keep in memory. They are {@code BEFORE} under the hold, and {@code AFTER} since. */
    static final List<Key> PAGES = keys("page/", 1500, "content");

    /** There under the hold, and then taken by a sweep that has ended. */
    static final List<Key> SWEPT = keys("swept/", 40, "");

    /** In the backups. A sweep is taking them, and waits at a lock. */
    static final List<Key> DOOMED = keys("doomed/", 200, "");

    /** After the backups: only the primary of one transaction is committed, and another has only locked its keys. */
    static final List<Key> DECIDED = keys("decided/", 12, "");

    static final List<Key> ABANDONED = keys("abandoned/", 12, "");

    /** After the backups: imported in pages, which are still in the log. */
    static final List<Key> IMPORTED = keys("imported/", 30, "");

    static final Map<String, Long> SETTINGS = Map.of("bulk-percent", 37L);
    static final BigInteger REVOKED = BigInteger.valueOf(0xfeed);

    /** A combiner has {@code ADDITIONS} times 1 in its queues for it. */
    static final Key TOTAL = Key.of("total");

    static final int ADDITIONS = 25;
    static final byte[] BEFORE = "before".getBytes(UTF_8);
    static final byte[] AFTER = "after".repeat(20).getBytes(UTF_8);

    final Cli cli;
    private final Process[] nodes = new Process[FOLDERS.size()];
    private final List<String> options;

    /** The nodes' name leads to a loopback address of this run's own. */
    SavedCluster(Path folder, String... options) throws IOException {
        int host = ThreadLocalRandom.current().nextInt(1, 255 * 255);
        Files.writeString(folder.resolve("hosts"), "127.%d.%d.1 saved.invalid%n".formatted(1 + host / 255, host % 255));
        cli = new Cli(folder, ADDRESSES);
        this.options = List.of(options);
        for (int node = 0; node < FOLDERS.size(); node++) {
            start(node);
        }
    }

    void start(int node) throws IOException {
        String data = FOLDERS.get(node);
        List<String> arguments = new ArrayList<>(
                List.of("node", "--data", data, "--listen", ADDRESSES.split(",", -1)[node]));
        arguments.addAll(List.of("--machine", data, "--memory", "512MiB", "--set", "notification-bytes=64KiB"));
        arguments.addAll(
                List.of("--end-with", Long.toString(ProcessHandle.current().pid())));
        arguments.addAll(options);
        nodes[node] = cli.process(arguments)
                .redirectErrorStream(true)
                .redirectOutput(cli.folder().resolve(data + ".log").toFile())
                .start();
    }

    void kill(int node) {
        nodes[node].destroyForcibly().onExit().join();
    }

    /** Runs that class's {@code main}, and compares the replicas. Only a process of its own can be given the nodes' name. */
    void check(Class<?> program, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder check = cli.process(List.of());
        check.command().set(check.command().size() - 1, program.getName());
        check.command().addAll(List.of(arguments));
        Process process = check.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        assertThat(cli.run("verify").ok()).contains("0 problems");
    }

    /** Takes the archive to write. Run it in an empty folder, with {@code -Djdk.net.hosts.file=hosts}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path here = Path.of("").toAbsolutePath();
        SavedCluster cluster =
                new SavedCluster(here, "--set", "checkpoint-bytes=200KiB", "--set", "lock-expiry-millis=600000");
        try (Store store = Store.connect(ADDRESSES);
                cluster) {
            store.admin().init(3, 2, 64 << 10, Duration.ofSeconds(2));
            fill(store, here, cluster.nodes[2]);
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            for (String data : FOLDERS) {
                Files.createDirectory(zip.getPath(data));
                SavedStore.copyTree(Path.of(data, "current"), zip.getPath(data, "current"));
            }
            for (String link : LINKS) {
                SavedStore.copyTree(Path.of(link), zip.getPath(link));
            }
        }
    }

    private static void fill(Store store, Path here, Process benched) throws InterruptedException {
        store.admin().configure(null, null, null, SETTINGS, List.of());
        store.admin().revoke(REVOKED);
        store.observers().define("index", "content");
        Combiner combiner = new Combiner(store, "sums");
        combiner.define();
        for (List<Key> keys : List.of(PAGES, SWEPT, DOOMED)) {
            commit(store, tx -> keys.forEach(key -> tx.put(key, BEFORE)));
        }
        long held = store.admin().holds().create("release", Duration.ofDays(30)).timestamp();
        store.admin().holds().keepDeletions("follower", held, Duration.ofDays(30));
        try (Snapshot now = store.snapshot()) {
            store.admin().feeds().create("reader", now.cursor(), Duration.ofDays(365));
        }
        Backups backups = store.admin().backups();
        backups.save("file://" + here.resolve("full"));

        commit(store, tx -> PAGES.forEach(key -> tx.put(key, AFTER)));
        backups.since("file://" + here.resolve("full")).save("file://" + here.resolve("middle"));

        store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("swept/"));
        store.admin()
                .sweeps()
                .run(Sweep.Task.expire("century", Duration.ofDays(36_500)).rowPrefix("page/"));
        IntStream.range(0, ADDITIONS).forEach(_ -> commit(store, tx -> combiner.add(tx, TOTAL, 1)));
        until(() -> store.admin().status().buckets() > 2 && count(store, "notifications_spilled") > 0);
        until(() -> store.admin().status().healthy() && count(store, "checkpoints") >= FOLDERS.size());
        backups.since("file://" + here.resolve("middle")).save("file://" + here.resolve("last"));

        benched.destroyForcibly();
        until(() -> count(store, "benches") > store.admin().status().buckets());
        Crashes.dieAt(writing(store, DOOMED.subList(0, 1)), Crashes.Stage.ALL_LOCKS);
        long doomed = store.admin()
                .sweeps()
                .start(Sweep.Task.delete().rowPrefix("doomed/"))
                .id();
        Thread.sleep(3000);
        writing(store, IMPORTED).commit();
        Crashes.dieAt(writing(store, ABANDONED), Crashes.Stage.ALL_LOCKS);
        Crashes.dieAt(writing(store, DECIDED), Crashes.Stage.PRIMARY_COMMITTED);
        if (store.admin().locks(100).size() < DECIDED.size() + ABANDONED.size()
                || store.admin().sweeps().list().stream()
                        .noneMatch(sweep -> sweep.id() == doomed && sweep.state() == Sweep.State.RUNNING)) {
            throw new IllegalStateException("a lock was resolved too soon, or the sweep has ended");
        }
    }

    /** As a power loss would, but for what the system has yet to write. */
    @Override
    public void close() {
        Stream.of(nodes).forEach(Process::destroyForcibly);
        Stream.of(nodes).forEach(node -> node.onExit().join());
    }

    private static List<Key> keys(String rowPrefix, int count, String column) {
        return IntStream.range(0, count)
                .mapToObj(i -> Key.of(rowPrefix + i, column))
                .toList();
    }

    private static void commit(Store store, Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return null;
        });
    }

    private static Transaction writing(Store store, List<Key> keys) {
        Transaction tx = store.begin();
        keys.forEach(key -> tx.put(key, AFTER));
        return tx;
    }

    private static long count(Store store, String counter) {
        return store.admin().status().counters().getOrDefault(counter, 0L);
    }

    private static void until(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(100);
        }
    }
}
