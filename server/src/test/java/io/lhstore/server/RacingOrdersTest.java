package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Two clients give opposite orders at once. Nodes report seldom, so that their tables lag. */
@Execution(ExecutionMode.SAME_THREAD)
class RacingOrdersTest {
    private static LocalCluster cluster;
    private static Store store;
    private static Store rival;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(3)
                        .replicas(1)
                        .buckets(3)
                        .set(Map.of("report-millis", "1000")));
        store = cluster.builder().timeout(Duration.ofMinutes(2)).connect();
        rival = cluster.builder().timeout(Duration.ofMinutes(2)).connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        rival.close();
        cluster.close();
    }

    /** One that had not might still apply the drop, and so clear the notifications of later changes. */
    @Test
    void aDefinitionThatFollowsADropReturnsOnlyOnceEveryBucketHasIt() throws IOException, InterruptedException {
        for (int round = 0; round < 3; round++) {
            store.observers().define("links", "content");
            var drop = CompletableFuture.runAsync(() -> rival.observers().drop("links"));
            while (defined().getObserversCount() > 0) {
                Thread.sleep(1);
            }

            store.observers().define("links", "content");

            for (int node = 1; node <= 3; node++) {
                assertThat(appliedAt(node)).isEqualTo(defined());
            }
            drop.join();
        }
    }

    @Test
    void aDropThatADefinitionFollowsReturnsOnlyOnceTheBacklogIsGone() throws InterruptedException {
        store.observers().define("links", "content");
        for (int round = 0; round < 3; round++) {
            store.transact(tx -> {
                IntStream.range(0, 30).forEach(row -> tx.put(Key.of("page" + row, "content"), new byte[0]));
                return 0;
            });
            // No commit is left to finish after the drop.
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers().pending(snapshot)).hasSize(30);
            }
            var left = CompletableFuture.supplyAsync(() -> {
                rival.observers().drop("links");
                return rival.observers().backlog("links");
            });
            while (defined().getObserversCount() > 0) {
                Thread.sleep(1);
            }

            store.observers().define("links", "content");

            assertThat(left.join()).isZero();
        }
    }

    private static ObserverSet defined() {
        return store.admin().copying().confirmedLayout().observers();
    }

    private static ObserverSet appliedAt(int node) throws IOException {
        try (Caller caller = new Caller(Address.parse(cluster.address(node))).greet()) {
            Frame.Builder frame = Frame.newBuilder();
            frame.addRequestsBuilder().setId(1).getInspectBuilder().setAllReplicas(true);
            return caller.send(frame.build())
                    .receive()
                    .getResponses(0)
                    .getInfo()
                    .getObservers();
        }
    }

    @Test
    void aReleaseSaysWhetherItEndedAHold() throws InterruptedException {
        Holds holds = store.admin().holds();
        race(
                () -> rival.admin().holds().create("held", Duration.ofHours(1)),
                () -> holds.release("held"),
                () -> !holds.list().isEmpty());
    }

    @Test
    void aDropSaysWhetherItEndedARule() throws InterruptedException {
        Sweeps sweeps = store.admin().sweeps();
        race(
                () -> rival.admin()
                        .sweeps()
                        .start(Sweep.Task.expire("rule", Duration.ofDays(1)).columnPrefix("old")),
                () -> sweeps.dropExpiryRule("rule"),
                () -> !sweeps.expiryRules().isEmpty());
    }

    private static void race(Runnable create, BooleanSupplier end, BooleanSupplier exists) throws InterruptedException {
        for (int gapMillis = 0; gapMillis < 40; gapMillis += 8) {
            var created = CompletableFuture.runAsync(create);
            Thread.sleep(gapMillis);
            boolean ended = end.getAsBoolean();
            created.join();

            assertThat(exists.getAsBoolean()).isEqualTo(!ended);
            assertThat(end.getAsBoolean()).isEqualTo(!ended);
        }
    }
}
