package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Contents;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Tables;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.MergingCombiner;
import io.lhstore.protocol.TableIds;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is not its name: what meets one that was dropped, made again, or never was here. On real nodes. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class ReplacedTablesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final byte[] VALUE = "value".getBytes(UTF_8);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Tables tables;

    @BeforeAll
    static void up() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(2).replicas(1).buckets(4));
        store = connect(false);
        tables = store.admin().tables();
    }

    @AfterAll
    static void down() {
        store.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotIsRefusedTheTableThatHasTakenTheNameSince(boolean coordinated) {
        String name = "pages-" + coordinated;
        Table old = tables.create(name);
        commit(store, tx -> tx.put(old.key("row"), VALUE));
        try (Store client = connect(coordinated);
                Snapshot before = client.snapshot()) {
            Cursor cursor = before.cursor();
            tables.drop(name);
            Table fresh = tables.createOrdered(name);
            Table first = tables.create("first-" + coordinated);

            for (ThrowingCallable use : List.<ThrowingCallable>of(
                    () -> before.get(fresh.key("row")),
                    () -> before.list(fresh, "row", "").toList(),
                    () -> before.scan(fresh.scan()).toList(),
                    () -> before.scan(fresh.scan().inHashOrder()).toList(),
                    () -> before.count(fresh.scan()),
                    () -> before.changes(0, fresh.scan()).toList(),
                    () -> client.commitOnce(cursor, Map.of(fresh.key("row"), Optional.of(VALUE)), List.of()))) {
                assertThatThrownBy(use)
                        .isInstanceOf(SnapshotTooOldException.class)
                        .hasMessageContaining(name + " has been dropped and created again");
            }
            assertThat(before.get(first.key("row"))).isEmpty();
            assertThat(client.<Boolean>transact(tx -> tx.get(fresh.key("row")).isEmpty()))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void additionsToADroppedOrAForeignTableAreRefused(boolean coordinated) {
        String name = "stats-" + coordinated;
        Table old = tables.create(name);
        tables.drop(name);
        Table fresh = tables.create(name);
        Table foreign = new Table(name, TableIds.next(TableIds.serial(fresh.id()), store.timestamp(), new Random(1)));
        try (Store client = connect(coordinated)) {
            Combiner sums = new Combiner(client, "sums-" + coordinated, 1);
            var maxima = new MergingCombiner<>(client, "maxima-" + coordinated, MergingCombiner.LONGS, Math::max);
            sums.define();
            maxima.define();

            Map.of(old, "has been dropped", foreign, "no table with the id").forEach((table, reason) -> {
                Map<Key, Long> amounts = new LinkedHashMap<>();
                List.of(Key.of("n", "c"), fresh.key("n", "c"), table.key("n")).forEach(key -> amounts.put(key, 1L));
                assertRefused(reason, () -> commit(client, tx -> sums.add(tx, amounts)));
                assertRefused(reason, () -> commit(client, tx -> maxima.add(tx, amounts)));
            });
            assertRefused("no table with the id", () -> client.transact(tx -> tx.get(foreign.key("n"))));

            commit(client, tx -> sums.add(tx, fresh.key("n", "c"), 5));
            try (var _ = sums.run(1)) {
                await().atMost(PATIENCE).until(() -> store.transact(tx -> sums.get(tx, fresh.key("n", "c"))) == 5);
            }
        }
    }

    /** The limit on a fold's keys falls within a record, whose rest still names the table. */
    @Test
    void aFoldPutsBackEarlierAdditionsToADroppedTable() {
        Table dropped = tables.create("halved");
        Combiner sums = new Combiner(store, "halved", 1);
        sums.define();
        Map<Key, Long> amounts = new LinkedHashMap<>();
        for (int i = 0; i < 5200; i++) {
            amounts.put(dropped.key("n" + i), 1L);
        }
        amounts.put(Key.of("halved"), 7L);
        commit(store, tx -> sums.add(tx, amounts));
        tables.drop("halved");

        try (var _ = sums.run(1)) {
            await().atMost(PATIENCE).until(() -> store.transact(tx -> sums.get(tx, Key.of("halved"))) == 7);
        }
    }

    @Test
    void aBackupHasTheRulesOfItsSnapshotsTables() throws IOException {
        Table old = tables.create("visits");
        expire("forget-visits", old);
        long held = store.admin().holds().create("visits", Duration.ofHours(1)).timestamp();
        tables.drop("visits");
        await().atMost(PATIENCE)
                .until(() -> store.admin().sweeps().expiryRules().isEmpty());
        expire("later", tables.create("visits"));
        String place = folder.resolve("backup").toUri().toString();

        store.admin().backups().save(place, held);

        assertThat(Contents.read(Archive.at(place)).rules())
                .map(rule ->
                        rule.task().getName() + " of " + rule.task().getTable().getId())
                .containsExactly("forget-visits of " + old.id());
    }

    @Test
    void aCommandThatCoversOneTableNamesTheOthers() {
        tables.create("orders");
        Cli cli = new Cli(folder, cluster.addresses());

        assertThat(cli.run("changes", "--from=0").err().lines())
                .anyMatch(line -> line.matches(".*only the default table.*orders.*"))
                .last(STRING)
                .contains("complete up to");
        assertThat(cli.run("count").err()).contains("orders");
        assertThat(cli.run("scan").err()).contains("orders");
        assertThat(cli.run("scan", "--table=default").err()).isEmpty();
    }

    private static void expire(String rule, Table table) {
        store.admin().sweeps().run(Sweep.Task.expire(rule, Duration.ofDays(1)).table(table));
    }

    private static Store connect(boolean coordinated) {
        return cluster.builder().coordinated(coordinated).timeout(PATIENCE).connect();
    }

    private static void commit(Store client, Consumer<Transaction> writes) {
        client.transact(tx -> {
            writes.accept(tx);
            return true;
        });
    }

    private static void assertRefused(String reason, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(RefusedException.class).hasMessageContaining(reason);
    }
}
