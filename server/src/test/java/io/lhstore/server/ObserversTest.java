package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.testing.Crashes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Observers through the Java API, on real nodes with little memory for notifications. */
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("try") // Workers only need to be open.
class ObserversTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final byte[] VALUE = {1};

    private static LocalCluster cluster;
    private static Store store;
    private static Observers observers;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(3).buckets(3).set(Map.of("notification-bytes", "128KiB")));
        store = cluster.builder().connect();
        observers = store.observers();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @AfterEach
    void dropAll() {
        observers.definitions().forEach(definition -> observers.drop(definition.name()));
    }

    @Test
    void putsAndDeletesOfObservedColumnsRunOnceEach() {
        observers.define("count", "body");
        write(tx -> List.of("body", "body:2", "other").forEach(column -> tx.put(Key.of("once", column), VALUE)));
        assertThat(observers.backlog("count")).isBetween(1L, 2L);

        try (var worker = observers.run("count", 4, ObserversTest::countRun)) {
            observers.awaitIdle(PATIENCE);
            write(tx -> tx.delete(Key.of("once", "body")));
            observers.awaitIdle(PATIENCE);
        }

        assertThat(List.of("body", "body:2", "other"))
                .map(column -> runs(Key.of("once", column)))
                .containsExactly(2, 1, 0);
        assertThat(observers.status().getFirst().runs()).isEqualTo(3);
    }

    @Test
    void aChangeDuringARunLeadsToAnother() {
        observers.define("count", "body");
        Key key = Key.of("during", "body");
        write(tx -> tx.put(key, VALUE));
        AtomicBoolean changed = new AtomicBoolean();

        try (var worker = observers.run("count", 4, (tx, notified) -> {
            countRun(tx, notified);
            if (!changed.getAndSet(true)) {
                write(other -> other.put(key, VALUE));
            }
        })) {
            observers.awaitIdle(PATIENCE);
        }

        assertThat(runs(key)).isEqualTo(2);
    }

    @Test
    void soDoesOneBeforeTheRunsFirstRead() {
        observers.define("count", "body");
        Key key = Key.of("early", "body");
        write(tx -> tx.put(key, VALUE));
        AtomicBoolean changed = new AtomicBoolean();

        try (var worker = observers.run("count", 4, (tx, notified) -> {
            if (!changed.getAndSet(true)) {
                write(other -> other.put(key, VALUE));
            }
            countRun(tx, notified);
        })) {
            observers.awaitIdle(PATIENCE);
        }

        assertThat(runs(key)).isEqualTo(2);
    }

    @Test
    void aDeadWritersLockStillNotifies() {
        observers.define("count", "body");
        Transaction dying = store.begin();
        dying.put(Key.of("p"), VALUE);
        dying.put(Key.of("dead writer", "body"), VALUE);
        Crashes.dieAt(dying, Crashes.Stage.PRIMARY_COMMITTED);

        try (var worker = observers.run("count", 1, ObserversTest::countRun)) {
            observers.awaitIdle(PATIENCE);
        }

        assertThat(runs(Key.of("dead writer", "body"))).isEqualTo(1);
    }

    @Test
    void concurrentTriggersOfOneKeyAllCommit() {
        observers.define("weak");
        List<Transaction> all =
                IntStream.range(0, 20).mapToObj(i -> store.begin()).toList();
        all.forEach(tx -> tx.trigger("weak", Key.of("hub")));

        all.forEach(Transaction::commit);

        assertThat(observers.backlog("weak")).isEqualTo(1);
        assertThatThrownBy(() -> observers.awaitIdle(Duration.ofMillis(100))).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aBacklogBeyondMemoryIsListedAndWorkedOffOnce() {
        observers.define("count", "many");
        List<Key> keys = IntStream.range(0, 3000)
                .mapToObj(i -> Key.of("row" + i, "many"))
                .toList();
        write(tx -> keys.forEach(key -> tx.put(key, VALUE)));
        while (store.admin().status().counters().get("notifications_spilled") == 0) {
            Thread.onSpinWait();
        }

        try (Snapshot before = store.snapshot();
                var worker = observers.run("count", 32, ObserversTest::countRun)) {
            assertThat(before.scan().map(entry -> new String(entry.key().row(), UTF_8)))
                    .noneMatch(row -> row.contains("lhnote"));
            observers.awaitIdle(PATIENCE);

            assertThat(observers.pending(before).map(Observers.Notification::key))
                    .hasSameElementsAs(keys);
        }
        try (Snapshot after = store.snapshot()) {
            assertThat(after.getAll(keys.stream().map(ObserversTest::runsKey).toList())
                            .values())
                    .hasSameSizeAs(keys)
                    .allMatch(runs -> runs.length == 1);
            assertThat(observers.pending(after)).isEmpty();
        }
    }

    @Test
    void aPendingNotificationWhoseCheckFailsIsNotPassedOver() {
        List<String> names = List.of("first", "second");
        names.forEach(name -> observers.define(name, "twice"));
        write(tx -> tx.put(Key.of("watched", "twice"), VALUE));
        AtomicBoolean isOut = new AtomicBoolean();
        LongSupplier patience = () -> {
            if (isOut.get()) {
                throw new UnavailableException("an outage");
            }
            return Long.MAX_VALUE;
        };

        try (Store failing = cluster.builder().patience(patience).connect();
                Snapshot snapshot = failing.snapshot()) {
            Iterator<Observers.Notification> pending =
                    failing.observers().pending(snapshot).iterator();
            String first = pending.next().observer();
            isOut.set(true);
            assertThatThrownBy(pending::next).hasMessage("an outage");
            isOut.set(false);

            assertThat(List.of(first, pending.next().observer())).hasSameElementsAs(names);
        }
    }

    @Test
    void aFailingKeyIsListedAndHoldsUpNoOther() {
        observers.define("count", "body");
        AtomicBoolean broken = new AtomicBoolean(true);
        write(tx -> List.of("bad", "good").forEach(row -> tx.put(Key.of(row, "body"), VALUE)));

        try (var worker = observers.run("count", 1, (tx, key) -> {
            countRun(tx, key);
            if (broken.get() && key.equals(Key.of("bad", "body"))) {
                throw new IllegalStateException("cannot parse");
            }
        })) {
            List<Observers.Failure> failures;
            do {
                failures = observers.status().getFirst().failures();
            } while (failures.isEmpty() || runs(Key.of("good", "body")) == 0);
            assertThat(failures).singleElement().satisfies(failure -> {
                assertThat(failure.key()).isEqualTo(Key.of("bad", "body"));
                assertThat(failure.message()).contains("cannot parse");
            });
            broken.set(false);
            observers.awaitIdle(PATIENCE);
        }

        assertThat(runs(Key.of("bad", "body"))).isEqualTo(1);
    }

    @Test
    void mistakesAreRefused() {
        observers.define("count", "body");
        observers.define("count", "body");

        assertThatThrownBy(() -> observers.define("count", "other"))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("drop it first");
        assertThatThrownBy(() -> observers.define("two words")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> observers.run("typo", 1, (tx, key) -> {})).hasMessageContaining("define it first");
        assertThatThrownBy(() -> write(tx -> tx.trigger("typo", Key.of("a"))))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("typo");
    }

    @Test
    void aDroppedObserverForgetsItsBacklog() {
        observers.define("count", "body");
        write(tx -> tx.put(Key.of("dropped", "body"), VALUE));

        observers.drop("count");
        observers.define("count", "body");

        assertThat(observers.backlog("count")).isZero();
    }

    @Test
    void aCombinerFoldsEveryAdditionOnceAndTellsOfEachChange() {
        Combiner combiner = new Combiner(store, "sums");
        combiner.define();
        Key hub = Key.of("hub", "sum");
        Key seen = Key.of("hub", "seen");

        try (var worker = combiner.run(
                4,
                (tx, changes) -> changes.stream()
                        .filter(change -> change.key().equals(hub))
                        .forEach(change -> tx.put(
                                seen,
                                Long.toString(combiner.get(tx, seen) + change.after() - change.before())
                                        .getBytes(UTF_8))))) {
            IntStream.range(0, 300)
                    .mapToObj(i -> store.transactAsync(tx -> {
                        combiner.add(tx, Map.of(hub, 2L, Key.of("leaf" + i % 10), i % 20 < 10 ? 1L : -1L));
                        return i;
                    }))
                    .toList()
                    .forEach(CompletableFuture::join);
            observers.awaitIdle(PATIENCE);
        }

        try (Snapshot snapshot = store.snapshot()) {
            assertThat(combiner.get(snapshot, hub)).isEqualTo(600);
            assertThat(combiner.get(snapshot, seen)).isEqualTo(600);
            assertThat(snapshot.get(Key.of("leaf3"))).isEmpty();
            assertThat(snapshot.scan().map(entry -> entry.key().toString())).noneMatch(key -> key.contains("combiner"));
        }
    }

    @Test
    void additionsOutliveADropOfTheirObserver() {
        Combiner wide = new Combiner(store, "tally", 40);
        Combiner narrow = new Combiner(store, "tally");
        Map<Key, Long> ones = IntStream.range(0, 50).boxed().collect(toMap(i -> Key.of("tallied" + i), i -> 1L));
        narrow.define();
        write(tx -> wide.add(tx, ones));

        observers.drop("tally");
        narrow.define();
        assertThat(observers.backlog("tally")).isPositive();
        observers.drop("tally");
        observers.define("tally");
        try (var worker = narrow.run(4)) {
            observers.awaitIdle(PATIENCE);
        }

        try (Snapshot snapshot = store.snapshot()) {
            assertThat(ones.keySet()).allMatch(key -> narrow.get(snapshot, key) == 1);
        }
    }

    @Test
    void aRunningCombinerFoldsWhatWasQueuedOnceItsObserverIsDefinedAgain() {
        Combiner combiner = new Combiner(store, "again");
        Key key = Key.of("counted-again");
        AtomicBoolean held = new AtomicBoolean(true);
        combiner.define();

        try (var worker = combiner.run(4, (tx, changes) -> {
            if (held.get()) {
                throw new IllegalStateException("not before the drop");
            }
        })) {
            write(tx -> combiner.add(tx, key, 7));
            observers.drop("again");
            observers.define("again");
            held.set(false);
            observers.awaitIdle(PATIENCE);

            try (Snapshot snapshot = store.snapshot()) {
                assertThat(combiner.get(snapshot, key)).isEqualTo(7);
            }
        }
    }

    @Test
    void aHungRunLosesItsKeyAndItsTransactionAtTheDeadline() {
        observers.define("count", "body");
        Key key = Key.of("hung", "body");
        write(tx -> tx.put(key, VALUE));
        CompletableFuture<Transaction> hung = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();

        try (var worker = observers.run("count", 1, Duration.ofSeconds(1), (tx, notified) -> {
            countRun(tx, notified);
            if (hung.complete(tx)) {
                release.join();
            }
        })) {
            observers.awaitIdle(Duration.ofSeconds(30));
            assertThatThrownBy(() -> hung.join().get(key)).hasMessageContaining("has ended");
        } finally {
            release.complete(null);
        }

        assertThat(runs(key)).isEqualTo(1);
    }

    @Test
    void aListingGoesOnAfterAColumn() {
        write(tx ->
                List.of("a1", "b", "b1", "b2", "b3", "c1").forEach(column -> tx.put(Key.of("listed", column), VALUE)));

        try (Transaction tx = store.begin()) {
            tx.put(Key.of("listed", "b0"), VALUE);
            tx.put(Key.of("listed", "b4"), VALUE);
            tx.delete(Key.of("listed", "b3"));

            assertThat(columnsAfter(tx, "b1")).containsExactly("b2", "b4");
            assertThat(columnsAfter(tx, "b")).containsExactly("b0", "b1", "b2", "b4");
            assertThat(columnsAfter(tx, "a")).containsExactly("b", "b0", "b1", "b2", "b4");
            assertThat(columnsAfter(tx, "c")).isEmpty();
        }
    }

    private static List<String> columnsAfter(Snapshot snapshot, String after) {
        return snapshot.list("listed", "b", after)
                .map(entry -> new String(entry.key().column(), UTF_8))
                .toList();
    }

    /** The length of a value counts the runs that committed. */
    private static void countRun(Transaction tx, Key key) {
        tx.put(
                runsKey(key),
                new byte[1 + tx.get(runsKey(key)).map(runs -> runs.length).orElse(0)]);
    }

    private static int runs(Key key) {
        return store.transact(
                tx -> tx.get(runsKey(key)).map(runs -> runs.length).orElse(0));
    }

    private static Key runsKey(Key key) {
        return Key.of("runs of " + key);
    }

    private static void write(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return null;
        });
    }
}
