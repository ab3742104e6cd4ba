package io.lhstore.server.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lhstore.client.Columns;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep.Task;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.DueQueue.Claim;
import io.lhstore.client.recipes.Index;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that must fail, and what they leave behind. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class FailedCallsTest {
    private static final Duration LONG = Duration.ofHours(1);
    private static final byte[] EMPTY = {};
    private static final int FILLERS = 8;

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(4)
                        .retention(LONG));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aRefusedPutBackKeepsTheClaimAndTheTransaction() {
        DueQueue queue = new DueQueue(store, "back", 1);
        queue.add(new byte[1000], Instant.EPOCH);
        Claim claim = queue.claim(1, LONG).get(0);

        commit(tx -> {
            tx.put(Key.of("other work"), EMPTY);
            isRefusedWithRoomFor(500, tx, () -> queue.putBack(tx, claim, Instant.EPOCH));
        });

        assertThat(has(Key.of("other work"))).isTrue();
        commit(tx -> queue.finish(tx, claim));
    }

    @Test
    void aRefusedFinishHasFinishedNone() {
        DueQueue queue = new DueQueue(store, "finish", 1);
        commit(tx -> IntStream.range(0, 20).forEach(i -> queue.add(tx, EMPTY, Instant.EPOCH)));
        List<Claim> claims = queue.claim(20, LONG);

        commit(tx -> isRefusedWithRoomFor(500, tx, () -> queue.finish(tx, claims)));

        assertThat(catchThrowable(() -> commit(tx -> queue.finish(tx, claims)))).isNull();
    }

    @Test
    void aRefusedAdditionLeavesNoTrigger() {
        Combiner undefined = new Combiner(store, "undefined", 16);
        var amounts = IntStream.range(0, 100).boxed().collect(Collectors.toMap(i -> Key.of("count" + i), i -> 1L));

        // A trigger of an observer that does not exist would have the commit refused.
        commit(tx -> isRefusedWithRoomFor(500, tx, () -> undefined.add(tx, amounts)));
    }

    @Test
    void aRefusedReadIsNoDependency() {
        List<Key> keys = IntStream.rangeClosed(0, Limits.TRANSACTION_KEYS)
                .mapToObj(i -> Key.of("read" + i))
                .toList();
        try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
            assertThatThrownBy(() -> tx.getAll(keys)).isInstanceOf(LimitExceededException.class);
            commit(other -> other.put(keys.get(0), EMPTY));

            assertThat(tx.get(Key.of("one more"))).isEmpty();
            tx.put(Key.of("result"), EMPTY);
            tx.commit();
        }
    }

    @Test
    void transactDoesNotReturnAfterACommitWhoseFailureTheFunctionHasCaught() {
        AtomicInteger runs = new AtomicInteger();
        commit(tx -> {
            tx.put(Key.of("caught"), EMPTY);
            if (runs.incrementAndGet() == 1) {
                loseConflict(tx);
            }
        });
        assertThat(has(Key.of("caught"))).isTrue();

        commit(tx -> {
            tx.put(Key.of("given up"), EMPTY);
            loseConflict(tx);
            tx.rollback();
        });
        assertThat(has(Key.of("given up"))).isFalse();
    }

    @Test
    void aWriterStoresADeletedNumberOfRowsAgain() {
        Index index = new Index(store, "again", 64).group("site");
        DueQueue queue = new DueQueue(store, "again", 128);
        deleteCounts("again");

        commit(tx -> IntStream.range(0, 100).forEach(i -> {
            index.put(tx, "term" + i, EMPTY);
            queue.add(tx, EMPTY, Instant.EPOCH);
        }));

        Index opened = new Index(store, "again").group("site");
        commit(tx -> assertThat(opened.list(tx, Columns.all())).hasSize(100));
        assertThat(new DueQueue(store, "again").claim(1000, LONG)).hasSize(100);
    }

    @Test
    void whatWasCreatedAnewWithOtherRowsRefusesItsOldUsers() {
        Index index = new Index(store, "anew", 64);
        DueQueue queue = new DueQueue(store, "anew", 2);
        deleteCounts("anew");
        new Index(store, "anew");
        new DueQueue(store, "anew");

        try (Transaction tx = store.begin()) {
            assertThat(List.<ThrowingCallable>of(
                            () -> index.put(tx, "term", EMPTY),
                            () -> index.delete(tx, "term"),
                            () -> index.get(tx, "term"),
                            () -> index.list(tx, Columns.all()),
                            () -> queue.add(tx, EMPTY, Instant.EPOCH),
                            () -> queue.isEmpty(tx),
                            () -> queue.claim(1, LONG)))
                    .allSatisfy(call -> assertThatThrownBy(call)
                            .isInstanceOf(RefusedException.class)
                            .hasMessageContaining("16 rows"));
        }
    }

    @Test
    void nobodyGuessesADeletedNumberOfRowsThatWouldHideWhatIsLeft() {
        Index index = new Index(store, "left", 4);
        DueQueue queue = new DueQueue(store, "left", 128);
        commit(tx -> IntStream.range(0, 100).forEach(i -> {
            index.put(tx, "term" + i, EMPTY);
            queue.add(tx, EMPTY, Instant.EPOCH);
        }));
        deleteCounts("left");

        assertThatThrownBy(() -> new Index(store, "left")).hasMessageContaining("number of rows");
        assertThatThrownBy(() -> new DueQueue(store, "left")).hasMessageContaining("number of rows");

        new Index(store, "left", 4);
        assertThat(new DueQueue(store, "left", 128).claim(1000, LONG)).hasSize(100);
    }

    @Test
    void noSweepDeletesANumberOfRows() {
        Sweeps sweeps = store.admin().sweeps();
        List<Key> alike = List.of(Key.of("swept#index", "row"), Key.of("swept#indexr", "ows"), Key.of("swept", "rows"));
        Runnable fill = () -> commit(tx -> alike.forEach(key -> tx.put(key, EMPTY)));
        Runnable check = () -> commit(tx -> assertThat(tx.scan().map(Entry::key))
                .doesNotContainAnyElementsOf(alike)
                .contains(Key.of("swept#queue", "rows"), Key.of("swept#index", "rows")));
        try (Snapshot before = store.snapshot()) {
            long empty = before.timestamp();
            new Index(store, "swept", 64);
            new DueQueue(store, "swept", 4);
            fill.run();
            assertThat(sweeps.run(Task.rewind(empty).rowPrefix("swept")).keys()).isEqualTo(3);
            check.run();
        }

        fill.run();
        assertThat(sweeps.run(Task.delete().rowPrefix("swept")).keys()).isEqualTo(3);
        check.run();
    }

    @Test
    void aRewindBringsBackTheNumberOfRowsWithTheItems() {
        DueQueue queue = new DueQueue(store, "rewound", 128);
        commit(tx -> IntStream.range(0, 100).forEach(_ -> queue.add(tx, EMPTY, Instant.EPOCH)));
        try (Snapshot before = store.snapshot()) {
            long full = before.timestamp();
            store.admin().sweeps().run(Task.delete().rowPrefix("rewound#"));
            deleteCounts("rewound");
            new DueQueue(store, "rewound", 2);
            store.admin().sweeps().run(Task.rewind(full).rowPrefix("rewound#"));
        }
        assertThat(new DueQueue(store, "rewound").claim(1000, LONG)).hasSize(100);
    }

    private static void deleteCounts(String name) {
        commit(tx -> List.of("#queue", "#index").forEach(kind -> tx.delete(Key.of(name + kind, "rows"))));
    }

    private static void loseConflict(Transaction tx) {
        tx.timestamp();
        tx.put(Key.of("contested"), EMPTY);
        commit(other -> other.put(Key.of("contested"), EMPTY));
        assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }

    /** The transaction has only so many bytes left during the call. */
    private static void isRefusedWithRoomFor(int bytes, Transaction tx, ThrowingCallable call) {
        byte[] filler = new byte[(int) ((Limits.TRANSACTION_BYTES - bytes) / FILLERS)];
        IntStream.range(0, FILLERS).forEach(i -> tx.put(Key.of("" + i), filler));
        assertThatThrownBy(call).isInstanceOf(LimitExceededException.class);
        IntStream.range(0, FILLERS).forEach(i -> tx.delete(Key.of("" + i)));
    }

    private static boolean has(Key key) {
        try (Snapshot now = store.snapshot()) {
            return now.get(key).isPresent();
        }
    }

    private static void commit(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return true;
        });
    }
}
