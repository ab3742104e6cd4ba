package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.SweepGuard;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.ImportHolds;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code import --unless-changed-since}. */
@Execution(ExecutionMode.SAME_THREAD)
class MovingInTest {
    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;
    private static String tls;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls());
        Path admin = cluster.tlsFolder("admin").orElseThrow();
        store = cluster.builder().tls(admin).connect();
        cli = new Cli(folder, cluster.addresses());
        tls = "--tls=" + admin;
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void theManualsExampleKeepsWhatTheWorkerDid() throws IOException {
        Files.writeString(
                cli.folder().resolve("dump.jsonl"),
                line("example.org/", "title", "old")
                        + line("example.net/", "title", "old")
                        + line("example.com/", "title", "old"));

        String output = cli.example("moving-in.md", tls).err();

        assertThat(output).contains("imported 1 key", "left out 2");
        assertThat(contents(Table.DEFAULT))
                .isEqualTo(
                        Map.of(Key.of("example.org/", "title"), "New title", Key.of("example.com/", "title"), "old"));
        cli.run("import", "dump.jsonl", "--unless-changed-since", "move", tls).fails(2, "no hold named move");
    }

    @Test
    void workersWinWheneverTheyWrite() {
        Table table = held("racing");
        List<Key> keys = IntStream.range(0, 6000)
                .mapToObj(i -> table.key("row" + i % 1500, "column" + i))
                .toList();
        Map<Key, String> expected = new HashMap<>();
        keys.forEach(key -> expected.put(key, "dumped"));
        String dump = keys.stream()
                .map(key -> line(new String(key.row(), UTF_8), new String(key.column(), UTF_8), "dumped"))
                .collect(Collectors.joining());
        // It has committed, but all that shows of it at one key is a lock.
        var dying = store.begin();
        keys.subList(0, 2).forEach(dying::delete);
        keys.subList(0, 2).forEach(expected::remove);
        Crashes.dieAt(dying, Crashes.Stage.PRIMARY_COMMITTED);

        var importing = CompletableFuture.supplyAsync(() -> importInto(table, dump));
        for (int i = 2; i < keys.size() && !importing.isDone(); i += 2) {
            Key key = keys.get(i);
            boolean deletes = i % 4 == 0;
            store.transact(tx -> {
                if (deletes) {
                    tx.delete(key);
                } else {
                    tx.put(key, "live".getBytes(UTF_8));
                }
                return true;
            });
            expected.compute(key, (_, _) -> deletes ? null : "live");
        }

        importing.join().ok();
        assertThat(contents(table)).isEqualTo(expected);
    }

    @Test
    void rowsThatWereDeletedWholeStayDeleted() {
        Table table = held("whole");
        store.transact(tx -> tx.deleteRow(table, "row"));
        cli.run("delete", "--row-prefix=site/", "--table=whole", tls).ok();

        importInto(table, line("row", "", "dumped") + line("site/page", "", "dumped"))
                .ok();

        assertThat(contents(table)).as("the rows that were deleted").isEmpty();
    }

    @Test
    void onlyWhatWasDeletedSinceTheHoldIsLeftOut() {
        Table table = store.admin().tables().create("exact");
        Table other = store.admin().tables().create("beside");
        store.transact(tx -> tx.deleteRow(table, "early"));
        store.admin().sweeps().run(Sweep.Task.delete().table(table).rowPrefix("early"));
        store.admin().holds().keepDeletions("exact", store.timestamp(), Duration.ofHours(1));
        cli.run("delete", "row", "--all-columns", "--table=exact", tls).ok();
        put(table.key("row", "new"));
        store.transact(tx -> tx.deleteRow(other, "row1"));
        store.admin().sweeps().run(Sweep.Task.delete().table(table).columnPrefix("gone"));
        store.admin().sweeps().run(Sweep.Task.delete().table(table).dryRun());
        store.admin().advanceOracle(store.timestamp() + Timestamps.ofMillis(6000));

        String dump = line("early", "", "dumped")
                + line("row", "a", "dumped")
                + line("row1", "gone", "dumped")
                + line("row1", "a", "dumped");
        assertThat(importInto(table, dump).err()).contains("imported 2 keys", "left out 2");
        // An import's own marks are no deletions.
        importInto(table, line("row1", "b", "dumped")).ok();

        assertThat(contents(table))
                .containsOnlyKeys(
                        table.key("early"), table.key("row", "new"), table.key("row1", "a"), table.key("row1", "b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowsDeletionAndAnImportConflictInEitherOrder(boolean importsFirst) {
        Table table = held("order-" + importsFirst);
        long since = store.timestamp();
        Key key = table.key("row", "a");
        Function<Transaction, Integer> deleting = tx -> tx.deleteRow(table, "row");
        Function<Transaction, Integer> importing = tx -> {
            if (tx.inRowsDeletedSince(since, List.of(key)).isEmpty()) {
                tx.put(key, new byte[1]);
            }
            return 0;
        };
        AtomicInteger attempts = new AtomicInteger();

        store.transact(tx -> {
            int result = (importsFirst ? deleting : importing).apply(tx);
            if (attempts.incrementAndGet() == 1) {
                store.transact(importsFirst ? importing : deleting);
            }
            return result;
        });

        assertThat(attempts).hasValueGreaterThan(1);
        assertThat(contents(table)).isEmpty();
    }

    @Test
    void aConflictOfTwoDeletionsNamesTheirRow() {
        try (Transaction late = store.begin()) {
            late.deleteRow("contested");
            store.transact(tx -> tx.deleteRow("contested"));

            assertThatThrownBy(late::commit).hasMessageContaining("the whole row of (contested, )");
        }
    }

    @Test
    void locksAndSlowNameAMarkByItsRow() {
        Table table = store.admin().tables().create("stalled");
        try (Transaction held = store.begin()) {
            held.deleteRow(table, "emptied");
            Crashes.stallAtLocks(held, () -> {
                var waiting = CompletableFuture.runAsync(() -> store.transact(tx -> tx.deleteRow(table, "emptied")));
                String shown = "\\[stalled] emptied +\\[whole row]";
                assertThat(cli.run("locks", tls).ok()).containsPattern(shown).doesNotContain("lhnote");
                String slow;
                do {
                    slow = cli.run("slow", "--limit=1000", tls).ok();
                } while (!slow.contains("[stalled]") && !waiting.isDone());
                assertThat(slow).containsPattern(shown).doesNotContain("lhnote");
                return true;
            });
        }
    }

    @Test
    void aRowsMarksShowNowhere() {
        store.observers().define("everything", "");
        long since = store.timestamp();
        store.transact(tx -> {
            tx.deleteRow("absent");
            tx.inRowsDeletedSince(since, List.of(Key.of("another")));
            assertThat(tx.scan(Scan.all()).map(entry -> entry.key())).allMatch(key -> key.row()[0] == 'e');
            return 0;
        });

        try (Snapshot now = store.snapshot()) {
            assertThat(now.changes(since, Scan.all())).isEmpty();
        }
        assertThat(store.observers().backlog("everything")).isZero();
        store.observers().drop("everything");
    }

    @Test
    void noDeletionByPrefixBeginsBesideAnImport() {
        Table table = held("busy");
        Table other = held("idle");
        Sweeps sweeps = store.admin().sweeps();
        try (SweepGuard _ = sweeps.guard(table, store.timestamp())) {
            assertThatThrownBy(() -> sweeps.start(Sweep.Task.delete().table(table)))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("nothing was deleted");
            sweeps.start(Sweep.Task.delete().table(other));
        }
        importInto(table, line("a", "", "dumped") + "bad\n").fails(2, "line 2");

        assertThat(sweeps.run(Sweep.Task.delete().table(table)).keys()).isEqualTo(1);
    }

    @Test
    void aDeletionThatBeganOnceTheImportsHoldWasReleasedIsReported() {
        Table table = held("released");
        SweepGuard guard = store.admin().sweeps().guard(table, store.timestamp());
        importHolds().forEach(store.admin().holds()::release);
        store.admin().sweeps().start(Sweep.Task.delete().table(table));

        assertThatThrownBy(guard::close).hasMessageContaining("began while the hold");
        assertThat(importHolds()).isEmpty();
    }

    @Test
    void anImportThatLosesItsHoldAndIsKilledBringsNoKeyBack() {
        Table table = held("killed");
        // It is never closed, as the import is killed after these commits.
        SweepGuard guard = store.admin().sweeps().guard(table, store.timestamp());
        try (Transaction first = importing(guard, table.key("site/page"));
                Transaction second = importing(guard, table.key("site/other"))) {
            importHolds().forEach(store.admin().holds()::release);
            store.admin().sweeps().run(Sweep.Task.delete().table(table));

            assertThatThrownBy(first::commit)
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("no key back");
            // The first has taken the hold again.
            assertThatThrownBy(second::commit)
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("no key back");
        }

        importInto(table, line("site/page", "", "dumped")).ok();

        assertThat(contents(table)).as("the keys that were deleted").isEmpty();
        importHolds().forEach(store.admin().holds()::release);
    }

    @Test
    void aDeletionThatBeginsJustAfterACommitsCheckTakesItsKeys() {
        Table table = held("checked");
        Sweeps sweeps = store.admin().sweeps();
        AtomicLong id = new AtomicLong();
        try (Transaction tx = importing(sweeps.guard(table, store.timestamp()), table.key("site/page"))) {
            ((BlockingTransaction) tx).checkAtCommit(_ -> {
                importHolds().forEach(store.admin().holds()::release);
                id.set(sweeps.start(Sweep.Task.delete().table(table)).id());
            });
            tx.commit();
        }

        assertThat(sweeps.await(id.get(), _ -> {}).keys()).isEqualTo(1);
        assertThat(contents(table)).isEmpty();
    }

    @Test
    void anImportThatLosesItsHoldGoesOnIfNothingWasDeleted() {
        Table table = held("unharmed");
        try (SweepGuard guard = store.admin().sweeps().guard(table, store.timestamp());
                Transaction tx = importing(guard, table.key("site/page"))) {
            importHolds().forEach(store.admin().holds()::release);
            tx.commit();
            assertThat(importHolds()).hasSize(1);
        }

        assertThat(contents(table)).containsOnlyKeys(table.key("site/page"));
    }

    @Test
    void whatARuleWouldHaveExpiredIsLeftOut() {
        Table table = held("expired");
        Sweeps sweeps = store.admin().sweeps();
        Key old = table.key("row", "old");
        long id = sweeps.start(Sweep.Task.expire("old", Duration.ofDays(1))
                        .table(table)
                        .columnPrefix("old"))
                .id();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> sweeps.list().stream().anyMatch(rule -> rule.id() == id && rule.timestamp() != 0));

        long longAgo = Timestamps.ofMillis(
                System.currentTimeMillis() - Duration.ofDays(2).toMillis());
        try (SweepGuard early = sweeps.guard(table, longAgo);
                SweepGuard late = sweeps.guard(table, store.timestamp())) {
            assertThat(swept(early, List.of(old, table.key("row", "new")))).containsOnly(old);
            assertThat(swept(late, List.of(old))).isEmpty();
        }
    }

    @Test
    void anImportStopsAtTheKeysOfADeletionThatWasRewound() {
        Table table = store.admin().tables().create("rewound");
        put(table.key("site/here"));
        long before =
                store.admin().holds().create("rewound", Duration.ofHours(1)).timestamp();
        Sweeps sweeps = store.admin().sweeps();
        Sweep.Task deletion = Sweep.Task.delete().table(table).rowPrefix("site/");
        List<Key> dump = List.of(table.key("site/page"), table.key("else"));
        sweeps.run(deletion);
        sweeps.run(Sweep.Task.rewind(before).table(table));

        try (SweepGuard guard = sweeps.guard(table, before)) {
            assertThatThrownBy(() -> swept(guard, dump)).hasMessageContaining("can't be known whether sweep");
        }
        sweeps.run(deletion);
        try (SweepGuard guard = sweeps.guard(table, before)) {
            assertThat(swept(guard, dump)).containsOnly(dump.getFirst());
        }
    }

    @Test
    void nothingIsImportedIntoATableThatWasDroppedSinceTheHold() {
        held("dropped");
        store.admin().tables().drop("dropped");
        Table again = store.admin().tables().create("dropped");

        importInto(again, line("row", "", "dumped")).fails(2, "dropped and created again");

        assertThat(contents(again)).isEmpty();
    }

    @Test
    void aLaterLineReplacesItsOwnEarlierOne() {
        Table table = held("repeating");
        String commitFirst = "{\"complete\":\"1\"}\n";

        importInto(table, line("row", "", "first") + commitFirst + line("row", "", "second"))
                .ok();

        assertThat(contents(table)).isEqualTo(Map.of(table.key("row"), "second"));
    }

    /** Another machine has no bookmark, and so repeats the earlier lines. */
    @ParameterizedTest
    @ValueSource(strings = {"here", "elsewhere"})
    void aLaterLineAlsoReplacesWhatAnInterruptedRunHasWritten(String machine) {
        Table table = held("continued-" + machine);
        Function<String, String[]> command = state -> new String[] {
            "import",
            "-",
            "--table=" + table,
            "--unless-changed-since=" + table,
            "--resume",
            "--state=" + cli.folder().resolve(state),
            tls
        };
        String first = line("page", "", "first") + line("gone", "", "first") + line("live", "", "first");
        String rest = line("page", "", "second") + "{\"row\":\"gone\",\"deleted\":true}\n" + line("live", "", "second");
        assertThat(cli.piped(first + "bad\n" + rest, command.apply("here")).err())
                .contains("line 4");
        put(table.key("live"));

        cli.piped(first + rest, command.apply(machine)).ok();

        Map<Key, String> expected = Map.of(table.key("page"), "second", table.key("live"), "live");
        assertThat(contents(table)).isEqualTo(expected);
        // Once it has ended, its writes count as changes.
        assertThat(importInto(table, first).err()).contains("imported 0 keys");
        assertThat(contents(table)).isEqualTo(expected);
    }

    @Test
    void aResumedImportCannotForgetItsHold() {
        Table table = held("resumed");
        String state = "--state=" + cli.folder().resolve("state");
        String good = line("a", "", "dumped");
        cli.piped(good + "bad\n", "import", "-", "--table=resumed", "--unless-changed-since=resumed", state, tls)
                .fails(2, "line 2");

        cli.piped(good + line("b", "", "dumped"), "import", "-", "--table=resumed", "--resume", state, tls)
                .fails(2, "--unless-changed-since resumed");

        assertThat(contents(table)).containsOnlyKeys(table.key("a"));
    }

    /** Nodes look for old changes in another way than for recent ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6000})
    void changesAreFoundAmongARowsManyOthers(int ageMillis) {
        Table table = held("wide" + ageMillis);
        long since = store.timestamp();
        store.admin().advanceOracle(since + Timestamps.ofMillis(ageMillis));
        List<Key> asked = new ArrayList<>(List.of(table.key("row"), table.key("other", "1")));
        List<Key> changed = new ArrayList<>();
        for (int i = 0; i < 12_000; i++) {
            Key key = table.key("row", String.valueOf(i));
            if (i % 500 < 2) {
                asked.add(key);
            }
            if (i % 500 != 0) {
                changed.add(key);
            }
        }
        long commit = store.transact(tx -> {
            changed.forEach(tx::delete);
            return tx.commit();
        });
        changed.retainAll(asked);

        try (Snapshot now = store.snapshot()) {
            assertThat(now.changedSince(since, asked))
                    .hasSize(24)
                    .isEqualTo(changed.stream().collect(Collectors.toMap(key -> key, _ -> commit)));
            assertThat(now.changedSince(commit + 1, asked)).isEmpty();
            assertThatThrownBy(() -> now.changedSince(now.timestamp() + 1, asked))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    private static Set<Key> swept(SweepGuard guard, List<Key> keys) {
        return store.transact(tx -> guard.swept(tx, keys));
    }

    private static Transaction importing(SweepGuard guard, Key key) {
        Transaction tx = store.begin();
        assertThat(guard.swept(tx, List.of(key))).isEmpty();
        tx.put(key, "dumped".getBytes(UTF_8));
        return tx;
    }

    private static List<String> importHolds() {
        return store.admin().holds().list().stream()
                .map(Holds.Hold::name)
                .filter(name -> ImportHolds.prefixOf(name) != null)
                .toList();
    }

    private static void put(Key key) {
        store.transact(tx -> {
            tx.put(key, "live".getBytes(UTF_8));
            return true;
        });
    }

    private static Table held(String name) {
        Table table = store.admin().tables().create(name);
        store.admin().holds().keepDeletions(name, store.timestamp(), Duration.ofHours(1));
        return table;
    }

    private static Cli.Result importInto(Table table, String dump) {
        return cli.piped(dump, "import", "-", "--table=" + table, "--unless-changed-since=" + table, tls);
    }

    private static String line(String row, String column, String value) {
        return "{\"row\":\"%s\",\"column\":\"%s\",\"value\":\"%s\"}\n".formatted(row, column, value);
    }

    private static Map<Key, String> contents(Table table) {
        try (Snapshot now = store.snapshot()) {
            return now.scan(table.scan())
                    .collect(Collectors.toMap(entry -> entry.key(), entry -> new String(entry.value(), UTF_8)));
        }
    }
}
