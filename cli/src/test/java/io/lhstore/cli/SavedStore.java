package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Limits;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Writes an archive for {@link SavedStoreTest}: the data folder of a one-node cluster that was killed, and a backup of
 * it. The archives of earlier versions hold exactly {@link #contents}, so that must never change.
 */
final class SavedStore {
    /** A node's address is its identity. It is a name, so that each run can give it a loopback address of its own. */
    static final String ADDRESS = "saved.invalid:17400";

    private static final List<Key> DECIDED = List.of(Key.of("a"), Key.of("locked", "b"), Key.of("locked", "c"));
    private static final List<Key> ABANDONED = List.of(Key.of("abandoned"), Key.of("checkpointed/1", "small"));
    private static final byte[] YES = "yes".getBytes(UTF_8);

    private SavedStore() {}

    /** Takes the archive to write. Run it in an empty folder, with {@code -Djdk.net.hosts.file=hosts}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Cli cli = new Cli(Path.of("").toAbsolutePath(), ADDRESS);
        Process node = startNode(cli, "--set", "checkpoint-bytes=200KiB", "--set", "lock-expiry-millis=600000");
        try (Store store = Store.connect(ADDRESS)) {
            store.admin().init(1, 1, 12 << 10, Duration.ofMinutes(1));
            fill(store, cli);
        } finally {
            node.destroyForcibly().waitFor();
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            Files.createDirectory(zip.getPath("data"));
            copyTree(Path.of("data/current"), zip.getPath("data/current"));
            copyTree(Path.of("backup"), zip.getPath("backup"));
        }
    }

    static Map<Key, byte[]> contents() {
        Map<Key, byte[]> contents = new HashMap<>(rows("checkpointed", 1));
        contents.putAll(rows("logged", 2));
        contents.put(Key.of("largest"), largest());
        DECIDED.forEach(key -> contents.put(key, YES));
        return contents;
    }

    /** On the folder {@code data}. */
    static Process startNode(Cli cli, String... options) throws IOException {
        int host = ThreadLocalRandom.current().nextInt(1, 255 * 255);
        Files.writeString(
                cli.folder().resolve("hosts"), "127.%d.%d.1 saved.invalid%n".formatted(1 + host / 255, host % 255));
        List<String> arguments = new ArrayList<>(List.of("node", "--data", "data", "--listen", ADDRESS));
        arguments.addAll(List.of("--memory", "512MiB"));
        arguments.addAll(
                List.of("--end-with", Long.toString(ProcessHandle.current().pid())));
        arguments.addAll(List.of(options));
        return cli.process(arguments)
                .redirectErrorStream(true)
                .redirectOutput(cli.folder().resolve("log").toFile())
                .start();
    }

    static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            // RocksDB's diagnostics are no part of the data.
            for (Path path :
                    paths.filter(path -> !path.toString().contains("rows/LOG")).toList()) {
                Files.copy(path, to.resolve(from.relativize(path).toString()));
            }
        }
    }

    private static void fill(Store store, Cli cli) throws IOException, InterruptedException {
        put(store, Map.of(Key.of("deleted", "early"), YES, Key.of("deleted", "late"), YES));
        put(store, rows("checkpointed", 0));
        put(store, rows("checkpointed", 1));
        delete(store, Key.of("deleted", "early"));
        while (store.admin().status().buckets() < 3) {
            Thread.sleep(100);
        }
        // These locks go into the checkpoint, and the backup resolves them.
        Crashes.dieAt(writing(store, DECIDED), Crashes.Stage.PRIMARY_COMMITTED);
        long checkpoints = checkpoints(store) + 1;
        while (checkpoints(store) < checkpoints) {
            put(store, Map.of(Key.of("largest"), largest()));
            Thread.sleep(1000);
        }

        put(store, rows("logged", 2));
        delete(store, Key.of("deleted", "late"));
        cli.process(List.of("backup", "backup")).inheritIO().start().waitFor();
        Crashes.dieAt(writing(store, DECIDED), Crashes.Stage.PRIMARY_COMMITTED);
        Crashes.dieAt(writing(store, ABANDONED), Crashes.Stage.ALL_LOCKS);
        if (store.admin().locks(10).size() != DECIDED.size() - 1 + ABANDONED.size()
                || checkpoints(store) != checkpoints) {
            throw new IllegalStateException("a lock was resolved too soon, or one more checkpoint was taken");
        }
    }

    /** Values that are empty, kept in the rows, kept in value files, and packed by the client. */
    private static Map<Key, byte[]> rows(String name, long seed) {
        Random random = new Random(seed);
        Map<Key, byte[]> rows = new HashMap<>();
        for (int i = 0; i < 10; i++) {
            String row = name + "/" + i;
            rows.put(Key.of(row), new byte[0]);
            rows.put(Key.of(row, "small"), noise(random, 20));
            rows.put(Key.of(row, "large"), noise(random, 2000));
            rows.put(Key.of(row, "téxt"), (seed + " Zürich ").repeat(100).getBytes(UTF_8));
            rows.put(Key.of(row.getBytes(UTF_8), new byte[] {0, (byte) 0xff}), noise(random, 1));
        }
        return rows;
    }

    /** It repeats itself, which keeps the archive small. */
    private static byte[] largest() {
        byte[] period = noise(new Random(3), 1000);
        byte[] value = new byte[Limits.VALUE_BYTES];
        for (int i = 0; i < value.length; i++) {
            value[i] = period[i % period.length];
        }
        return value;
    }

    private static byte[] noise(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static long checkpoints(Store store) {
        return store.admin().status().counters().getOrDefault("checkpoints", 0L);
    }

    private static Transaction writing(Store store, List<Key> keys) {
        Transaction tx = store.begin();
        keys.forEach(key -> tx.put(key, YES));
        return tx;
    }

    private static void put(Store store, Map<Key, byte[]> values) {
        Transaction tx = store.begin();
        values.forEach(tx::put);
        tx.commit();
    }

    private static void delete(Store store, Key key) {
        Transaction tx = store.begin();
        tx.delete(key);
        tx.commit();
    }
}
