package io.lhstore.server;

import static io.lhstore.server.RawLocks.key;
import static io.lhstore.server.RawLocks.prewrite;
import static io.lhstore.server.RawLocks.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.DoubtfulKeys;
import io.lhstore.client.admin.Recovery;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The smallest nodes with all the locks that they admit. Those never expire here, so the peak lasts. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullHeapTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private LocalCluster cluster;

    @AfterEach
    void noNodeRanOutOfHeap() throws IOException {
        try (LocalCluster ending = cluster) {
            for (int node = 1; node <= ending.size(); node++) {
                assertThat(Files.readString(ending.log(node))).doesNotContain("OutOfMemoryError");
            }
        }
    }

    @Test
    void smallLocksAreRefusedBeforeTheyFillTheHeap() throws IOException {
        up(1, 1, Map.of());
        boolean isFull = false;
        for (int transaction = 0; transaction < 16 && !isFull; transaction++) {
            String prefix = transaction + "-";
            isFull = !lock(i -> key(prefix + i, ""), 8);
        }

        assertThat(isFull).isTrue();
        long held = locks(1);
        assertThat(held).isGreaterThan(Limits.TRANSACTION_KEYS);
        cluster.kill(1);
        cluster.start(1);
        patiently().until(() -> locks(1) == held);
    }

    @Test
    void aNodeWhoseLocksDoNotFitInLessMemorySaysWhatItNeeds() throws IOException {
        cluster = LocalCluster.at(folder);
        cluster.up(withMemory(4096).nodes(1).replicas(1).set(Map.of("lock-expiry-millis", "600000")));
        cluster.kill(1);
        cluster.up(withMemory(512));
        assertThat(cluster.data(1).resolve("memory")).content().matches("512 \\d+\n");
        cluster.kill(1);
        cluster.up(withMemory(4096));
        for (String prefix : List.of("a", "b", "c")) {
            assertThat(lock(i -> key(prefix + i, ""), 560)).isTrue();
        }
        cluster.kill(1);

        assertThatThrownBy(() -> cluster.up(withMemory(512))).hasMessageContaining("start it with --memory 4096MiB");
        assertThatThrownBy(() -> cluster.up(withMemory(4096).jvmOptions(node -> List.of("-Xmx200m"))))
                .hasMessageContaining("4096 MiB of memory with a heap of 200 MiB can't hold");
        Path mark = cluster.data(1).resolve("memory");
        Path aside = Files.move(mark, folder.resolve("mark"));
        assertThatThrownBy(() -> cluster.up(withMemory(512).jvmOptions(node -> List.of("-Xmx150m"))))
                .hasMessageContaining("start it with the memory that it had before");
        Files.move(aside, mark);

        cluster.up(withMemory(2048));
        patiently().until(() -> locks(1) == 3L * Limits.TRANSACTION_KEYS);
    }

    @KnownIssue("the start with less memory")
    void aNodeServesItsLocksInLessMemory() throws IOException {
        cluster = LocalCluster.at(folder);
        cluster.up(withMemory(4096).nodes(1).replicas(1).set(Map.of("lock-expiry-millis", "600000")));
        for (String prefix : List.of("a", "b", "c")) {
            assertThat(lock(i -> key(prefix + i, ""), 560)).isTrue();
        }
        cluster.kill(1);

        assertThat(catchThrowable(() -> cluster.up(withMemory(512))))
                .as("the start with less memory")
                .isNull();
    }

    private static LocalCluster.Options withMemory(long mebibytes) {
        return LocalCluster.Options.forTests().memory(mebibytes << 20);
    }

    @Test
    void theLargestTransactionsLocksAreSentAndLoadedAgain() throws IOException {
        up(3, 1, Map.of("checkpoint-bytes", "8MiB"));
        assertThat(lock(i -> key("row", "%020d".formatted(i)), 640)).isTrue();

        cluster.kill(3);
        try (Stream<Path> files = Files.walk(cluster.data(3))) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
        cluster.start(3);
        patiently().until(() -> allHave(Limits.TRANSACTION_KEYS));

        IntStream.rangeClosed(1, 3).forEach(cluster::kill);
        IntStream.rangeClosed(1, 3).forEach(cluster::start);
        patiently().until(() -> allHave(Limits.TRANSACTION_KEYS));
    }

    @Test
    void aBucketMovesWithTheLargestValuesLocked() throws IOException {
        cluster = LocalCluster.at(folder);
        cluster.up(LocalCluster.Options.forTests()
                .nodes(4)
                .buckets(1)
                .set(Map.of("lock-expiry-millis", "600000", "early-split-bytes", "1GiB")));
        long start = timestamp();
        try (Caller caller = call(Probe.leaderOf(cluster, 0))) {
            for (int column = 0; column < 8; column++) {
                assertThat(settle(
                                caller,
                                List.of(prewrite(
                                        key("row", "c" + column), start, key("row", "c0"), Limits.VALUE_BYTES - 8))))
                        .isTrue();
            }
        }

        int drained = Probe.leaderOf(cluster, 0);
        try (Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            store.admin().drain(drained);
        }
        patiently().until(() -> inspect(drained).getReplicaCount() == 0);
        patiently().until(() -> locks(1) + locks(2) + locks(3) + locks(4) == 8);
    }

    @Test
    void aBucketIsRebuiltWithTheLargestTransactionsLocks() throws IOException {
        up(3, 1, Map.of("checkpoint-bytes", "1GiB"));
        assertThat(lock(i -> key("row", "%020d".formatted(i)), 640)).isTrue();
        patiently().until(() -> allHave(Limits.TRANSACTION_KEYS));
        cluster.kill(2);
        cluster.kill(3);

        try (Store store = cluster.builder().connect()) {
            Recovery recovery = store.admin().recovery();
            Recovery.Plan plan = recovery.plan(List.of(2, 3)).orElseThrow();
            recovery.begin(plan);
            assertThat(recovery.await(plan, stage -> {}).isDone()).isTrue();
        }
        cluster.kill(1);
        cluster.start(1);
        try (Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            // A recovery's only voter waits for this after a restart.
            store.admin().trust(1);
            // The lost nodes may have committed it.
            assertThatThrownBy(() -> store.transact(tx -> tx.get(Key.of("row", "%020d".formatted(7)))))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("in doubt");
            DoubtfulKeys doubts = store.admin().recovery().doubts();
            doubts.keepAll(doubts.newest());
            assertThat(store.<Boolean>transact(
                            tx -> tx.get(Key.of("row", "%020d".formatted(7))).isPresent()))
                    .isFalse();
        }
    }

    @Test
    void aNodeThatMissedLargeTransactionsInSeveralBucketsCatchesUp() {
        up(3, 12, Map.of("lock-expiry-millis", "1500", "repair-millis", "600000"));
        cluster.kill(3);
        byte[] value = new byte[1_000_000];
        new Random(1).nextBytes(value);
        try (Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            for (String row : List.of("a", "b", "c", "d", "e")) {
                store.transact(tx -> {
                    IntStream.range(0, 64).forEach(column -> tx.put(Key.of(row, "c" + column), value));
                    return null;
                });
            }
        }

        cluster.start(3);
        patiently().until(() -> allHave(0));
    }

    private boolean allHave(long locks) throws IOException {
        long led = 0;
        for (int node = 1; node <= cluster.size(); node++) {
            NodeInfo info = inspect(node);
            if (info.getReplicasCount() > 0 || info.getReplicaCount() == 0 || info.getRefilling()) {
                return false;
            }
            led += info.getLockCount();
        }
        return led == locks;
    }

    @Test
    void aSmallLockDoesNotKeepTheLargeValuesOfItsLogEntry() throws IOException {
        up(1, 1, Map.of());
        long slow = timestamp();
        try (Caller caller = call(1)) {
            for (int round = 0; round < 400; round++) {
                long start = timestamp();
                ByteString large = key("large", "");
                List<Request.Builder> both = List.of(
                        prewrite(key("small" + round, ""), slow, key("small0", ""), 8),
                        prewrite(large, start, large, 700_000));
                assertThat(settle(caller, both)).isTrue();
                Request.Builder rollback = Request.newBuilder()
                        .setKey(large)
                        .setTimestamp(start)
                        .setRollback(Request.Rollback.getDefaultInstance());
                settle(caller, List.of(rollback));
            }
        }

        patiently().until(() -> locks(1) == 400);
    }

    @Test
    void aCommitThatFillsAFrameIsCoordinated() throws IOException {
        up(1, 1, Map.of());
        try (Caller caller = call(1)) {
            assertThat(settle(caller, List.of(commit("row", 305)))).isTrue();
        }

        try (Store store = cluster.builder().connect()) {
            assertThat(store.<byte[]>transact(tx -> tx.get(Key.of("row99999")).orElseThrow()))
                    .hasSize(304);
        }
    }

    @Test
    void aLongCommitIsRefusedUnparsedBesideTheLargestTransaction() throws Exception {
        up(1, 1, Map.of());
        assertThat(lock(i -> key("row", "%020d".formatted(i)), 640)).isTrue();

        try (Caller caller = call(1)) {
            caller.send(Frame.newBuilder()
                    .addRequests(commit("other", 200).setId(1))
                    .addRequests(Request.newBuilder().setId(2))
                    .build());
            Response refusal = caller.receive().getResponses(0);
            assertThat(refusal.getId()).isEqualTo(1);
            assertThat(refusal.getCode()).isEqualTo(Code.OVERLOADED);
            assertThat(refusal.getReason()).isEqualTo("coordinator");
            assertThat(caller.receive().getResponses(0).getId()).isEqualTo(2);
        }
        assertThat(Probe.page(cluster.address(1), "/metrics").body())
                .containsPattern("lhstore_refusals_total\\{reason=\"coordinator\"} [1-9]");
    }

    private void up(int nodes, int buckets, Map<String, String> settings) {
        cluster = LocalCluster.at(folder);
        cluster.up(LocalCluster.Options.forTests()
                .nodes(nodes)
                .replicas(nodes)
                .buckets(buckets)
                .set(Map.of("lock-expiry-millis", "600000", "leaders-per-node", "1"))
                .set(settings));
    }

    /** Locks as many keys as a transaction may have. Returns false if it is turned back for want of memory. */
    private boolean lock(IntFunction<ByteString> keys, int valueBytes) throws IOException {
        long start = timestamp();
        try (Caller caller = call(1)) {
            return RawLocks.lockMost(caller, start, keys, valueBytes);
        }
    }

    private Request.Builder commit(String prefix, int valueBytes) {
        Coordinate.Commit.Builder commit = Coordinate.Commit.newBuilder();
        for (int i = 0; i < Limits.TRANSACTION_KEYS; i++) {
            commit.addWritesBuilder()
                    .setKey(KeyName.newBuilder().setRow(ByteString.copyFromUtf8(prefix + i)))
                    .setValue(ByteString.copyFrom(new byte[valueBytes]));
        }
        return Request.newBuilder()
                .setTimestamp(timestamp())
                .setCoordinate(Coordinate.newBuilder().setCommit(commit));
    }

    private long timestamp() {
        Request.Builder request = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1));
        return patiently()
                .pollDelay(Duration.ZERO)
                .until(() -> ask(1, request), response -> response.getCode() == Code.OK)
                .getTimestamp();
    }

    private long locks(int node) throws IOException {
        return inspect(node).getLockCount();
    }

    private NodeInfo inspect(int node) throws IOException {
        return ask(node, Request.newBuilder().setInspect(Request.Inspect.getDefaultInstance()))
                .getInfo();
    }

    private Response ask(int node, Request.Builder request) throws IOException {
        try (Caller caller = call(node)) {
            return caller.send(Frame.newBuilder().addRequests(request.setId(1)).build())
                    .receive()
                    .getResponses(0);
        }
    }

    private Caller call(int node) throws IOException {
        return new Caller(Address.parse(cluster.address(node))).greet();
    }

    /** A node that is starting does not answer. */
    private ConditionFactory patiently() {
        return await().atMost(Duration.ofMinutes(2))
                .ignoreExceptionsInstanceOf(IOException.class)
                .failFast(() -> IntStream.rangeClosed(1, cluster.size())
                        .anyMatch(node -> cluster.running(node).isEmpty()));
    }
}
