package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** No run, executor or argument stops a worker for good. */
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("try") // Workers only need to be open.
class StuckRunsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @AfterEach
    void dropAll() {
        store.observers().definitions().forEach(definition -> store.observers().drop(definition.name()));
    }

    @Test
    void runsHaveThreadsThatTheSystemPreempts() {
        assertThat(threadsOfARun(store, 1)).singleElement().returns(false, Thread::isVirtual);
    }

    @Test
    void aKeyThatAlwaysHangsTakesFewThreads() throws Exception {
        store.observers().define("hangs");
        store.transact(tx -> {
            tx.trigger("hangs", Key.of("hangs"));
            return tx;
        });
        CompletableFuture<Void> released = new CompletableFuture<>();
        Semaphore runs = new Semaphore(0);

        try (var worker = store.observers().run("hangs", 1, Duration.ofMillis(200), (tx, key) -> {
            runs.release();
            released.join();
        })) {
            try {
                assertThat(runs.tryAcquire(2, PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                // The next ones must wait for 0.6, 3 and 12.6 s.
                assertThat(runs.tryAcquire(3, 10, TimeUnit.SECONDS)).isFalse();
            } finally {
                released.complete(null);
            }
        }
    }

    @Test
    void theLargestConcurrencyTakesWork() {
        try (Store pooled =
                cluster.builder().executor(Thread::startVirtualThread).connect()) {
            assertThat(threadsOfARun(pooled, Integer.MAX_VALUE)).isNotEmpty();
        }
        assertThat(threadsOfARun(store, Integer.MAX_VALUE)).isNotEmpty();
    }

    @Test
    void anExecutorThatRunsTasksOnItsCallerIsNotCalledByTheNetworkThread() throws Exception {
        CompletableFuture<Thread> caller = new CompletableFuture<>();
        try (Store direct = cluster.builder()
                .executor(task -> {
                    caller.complete(Thread.currentThread());
                    Thread.startVirtualThread(task);
                })
                .connect()) {
            threadsOfARun(direct, 1);
            assertThat(caller.get().getName()).startsWith("lhstore-run");
        }
        try (Store direct = cluster.builder().executor(Runnable::run).connect()) {
            assertThat(threadsOfARun(direct, 1)).isNotEmpty();
        }
    }

    @Test
    void runsLeaveTheirFunctionsPlacesForTransactions() {
        store.observers().define("nested");
        store.transact(tx -> {
            tx.trigger("nested", Key.of("nested"));
            return tx;
        });
        CompletableFuture<Void> ran = new CompletableFuture<>();

        try (Store narrow = cluster.builder().maxTransactions(1).connect();
                var worker = narrow.observers().run("nested", 1, (tx, key) -> {
                    narrow.transact(own -> own.get(key));
                    ran.complete(null);
                })) {
            assertThat(ran).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aFoldThatWaitsForItsTurnBeginsAfterTheOneBefore() throws Exception {
        Combiner combiner = new Combiner(store, "turns", 1);
        combiner.define();
        add(combiner, Map.of(Key.of("turns"), 1L));
        awaitNextSlot();
        add(combiner, Map.of(Key.of("turns"), 1L));
        List<Long> before = new CopyOnWriteArrayList<>();

        try (var worker = combiner.run(4, (tx, changes) -> {
            changes.forEach(change -> before.add(change.before()));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
        })) {
            store.observers().awaitIdle(PATIENCE);
        }

        assertThat(before).containsExactly(0L, 1L);
    }

    @Test
    void aListenerThatHangsHoldsUpNoLaterFoldOfItsQueue() throws Exception {
        Combiner combiner = new Combiner(store, "hung", 1);
        combiner.define();
        CompletableFuture<Void> hung = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        CompletableFuture<Void> later = new CompletableFuture<>();
        AtomicBoolean first = new AtomicBoolean(true);

        try (var worker = combiner.run(4, (tx, changes) -> {
            if (first.getAndSet(false)) {
                hung.complete(null);
                released.join();
            }
            later.complete(null);
        })) {
            try {
                add(combiner, Map.of(Key.of("hung"), 1L));
                hung.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
                awaitNextSlot();
                add(combiner, Map.of(Key.of("hung"), 1L));
                assertThat(later).succeedsWithin(PATIENCE);
            } finally {
                released.complete(null);
            }
            store.observers().awaitIdle(PATIENCE);
        }

        try (Snapshot snapshot = store.snapshot()) {
            assertThat(combiner.get(snapshot, Key.of("hung"))).isEqualTo(2);
        }
    }

    @Test
    void aFoldThatIsTooLargeForATransactionIsMadeSmallerThoughItIsOneRecord() {
        Combiner combiner = new Combiner(store, "wide", 1);
        combiner.define();
        Map<Key, Long> amounts =
                IntStream.range(0, 100).boxed().collect(Collectors.toMap(i -> Key.of("wide " + i), i -> i + 1L));
        add(combiner, amounts);
        byte[] megabyte = new byte[1 << 20];

        try (var worker = combiner.run(
                1,
                (tx, changes) ->
                        changes.forEach(change -> tx.put(Key.of(change.key().row(), new byte[] {1}), megabyte)))) {
            store.observers().awaitIdle(PATIENCE);
        }

        try (Snapshot snapshot = store.snapshot()) {
            amounts.forEach(
                    (key, amount) -> assertThat(combiner.get(snapshot, key)).isEqualTo(amount));
        }
    }

    @Test
    void aKeyThatBreaksALimitShrinksNoOtherFold() throws Exception {
        Combiner combiner = new Combiner(store, "poisoned", 1);
        combiner.define();
        Key bad = Key.of("bad");
        Semaphore failures = new Semaphore(0);
        CompletableFuture<Integer> firstSound = new CompletableFuture<>();
        add(combiner, Map.of(bad, 1L));

        try (var worker = combiner.run(1, (tx, changes) -> {
            if (changes.getFirst().key().equals(bad)) {
                failures.release();
                tx.put(bad, new byte[Limits.VALUE_BYTES + 1]);
            }
            firstSound.complete(changes.size());
        })) {
            assertThat(failures.tryAcquire(2, PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            awaitNextSlot();
            add(
                    combiner,
                    IntStream.range(0, 100).boxed().collect(Collectors.toMap(i -> Key.of("sound " + i), _ -> 1L)));

            assertThat(firstSound).succeedsWithin(PATIENCE).isEqualTo(100);
        }
    }

    @Test
    void aQueueWhoseFoldsAllHangLeavesPlacesToTheOthers() throws Exception {
        Combiner combiner = new Combiner(store, "stuck", 2);
        combiner.define();
        Map<Long, Key> byQueue = IntStream.range(0, 20)
                .mapToObj(i -> Key.of("key " + i))
                .collect(Collectors.toMap(key -> Keys.hash(key.encoded()) & 1, key -> key, (first, _) -> first));
        for (int slot = 0; slot < 4; slot++) {
            add(combiner, Map.of(byQueue.get(0L), 1L));
            awaitNextSlot();
        }
        Semaphore hung = new Semaphore(0);
        CompletableFuture<Void> released = new CompletableFuture<>();
        CompletableFuture<Void> other = new CompletableFuture<>();

        try (var worker = combiner.run(3, (tx, changes) -> {
            if (changes.getFirst().key().equals(byQueue.get(0L))) {
                hung.release();
                released.join();
            }
            other.complete(null);
        })) {
            try {
                assertThat(hung.tryAcquire(PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                add(combiner, Map.of(byQueue.get(1L), 1L));

                assertThat(other).succeedsWithin(PATIENCE);
            } finally {
                released.complete(null);
            }
        }
    }

    private static void add(Combiner combiner, Map<Key, Long> amounts) {
        store.transact(tx -> {
            combiner.add(tx, amounts);
            return tx;
        });
    }

    /** Additions of one second share a fold. That is by their timestamps, which may run slower than the clock. */
    private static void awaitNextSlot() {
        long next = store.timestamp() + Timestamps.ofMillis(1000);
        await().atMost(PATIENCE).until(() -> store.timestamp() >= next);
    }

    private static Set<Thread> threadsOfARun(Store working, int concurrency) {
        store.observers().define("once");
        store.transact(tx -> {
            tx.trigger("once", Key.of("once"));
            return tx;
        });
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (var worker =
                working.observers().run("once", concurrency, (tx, key) -> threads.add(Thread.currentThread()))) {
            store.observers().awaitIdle(PATIENCE);
        }
        return threads;
    }
}
