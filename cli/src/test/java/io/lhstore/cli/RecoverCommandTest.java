package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.cli.backup.RecoverCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Versions;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Three real nodes. If two lose their disks, every bucket, the control group and the oracle lose a majority. */
class RecoverCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String TORN = "\"cause\":\"torn\"";

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Cli cli;

    private void startEmpty(int replicas) {
        cluster = LocalCluster.at(folder.resolve("d"))
                .up(LocalCluster.Options.forTests().nodes(3).replicas(replicas).buckets(4));
        cli = new Cli(folder, cluster.addresses());
    }

    private void start(int replicas) {
        startEmpty(replicas);
        String keys = IntStream.range(0, 200)
                .mapToObj(i -> "put key" + i + " value" + i + "\n")
                .collect(Collectors.joining());
        cli.piped(keys + "commit\n", "txn").ok();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aContinuousBackupDropsNoPointAfterTheControlGroupWasLostUntilItIsOrderedAgain() throws IOException {
        start(3);
        String url = "file://" + folder.resolve("live");
        cli.run("backup", url, "--continuous", "--every", "1s", "--keep", "1s").ok();
        PointArchive place = new PointArchive(Archive.at(url));
        await().atMost(PATIENCE).until(() -> !place.read().points().isEmpty());
        cluster.kill(1);
        cluster.kill(2);

        assertThat(cli.run("recover", "--lost", "1,2", "--accept-loss").ok()).contains("deletes no restore points");
        long oldest = place.read().points().getFirst().timestamp();
        await().atMost(PATIENCE).until(() -> place.read().points().size() > 8);
        assertThat(place.read().points().getFirst().timestamp()).isEqualTo(oldest);
        assertThat(cli.run("status").out()).contains("deletes no restore points");

        cli.run("backup", url, "--continuous").ok();
        await().atMost(PATIENCE).until(() -> place.read().points().getFirst().timestamp() > oldest);
        assertThat(cli.run("status").out()).doesNotContain("deletes no restore points");
    }

    @Test
    void emptiedDisksMakeTheClusterWaitUntilItIsRecoveredWhole() throws IOException {
        start(3);
        String before = cli.run("scan").ok();
        String generation = cli.run("changes", "--from", "0s").err().strip().replaceFirst("(?s).*@", "@");
        assertThat(cli.run("verify").ok()).contains("200 keys");
        for (int node = 1; node <= 2; node++) {
            cluster.kill(node);
            Files.move(cluster.data(node), folder.resolve("lost" + node));
        }
        cluster.start(1);
        cluster.start(2);

        cli.run("get", "key1", "--timeout", "5s").fails(3);
        Cli.Result plan = cli.run("recover");
        assertThat(plan.code()).isEqualTo(1);
        assertThat(plan.out())
                .contains("the oracle", "the control group", "0000000000000000-3fffffffffffffff", "node 3")
                .contains("commits from timestamp", "Nothing was changed");
        assertThat(cli.run("status").ok()).contains("a majority is lost", "lhstore recover");

        assertThat(cli.run("recover", "--lost", "1,2", "--accept-loss").ok())
                .contains("6 groups were rebuilt", "backfill", "hold release recovery");
        // As if the nodes that were given up had gone on, to a timestamp that the recovered cluster has reached too.
        try (var store = cluster.builder().connect()) {
            cli.run("changes", "--from", store.timestamp() + generation).fails(2, "before a recovery");
        }
        aBareTimestampMustBeKnownAsThisSides();
        assertThat(cli.run("scan").ok()).isEqualTo(before);
        try (var store = cluster.builder().connect()) {
            store.admin().awaitHealthy();
        }
        assertThat(cli.run("verify").ok()).contains("200 keys", "0 problems");
        assertThat(cli.run("recover").ok()).contains("no group has lost a majority");
        assertThat(cli.run("recover", "--history").ok()).contains("writes since", "6 groups were rebuilt");
    }

    private void aBareTimestampMustBeKnownAsThisSides() {
        long elsewhere;
        try (var other = cluster.builder().connect()) {
            elsewhere = other.timestamp();
        }
        cli.run("changes", "--from", Long.toString(elsewhere)).fails(2, "cursor");
        String held = cli.run("hold", "create", "feed", "--for", "1h").ok().strip();
        cli.run("changes", "--from", held).ok();
        cli.run("changes", "--from", "0s").ok();
        try (var store = cluster.builder().connect();
                Snapshot earlier = store.snapshot();
                Snapshot later = store.snapshot()) {
            assertThat(later.changes(earlier.timestamp(), Scan.all())).isEmpty();
            assertThat(later.changes(new Cursor(elsewhere, later.cursor().generation()), Scan.all()))
                    .isEmpty();
            assertThatThrownBy(() -> later.changes(elsewhere, Scan.all())).isInstanceOf(SnapshotTooOldException.class);
        }
    }

    @Test
    void aBucketWithNoSurvivorIsFilledFromABackupAlsoAtASecondTry() throws IOException {
        start(1);
        String before = cli.run("scan").ok();
        cli.run("backup", "saved").ok();
        empty(3);

        cli.run("recover", "--accept-loss").fails(2, "--lost 3");
        cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "absent").fails(2);
        Cli.Result bare = cli.run("recover", "--lost", "3", "--accept-loss");
        assertThat(bare.code()).isEqualTo(1);
        assertThat(bare.out()).contains("none", "all its keys", "had no survivor, and serve no keys");
        assertThat(cli.run("scan", "--timeout", "2s").code()).isEqualTo(3);
        assertThat(cli.run("changes", "--from", "0", "--skip-unavailable", "--timeout", "2s")
                        .err())
                .contains("left out")
                .doesNotContain("complete", "cursor");

        cluster.kill(3);
        cli.run("recover", "--open-empty", "--timeout", "2s").fails(3);
        Exit refusal = failureInThisProcess("--open-empty", "--timeout", "2s", "--cluster", cluster.addresses());
        assertThat(refusal.code()).isEqualTo(3);
        assertThat(refusal.message()).contains("has no leader");
        cluster.start(3);

        cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved").ok();
        assertThat(cli.run("scan").ok()).isEqualTo(before);
    }

    @Test
    void theReportNamesWhatIsLeftOfATransactionAndTheObserversThatMayRunAgain() throws IOException {
        start(1);
        try (var store = cluster.builder().connect()) {
            store.observers().define("indexer", "content");
            cli.run("backup", "saved").ok();
            store.transact(tx -> {
                IntStream.range(0, 400).forEach(row -> tx.put(Key.of("half" + row), new byte[1]));
                return null;
            });
            assertThat(cli.run("scan", "--row-prefix", "half").ok().lines()).hasSize(400);
        }
        empty(3);

        String report = cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved")
                .ok();
        List<String> listed = rowsInDoubt(report);
        cli.run("get", listed.getFirst()).fails(2, "lhstore doubts");
        cli.run("scan").fails(2, "in doubt");
        cli.run("backup", "after").fails(2, "in doubt");
        assertThat(report).doesNotContain("parked");

        cli.run("doubts", "keep", listed.getFirst()).ok();
        cli.run("get", listed.getFirst()).ok();
        cli.run("doubts", "keep", listed.getFirst()).fails(1, "not in doubt");
        cli.run("doubts", "apply", listed.getLast()).fails(2, "no undecided write");
        cli.run("doubts", "keep").fails(2, "--all");
        assertThat(cli.run("doubts").out().lines().filter(line -> line.contains(TORN)))
                .hasSize(listed.size() - 1);
        cli.run("doubts", "keep", "--all").ok();
        assertThat(cli.run("scan", "--row-prefix", "half").ok().lines().map(line -> line.split("\t", -1)[0]))
                .hasSizeBetween(101, 399)
                .containsExactlyInAnyOrderElementsOf(listed);
        assertThat(cli.run("doubts").ok()).isEmpty();
        assertThat(cli.run("status").out()).doesNotContain("lhstore doubts");
    }

    @Test
    void anImportMendsVersionsThatAreInDoubt() throws IOException {
        start(1);
        Versions bodies = new Versions(1);
        Consumer<String> putAll = value -> {
            try (var store = cluster.builder().connect()) {
                store.transact(tx -> {
                    IntStream.range(0, 40)
                            .forEach(row -> bodies.put(tx, Key.of("page" + row, "content"), value.getBytes(UTF_8)));
                    return null;
                });
            }
        };
        cli.run("hold", "create", "history", "--for", "1h").ok();
        putAll.accept("whole");
        cli.run("backup", "saved").ok();
        String dump = cli.run("export", "-", "--row-prefix", "page").ok();
        putAll.accept("torn");
        empty(3);
        assertThat(rowsInDoubt(cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved")
                        .ok()))
                .isNotEmpty();

        cli.piped(dump, "import", "-").ok();
        cli.run("doubts", "delete", "--all").ok();
        cli.run("doubts", "keep", "--all").ok();

        assertThat(cli.run("export", "-", "--row-prefix", "page").ok().replace("imported ", ""))
                .isEqualTo(dump);
    }

    @Test
    void theReportNamesDeletionsToo() throws IOException {
        start(1);
        cli.run("hold", "create", "history", "--for", "1h").ok();
        cli.run("backup", "saved").ok();
        List<String> rows = IntStream.range(0, 40).mapToObj(i -> "key" + i).toList();
        cli.piped("delete " + String.join("\ndelete ", rows) + "\ncommit\n", "txn")
                .ok();
        empty(3);

        List<String> listed = rowsInDoubt(cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved")
                .ok());
        assertThat(cli.run("doubts", "delete", "--all").ok()).contains("others are still in doubt");
        cli.run("doubts", "keep", "--all").ok();

        String left = cli.run("scan").ok();
        assertThat(rows)
                .filteredOn(row -> !left.contains(row + "\t"))
                .hasSizeBetween(1, 39)
                .containsExactlyInAnyOrderElementsOf(listed);
    }

    @Test
    void anAppliedAdditionIsFolded() throws IOException {
        startEmpty(1);
        Key sum = Key.of("page", "count");
        try (var store = cluster.builder().timeout(PATIENCE).connect()) {
            String name = firstLedBy(store, 2, i -> "combiner:sums" + i + ":0").split(":", -1)[1];
            Combiner sums = new Combiner(store, name, 1);
            sums.define();
            cli.run("backup", "saved").ok();
            Transaction tx = store.begin();
            // The shortest key is the primary.
            tx.put(Key.of(firstLedBy(store, 3, i -> "log" + i)), new byte[1]);
            sums.add(tx, sum, 5);
            Crashes.dieAt(tx, Crashes.Stage.PRIMARY_COMMITTED);
            empty(3);
            assertThat(cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved")
                            .ok())
                    .contains("1 undecided");
            cli.run("doubts", "apply", "--all").ok();
            cli.run("doubts", "keep", "--all").ok();

            try (var _ = sums.run(1)) {
                store.observers().awaitIdle(PATIENCE);
            }
            try (Snapshot now = store.snapshot()) {
                assertThat(sums.get(now, sum)).isEqualTo(5);
            }
        }
    }

    private static String firstLedBy(Store store, int node, IntFunction<String> rows) {
        return IntStream.range(0, 1000)
                .mapToObj(rows)
                .filter(row -> store.admin().locate(Keys.utf8(row)).leader() == node)
                .findFirst()
                .orElseThrow();
    }

    /** The torn ones, from the file that the report names. */
    private List<String> rowsInDoubt(String report) throws IOException {
        assertThat(report).contains("keys in doubt");
        Path list = folder.resolve(report.replaceFirst("(?s).* (doubts-\\w+\\.jsonl) .*", "$1"));
        return Files.readAllLines(list).stream()
                .filter(line -> line.contains(TORN))
                .map(line -> line.split("\"", -1)[3])
                .toList();
    }

    @Test
    void itDoesNotWaitForAnUnfinishedRestore() throws IOException {
        startEmpty(1);
        try (var store = cluster.builder().connect()) {
            ClusterJob.Builder stalled = ClusterJob.newBuilder().setCommand(1).setAttended(true);
            stalled.getRestoreBuilder().setUrl(folder.resolve("saved").toUri().toString());
            store.admin().restores().submit(stalled.build());
        }
        empty(3);

        assertThat(cli.run("recover", "--lost", "3", "--accept-loss").ok())
                .contains("were rebuilt")
                .doesNotContain("were not listed");
    }

    private void empty(int node) throws IOException {
        cluster.kill(node);
        Files.move(cluster.data(node), folder.resolve("lost"));
        cluster.start(node);
    }

    /** A new process would spend an unknown part of a short timeout on loading its classes. */
    private static Exit failureInThisProcess(String... arguments) {
        RecoverCommand command = CommandLine.populateCommand(new RecoverCommand(), arguments);
        return Exit.of(assertThrows(RuntimeException.class, command::call));
    }

    @Test
    void aBackupThatNamesNoClusterRefillsOnlyTheOneThatWasRestoredFromIt() throws IOException {
        startEmpty(1);
        saveInFormat1("origin", "ours");
        saveInFormat1("stranger", "theirs");
        cli.run("restore", "origin").ok();
        String before = cli.run("scan").ok();
        assertThat(before.lines()).hasSize(200);
        empty(3);

        cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "stranger")
                .fails(2, "does not say which cluster");
        cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "origin").ok();
        assertThat(cli.run("scan").ok()).isEqualTo(before);
    }

    private void saveInFormat1(String name, String value) throws IOException {
        Path place = Files.createDirectory(folder.resolve(name));
        List<String> rows = IntStream.range(0, 200)
                .mapToObj(i -> "key" + i)
                .sorted(Comparator.comparing(
                        row -> Key.of(row).encoded(), ByteString.unsignedLexicographicalComparator()))
                .toList();
        String part = "part-000000.jsonl.gz";
        try (var out = new GZIPOutputStream(Files.newOutputStream(place.resolve(part)))) {
            for (String row : rows) {
                out.write("{\"row\":\"%s\",\"value\":\"%s\"}\n"
                        .formatted(row, value)
                        .getBytes(UTF_8));
            }
        }
        Files.writeString(place.resolve("manifest.json"), "{\"format\":1,\"timestamp\":1,\"keys\":200,\"parts\":1}");
        Files.writeString(place.resolve("SHA256SUMS"), sum(place, "manifest.json") + sum(place, part));
    }

    private static String sum(Path place, String file) throws IOException {
        try {
            byte[] sum = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(place.resolve(file)));
            return HexFormat.of().formatHex(sum) + "  " + file + "\n";
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void aResumedImportSkipsNothingThatARecoveryMayHaveLost() throws IOException {
        start(3);
        String state = "--state=" + folder.resolve("state");
        String line = "{\"row\":\"imported\",\"value\":\"v\"}\n";
        cli.piped(line + "{}\n", "import", "-", state).fails(2, "line 2");
        cluster.kill(1);
        cluster.kill(2);
        cli.run("recover", "--lost", "1,2", "--accept-loss").ok();
        cli.run("put", "imported", "as if lost").ok();

        cli.piped(line, "import", "-", "--resume", state).ok();

        assertThat(cli.run("get", "imported").ok()).isEqualTo("v\n");
    }

    @Test
    void nodesThatWereGivenUpCannotComeBack() throws IOException {
        start(3);
        assertThat(cli.run("verify").ok()).contains("200 keys");
        cli.run("backup", "begun").ok();
        Files.delete(folder.resolve("begun/SHA256SUMS"));
        assertThat(folder.resolve("begun/plan.json")).content().doesNotContain("generation");
        cluster.kill(1);
        cluster.kill(2);

        assertThat(cli.run("recover", "--lost", "1,2", "--accept-loss").ok())
                .contains("node 1 is given up", "node 2 is given up");
        cli.run("put", "key1", "new").ok();
        cli.run("backup", "begun", "--resume").fails(2, "before a recovery");
        try {
            cluster.start(1);
        } catch (IllegalStateException e) {
            assertThat(e).hasMessageContaining("empty data folder");
        }
        cluster.running(1).ifPresent(process -> process.onExit().join());
        assertThat(cluster.log(1)).content().contains("use an empty data folder to rejoin");
        assertThat(cli.run("get", "key1").ok()).isEqualTo("new\n");
    }
}
