package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Counter;
import io.lhstore.client.recipes.Versions;
import io.lhstore.client.testing.Crashes;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and rewinds bring back single columns, of the recipes that keep one value in several. */
@NullMarked
@Execution(ExecutionMode.SAME_THREAD)
class ImportedRecipesTest {
    private static final Versions BODIES = new Versions(3);

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void eachImportMakesItsOwnVersionTheNewest() {
        Table table = table("undone");
        Key key = page(table, "page");
        put(key, "a", "b");
        String earlier = export(table);
        put(key, "c");
        String later = export(table);
        put(key, "bad", "worse");

        load(table, later);
        assertThat(versions(key)).containsExactly("c", "b", "a");
        load(table, earlier);
        assertThat(versions(key)).containsExactly("b", "a");
        put(key, "next");
        assertThat(versions(key)).containsExactly("next", "b", "a");
    }

    /** A client of 0.7.0 writes no head, and leaves another's when it deletes the key. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "{\"row\":\"page\",\"column\":\"content@\",\"value\":\"newest version 000000000009\"}\n"})
    void soDoesADumpThatDoesNotNameTheNewest(String head) {
        Table table = table("unnamed-" + head.length());
        Key key = page(table, "page");
        String dump = head + numbered("page", 3, 5);
        load(table, dump);
        assertThat(versions(key)).containsExactly("5", "4", "3");
        put(key, "bad");

        load(table, dump);

        assertThat(versions(key)).containsExactly("5", "4", "3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeysLinesMayComeInAnyFiles(boolean live) {
        Table source = table("source-" + live);
        put(page(source, "page"), "a", "b", "c");
        List<String> lines = export(source).lines().toList();
        Table table = table("scattered-" + live);
        String[] options = live ? new String[] {hold(table)} : new String[0];

        load(table, lines.getFirst() + "\n" + lines.getLast(), options);
        lines.subList(1, lines.size() - 1).reversed().forEach(line -> load(table, line, options));

        assertThat(versions(page(table, "page"))).containsExactly("c", "b", "a");
    }

    @Test
    void columnsThatOnlyLookLikeVersionsStay() {
        Table table = table("alike");
        write(tx -> tx.put(table.key("page", "content@"), "the user's".getBytes(UTF_8)));
        load(table, numbered("page", 5, 5));
        String hold = hold(table);
        write(tx -> tx.put(table.key("page", "content@000000000001"), "1".getBytes(UTF_8)));

        load(table, numbered("page", 3, 3), hold);
        load(table, numbered("page", 2, 2), hold);

        assertThat(export(table).lines()).hasSize(5).first().asString().contains("the user's");
    }

    @Test
    void aLiveImportTreatsColumnsThatOnlyLookLikeVersionsSingly() {
        Table table = table("alike-live");
        String hold = hold(table);
        write(tx -> tx.put(table.key("put", "content@"), "live".getBytes(UTF_8)));
        write(tx -> tx.delete(table.key("deleted", "content@")));
        List<String> rows = List.of("put", "deleted", "untouched");

        load(table, rows.stream().map(row -> numbered(row, 3, 3)).collect(Collectors.joining()), hold);
        load(table, rows.stream().map(row -> line(row, "content@", "old")).collect(Collectors.joining()), hold);

        assertThat(export(table).lines().map(line -> line + "\n"))
                .containsExactlyInAnyOrder(
                        numbered("put", 3, 3),
                        line("put", "content@", "live"),
                        numbered("deleted", 3, 3),
                        numbered("untouched", 3, 3),
                        line("untouched", "content@", "old"));
    }

    @Test
    void anImportThatStopsWithinAKeyDeletesNoneOfItsFilesVersions() {
        Table table = table("stopped");
        Key key = page(table, "page");
        put(key, "a", "b", "c");
        String beginning = export(table).lines().limit(2).collect(Collectors.joining("\n"));

        cli.piped(beginning + "\nbad\n", "import", "-", "--table=" + table).fails(2, "line 3");

        assertThat(versions(key)).containsExactly("c", "b", "a");
    }

    /** A live import spares what a client of 0.7.0 has put since the hold, as any import does what came after its start. */
    @Test
    void anImportUndoesAPutThatAnEarlierOneSpared() {
        Table table = table("spared");
        Key key = page(table, "page");
        write(tx -> {
            tx.put(key.withColumn("content@000000000001"), "good".getBytes(UTF_8));
            tx.put(key.withColumn("content@"), "newest version 000000000001".getBytes(UTF_8));
        });
        String dump = export(table);
        String hold = hold(table);
        write(tx -> tx.put(key.withColumn("content@000000000002"), "bad".getBytes(UTF_8)));
        load(table, dump, hold);
        assertThat(versions(key)).containsExactly("bad", "good");

        load(table, dump);

        assertThat(versions(key)).containsExactly("good");
    }

