package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Timestamps;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkCommandsTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3));
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void whatIsImportedIsExported() throws IOException {
        String lines = """
                {"row":"Zürich","column":"","value":"😀\\n"}
                {"rowBase64":"/wA=","columnBase64":"AA==","value":""}
                """;
        cli.piped("\uFEFF" + lines.replace("\n", "\r\n\r\n"), "import", "-").ok();
        cli.run("export", "all.jsonl").ok();
        assertThat(Files.readAllLines(folder.resolve("all.jsonl")))
                .containsAll(lines.lines().toList());
        assertThat(cli.run("scan").ok()).contains("\\xff\\x00\t\\x00\t\n");
    }

    @Test
    void aBadLineStopsTheImportExactlyThere() {
        String file = IntStream.rangeClosed(1, 5000)
                .mapToObj(line -> line == 3457 ? "{\"row\":\"stop\"}\n" : line("stop", "c" + line, line))
                .collect(Collectors.joining());
        cli.piped(file, "import", "-").fails(2, "line 3457", "\"value\" is missing", "3,456");
        assertThat(cli.run("list", "stop").ok()).hasLineCount(3456).contains("c3456\t");
    }

    @Test
    void aResumedImportSkipsWhatIsWrittenAndRefusesAnotherInput() {
        String state = "--state=" + folder.resolve("state");
        String first = line("resumed", "a", 1);
        String done = first + line("resumed", "b", 2);
        String rest = line("resumed", "c", 3);
        cli.piped(done + "{}\n", "import", "-", state).fails(2, "line 3");
        cli.run("put", "resumed", "b", "newer").ok();

        cli.piped(first + line("resumed", "b", 9) + rest, "import", "-", "--resume", state)
                .fails(2, "without --resume");
        cli.piped(first, "import", "-", "--resume", state).fails(2, "without --resume");
        cli.piped(done + rest, "import", "-", "--resume", state).ok();
        assertThat(cli.run("list", "resumed").ok()).isEqualTo("a\t1\nb\tnewer\nc\t3\n");
        assertThat(folder.resolve("state/lhstore/imports")).isEmptyDirectory();
    }

    @Test
    void anImportThatIsResumedAfterARestoreStartsAgain() {
        try (LocalCluster own = LocalCluster.at(folder.resolve("restored"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1))) {
            Cli other = new Cli(folder, own.addresses());
            String state = "--state=" + folder.resolve("state-restored");
            String backup = folder.resolve("backup-restored").toString();
            other.run("put", "row", "old", "0").ok();
            other.run("backup", backup).ok();
            other.piped(line("row", "a", 1) + "{}\n", "import", "-", state).fails(2, "line 2");
            List.of("old", "a")
                    .forEach(column -> other.run("delete", "row", column).ok());
            other.run("restore", backup).ok();

            other.piped(line("row", "a", 1) + line("row", "b", 2), "import", "-", "--resume", state)
                    .ok();

            assertThat(other.run("list", "row").ok()).isEqualTo("a\t1\nb\t2\nold\t0\n");
        }
    }

    /** It has not replaced the record of an older import, from which --resume would go on. */
    @Test
    void anImportThatCouldNotBeginDoesNotAdviseToResume() {
        try (LocalCluster own = LocalCluster.at(folder.resolve("halved"))
                .up(LocalCluster.Options.forTests().nodes(3))) {
            own.kill(2);
            own.kill(3);

            Cli.Result result = new Cli(folder, own.addresses())
                    .piped(
                            line("row", "a", 1),
                            "import",
                            "-",
                            "--timeout=3s",
                            "--state=" + folder.resolve("state-halved"));

            assertThat(result.code()).isEqualTo(3);
            assertThat(result.err()).doesNotContain("--resume");
        }
    }

    @Test
    void anImportThatFailedAsItFinishedIsNotRepeated() throws IOException {
        String[] command = {"import", "-", "--finish", "--resume", "--state=" + folder.resolve("state-finish")};
        String file = line("finished", "a", 1);
        String garbled = "x".repeat(CombinerQueues.COLUMN_BYTES);
        cli.piped(line("combiner:garbled:0", garbled, 1), "import", "-").ok();
        assertThat(cli.piped(file, command).code()).isNotZero();
        cli.run("delete", "combiner:garbled:0", garbled).ok();
        cli.run("put", "finished", "a", "newer").ok();

        try (var bookmarks = Files.list(folder.resolve("state-finish/lhstore/imports"))) {
            Path bookmark = bookmarks.findAny().orElseThrow();
            String whole = Files.readString(bookmark);
            Files.writeString(bookmark, "");
            cli.piped(file, command).fails(2, bookmark.toString(), "without --resume");
            Files.writeString(bookmark, whole);
        }
        cli.piped(file, command).ok();

        assertThat(cli.run("list", "finished").ok()).isEqualTo("a\tnewer\n");
    }

    @Test
    void theImportsOfAllPartsAddUpToTheFile() {
        String file = IntStream.range(0, 400)
                .mapToObj(line -> line("parted" + line % 200, "c", line / 200))
                .collect(Collectors.joining());
        cli.piped(file, "import", "-", "--part=1/2").ok();
        String half = cli.run("scan", "--row-prefix=parted").ok();
        cli.piped(file, "import", "-", "--part=2/2").ok();
        assertThat(cli.run("scan", "--row-prefix=parted", "--part=1/2").ok()).isEqualTo(half);
        assertThat(cli.run("scan", "--row-prefix=parted").ok().lines())
                .hasSize(200)
                .allMatch(line -> line.endsWith("\t1"));
    }

    @Test
    void anImportNotifiesObservers() {
        List<Key> keys = IntStream.range(0, 200)
                .mapToObj(row -> Key.of("paged" + row, "paged"))
                .toList();
        String large = "v".repeat(1 << 20);
        String file = IntStream.range(0, 200)
                        .mapToObj(row -> line("paged" + row, "paged", 1))
                        .collect(Collectors.joining())
                + "{\"row\":\"paged0\",\"column\":\"paged\",\"deleted\":true}\n"
                + "{\"row\":\"paged199\",\"column\":\"paged\",\"value\":\"" + large + "\"}\n";
        Map<Key, Boolean> present = new ConcurrentHashMap<>();
        try (Store store = Store.connect(cluster.addresses())) {
            store.observers().define("paged", "paged");

            cli.piped(file, "import", "-").ok();
            assertThat(cli.run("get", "paged199", "paged").ok().strip()).isEqualTo(large);

            try (var _ = store.observers()
                    .run("paged", 16, (tx, key) -> present.put(key, tx.get(key).isPresent()))) {
                store.observers().awaitIdle(Duration.ofMinutes(1));
            }
            store.observers().drop("paged");
        }
        assertThat(present)
                .containsOnlyKeys(keys)
                .containsEntry(keys.getFirst(), false)
                .containsEntry(keys.getLast(), true);
    }

    @Test
    void theLastLineForAKeyWins() {
        String file = IntStream.range(0, 15_000)
                .mapToObj(line -> line("again", "c" + line % 1500, line / 1500))
                .collect(Collectors.joining());
        cli.piped(file, "import", "-").ok();
        assertThat(cli.run("list", "again").ok().lines()).hasSize(1500).allMatch(line -> line.endsWith("\t9"));
    }

    @Test
    void aBackupUnderLoadIsOneSnapshotAndFitsAnotherCluster() throws IOException {
        List<Key> together =
                IntStream.range(0, 50).mapToObj(row -> Key.of("together" + row)).toList();
        long future = Timestamps.ofMillis(
                System.currentTimeMillis() + Duration.ofDays(1).toMillis());
        try (Store store = cluster.builder().connect()) {
            store.admin().advanceOracle(future);
            writeOneValue(store, together);
            AtomicBoolean done = new AtomicBoolean();
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
                while (!done.get()) {
                    writeOneValue(store, together);
                }
            });
            try {
                cli.run("backup", "backup").ok();
            } finally {
                done.set(true);
            }
            load.join();
        }
        cli.run("backup", "backup").fails(2, "not empty");

        try (LocalCluster other = LocalCluster.at(folder.resolve("other"))
                        .up(LocalCluster.Options.forTests().nodes(4).buckets(7));
                Store store = other.builder().connect()) {
            Cli target = new Cli(folder, other.addresses());
            String part = largestFile(folder.resolve("backup"));
            refusedIf(target, part, BulkCommandsTest::flipBit, "damaged");
            refusedIf(target, "manifest.json", BulkCommandsTest::flipBit, "damaged");
            refusedIf(target, part, Files::delete, "missing");
            refusedIf(target, "SHA256SUMS", Files::delete, "never finished");

            // It demands an empty cluster, so this also shows that the refusals wrote nothing.
            target.run("restore", "backup").ok();
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(snapshot.timestamp()).isGreaterThan(future);
                var values = snapshot.getAll(together).values();
                assertThat(values)
                        .hasSameSizeAs(together)
                        .containsOnly(values.iterator().next());
            }
            assertThat(apartFromLoad(target)).isEqualTo(apartFromLoad(cli));
            Cli.Result again = target.run("restore", "backup");
            assertThat(again.code()).isZero();
            assertThat(again.err()).contains("nothing was loaded now");
            target.run("put", "together0", "live").ok();
            Cli.Result resumed = target.run("restore", "backup", "--resume");
            assertThat(resumed.code()).isEqualTo(2);
            assertThat(resumed.err()).contains("not empty");
            assertThat(target.run("get", "together0").ok()).isEqualTo("live\n");
        }
    }

    private static String largestFile(Path backup) throws IOException {
        try (Stream<Path> files = Files.list(backup)) {
            return files.filter(file -> file.toString().endsWith(".keys"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow()
                    .getFileName()
                    .toString();
        }
    }

    private interface Damage {
        void to(Path file) throws IOException;
    }

    private static void refusedIf(Cli target, String name, Damage damage, String cause) throws IOException {
        Path file = folder.resolve("backup").resolve(name);
        byte[] whole = Files.readAllBytes(file);
        damage.to(file);
        target.run("restore", "backup").fails(2, name, cause);
        Files.write(file, whole);
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }

    private static List<String> apartFromLoad(Cli of) {
        return of.run("export", "-")
                .ok()
                .lines()
                .filter(line -> !line.contains("together"))
                .sorted()
                .toList();
    }

    private static void writeOneValue(Store store, List<Key> keys) {
        store.transact(tx -> {
            keys.forEach(key -> tx.put(key, Long.toString(tx.timestamp()).getBytes(UTF_8)));
            return null;
        });
    }

    private static String line(String row, String column, int value) {
        return "{\"row\":\"%s\",\"column\":\"%s\",\"value\":\"%d\"}\n".formatted(row, column, value);
    }
}
