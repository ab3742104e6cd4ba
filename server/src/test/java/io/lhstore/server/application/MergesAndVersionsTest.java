package io.lhstore.server.application;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.client.DatedEntry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.MergingCombiner;
import io.lhstore.client.recipes.Versions;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.SAME_THREAD)
class MergesAndVersionsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static LocalCluster cluster;
    private static Path admin;
    private static Store store;
    private static Table pages;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls());
        admin = cluster.tlsFolder("admin").orElseThrow();
        store = cluster.builder().tls(admin).timeout(PATIENCE).connect();
        pages = store.admin().tables().create("pages");
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void everyAdditionIsMergedOnceAlsoInFoldsThatShrink() {
        var scores = new MergingCombiner<>(store, "scores", 1, MergingCombiner.DOUBLES, Double::sum);
        scores.define();
        Map<Key, Double> quarters =
                IntStream.range(0, 7).boxed().collect(Collectors.toMap(i -> pages.key("p" + i, "score"), _ -> 0.25));
        MergingCombiner.Listener<Double> copies = (tx, changes) -> {
            LimitExceededException.check("a fold", changes.size(), 4, "keys");
            changes.forEach(change -> tx.put(change.key().withColumn("told"), bytes(change.after())));
        };

        try (var _ = scores.run(4, copies)) {
            together(20, tx -> scores.add(tx, quarters));
            store.observers().awaitIdle(PATIENCE);
        }

        try (Snapshot now = store.snapshot()) {
            assertThat(quarters.keySet()).allSatisfy(key -> {
                assertThat(scores.get(now, key)).contains(5.0);
                assertThat(now.get(key.withColumn("told"))).contains(bytes("5.0"));
            });
        }
    }

    @Test
    void aMaximumThatStaysIsNotWrittenAgain() {
        var latest = new MergingCombiner<>(store, "latest", MergingCombiner.LONGS, Math::max);
        latest.define();
        Key key = Key.of("site", "latest");
        try (var _ = latest.run(1)) {
            together(1, tx -> latest.add(tx, key, 0L));
            store.observers().awaitIdle(PATIENCE);
            Optional<DatedEntry> first = store.transact(tx -> tx.getEntry(key));
            together(1, tx -> latest.add(tx, key, -5L));
            store.observers().awaitIdle(PATIENCE);

            assertThat(first.orElseThrow().value()).isEqualTo(bytes(0));
            assertThat(first).isEqualTo(store.transact(tx -> tx.getEntry(key)));
        }
    }

    @Test
    void aWorkerOfTheOtherKindLosesNothing() throws InterruptedException {
        var merging = new MergingCombiner<>(store, "mixed", MergingCombiner.LONGS, Long::sum);
        merging.define();
        together(1, tx -> merging.add(tx, Key.of("mixed"), 123_456L));

        try (var _ = new Combiner(store, "mixed").run(1)) {
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (!store.observers().status().toString().contains("both named mixed")) {
                assertThat(System.nanoTime() - deadline).isNegative();
                Thread.sleep(20);
            }
        }
        try (var _ = merging.run(1)) {
            store.observers().awaitIdle(PATIENCE);
        }

        try (Snapshot now = store.snapshot()) {
            assertThat(merging.get(now, Key.of("mixed"))).contains(123_456L);
        }
    }

    @Test
    void aLimitedCertificateAddsOnlyToItsRows() {
        Rights rights = new Rights("team", List.of(), List.of(copyFromUtf8("team"), copyFromUtf8("combiner:team:")));
        Path team = Certificates.createClient(admin.getParent(), rights, Duration.ofDays(365));
        store.observers().define("team");
        try (Store limited = cluster.builder().tls(team).connect()) {
            var last = new MergingCombiner<>(limited, "team", 1, MergingCombiner.BYTES, (_, second) -> second);
            Map<Key, byte[]> own = Map.of(Key.of("team/a"), new byte[100], Key.of("team/b"), new byte[0]);
            try (Transaction tx = limited.begin()) {
                last.add(tx, Map.of(Key.of("team/a"), new byte[3], Key.of("other"), new byte[3]));
                assertThatThrownBy(tx::commit).isInstanceOf(RefusedException.class);
            }
            try (Transaction tx = limited.begin();
                    var _ = last.run(1)) {
                assertThatThrownBy(() -> last.add(tx, Key.of("team/a"), new byte[16385]))
                        .isInstanceOf(LimitExceededException.class);
                last.add(tx, own);
                tx.commit();
                store.observers().awaitIdle(PATIENCE);
            }
            try (Snapshot now = store.snapshot()) {
                assertThat(now.getAll(own.keySet())).containsAllEntriesOf(own);
            }
        }
    }

    @Test
    void concurrentPutsLeaveTheLastVersionsInTheOrderOfTheirCommits() {
        Versions bodies = new Versions(3);
        Key key = pages.key("example.org/", "content");
        Key neighbour = key.withColumn("content@home");
        together(1, tx -> bodies.put(tx, neighbour, bytes("other")));

        together(12, tx -> {
            int last = bodies.get(tx, key)
                    .map(text -> Integer.parseInt(new String(text, UTF_8)))
                    .orElse(0);
            bodies.put(tx, key, bytes(last + 1));
        });

        try (Transaction tx = store.begin()) {
            List<DatedEntry> kept = bodies.list(tx, key).toList();
            assertThat(kept).extracting(DatedEntry::value).containsExactly(bytes(12), bytes(11), bytes(10));
            assertThat(kept.reversed())
                    .extracting(DatedEntry::timestamp)
                    .isSorted()
                    .doesNotContain(0L);
            String number = "%012d".formatted(newestNumber(tx, bodies, key));
            assertThat(kept.getFirst().key()).isEqualTo(key.withColumn("content@" + number));
            assertThat(tx.get(key.withColumn("content@"))).contains(bytes("newest version " + number));
            assertThat(tx.list(pages, "example.org/", "")).hasSize(6);
            bodies.delete(tx, key);
            assertThat(bodies.get(tx, key)).isEmpty();
            assertThat(bodies.get(tx, neighbour)).contains(bytes("other"));
        }
    }

    @Test
    void aVersionThatCannotBeReadIsNotPassedOver() {
        Versions bodies = new Versions(3);
        Key key = pages.key("example.edu/", "content");
        together(1, tx -> bodies.put(tx, key, bytes("only")));
        Iterator<DatedEntry> kept;
        try (Snapshot snapshot = store.snapshot()) {
            kept = bodies.list(snapshot, key).iterator();
        }

        assertThatThrownBy(kept::hasNext).hasMessageContaining("ended");
        assertThatThrownBy(kept::hasNext).hasMessageContaining("ended");
    }

    @Test
    void aPutConflictsWithAConcurrentDeletion() {
        Versions bodies = new Versions(3);
        Key key = pages.key("example.net/", "content");
        together(1, tx -> bodies.put(tx, key, bytes("first")));

        try (Transaction early = store.begin()) {
            bodies.put(early, key, bytes("early"));
            together(1, tx -> bodies.delete(tx, key));

            assertThatThrownBy(early::commit).isInstanceOf(ConflictException.class);
        }
    }

    @Test
    void aPutConflictsWithOneThatFindsTheRowDeleted() {
        Versions bodies = new Versions(3);
        Key key = pages.key("example.com/", "content");
        together(1, tx -> bodies.put(tx, key, bytes("first")));

        try (Transaction earlier = store.begin();
                Transaction later = store.begin()) {
            bodies.put(earlier, key, bytes("earlier"));
            later.deleteRow(pages, "example.com/");
            bodies.put(later, key, bytes("later"));
            earlier.commit();

            assertThatThrownBy(later::commit).isInstanceOf(ConflictException.class);
        }
    }

    /** A client of 0.7.0 writes nothing but the next number. */
    @Test
    void aFirstPutConflictsWithThatOfAnOlderClientAndSeesItsLaterOnes() {
        Versions bodies = new Versions(3);
        Key key = pages.key("example.edu/", "content");
        try (Transaction old = store.begin()) {
            old.put(key.withColumn("content@000000000001"), bytes("old"));
            together(1, tx -> bodies.put(tx, key, bytes("new")));
            assertThatThrownBy(old::commit).isInstanceOf(ConflictException.class);
        }

        together(
                1,
                tx -> tx.put(
                        key.withColumn("content@%012d".formatted(newestNumber(tx, bodies, key) + 1)), bytes("old")));

        together(1, tx -> assertThat(bodies.get(tx, key)).contains(bytes("old")));
    }

    private static long newestNumber(Transaction tx, Versions bodies, Key key) {
        byte[] column = bodies.list(tx, key).findFirst().orElseThrow().key().column();
        return Long.parseLong(new String(column, UTF_8).substring("content@".length()));
    }

    private static void together(int transactions, Consumer<Transaction> writes) {
        IntStream.range(0, transactions)
                .mapToObj(_ -> store.transactAsync(tx -> {
                    writes.accept(tx);
                    return true;
                }))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static byte[] bytes(Object text) {
        return text.toString().getBytes(UTF_8);
    }
}