    @Test
    void anImportDeletesMoreVersionsThanFitInOneTransaction() {
        Table table = table("many");
        List<String> rows =
                IntStream.range(0, 102).mapToObj(row -> "page" + row).toList();
        rows.forEach(row -> write(tx -> {
            tx.put(table.key(row, "content@"), "newest version 000000001000".getBytes(UTF_8));
            IntStream.rangeClosed(1, 1000)
                    .forEach(n -> tx.put(table.key(row, "content@%012d".formatted(n)), new byte[1]));
        }));

        load(table, rows.stream().map(row -> numbered(row, 1, 1)).collect(Collectors.joining()));

        assertThat(export(table).lines()).hasSameSizeAs(rows);
    }

    @Test
    void aLiveImportLeavesAllVersionsOfAKeyThatHasChanged() {
        Table table = table("live");
        put(page(table, "before"), "stale");
        String hold = hold(table);
        put(page(table, "changed"), "live");
        write(tx -> BODIES.delete(tx, page(table, "deleted")));

        load(table, numbered("before", 3, 5) + numbered("changed", 3, 5) + numbered("deleted", 3, 5), hold);

        assertThat(versions(page(table, "before"))).containsExactly("5", "4", "3");
        assertThat(versions(page(table, "changed"))).containsExactly("live");
        assertThat(versions(page(table, "deleted"))).isEmpty();
    }

    @Test
    void aDeletionThatBeganBeforeALiveImportConflictsWithIt() {
        Table table = table("racing");
        String hold = hold(table);
        Key key = page(table, "page");
        AtomicLong attempts = new AtomicLong();

        write(tx -> {
            BODIES.delete(tx, key);
            if (attempts.incrementAndGet() == 1) {
                load(table, numbered("page", 3, 5), hold);
            }
        });

        assertThat(versions(key)).isEmpty();
    }

    @Test
    void aRewindDoesNotHideAPutThatItSpares() {
        Table table = table("rewound");
        Key key = page(table, "page");
        put(key, "a", "b", "c");
        long before =
                store.admin().holds().create("rewound", Duration.ofHours(1)).timestamp();
        write(tx -> tx.deleteRow(table, "page"));

        rewindAround(table, before, () -> put(key, "live"));

        assertThat(versions(key)).containsExactly("live", "c", "b");
    }

    @Test
    void aRewindDoesNotUndoADeletionThatItSpares() {
        Table table = table("deleted");
        Key key = page(table, "page");
        put(key, "a", "b", "c");
        long before =
                store.admin().holds().create("deleted", Duration.ofHours(1)).timestamp();
        put(key, "d");

        rewindAround(table, before, () -> write(tx -> BODIES.delete(tx, key)));

        assertThat(versions(key)).isEmpty();
    }

    @Test
    void butItUndoesOneFromBeforeItAndAUsersDeletionsOfSuchNames() {
        Table table = table("deleted-earlier");
        Key key = page(table, "page");
        put(key, "a", "b");
        load(table, line("alike", "content@", "the user's") + numbered("alike", 1, 1));
        long before = store.admin()
                .holds()
                .create("deleted-earlier", Duration.ofHours(1))
                .timestamp();
        write(tx -> BODIES.delete(tx, key));
        write(tx -> tx.delete(table.key("alike", "content@000000000001")));

        rewindAround(table, before, () -> write(tx -> tx.delete(table.key("alike", "content@"))));

        assertThat(versions(key)).containsExactly("b", "a");
        assertThat(export(table)).contains(numbered("alike", 1, 1)).doesNotContain("the user's");
    }

