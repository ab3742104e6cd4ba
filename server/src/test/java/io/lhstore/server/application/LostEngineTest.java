package io.lhstore.server.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.ClusterObservers;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.driver.Lanes;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.server.LocalCluster;
import io.lhstore.transport.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What an {@link Error} on a client's network thread does to its calls. */
@NullMarked
@SuppressWarnings("NullAway.Init")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated("The stores of other tests would share the thread that is struck.")
class LostEngineTest {
    private static final byte[] VALUE = {1};

    private static LocalCluster cluster;

    private final Lanes lanes = open(120_000);
    private final Driver driver = lanes.first();

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void close() {
        lanes.close();
    }

    private static Lanes open(long timeoutMillis) {
        return new Lanes(
                Address.parseList(cluster.addresses()), null, null, new Options(timeoutMillis, true, false, true, 8));
    }

    private void strike(Function<Engine, CompletableFuture<Object>> call) {
        assertThatThrownBy(() -> driver.awaitInTime(call))
                .isInstanceOf(UnavailableException.class)
                .hasCauseInstanceOf(OutOfMemoryError.class);
    }

    private void strike() {
        strike(engine -> {
            throw new OutOfMemoryError();
        });
    }

    private void put(Key key) {
        BlockingTransaction.transact(driver, Isolation.SNAPSHOT, tx -> {
            tx.put(key, VALUE);
            return key;
        });
    }

    private boolean exists(Key key) {
        return BlockingTransaction.transact(
                driver, Isolation.SNAPSHOT, tx -> tx.get(key).isPresent());
    }

    @Test
    void allCallsEndAndTheNextOnesWork() {
        put(Key.of("before"));
        long requests = lanes.statistics().requests();
        CompletableFuture<Object> waiting = driver.submit(engine -> new CompletableFuture<>());

        strike();

        assertThatThrownBy(waiting::join).hasCauseInstanceOf(UnavailableException.class);
        assertThat(exists(Key.of("before"))).isTrue();
        await().forever().until(() -> lanes.statistics().requests() > requests);
    }

    @Test
    void anErrorThatAFutureHasCaughtCountsToo() {
        strike(engine -> engine.timestamp().thenApply(timestamp -> {
            throw new OutOfMemoryError();
        }));
    }

    @Test
    void aCallThatTheEngineHasDroppedEnds() {
        Lanes hasty = open(1);
        try {
            assertThatThrownBy(() -> hasty.first().awaitInTime(engine -> new CompletableFuture<>()))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("outlived its deadline");
        } finally {
            hasty.close();
        }
    }

    @Test
    void anOpenTransactionCanNeitherReadNorCommit() {
        Transaction open = BlockingTransaction.begin(driver);
        open.put(Key.of("open"), VALUE);

        strike();

        assertThatThrownBy(() -> open.get(Key.of("other"))).isInstanceOf(SnapshotTooOldException.class);
        assertThatThrownBy(open::commit).isInstanceOf(SnapshotTooOldException.class);
        assertThat(exists(Key.of("open"))).isFalse();
    }

    @Test
    void aCommitUnderWayIsUnknownAndCanBeSettled() {
        Key key = Key.of("under way");
        Throwable failure = strikeCommit(key);
        while (failure instanceof UnavailableException) {
            // A busy node had asked it to wait, so it had sent nothing.
            assertThat(exists(key)).isFalse();
            failure = strikeCommit(key);
        }

        String handle = ((CommitUnknownException) failure).handle();
        assertThat(driver.awaitInTime(engine -> engine.outcome(handle)).committed())
                .isEqualTo(exists(key));
    }

    private Throwable strikeCommit(Key key) {
        Transaction tx = BlockingTransaction.begin(driver);
        tx.put(key, VALUE);
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Thread committer = new Thread(() -> failure.complete(catchThrowable(tx::commit)));
        cluster.pause(1);
        try {
            committer.start();
            await().forever().until(() -> LockSupport.getBlocker(committer) instanceof ForkJoinPool.ManagedBlocker);
            strike();
        } finally {
            cluster.resume(1);
        }
        return failure.join();
    }

    @Test
    void aCallersStackOverflowHarmsNobodyElse() throws InterruptedException {
        Key key = Key.of("deep");
        try (Transaction bystander = BlockingTransaction.begin(driver)) {
            for (Runnable call : List.<Runnable>of(
                    () -> put(key),
                    () -> bystander.get(key),
                    () -> driver.submit(Engine::timestamp).join())) {
                call.run();
                Thread deep = new Thread(null, () -> withEverMoreStack(call), "deep", 256 << 10);
                deep.start();
                deep.join();
                assertThat(bystander.get(key)).isEmpty();
            }
        }
    }

    /** Makes the call at the stack's very end, and then one frame higher each time, until it fits. */
    @SuppressWarnings("InfiniteRecursion")
    private static void withEverMoreStack(Runnable call) {
        try {
            withEverMoreStack(call);
        } catch (StackOverflowError e) {
            call.run();
        }
    }

    @Test
    void anObserversWorkerGoesOn() throws InterruptedException {
        Observers observers = new ClusterObservers(lanes, null);
        observers.define("resumed", "resumed");
        BlockingQueue<Key> seen = new LinkedBlockingQueue<>();
        try (var _ = observers.run("resumed", 1, (tx, key) -> seen.add(key))) {
            strike();
            put(Key.of("row", "resumed"));

            assertThat(seen.take()).isEqualTo(Key.of("row", "resumed"));
        }
        observers.drop("resumed");
    }

    @Test
    void anApplicationGoesOnAfterItsHeapWasFull(@TempDir Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process application = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx40m",
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ShortOfMemory.class.getName(),
                        cluster.addresses(),
                        "2")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            application.waitFor(4, TimeUnit.MINUTES);
            assertThat(Files.readString(output)).contains("all goes on");
        } finally {
            application.destroyForcibly();
        }
    }
}
