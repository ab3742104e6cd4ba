package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Outcome;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Location;
import io.lhstore.client.admin.Lock;
import io.lhstore.client.admin.Verification;
import io.lhstore.client.recipes.Counter;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The client's public API against three real processes. Each test keeps to rows of its own. */
@Tag("quick")
class StoreTest {
    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(3).buckets(8));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    private static long put(Key key, String value) {
        try (Transaction tx = store.begin()) {
            tx.put(key, value.getBytes(UTF_8));
            return tx.commit();
        }
    }

    private static String read(Snapshot snapshot, Key key) {
        return snapshot.get(key).map(value -> new String(value, UTF_8)).orElse(null);
    }

    private static String read(Key key) {
        return store.transact(tx -> read(tx, key));
    }

    private static String text(Entry entry) {
        return new String(entry.key().column(), UTF_8) + "=" + new String(entry.value(), UTF_8);
    }

    private static void all(int count, IntFunction<CompletableFuture<?>> start) {
        CompletableFuture.allOf(IntStream.range(0, count).mapToObj(start).toArray(CompletableFuture<?>[]::new))
                .join();
    }

    @Test
    void aWriteIsVisibleExactlyAboveItsCommitTimestamp() {
        Key key = Key.of("visible");
        try (Snapshot before = store.snapshot()) {
            long commit = put(key, "new");
            assertThat(read(before, key)).isNull();
            try (Snapshot at = store.snapshotAt(commit);
                    Snapshot after = store.snapshotAt(commit + 1)) {
                assertThat(read(at, key)).isNull();
                assertThat(read(after, key)).isEqualTo("new");
            }
            assertThatThrownBy(() -> store.snapshotAt(commit + Timestamps.ofMillis(3_600_000)))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void ofTwoOpenTransactionsThatWriteOneKeyTheSecondConflictsEvenWithoutReading() {
        Key key = Key.of("blind");
        try (Transaction second = store.begin()) {
            put(key, "first");
            second.put(key, "second".getBytes(UTF_8));
            second.put(Key.of("blind-other"), new byte[0]);
            assertThatThrownBy(second::commit).isInstanceOf(ConflictException.class);
            assertThatThrownBy(second::commit).isInstanceOf(IllegalStateException.class);
        }
        assertThat(read(key)).isEqualTo("first");
        assertThat(read(Key.of("blind-other"))).isNull();
    }

    @Test
    void readsSeeTheTransactionsOwnWritesAndAnEmptyValueIsNotAnAbsentOne() {
        List.of("a1", "a2", "a4", "b").forEach(column -> put(Key.of("own", column), "old"));
        List<String> expected = List.of("a1=old", "a3=", "a4=new");
        store.transact(tx -> {
            tx.delete(Key.of("own", "a2"));
            tx.put(Key.of("own", "a3"), new byte[0]);
            tx.put(Key.of("own", "a4"), "new".getBytes(UTF_8));
            assertThat(tx.list("own", "a").map(StoreTest::text)).isEqualTo(expected);
            assertThat(tx.getAll(List.of(Key.of("own", "a2"), Key.of("own", "b"), Key.of("own", "a3"))))
                    .containsOnlyKeys(Key.of("own", "b"), Key.of("own", "a3"));
            return null;
        });
        try (Snapshot snapshot = store.snapshot()) {
            assertThat(snapshot.list("own", "a").map(StoreTest::text)).isEqualTo(expected);
            assertThat(read(snapshot, Key.of("own", "a3"))).isEmpty();
        }
    }

    @Test
    void aFunctionThatThrowsWritesNothingAndGivesUpItsPlace() {
        try (Store single = cluster.builder().maxTransactions(1).connect()) {
            for (int i = 0; i < 3; i++) {
                assertThatThrownBy(() -> single.transact(tx -> {
                            tx.put(Key.of("thrown"), tx.get(Key.of("thrown")).orElse(new byte[1]));
                            throw new ArithmeticException();
                        }))
                        .isInstanceOf(ArithmeticException.class);
            }
        }
        assertThat(read(Key.of("thrown"))).isNull();
    }

    @Test
    void everyIncrementOfTwoHotRowsCountsOnce() {
        List<Key> rows = List.of(Key.of("hot-0"), Key.of("hot-1"));
        all(
                300,
                i -> store.transactAsync(tx -> {
                    for (Key key : i % 3 == 2 ? rows : List.of(rows.get(i % 3))) {
                        String old = read(tx, key);
                        tx.put(
                                key,
                                String.valueOf(old == null ? 1 : Integer.parseInt(old) + 1)
                                        .getBytes(UTF_8));
                    }
                    return null;
                }));
        assertThat(rows).map(StoreTest::read).containsExactly("200", "200");
    }

    @Test
    void withoutTurnsAndOnTheCallersExecutorEveryIncrementCountsOnceToo() {
        Key key = Key.of("hot-without-turns");
        try (ExecutorService own = Executors.newFixedThreadPool(
                        4, Thread.ofPlatform().name("own").factory());
                Store plain = cluster.builder().turns(false).executor(own).connect()) {
            all(
                    40,
                    i -> plain.transactAsync(tx -> {
                        assertThat(Thread.currentThread().getName()).isEqualTo("own");
                        tx.put(
                                key,
                                new byte[tx.get(key).map(value -> value.length).orElse(0) + 1]);
                        return null;
                    }));
            assertThat(plain.statistics().turns()).isZero();
        }
        assertThat(read(key)).hasSize(40);
    }

    @Test
    void aCounterKeepsItsValueThroughFoldsAndNeverConflicts() {
        Counter counter = new Counter(store, "counter");
        all(
                2000,
                i -> store.transactAsync(tx -> {
                    counter.add(tx, 3);
                    counter.add(tx, -1);
                    return null;
                }));
        assertThat(counter.get()).isEqualTo(4000);
        counter.add(-5);
        counter.fold();
        assertThat(counter.get()).isEqualTo(3995);
        assertThat(store.<Long>transact(tx -> tx.list("counter", "").count())).isEqualTo(1);
    }

    /** That 50,000 additions start fewer than two folds by chance is less likely than one in 10^20. */
    @Test
    void aCounterTriesAgainToFoldAfterItsExecutorHasRefused() {
        AtomicInteger offered = new AtomicInteger();
        Executor full = _ -> {
            offered.incrementAndGet();
            throw new RejectedExecutionException();
        };
        try (Store bounded = cluster.builder().executor(full).connect();
                Transaction tx = bounded.begin()) {
            Counter counter = new Counter(bounded, "refused");
            for (int i = 0; i < 50_000 && offered.get() < 2; i++) {
                counter.add(tx, 1);
            }
        }

        assertThat(offered).hasValue(2);
    }

    @ParameterizedTest
    @EnumSource
    void aDeathLeavesAllOrNothingAndItsHandleSaysWhich(Crashes.Stage stage) {
        List<Key> keys =
                IntStream.range(0, 6).mapToObj(i -> Key.of(stage + "-" + i)).toList();
        String handle;
        try (Transaction tx = store.begin()) {
            keys.forEach(key -> tx.put(key, new byte[1]));
            handle = Crashes.dieAt(tx, stage);
        }
        boolean committed = stage == Crashes.Stage.PRIMARY_COMMITTED;
        assertThat(store.<Map<Key, byte[]>>transact(tx -> tx.getAll(keys))).hasSize(committed ? 6 : 0);
        assertThat(store.outcome(handle)).returns(committed, Outcome::committed);
    }

    @Test
    void aSlowOwnerOutlastsTheExpiryWithAReaderWaiting() {
        Key key = Key.of("slow");
        try (Transaction tx = store.begin()) {
            tx.put(key, "kept".getBytes(UTF_8));
            long commit = Crashes.stallAtLocks(tx, () -> {
                assertThat(store.admin().locks(1000)).map(Lock::key).contains(key);
                return store.transactAsync(reader -> reader.get(key).isPresent())
                        .completeOnTimeout(true, 3, TimeUnit.SECONDS)
                        .join();
            });
            assertThat(commit).isPositive();
        }
        assertThat(read(key)).isEqualTo("kept");
    }

    @Test
    void theLargestKeyAndValueRoundTripAndOneByteMoreChangesNothing() {
        Key key = Key.of(new byte[Limits.ROW_BYTES], new byte[Limits.COLUMN_BYTES]);
        byte[] value = new byte[Limits.VALUE_BYTES];
        new Random(1).nextBytes(value);
        store.transact(tx -> {
            tx.put(key, value);
            assertThatThrownBy(() -> tx.put(key, new byte[value.length + 1]))
                    .isInstanceOf(LimitExceededException.class);
            return null;
        });
        assertThat(store.<byte[]>transact(tx -> tx.get(key).orElseThrow())).isEqualTo(value);
        assertThatThrownBy(() -> Key.of(new byte[Limits.ROW_BYTES + 1])).isInstanceOf(LimitExceededException.class);
    }

    @Test
    void theLargestTransactionCommitsAndIsScannedAndVerified() {
        byte[] mark = "bulk".getBytes(UTF_8);
        store.transact(tx -> {
            for (int i = 0; i < Limits.TRANSACTION_KEYS; i++) {
                tx.put(Key.of("bulk-" + i % 3, "c" + i), mark);
            }
            assertThatThrownBy(() -> tx.delete(Key.of("one more"))).isInstanceOf(LimitExceededException.class);
            return null;
        });
        try (Snapshot snapshot = store.snapshot()) {
            assertThat(snapshot.scan()
                            .filter(entry -> text(entry).endsWith("=bulk"))
                            .map(Entry::key)
                            .toList())
                    .hasSize(Limits.TRANSACTION_KEYS)
                    .doesNotHaveDuplicates();
        }
        Verification verification = store.admin().verify();
        assertThat(verification.problems()).isEmpty();
        assertThat(verification.keys()).isGreaterThanOrEqualTo(Limits.TRANSACTION_KEYS);
    }

    @Test
    void aClosedStoreRefusesCalls() {
        Store closed = cluster.builder().connect();
        Snapshot snapshot = closed.snapshot();
        closed.close();
        closed.close();
        assertThatThrownBy(closed::snapshot).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> snapshot.get(Key.of("x"))).isInstanceOf(IllegalStateException.class);
        snapshot.close();
    }

    @Test
    void adminLocatesRowsMovesTheOracleAndRefusesASecondInit() {
        Admin admin = store.admin();
        admin.awaitHealthy();
        Location location = admin.locate("row".getBytes(UTF_8));
        assertThat(location.bucket()).isEqualTo(location.hash() & ((1 << location.level()) - 1));
        assertThat(location.replicas()).map(Location.Replica::id).containsExactlyInAnyOrder(1, 2, 3);

        long ahead = store.timestamp() + Timestamps.ofMillis(5000);
        admin.advanceOracle(ahead);
        assertThat(store.timestamp()).isGreaterThan(ahead);

        assertThatThrownBy(() -> admin.init(3, 0, 1 << 20, Duration.ofMinutes(1)))
                .isInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> admin.drain(9)).isInstanceOf(IllegalArgumentException.class);
    }
}
