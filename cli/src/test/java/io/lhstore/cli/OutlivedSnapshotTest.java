package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Here an open snapshot keeps nothing, so a transaction can outlive its own. */
@Execution(ExecutionMode.SAME_THREAD)
class OutlivedSnapshotTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(1)
                        .set(Map.of("snapshot-limit-millis", "0")));
        store = cluster.builder().timeout(PATIENCE).connect();
        store.transact(tx -> {
            tx.put(Key.of("row"), new byte[1]);
            return null;
        });
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aScanThatIsTooOldIsRunAgain() {
        assertIsRunAgain(tx -> tx.scan().count());
    }

    @Test
    void aReadOfChangesThatIsTooOldIsRunAgain() {
        assertIsRunAgain(tx -> tx.changes(0, Scan.all()).count());
    }

    @Test
    void changesSinceATimestampThatIsTooOldAreNotRunAgain() {
        long since = store.timestamp();
        cleanUpPast(since);
        AtomicInteger runs = new AtomicInteger();

        assertThatThrownBy(() -> store.transact(tx -> {
                    runs.incrementAndGet();
                    return tx.changes(since, Scan.all()).count();
                }))
                .isInstanceOf(SnapshotTooOldException.class);

        assertThat(runs).hasValue(1);
    }

    private static void assertIsRunAgain(Function<Transaction, Long> count) {
        AtomicInteger runs = new AtomicInteger();

        long keys = store.transact(tx -> {
            if (runs.incrementAndGet() == 1) {
                cleanUpPast(tx.timestamp());
            }
            return count.apply(tx);
        });

        assertThat(keys).isOne();
        assertThat(runs).hasValue(2);
    }

    private static void cleanUpPast(long timestamp) {
        store.admin().configure(Duration.ofSeconds(1), null);
        await().atMost(PATIENCE).untilAsserted(() -> {
            try (var snapshot = store.snapshotAt(timestamp)) {
                assertThatThrownBy(() -> snapshot.get(Key.of("row"))).isInstanceOf(SnapshotTooOldException.class);
            }
        });
        store.admin().configure(Duration.ofMinutes(10), null);
    }
}
