package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Plan;
import io.lhstore.cli.bulk.ImportedAdditions;
import io.lhstore.client.Change;
import io.lhstore.client.Columns;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Cursor;
import io.lhstore.client.DatedEntry;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.admin.Tables;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import io.lhstore.transport.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables through the Java client and the command, on real nodes with TLS. The tests share a cluster, and each has tables of its own. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class TablesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Tables tables;

    @BeforeAll
    static void up() {
        cluster = LocalCluster.at(folder.resolve("cluster")).up(small().tls());
        store = builder(admin()).connect();
        tables = store.admin().tables();
    }

    @AfterAll
    static void down() {
        store.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneTransactionUsesSeveralTablesAndEachShowsOnlyItsOwn(boolean coordinated) {
        String row = "apart-" + coordinated;
        Table pages = tables.create("pages-" + coordinated);
        Table links = tables.create("links-" + coordinated);
        try (Store client = builder(admin()).coordinated(coordinated).connect()) {
            long before = client.timestamp();
            client.transact(Isolation.SERIALIZABLE, tx -> {
                assertThat(tx.list(client.table(pages.name()), row, "")).isEmpty();
                Stream.of(pages, links, Table.DEFAULT)
                        .forEach(table -> tx.put(table.key(row, "c"), bytes(table.name())));
                return true;
            });

            try (Snapshot now = client.snapshot()) {
                for (Table table : List.of(pages, links, Table.DEFAULT)) {
                    Scan scan = table.scan().rowPrefix(row);
                    assertThat(now.get(table.key(row, "c"))).contains(bytes(table.name()));
                    assertThat(now.list(table, row, "")).map(Entry::key).containsExactly(table.key(row, "c"));
                    assertThat(now.scan(scan)).map(Entry::key).containsExactly(table.key(row, "c"));
                    assertThat(now.changes(before, scan)).map(Change::key).containsExactly(table.key(row, "c"));
                }
                assertThat(now.scan()).map(Entry::key).allMatch(Table.DEFAULT::contains);
            }
        }
    }

    @Test
    void aMistypedTableIsAnError() {
        tables.create("taken");

        assertRefused("no table named tacken", () -> store.table("tacken"));
        assertRefused("no table named tacken", () -> tables.drop("tacken"));
        assertRefused("already", () -> tables.create("taken"));
        for (String name : List.of("", "two words", "default", "x".repeat(65))) {
            assertThatThrownBy(() -> tables.create(name)).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(tables.list()).map(Table::name).contains("taken").doesNotContain("tacken");
    }

    @Test
    void aTableThatIsMadeAgainIsANewOne() {
        Table old = tables.create("again");
        store.observers().define("again-watch", old, "");
        store.admin()
                .sweeps()
                .run(Sweep.Task.expire("again-rule", Duration.ofDays(1)).table(old));
        Path certificate = issue("again-team", old);
        put(store, old.key("row"));
        store.admin().feeds().create("again-feed", Cursor.EMPTY, Duration.ofHours(1));
        Cursor cursor;
        try (Feed.Batch batch = store.feed("again-feed").table(old).read()) {
            assertThat(batch.changes()).hasSize(1);
            batch.acknowledge();
            cursor = batch.cursor();
        }

        long before = store.timestamp();
        tables.drop("again");
        Table fresh = tables.create("again");

        assertThat(store.table("again")).isEqualTo(fresh).isNotEqualTo(old);
        assertThat(keys(store, fresh.scan())).isEmpty();
        assertRefused("again has been dropped", () -> put(store, old.key("row")));
        assertRefused("again has been dropped", () -> store.transact(tx -> tx.get(old.key("row"))));
        assertRefused("again has been dropped", () -> keys(store, old.scan()));
        assertRefused("again has been dropped", () -> store.observers().define("late", old, ""));
        assertRefused(
                "again has been dropped",
                () -> store.admin().sweeps().run(Sweep.Task.delete().table(old)));
        assertRefused(
                "another table", () -> store.feed("again-feed").table(fresh).read());
        try (Snapshot now = store.snapshot()) {
            assertThatThrownBy(() -> now.changes(cursor, fresh.scan()).toList())
                    .isInstanceOf(SnapshotTooOldException.class)
                    .hasMessageContaining("created again");
        }
        assertRefused(
                "created again",
                () -> store.admin().sweeps().start(Sweep.Task.rewind(before).table(fresh)));
        try (Store team = builder(certificate).connect()) {
            assertRefused("forbidden", () -> put(team, team.table("again").key("row")));
        }
        await().atMost(PATIENCE).untilAsserted(() -> {
            assertThat(store.observers().status())
                    .map(status -> status.definition().name())
                    .doesNotContain("again-watch");
            assertThat(keys(store, Scan.all().allTables())).noneMatch(old::contains);
            assertThat(store.admin().sweeps().expiryRules())
                    .map(Sweeps.Rule::name)
                    .doesNotContain("again-rule");
        });
    }

    @Test
    void observersAndSweepsKeepToTheirTables() {
        Table own = tables.create("own");
        Table other = tables.create("other");
        List<Key> keys = Stream.of(own, other, Table.DEFAULT)
                .map(table -> table.key("kept", "watched"))
                .toList();
        long empty = store.admin().holds().create("empty", Duration.ofHours(1)).timestamp();
        store.observers().define("in-own", own, "watched");
        store.observers().define("in-default", "watched");
        keys.forEach(key -> put(store, key));
        Sweeps sweeps = store.admin().sweeps();

        try (Snapshot now = store.snapshot()) {
            assertThat(store.observers()
                            .pending(now)
                            .filter(pending -> pending.observer().startsWith("in-")))
                    .containsExactlyInAnyOrder(
                            new Observers.Notification("in-own", keys.get(0)),
                            new Observers.Notification("in-default", keys.get(2)));
        }
        assertRefused(
                "another table",
                () -> store.transact(tx -> {
                    tx.trigger("in-default", keys.get(0));
                    return true;
                }));
        assertThat(sweeps.run(Sweep.Task.backfill("in-own")).keys()).isOne();
        assertThat(sweeps.run(Sweep.Task.delete().rowPrefix("kept")).keys()).isOne();
        assertThat(sweeps.run(Sweep.Task.rewind(empty).table(own)).keys()).isOne();
        assertThat(keys(store, Scan.all().allTables().rowPrefix("kept"))).containsExactly(keys.get(1));
    }

    @Test
    void aCertificateReachesOneTable() {
        Table own = tables.create("granted");
        Table other = tables.create("withheld");
        try (Store team = builder(issue("team", own)).connect()) {
            put(team, team.table("granted").key("row"));

            assertThat(keys(team, own.scan())).containsExactly(own.key("row"));
            assertRefused("forbidden", () -> put(team, other.key("row")));
            assertRefused("forbidden", () -> put(team, Key.of("row")));
            assertRefused("forbidden", () -> keys(team, other.scan()));
            assertRefused("forbidden", () -> keys(team, Scan.all().allTables()));
            assertRefused("admin", () -> team.admin().tables().drop("granted"));
        }
        try (Store old = builder(issue("old", Table.DEFAULT)).connect()) {
            put(old, Key.of("row"));

            assertThat(keys(old, Scan.all())).contains(Key.of("row"));
            assertRefused("all rows in the default table", () -> put(old, own.key("row")));
            assertRefused("forbidden", () -> keys(old, own.scan()));
        }
    }

    @Test
    void aCombinerAddsInTablesAndPassesOverADroppedOne() {
        Table kept = tables.create("sums");
        Table dropped = tables.create("lost-sums");
        Combiner combiner = new Combiner(store, "sums");
        combiner.define();
        store.transact(tx -> {
            combiner.add(tx, Map.of(kept.key("n"), 1L, dropped.key("n"), 2L, Key.of("n"), 3L));
            return true;
        });
        tables.drop("lost-sums");

        try (var _ = combiner.run(1)) {
            await().atMost(PATIENCE).until(() -> store.transact(tx -> combiner.get(tx, kept.key("n"))) == 1);
        }
        assertThat(store.<Long>transact(tx -> combiner.get(tx, Key.of("n")))).isEqualTo(3);
    }

    @Test
    void aRecordOfAdditionsIsTooShortToBeMisreadByAWorkerWithoutTables() {
        Table table = new Table("any", TableIds.next(0, store.timestamp(), new Random(1)));
        try (Transaction tx = store.begin()) {
            Map<Key, Long> amounts = IntStream.range(0, 2000)
                    .mapToObj(number -> table.key("row", "%020d".formatted(number)))
                    .collect(Collectors.toMap(key -> key, _ -> 1L));
            new Combiner(store, "long").add(tx, amounts);

            assertThat(tx.scan(Scan.all().rowPrefix("combiner:long:")))
                    .isNotEmpty()
                    .allMatch(record -> record.value().length < 1 << 15);
        }
    }

    @Test
    void anImportRefusesAdditionsToAnotherClustersTable() {
        Table own = tables.create("added");
        Key record = Key.of(CombinerQueues.row("foreign", 0), new byte[CombinerQueues.COLUMN_BYTES]);
        Key foreign = new Table(own.name(), own.id() - 1).key("n");
        store.transact(tx -> {
            tx.put(
                    record,
                    CombinerQueues.parked(
                            CombinerQueues.Form.INTEGERS.addition(foreign.encoded(), new byte[Long.BYTES])));
            return true;
        });

        assertThatThrownBy(() -> ImportedAdditions.finish(store, null)).hasMessageContaining("another cluster");
        store.transact(tx -> tx.deleteRow(record.row()));
    }

    @Test
    void aBackupThatWasBegunWithoutTablesIsNotResumed() throws IOException {
        tables.create("unsaved");
        Path place = Files.createDirectory(folder.resolve("begun"));
        long id = store.admin().table().getParameters().getCluster();
        Plan plan = new Plan(1, id, 0, store.timestamp(), 4, List.of(), null, null, null, false, false, 0);
        Files.write(place.resolve(Plan.FILE), Contents.JSON.writeValueAsBytes(plan));

        assertThatThrownBy(() -> store.admin()
                        .backups()
                        .resuming(true)
                        .save(place.toUri().toString()))
                .hasMessageContaining("without the tables");
    }

    @Test
    void aStandbyAndABackupCarryTheTablesOfTheirSnapshots() {
        Table kept = tables.create("copied");
        Table gone = tables.create("rescued");
        store.observers().define("copied-watch", kept, "c");
        store.admin()
                .sweeps()
                .run(Sweep.Task.expire("copied-rule", Duration.ofDays(1)).table(kept));
        put(store, kept.key("row", "c"));
        put(store, gone.key("row"));
        long held =
                store.admin().holds().create("before-drop", Duration.ofHours(1)).timestamp();
        String backup = folder.resolve("backup").toUri().toString();

        try (LocalCluster west = LocalCluster.at(folder.resolve("west")).up(small());
                Store copy = west.builder().timeout(PATIENCE).connect()) {
            copy.admin().standby().start(cluster.addresses(), admin());
            awaitCopy(copy);
            assertThat(keys(copy, copy.table("rescued").scan())).containsExactly(gone.key("row"));
            assertRefused("standby", () -> copy.admin().tables().create("own"));
            tables.drop("rescued");
            awaitCopy(copy);
            assertThat(copy.admin().tables().list()).contains(kept).doesNotContain(gone);
            copy.admin().standby().abandon();

            store.admin().backups().save(backup, held);
            Table own = copy.admin().tables().create("copied");
            assertRefused(
                    "drop this cluster's first", () -> copy.admin().backups().restore(backup));
            put(copy, own.key("row"));
            assertThatThrownBy(() -> copy.admin().backups().restore(backup)).hasMessageContaining("not empty");
            copy.transact(tx -> tx.deleteRow(own, "row"));
            copy.admin().tables().drop("copied");
            copy.admin().backups().restore(backup);

            assertThat(copy.admin().tables().list()).contains(kept, gone);
            assertThat(keys(copy, kept.scan())).containsExactly(kept.key("row", "c"));
            assertThat(keys(copy, gone.scan())).containsExactly(gone.key("row"));
            assertThat(copy.observers().backlog("copied-watch")).isOne();
            assertThat(copy.observers().definitions())
                    .map(Observers.Definition::table)
                    .contains(kept);
            assertThat(copy.admin().sweeps().expiryRules())
                    .map(Sweeps.Rule::table)
                    .contains(kept);
        }
    }

    @Test
    void theCommandTakesATableWhereverItTakesKeys() throws IOException {
        quietly("table", "create", "typed");
        cli().piped(
                        "put row c default\ntable typed\nput row c typed\nput old c typed\ncommit\n",
                        "txn",
                        "--tls=" + admin())
                .ok();
        Table copy = tables.create("imported");
        Path file = folder.resolve("typed.jsonl");

        quietly("delete", "--table=typed", "old", "c");
        quietly("export", "--table=typed", file.toString());
        quietly("import", "--table=imported", "--state=" + folder, file.toString());
        assertThat(keys(store, copy.scan())).containsExactly(copy.key("row", "c"));
        var got = started("get", "--table=typed", "row", "c");
        var mistyped = started("get", "--table=tpyed", "row", "c");
        var unlimited = started("delete", "--table=typed");
        var changes = started("changes", "--table=imported", "--from=0");
        var status = started("status", "--table=typed");
        var list = started("table", "list", "--json");
        assertThat(got.join().ok()).isEqualTo("typed\n");
        mistyped.join().fails(2, "no table named tpyed");
        unlimited.join().fails(2, "--row-prefix");
        assertThat(changes.join().ok()).isEqualTo(Files.readString(file));
        assertThat(status.join().ok()).contains("typed: 1 key,").containsPattern("tables .*imported");
        assertThat(list.join().ok()).contains("{\"name\":\"imported\",\"id\":\"" + TableIds.text(copy.id()));

        quietly(
                "certs",
                "--dir=" + admin().resolveSibling(""),
                "--client=typist",
                "--read-table=typed:ro",
                "--read-table=default");
        assertThat(Tls.load(admin().resolveSibling("client-typist"))
                        .rights()
                        .orElseThrow()
                        .read())
                .containsExactly(
                        Scopes.of(store.table("typed").id(), ByteString.copyFromUtf8("ro")),
                        Scopes.of(TableIds.DEFAULT, ByteString.EMPTY));
    }

    @ParameterizedTest
    @EnumSource
    void aColumnThatIsAddedBesideARowsDeletionStaysOrConflicts(Isolation isolation) {
        Table table = tables.create("rows-" + isolation);
        Stream.of(table.key("row", "a"), table.key("row", "b"), table.key("row1", "a"))
                .forEach(key -> put(store, key));
        try (Transaction tx = store.begin(isolation)) {
            tx.put(table.key("row", "own"), bytes("own"));
            assertThat(tx.list(table, "row", Columns.all().keysOnly()))
                    .map(Entry::value)
                    .hasSize(3)
                    .containsOnly(new byte[0]);
            assertThat(tx.deleteRow(table, "row")).isEqualTo(3);
            put(store, table.key("row", "late"));

            if (isolation == Isolation.SERIALIZABLE) {
                assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
                quietly("delete", "--table=" + table, "row", "--all-columns");
                assertThat(keys(store, table.scan())).containsExactly(table.key("row1", "a"));
            } else {
                tx.commit();
                assertThat(keys(store, table.scan()))
                        .containsExactlyInAnyOrder(table.key("row1", "a"), table.key("row", "late"));
            }
        }
    }

    @Test
    void anEntryHasItsCommitAndCountsAsRead() {
        Key key = Key.of("dated", "ab");
        long commit;
        try (Transaction tx = store.begin()) {
            tx.put(key, bytes("value"));
            assertThat(tx.getEntry(key)).contains(new DatedEntry(key, bytes("value"), 0));
            commit = tx.commit();
        }

        try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
            assertThat(tx.getEntry(key)).contains(new DatedEntry(key, bytes("value"), commit));
            assertThat(tx.getEntry(key.withColumn("a"))).isEmpty();
            put(store, key.withColumn("a"));
            tx.delete(Key.of("elsewhere"));
            assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
        }
    }

    private static Cli cli() {
        return new Cli(folder, cluster.addresses());
    }

    private static CompletableFuture<Cli.Result> started(String... arguments) {
        return CompletableFuture.supplyAsync(() -> cli().run(inCluster(arguments)), Thread.ofVirtual()::start);
    }

    /** A command whose output doesn't matter runs in this process, which spares it the seconds of a new one. */
    private static void quietly(String... arguments) {
        assertThat(Main.commandLine(arguments[0]).execute(inCluster(arguments))).isZero();
    }

    private static String[] inCluster(String... arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--tls=" + admin(), "--cluster=" + cluster.addresses()))
                .toArray(String[]::new);
    }

    private static void awaitCopy(Store standby) {
        long now = store.timestamp();
        await().atMost(PATIENCE)
                .until(() -> standby.admin().standby().status().orElseThrow().timestamp() > now);
    }

    private static LocalCluster.Options small() {
        return LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4);
    }

    private static Path admin() {
        return cluster.tlsFolder("admin").orElseThrow();
    }

    private static Store.Builder builder(Path certificate) {
        return cluster.builder().tls(certificate).timeout(PATIENCE);
    }

    private static Path issue(String name, Table table) {
        Rights rights = new Rights(name, List.of(), List.of(Scopes.of(table.id(), ByteString.EMPTY)));
        return Certificates.createClient(admin().resolveSibling(""), rights, Duration.ofDays(1));
    }

    private static void put(Store client, Key key) {
        client.transact(tx -> {
            tx.put(key, bytes("value"));
            return true;
        });
    }

    private static List<Key> keys(Store client, Scan scan) {
        return client.transact(tx -> tx.scan(scan).map(Entry::key).toList());
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static void assertRefused(String reason, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(RefusedException.class).hasMessageContaining(reason);
    }
}
