package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Statistics;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Five node processes that stay up, whatever their clients do. They forward as the LH* paper does. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class ServingTest {
    private static final byte[] OLD = "old".getBytes(UTF_8);
    private static final byte[] NEW = "new".getBytes(UTF_8);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void up() {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().buckets(27).set(Map.of("paper-forwarding", "1")));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void down() {
        LocalCluster.at(folder).close();
        store.close();
    }

    @AfterEach
    void everyNodeIsStillUp() {
        assertThat(IntStream.rangeClosed(1, 5))
                .allMatch(node -> cluster.running(node).isPresent());
    }

    private static List<Key> write(String prefix, int count, byte[] value) {
        List<Key> keys =
                IntStream.range(0, count).mapToObj(i -> Key.of(prefix + i)).toList();
        return store.transact(tx -> {
            keys.forEach(key -> tx.put(key, value));
            return keys;
        });
    }

    private static Map<Key, byte[]> read(List<Key> keys) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.getAll(keys);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWorkerThatDiesLeavesAllOrNothing(Crashes.Stage stage) {
        List<Key> keys = write(stage.name(), 20, OLD);
        String handle;
        try (Store worker = cluster.builder().connect()) {
            Transaction tx = worker.begin();
            keys.forEach(key -> tx.put(key, NEW));
            handle = Crashes.dieAt(tx, stage);
            assertThat(store.admin().locks(100)).anyMatch(lock -> keys.contains(lock.key()));
        }

        boolean committed = stage == Crashes.Stage.PRIMARY_COMMITTED;
        assertThat(read(keys).values()).hasSize(20).containsOnly(committed ? NEW : OLD);
        assertThat(store.outcome(handle).committed()).isEqualTo(committed);
        byte[] later = {1};
        assertThat(read(write(stage.name(), 20, later)).values()).hasSize(20).containsOnly(later);
    }

    @Test
    void ofTwoConcurrentWritersAtMostOneCommits() {
        int wins = 0;
        try (Store rival = cluster.builder().connect()) {
            for (int round = 0; round < 100; round++) {
                Key shared = Key.of("shared" + round);
                List<Key> own = List.of(Key.of("first" + round), Key.of("second" + round));
                List<Transaction> both = List.of(store.begin(), rival.begin());
                List<CompletableFuture<Boolean>> commits = IntStream.range(0, 2)
                        .mapToObj(i -> CompletableFuture.supplyAsync(
                                () -> commit(both.get(i), List.of(own.get(i), shared), new byte[] {(byte) i}),
                                Thread::startVirtualThread))
                        .toList();
                List<Integer> winners = IntStream.range(0, 2)
                        .filter(i -> commits.get(i).join())
                        .boxed()
                        .toList();
                assertThat(winners).hasSizeLessThan(2);
                Map<Key, byte[]> found = read(List.of(shared, own.get(0), own.get(1)));
                assertThat(found).hasSize(2 * winners.size());
                for (int winner : winners) {
                    assertThat(found.get(shared)).containsExactly(winner).isEqualTo(found.get(own.get(winner)));
                    wins++;
                }
            }
        }
        assertThat(wins).isPositive();
    }

    private static boolean commit(Transaction transaction, List<Key> keys, byte[] value) {
        try (transaction) {
            keys.forEach(key -> transaction.put(key, value));
            transaction.commit();
            return true;
        } catch (ConflictException e) {
            return false;
        }
    }

    @Test
    void anEmptyImageWithoutHintsFindsEveryKeyWithinTwoForwards() {
        List<Key> keys = write("far", 500, NEW);
        try (Store stale = cluster.builder().hints(false).frozenImage(true).connect();
                Snapshot snapshot = stale.snapshot()) {
            keys.forEach(key -> assertThat(snapshot.get(key)).contains(NEW));
            Statistics seen = stale.statistics();
            assertThat(seen.image()).isOne();
            assertThat(seen.forwardsOne()).isPositive();
            assertThat(seen.forwardsTwo()).isPositive();
            assertThat(seen.refusedThird()).isZero();
        }
    }

    @Test
    void theLargestValuePassesAndLargerInputIsRefusedWithNothingLost() {
        byte[] largest = new byte[Limits.VALUE_BYTES];
        new Random(1).nextBytes(largest);
        Key key = write("largest", 1, largest).getFirst();

        assertThatThrownBy(() -> write("largest", 1, new byte[Limits.VALUE_BYTES + 1]))
                .isInstanceOf(LimitExceededException.class);
        assertThatThrownBy(() -> write("largest", 9, new byte[Limits.VALUE_BYTES]))
                .isInstanceOf(LimitExceededException.class);
        assertThatThrownBy(() -> write("largest", Limits.TRANSACTION_KEYS + 1, NEW))
                .isInstanceOf(LimitExceededException.class);
        assertThatThrownBy(() -> write("x".repeat(Limits.ROW_BYTES), 1, NEW))
                .isInstanceOf(LimitExceededException.class);
        assertThat(read(List.of(key, Key.of("largest1")))).containsOnlyKeys(key).containsEntry(key, largest);
    }

    @Test
    void readersOfALargeValueMayAskForMoreThanTheNodesHeap() {
        byte[] largest = new byte[Limits.VALUE_BYTES];
        new Random(2).nextBytes(largest);
        Key key = write("popular", 1, largest).getFirst();
        try (Store patient = cluster.builder().timeout(Duration.ofSeconds(100)).connect()) {
            List<CompletableFuture<Boolean>> readers = IntStream.range(0, 40)
                    .mapToObj(reader -> patient.transactAsync(
                            tx -> Arrays.equals(tx.get(key).orElseThrow(), largest)))
                    .toList();
            assertThat(readers).allMatch(CompletableFuture::join);
        }
    }

    @Test
    void nodesCheckWhatTheClientLibraryWouldHave() {
        Key key = write("checked", 1, OLD).getFirst();
        Request.Prewrite.Builder prewrite = Request.Prewrite.newBuilder().setPrimary(key.encoded());
        ByteString oversized = ByteString.copyFrom(new byte[Limits.STORED_VALUE_BYTES + 1]);
        List<Request.Builder> bad = List.of(
                Request.newBuilder()
                        .setKey(key.encoded())
                        .setPrewrite(prewrite.clone().setValue(oversized)),
                Request.newBuilder().setKey(key.encoded().concat(oversized)).setPrewrite(prewrite),
                Request.newBuilder().setKey(ByteString.copyFromUtf8("short")).setPrewrite(prewrite),
                Request.newBuilder().setKey(key.encoded()).setPrewrite(Request.Prewrite.getDefaultInstance()),
                Request.newBuilder().setGet(Request.Get.getDefaultInstance()),
                Request.newBuilder()
                        .setTimestamps(Request.Timestamps.newBuilder().setCount(-1)));
        for (Request.Builder request : bad) {
            Response answer = Probe.ask(cluster.address(1), request.setTimestamp(store.timestamp()));
            assertThat(answer.getCode())
                    .as(
                            "%s with a key of %d bytes",
                            request.getOperationCase(), request.getKey().size())
                    .isEqualTo(Response.Code.INVALID);
            assertThat(answer.getDetail()).isNotEmpty();
        }
        assertThat(read(List.of(key))).containsEntry(key, OLD);
    }

    @Test
    void aMalformedFrameCostsOnlyItsConnection() throws Exception {
        for (int node = 1; node <= 5; node++) {
            try (Caller caller = new Caller(Address.parse(cluster.address(node)))) {
                assertThat(caller.greet().send(Caller.framed(new byte[] {-1})).isCutOff())
                        .isTrue();
            }
            Path log = cluster.log(node);
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(log).content().contains("a frame is malformed"));
        }
        assertThat(read(write("afterwards", 50, NEW))).hasSize(50);
    }

    @Test
    void healthAndMetricsAreServedOnTheNodesPort() throws Exception {
        read(write("counted", 50, NEW));
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(
                                Probe.page(cluster.address(1), "/health").body())
                        .isEqualTo("ok\n"));
        assertThat(Probe.page(cluster.address(1), "/metrics").body())
                .contains("# TYPE lhstore_commits_total counter", "lhstore_healthy 1.0", "lhstore_loop_stalls_total ")
                .contains("lhstore_refusals_total{reason=\"disk_space\"} 0.0")
                .doesNotContain("lhstore_refused_")
                .containsPattern("lhstore_log_syncs_total [1-9]")
                .containsPattern("lhstore_disk_free_bytes [1-9]")
                .containsPattern("lhstore_disk_work_seconds_count\\{lane=\"log\"} [1-9]");
        try (var socket = new Socket()) {
            socket.connect(Address.parse(cluster.address(1)).resolve());
            socket.getOutputStream().write("HEAD /health HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream())
                    .asString(UTF_8)
                    .startsWith("HTTP/1.1 200")
                    .endsWith("\r\n\r\n");
        }
        assertThat(Probe.page(cluster.address(1), "/../pom.xml").statusCode()).isEqualTo(404);
        try (var socket = new Socket()) {
            socket.connect(Address.parse(cluster.address(1)).resolve());
            socket.getOutputStream().write("GET /console.json HTTP/1.1\r\nHost: other.example\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 403");
        }
    }

    @Test
    void theConsoleDrawsTheClusterInABrowserAndKeysStayText(@TempDir Path profile) {
        Browser browser = Browser.onPath(profile);
        String markup = "<img src=x onerror=\"document.title='ran'\">é";
        Transaction owner = store.begin();
        owner.put(Key.of(markup), NEW);
        CompletableFuture<String> drawn = new CompletableFuture<>();
        Crashes.stallAtLocks(owner, () -> drawn.complete(browser.render("http://" + cluster.address(2) + "/")));
        String page = drawn.join();
        assertThat(page)
                .contains("&lt;img src=x onerror=\"document.title='ran'\"&gt;é", "<title>lhstore</title>")
                .doesNotContain("<img")
                .contains("27 buckets, level 4, split pointer 11", ">Healthy<", "5 of 5 nodes up", cluster.address(5))
                .containsPattern("class=\"cell pointer[^\"]*\" title=\"bucket 11\"")
                .containsPattern("class=\"cell [^\"]*locked\" title=\"bucket "
                        + store.admin().locate(markup.getBytes(UTF_8)).bucket() + "\"");
    }
}