    @KnownIssue("the sum")
    void aRewindDoesNotBringBackAdditionsBesideTheirSum() {
        Table table = table("folded");
        Counter counter = new Counter(store, table, "count");
        List.of(1, 2).forEach(counter::add);
        long before =
                store.admin().holds().create("folded", Duration.ofHours(1)).timestamp();
        counter.fold();

        rewindAround(table, before, () -> {
            counter.add(4);
            counter.fold();
        });

        assertThat(counter.get()).as("the sum").isEqualTo(7);
    }

    @KnownIssue("the sum")
    void anImportUndoesLaterAdditions() {
        Table table = table("undone-sum");
        Counter counter = new Counter(store, table, "count");
        List.of(1, 2).forEach(counter::add);
        String dump = export(table);
        counter.add(4);

        load(table, dump);

        assertThat(counter.get()).as("the sum").isEqualTo(3);
    }

    @Test
    void anImportDoesNotCountAFoldedAdditionTwice() {
        Table table = table("counted");
        Counter counter = new Counter(store, table, "count");
        List.of(1, 2, 4).forEach(counter::add);
        String dump = export(table);
        counter.fold();

        load(table, dump);

        assertThat(counter.get()).isEqualTo(7);
    }

    @Test
    void aFoldDoesNotKeepACountersSumOutOfALiveImport() {
        Table source = table("sums");
        Counter old = new Counter(store, source, "count");
        List.of(100, 200).forEach(old::add);
        old.fold();
        Table table = table("summed");
        String hold = hold(table);
        Counter counter = new Counter(store, table, "count");
        List.of(1, 2).forEach(counter::add);
        counter.fold();

        load(table, export(source), hold);

        assertThat(counter.get()).isEqualTo(303);
    }

    /** The writes come after the rewind's start, while it waits at a lock on its first key. */
    private static void rewindAround(Table table, long to, Runnable writes) {
        AtomicLong id = new AtomicLong();
        try (Transaction obstacle = store.begin()) {
            obstacle.delete(IntStream.range(0, 10_000)
                    .mapToObj(row -> table.key("obstacle" + row))
                    .min(Comparator.comparing(Key::encoded, Keys.ORDER))
                    .orElseThrow());
            Crashes.stallAtLocks(obstacle, () -> {
                id.set(store.admin()
                        .sweeps()
                        .start(Sweep.Task.rewind(to).table(table))
                        .id());
                writes.run();
                return false;
            });
        }
        store.admin().sweeps().await(id.get(), _ -> {});
    }

    private static Table table(String name) {
        return store.admin().tables().create(name);
    }

    private static String hold(Table table) {
        store.admin().holds().keepDeletions(table.name(), store.timestamp(), Duration.ofHours(1));
        return "--unless-changed-since=" + table;
    }

    private static Key page(Table table, String row) {
        return table.key(row, "content");
    }

    private static void put(Key key, String... values) {
        for (String value : values) {
            write(tx -> BODIES.put(tx, key, value.getBytes(UTF_8)));
        }
    }

    private static List<String> versions(Key key) {
        try (Snapshot now = store.snapshot()) {
            return BODIES.list(now, key)
                    .map(version -> new String(version.value(), UTF_8))
                    .toList();
        }
    }

    /** As 0.7.0 stored them. */
    private static String numbered(String row, int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(n -> line(row, "content@%012d".formatted(n), "" + n))
                .collect(Collectors.joining());
    }

    private static String line(String row, String column, String value) {
        return "{\"row\":\"%s\",\"column\":\"%s\",\"value\":\"%s\"}\n".formatted(row, column, value);
    }

    private static String export(Table table) {
        return cli.run("export", "-", "--table=" + table).ok();
    }

    private static void load(Table table, String dump, String... options) {
        cli.piped(
                        dump,
                        Stream.concat(Stream.of("import", "-", "--table=" + table), Stream.of(options))
                                .toArray(String[]::new))
                .ok();
    }

    private static void write(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return true;
        });
    }
}
