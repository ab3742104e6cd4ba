package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.cli.shared.Exit;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Counter;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are refused or cut short, and the store's own keys beside the users'. */
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("try") // Workers only need to be open.
class WholeOrNothingTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @AfterEach
    void dropObservers() {
        store.observers().definitions().forEach(one -> store.observers().drop(one.name()));
    }

    @Test
    void aBackfillOfACombinerLeavesOtherKeysAlone() {
        Combiner sums = combiner("backfilled");
        Key link = Key.of("page", "from:image");
        write(tx -> tx.put(link, new byte[0]));

        store.admin().sweeps().run(Sweep.Task.backfill("backfilled").columnPrefix("from:"));
        fold(sums);

        try (Snapshot snapshot = store.snapshot()) {
            assertThat(snapshot.get(link)).isPresent();
        }
    }

    @Test
    void observersAreNotIdleWhileABackfillRuns() {
        store.observers().define("unfinished", "no such column");
        long id =
                store.admin().sweeps().start(Sweep.Task.backfill("unfinished")).id();

        store.observers().awaitIdle(Duration.ofMinutes(2));

        assertThat(store.admin().sweeps().list())
                .filteredOn(sweep -> sweep.id() == id)
                .map(Sweep::state)
                .containsExactly(Sweep.State.DONE);
    }

    @Test
    void additionsThatARewindPutsBackAreFolded() {
        Combiner sums = combiner("rewound");
        Key hub = Key.of("rewound hub");
        write(tx -> sums.add(tx, hub, 5));
        try (Snapshot held = store.snapshot()) {
            fold(sums);
            for (String rows : List.of("rewound hub", "combiner:rewound:")) {
                store.admin().sweeps().run(Sweep.Task.rewind(held.timestamp()).rowPrefix(rows));
            }
        }
        fold(sums);

        assertThat(count(sums, hub)).isEqualTo(5);
    }

    @Test
    void aRewindPutsBackTheQueueOfACombinerThatWasDropped() {
        Combiner sums = combiner("dropped");
        Key hub = Key.of("dropped hub");
        write(tx -> sums.add(tx, hub, 5));
        try (Snapshot held = store.snapshot()) {
            store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("combiner:dropped:"));
            store.observers().drop("dropped");
            store.admin().sweeps().run(Sweep.Task.rewind(held.timestamp()).rowPrefix("combiner:dropped:"));
        }
        sums.define();
        fold(sums);

        assertThat(count(sums, hub)).isEqualTo(5);
    }

    @Test
    void importedAdditionsAreFolded() {
        Combiner sums = combiner("imported");
        Key hub = Key.of("imported hub");
        write(tx -> sums.add(tx, hub, 7));
        cli.run("export", "queue.jsonl", "--row-prefix", "combiner:imported:").ok();
        fold(sums);
        write(tx -> tx.delete(hub));

        cli.run("import", "queue.jsonl", "--finish").ok();
        fold(sums);

        assertThat(count(sums, hub)).isEqualTo(7);
    }

    @Test
    void soAreThoseThatARewindHasParkedAgain() {
        Combiner sums = combiner("reparked");
        String queues = "combiner:reparked:";
        write(tx -> sums.add(tx, Key.of("reparked hub"), 7));
        String additions = cli.run("export", "-", "--row-prefix", queues).ok();
        cli.piped(additions, "import", "-").ok();
        try (Snapshot held = store.snapshot()) {
            cli.run("import", "--finish").ok();
            store.admin().sweeps().run(Sweep.Task.rewind(held.timestamp()).rowPrefix(queues));
        }
        cli.run("import", "--finish").ok();
        String finished = cli.run("export", "-", "--row-prefix", queues).ok();

        cli.piped(finished, "import", "-", "--finish").ok();
        fold(sums);
        assertThat(count(sums, Key.of("reparked hub"))).isEqualTo(7);
        assertThat(finished).as("the queue after the second finish").isEqualTo(additions);
    }

    @Test
    void soAreThoseOfACombinerThatIsDefinedAfterTheImport() {
        Combiner sums = combiner("later");
        Key hub = Key.of("later hub");
        write(tx -> sums.add(tx, hub, 7));
        cli.run("export", "later.jsonl", "--row-prefix", "combiner:later:").ok();
        store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("combiner:later:"));
        store.observers().drop("later");

        cli.run("import", "later.jsonl", "--finish").ok();
        sums.define();
        fold(sums);

        assertThat(count(sums, hub)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWorkerFoldsNothingIntoNumbersThatALaterFileOverwrites(boolean runsThroughout) throws InterruptedException {
        String name = "parts-" + runsThroughout;
        Combiner sums = combiner(name);
        Key hub = Key.of(name + " hub");
        write(tx -> tx.put(hub, "10".getBytes(UTF_8)));
        write(tx -> sums.add(tx, hub, 1));
        String additions =
                cli.run("export", "-", "--row-prefix", "combiner:" + name).ok();
        String numbers = cli.run("export", "-", "--row-prefix", name).ok();
        fold(sums);
        write(tx -> tx.delete(hub));

        List<Combiner.Change> told = new CopyOnWriteArrayList<>();
        Combiner.Listener listener = (_, changes) -> told.addAll(changes);
        try (var early = runsThroughout ? sums.run(4, listener) : null) {
            Cli.Result imported = cli.piped(additions, "import", "-");
            imported.ok();
            assertThat(imported.err()).contains("import --finish");
            try (var late = sums.run(4, listener)) {
                Observers.Status status = store.observers().status().getFirst();
                while (status.backlog() > 0 && status.failing() == 0) {
                    Thread.sleep(10);
                    status = store.observers().status().getFirst();
                }
                assertThat(count(sums, hub)).isZero();
                assertThat(status.failures()).singleElement().asString().contains("import --finish");

                cli.piped(numbers, "import", "-").ok();
                cli.run("import", "--finish").ok();
                store.observers().awaitIdle(Duration.ofMinutes(2));
            }
        }

        assertThat(count(sums, hub)).isEqualTo(11);
        assertThat(told).containsOnly(new Combiner.Change(hub, 10, 11));
    }

    @Test
    void additionsOfSeveralImportersAreFoldedOnceThoughImportsAndTheirFinishAreRepeated() {
        Combiner sums = combiner("many");
        Key hub = Key.of("many hub");
        write(tx -> IntStream.range(0, 450).forEach(_ -> sums.add(tx, hub, 1)));
        String[] export = {"export", "-", "--row-prefix", "combiner:many:"};
        List<String> lines = cli.run(export).ok().lines().toList();
        store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("combiner:many:"));

        Stream.of(lines.subList(0, 300), lines.subList(200, 450))
                .parallel()
                .forEach(part ->
                        cli.piped(String.join("\n", part), "import", "-").ok());
        cli.piped(cli.run(export).ok(), "import", "-").ok();
        cli.piped("not JSON", "import", "-", "--finish").fails(2, "line 1");
        assertThat(cli.run("import", "--finish").err()).contains("450 records");
        assertThat(cli.run(export).ok().lines()).containsExactlyElementsOf(lines);
        fold(sums);
        assertThat(cli.run("import", "--finish").err()).contains(" 0 records");
        fold(sums);

        assertThat(count(sums, hub)).isEqualTo(450);
        assertThat(cli.run("list", "combiner:imported").out()).isEmpty();
    }

    @Test
    void aRefusedAdditionAddsNothing() {
        Combiner sums = combiner("refused");
        Map<Key, Long> ones = new HashMap<>();
        IntStream.range(0, 40).forEach(i -> ones.put(Key.of("refused" + i), 1L));
        write(tx -> {
            int values = (int) (Limits.TRANSACTION_BYTES / Limits.VALUE_BYTES);
            for (int i = 0; i < values; i++) {
                // Room for some queues' records, but not for all four.
                tx.put(Key.of("full" + i), new byte[Limits.VALUE_BYTES - (i == 0 ? 800 : 0)]);
            }
            assertThatThrownBy(() -> sums.add(tx, ones)).isInstanceOf(LimitExceededException.class);
        });
        fold(sums);

        assertThat(ones.keySet()).allMatch(key -> count(sums, key) == 0);
    }

    @Test
    void aCombinersNumberNeverWrapsRound() {
        Combiner sums = combiner("large");
        Key hub = Key.of("large hub");
        write(tx -> List.of(Long.MAX_VALUE, 2L).forEach(amount -> sums.add(tx, hub, amount)));
        fold(sums);
        assertThatThrownBy(() -> count(sums, hub)).isInstanceOf(ArithmeticException.class);

        write(tx -> sums.add(tx, hub, -3));
        fold(sums);
        assertThat(count(sums, hub)).isEqualTo(Long.MAX_VALUE - 1);
    }

    @Test
    void aCounterNeverWrapsRound() {
        Counter counter = new Counter(store, "large counter");
        counter.add(Long.MAX_VALUE);
        counter.add(2);
        counter.fold();
        assertThatThrownBy(counter::get).isInstanceOf(ArithmeticException.class);

        counter.add(-3);
        assertThat(counter.get()).isEqualTo(Long.MAX_VALUE - 1);
    }

    @Test
    void changesLeaveOutTheStandInOfALargeTransaction() {
        try (Snapshot before = store.snapshot()) {
            write(tx -> IntStream.range(0, 600).forEach(i -> tx.put(Key.of(i + "r".repeat(8000)), new byte[0])));
            try (Snapshot after = store.snapshot()) {
                assertThat(after.changes(before.timestamp(), Scan.all()).count())
                        .isEqualTo(600);
            }
        }
    }

    @Test
    void anImportStopsExactlyAtAReservedRow() {
        String file = """
                {"row":"before reserved","value":"1"}
                {"rowBase64":"/2xobm90Zf8=","value":"2"}
                """;
        cli.piped(file, "import", "-").fails(2, "line 2", "reserved");
        assertThat(cli.run("get", "before reserved").ok()).isEqualTo("1\n");
    }

    @Test
    void txnSaysThatItCommittedIfItsOutputFails() throws Exception {
        Path script = Files.writeString(folder.resolve("script"), "put unheard value\ncommit\n");
        Process txn = cli.process(List.of("txn"))
                .redirectInput(script.toFile())
                .redirectOutput(new File("/dev/full"))
                .start();
        String error = new String(txn.getErrorStream().readAllBytes(), UTF_8);

        new Cli.Result(txn.waitFor(), "", error).fails(5, "line 2 committed at", "No space");
        assertThat(cli.run("get", "unheard").ok()).isEqualTo("value\n");
    }

    @Test
    void anUnexpectedErrorIsNotTakenForAnAnswer() {
        assertThat(Exit.of(new IllegalStateException("a bug")).code()).isEqualTo(5);
    }

    @Test
    void anExportToAnOpenDescriptorAddsToItsFile() throws Exception {
        write(tx -> tx.put(Key.of("appended"), new byte[0]));
        Path all = Files.writeString(folder.resolve("all"), "earlier\n");
        Process export = cli.process(List.of("export", "/dev/stdout", "--row-prefix", "appended"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(all.toFile()))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(export.waitFor()).isZero();
        assertThat(all).content().startsWith("earlier\n").contains("appended");
    }

    @Test
    void txnKeepsAWideSpaceAtTheEndOfALine() {
        cli.piped(" put tokyo kept\u3000 \ncommit\ndelete tokyo\u3000\ncommit\n \t\n", "txn")
                .ok();
        assertThat(cli.run("get", "tokyo").ok()).isEqualTo("kept\u3000\n");
    }

    @Test
    void aValueThatBeginsLikeTheHelpOptionIsNotTakenForIt() {
        cli.run("put", "greeting", "-hello").fails(2, "-hello");
    }

    @Test
    void halfACharacterNamesNoKey() {
        String cut = "a\uD83D";
        assertThatThrownBy(() -> Key.of(cut)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> Key.of("row", cut)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> Scan.all().rowPrefix(cut)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> Sweep.Task.delete().rowPrefix(cut)).hasMessageContaining("surrogate");
    }

    private static Combiner combiner(String name) {
        Combiner combiner = new Combiner(store, name);
        combiner.define();
        return combiner;
    }

    private static void fold(Combiner combiner) {
        try (var worker = combiner.run(4)) {
            store.observers().awaitIdle(Duration.ofMinutes(2));
        }
    }

    private static long count(Combiner combiner, Key key) {
        try (Snapshot snapshot = store.snapshot()) {
            return combiner.get(snapshot, key);
        }
    }

    private static void write(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return tx;
        });
    }
}
