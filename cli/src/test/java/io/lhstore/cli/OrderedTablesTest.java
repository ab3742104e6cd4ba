package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.Count;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ordered tables and counts through the Java client and the command, on real nodes with TLS. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class OrderedTablesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Comparator<Key> ORDER =
            Comparator.comparing(Key::row, Arrays::compareUnsigned).thenComparing(Key::column, Arrays::compareUnsigned);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    private final Random random = new Random(1);

    @BeforeAll
    static void up() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests()
                        .nodes(2)
                        .replicas(1)
                        .buckets(8)
                        .tls());
        store = connect(admin());
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void down() {
        store.close();
        cluster.close();
    }

    @Test
    void scansAndCountsAgreeWithASortedSetAlsoBesideOwnWrites() {
        Table table = store.admin().tables().createOrdered("model");
        NavigableSet<Key> model = new TreeSet<>(ORDER);
        Stream.generate(() -> table.key(name(7), name(2))).limit(6000).forEach(model::add);
        IntStream.range(0, 2500).forEach(i -> model.add(table.key("a", "a" + i)));
        put(model, new byte[] {1});

        try (Transaction tx = store.begin()) {
            for (int round = 0; round < 30; round++) {
                checkRandomScan(tx, table, model);
                if (round >= 20) {
                    Key added = table.key(name(3), name(2));
                    Key removed = model.stream()
                            .skip(random.nextInt(model.size()))
                            .findFirst()
                            .orElseThrow();
                    tx.delete(removed);
                    model.remove(removed);
                    tx.put(added, new byte[] {1});
                    model.add(added);
                }
            }
        }
    }

    private void checkRandomScan(Snapshot snapshot, Table table, NavigableSet<Key> model) {
        byte[] prefix = name(1);
        List<byte[]> bounds =
                Stream.of(name(3), name(3)).sorted(Arrays::compareUnsigned).toList();
        List<byte[]> columns = List.of(name(2), name(2));
        Key after = table.key(name(2), name(1));
        Scan scan = table.scan().rowPrefix(prefix);
        Predicate<Key> wanted = key -> startsWith(key.row(), prefix);
        if (random.nextBoolean()) {
            scan = scan.fromRow(bounds.get(0)).toRow(bounds.get(1));
            wanted = wanted.and(key -> Arrays.compareUnsigned(key.row(), bounds.get(0)) >= 0
                    && Arrays.compareUnsigned(key.row(), bounds.get(1)) < 0);
        }
        if (random.nextBoolean()) {
            scan = scan.columnPrefixes(columns);
            wanted = wanted.and(key -> columns.stream().anyMatch(column -> startsWith(key.column(), column)));
        }
        assertThat(snapshot.count(scan.inHashOrder()))
                .isEqualTo(countOf(model.stream().filter(wanted).toList()));
        if (random.nextBoolean()) {
            scan = scan.after(after);
            wanted = wanted.and(key -> ORDER.compare(key, after) > 0);
        }
        List<Key> expected = model.stream().filter(wanted).toList();

        assertThat(keys(snapshot, scan)).isEqualTo(expected);
        assertThat(snapshot.count(scan)).isEqualTo(countOf(expected));
        List<Key> parts = new ArrayList<>(keys(snapshot, scan.part(1, 2).keysOnly()));
        parts.addAll(keys(snapshot, scan.part(2, 2)));
        parts.sort(ORDER);
        assertThat(parts).isEqualTo(expected);
    }

    @Test
    void largeValuesAndTheLongestNamesComeWhole() {
        Table table = store.admin().tables().createOrdered("large");
        byte[] value = new byte[3 << 20];
        random.nextBytes(value);
        String longest = "x".repeat(8192);
        List<Key> keys = List.of(
                table.key("a"), table.key("b"), table.key(longest, "a"), table.key(longest, longest), table.key("y"));
        keys.forEach(key -> put(List.of(key), value));

        try (Snapshot now = store.snapshot()) {
            List<Entry> entries = now.scan(table.scan()).toList();
            assertThat(entries).map(Entry::key).isEqualTo(keys);
            assertThat(entries).allMatch(entry -> Arrays.equals(entry.value(), value));
            assertThat(keys(now, table.scan().after(keys.get(3)))).containsExactly(keys.get(4));
            assertThat(now.scan(table.scan().keysOnly())).hasSize(5).allMatch(entry -> entry.value().length == 0);
        }
    }

    @Test
    void aDeletedPrefixIsGoneOnlyFromLaterSnapshots() {
        Table table = store.admin().tables().createOrdered("swept");
        List<Key> keys = Stream.of("a/1", "b/1", "b/2", "c/1").map(table::key).toList();
        put(keys, new byte[0]);

        try (Snapshot before = store.snapshot()) {
            assertThat(store.admin()
                            .sweeps()
                            .run(Sweep.Task.delete().table(table).rowPrefix("b/"))
                            .keys())
                    .isEqualTo(2);
            assertThat(keys(before, table.scan())).isEqualTo(keys);
        }
        assertThat(store.<List<Key>>transact(tx -> keys(tx, table.scan()))).containsExactly(keys.get(0), keys.get(3));
    }

    @Test
    void aCertificateReachesTheRangesWithinItsPrefix() {
        Table table = store.admin().tables().createOrdered("guarded");
        put(Stream.of("ours", "ours/1", "ours/2", "ours0").map(table::key).toList(), new byte[0]);
        Rights rights = new Rights("team", List.of(Scopes.of(table.id(), ByteString.copyFromUtf8("ours/"))), List.of());

        try (Store team = connect(Certificates.createClient(admin().resolveSibling(""), rights, Duration.ofDays(1)));
                Snapshot now = team.snapshot()) {
            Scan own = table.scan().fromRow("ours/").toRow("ours0");
            assertThat(keys(now, own)).containsExactly(table.key("ours/1"), table.key("ours/2"));
            assertThat(keys(now, own.after(table.key("ours/1", "x")))).containsExactly(table.key("ours/2"));
            assertThat(keys(now, own.after(table.key("ours", "x")))).hasSize(2);
            assertThat(now.count(own.inHashOrder())).isEqualTo(now.count(own)).isEqualTo(new Count(2, 2));
            for (Scan wider : List.of(
                    table.scan(),
                    table.scan().fromRow("ours/"),
                    table.scan().fromRow("ours").toRow("ours0"),
                    table.scan().fromRow("ours/").toRow("ours00"))) {
                assertThatThrownBy(() -> keys(now, wider)).hasMessageContaining("forbidden");
                assertThatThrownBy(() -> now.count(wider)).hasMessageContaining("forbidden");
            }
        }
    }

    @Test
    void aReversedRangeAPlainTableAndADroppedOneAreRefused() {
        Table table = store.admin().tables().createOrdered("dropped");
        store.admin().tables().drop("dropped");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> table.scan().fromRow("b").toRow("a"))
                .withMessageContaining("reversed");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Scan.all().toRow("a"))
                .withMessageContaining("only an ordered table");
        assertThatThrownBy(() -> store.transact(tx -> keys(tx, table.scan()))).hasMessageContaining("has been dropped");
    }

    @Test
    void theCommandScansAndCountsRanges() {
        assertThat(run("table create pages --ordered").code()).isZero();
        Table table = store.table("pages");
        put(
                Stream.of("c", "a", "b", "d")
                        .flatMap(row -> Stream.of("body", "score", "title").map(column -> table.key(row, column)))
                        .toList(),
                "v".getBytes(UTF_8));

        assertThat(run("scan --table pages --from b --to d --keys-only --column-prefix t --column-prefix s")
                        .out())
                .isEqualTo("b\tscore\nb\ttitle\nc\tscore\nc\ttitle\n");
        assertThat(run("count --table pages --rows --from b").out()).isEqualTo("3\n");
        String resumed = "scan --table pages --after-row b --skip-unavailable";
        assertThat(run(resumed).err()).contains("can't go on after a key of a scan in order");
        assertThat(run(resumed + " --hash-order").code()).isZero();
    }

    private byte[] name(int longest) {
        StringBuilder name = new StringBuilder();
        random.ints(random.nextInt(longest + 1), 0, 4).forEach(i -> name.append("\0ab\377".charAt(i)));
        return name.toString().getBytes(ISO_8859_1);
    }

    private static boolean startsWith(byte[] name, byte[] prefix) {
        return ByteString.copyFrom(name).startsWith(ByteString.copyFrom(prefix));
    }

    private static Count countOf(List<Key> keys) {
        return new Count(
                keys.size(),
                keys.stream()
                        .map(key -> ByteString.copyFrom(key.row()))
                        .distinct()
                        .count());
    }

    private static List<Key> keys(Snapshot snapshot, Scan scan) {
        return snapshot.scan(scan).map(Entry::key).toList();
    }

    private static void put(Iterable<Key> keys, byte[] value) {
        store.transact(tx -> {
            keys.forEach(key -> tx.put(key, value));
            return true;
        });
    }

    private static Cli.Result run(String command) {
        return cli.run((command + " --tls " + admin()).split(" ", -1));
    }

    private static Path admin() {
        return cluster.tlsFolder("admin").orElseThrow();
    }

    private static Store connect(Path certificate) {
        return cluster.builder().tls(certificate).timeout(PATIENCE).connect();
    }
}
