package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Status;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real processes with several loops. */
@Timeout(300)
class LoopsTest {
    private static final long GIB = 1L << 30;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int KEYS = 100;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @AfterEach
    void down() {
        LocalCluster.at(folder).close();
    }

    private static LocalCluster.Options small(int loops) {
        // A heap of its own is not touched in advance.
        return LocalCluster.Options.forTests()
                .memory(2 * GIB)
                .jvmOptions(node -> List.of("-XX:TieredStopAtLevel=1", "-Xmx256m"))
                .loops(loops);
    }

    @Test
    void aProcessIsOneNodeToItsOperator() throws IOException {
        // The balancer waits until the replicas are counted, since one that moves between loops counts twice.
        LocalCluster cluster =
                LocalCluster.at(folder).up(small(2).nodes(3).buckets(8).tls().set(Map.of("balance-percent", "1000")));
        try (Store store = cluster.builder().timeout(PATIENCE).connect();
                Store client = Store.builder()
                        .addresses(cluster.address(2))
                        .tls(cluster.tlsFolder("client").orElseThrow())
                        .connect()) {
            fill(client);
            assertThat(store.admin().awaitHealthy().nodes())
                    .extracting(Status.Node::id, Status.Node::address, Status.Node::loops, Status.Node::replicas)
                    .containsExactly(
                            tuple(1, cluster.address(1), 2, 8),
                            tuple(2, cluster.address(2), 2, 8),
                            tuple(3, cluster.address(3), 2, 8));
            store.admin().configure(null, null, null, Map.of("balance-percent", 5L), List.of());
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> store.admin().drain(5))
                    .withMessage("there is no node 5: that is a loop of node 2");

            assertThat(store.admin().reasonsNotToStop(List.of(1), PATIENCE)).isEmpty();

            cluster.stop(1);
            assertThat(Files.readString(cluster.log(1))).contains("handing over");
            assertAllAreThere(client);
            assertThat(store.admin().reasonsNotToStop(List.of(2))).isNotEmpty();

            // One loop's damage costs only its own folder.
            Disk.deleteTree(cluster.data(1).resolve("loop-1/current/log"));
            cluster.start(1);
            assertThat(store.admin().awaitReturn(List.of(1), PATIENCE)).isEmpty();
            assertThat(cluster.data(1).resolve("loop-1/damaged")).exists();
            assertThat(cluster.data(1).resolve("damaged")).doesNotExist();
            store.admin().awaitHealthy();
            assertThat(store.admin().verify().problems()).isEmpty();
            assertAllAreThere(client);
        }
    }

    @Test
    void aFolderGetsMoreLoopsAndNeverFewer() throws Exception {
        LocalCluster cluster =
                LocalCluster.at(folder).up(small(1).nodes(1).replicas(1).buckets(8));
        try (Store store = cluster.builder().timeout(PATIENCE).connect()) {
            fill(store);
            cluster.stop(1);
            cluster.up(small(2));
            await().atMost(PATIENCE).until(() -> store.admin().table().getMembersCount() == 2);
            assertAllAreThere(store);
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    Probe.page(cluster.address(1), "/metrics").body())
                            .contains("\nlhstore_loops 2.0\n", "\nlhstore_leaders 8.0\n", "\nlhstore_healthy 1.0\n"));
        }
        cluster.stop(1);
        String data = "--data=" + cluster.data(1);
        assertThat(config(data, "--memory=8GiB").loops()).isEqualTo(2);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> config(data, "--loops=1"))
                .withMessageContaining("has 2 loops, and can't have fewer");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> config(data, "--memory=1GiB", "--loops=3"))
                .withMessage("3 loops need --memory 2048MiB or more");

        cluster.up(small(2).memory(MemoryBudget.MINIMUM));
        try (Store store = cluster.builder().timeout(PATIENCE).connect()) {
            assertAllAreThere(store);
        }
        cluster.stop(1);

        Files.move(cluster.data(1).resolve("loop-1"), folder.resolve("lost"));
        Path plan = folder.resolve("cluster.json");
        Files.writeString(plan, Files.readString(plan).replace("\"loops\" : 2", "\"loops\" : 0"));
        assertThatIllegalStateException().isThrownBy(() -> cluster.start(1)).withMessageContaining("--loops 2");
    }

    @Test
    void damageCostsOnlyItsOwnLoopAmongThoseOfAThread() throws IOException {
        LocalCluster cluster = LocalCluster.at(folder)
                .up(small(2).nodes(1)
                        .replicas(1)
                        .buckets(2)
                        .jvmOptions(
                                node -> List.of("-XX:TieredStopAtLevel=1", "-Xmx256m", "-XX:ActiveProcessorCount=2")));
        cluster.stop(1);
        // Only the replay meets this.
        Files.delete(cluster.data(1).resolve("current/LOG_END"));
        cluster.start(1);

        assertThat(cluster.data(1).resolve("damaged")).exists();
        assertThat(cluster.data(1).resolve("loop-1/damaged")).doesNotExist();
    }

    @Test
    void anotherNodesFolderGetsNoLoops() throws Exception {
        LocalCluster cluster =
                LocalCluster.at(folder).up(small(1).nodes(1).replicas(1).buckets(2));
        cluster.stop(1);
        String memory = Files.readString(cluster.data(1).resolve("memory"));

        try (LoneNode other = new LoneNode(cluster.data(1).getParent(), "127.0.0.1", "-Xmx300m")) {
            other.builder.command().replaceAll(word -> word.replace("--memory=512MiB", "--memory=1536MiB"));
            other.builder.command().add("--loops=2");
            assertThat(other.start().inputReader().lines()).anyMatch(line -> line.contains("Nothing was changed"));
        }

        assertThat(new LoopFolders(cluster.data(1)).count()).isOne();
        assertThat(cluster.data(1).resolve("memory")).hasContent(memory);
    }

    @KnownIssue("the folder's loops")
    void norDoesThatOfAnotherClustersNodeWithTheSameAddress(@TempDir Path elsewhere) throws Exception {
        LocalCluster cluster =
                LocalCluster.at(folder).up(small(1).nodes(1).replicas(1).buckets(2));
        try (LocalCluster other = LocalCluster.at(elsewhere)
                        .up(small(1).nodes(1).replicas(1).buckets(2));
                LoneNode wrong = new LoneNode(cluster.data(1).getParent(), "127.0.0.1", "-Xmx300m")) {
            cluster.stop(1);
            List<String> command = wrong.builder.command();
            command.replaceAll(word ->
                    word.replace("--memory=512MiB", "--memory=1536MiB").replace(wrong.address(), cluster.address(1)));
            command.addAll(List.of("--loops=2", "--join=" + other.address(1)));
            wrong.builder.redirectOutput(ProcessBuilder.Redirect.DISCARD);
            Process process = wrong.start();
            await().atMost(PATIENCE).until(() -> !process.isAlive() || new LoopFolders(cluster.data(1)).count() > 1);
        }

        assertThat(new LoopFolders(cluster.data(1)).count())
                .as("the folder's loops")
                .isOne();
    }

    @Test
    void aFoldersLoopsFitTheMemoryThatItIsStartedWith() throws IOException {
        Path data = folder.resolve("data");
        for (int loop = 1; loop < 8; loop++) {
            Files.createDirectories(data.resolve("loop-" + loop));
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> config("--data=" + data, "--memory=512MiB"))
                .withMessage("the folder's 8 loops need --memory 608MiB or more");
        NodeConfig config = config("--data=" + data, "--memory=608MiB");

        assertThat(config.loops()).isEqualTo(8);
        assertThat(config.self().getMostReplicas()).isEqualTo(1331);
        assertThat(config.loops() * DataFolder.MIN_MEMORY_BYTES)
                .as("the least memory of all loops' rows")
                .isLessThanOrEqualTo(config.memory().storageBytes());
    }

    @Test
    void onlyANewFolderGetsLoopsByItsCoresAndMemory() throws IOException {
        assertThat(new MemoryBudget(GIB).loopsFor(64)).isOne();
        assertThat(new MemoryBudget(8 * GIB).loopsFor(15)).isOne();
        assertThat(new MemoryBudget(8 * GIB).loopsFor(64)).isEqualTo(8);

        String data = "--data=" + folder.resolve("data");
        assertThat(config(data, "--memory=64GiB").loops())
                .isEqualTo(new MemoryBudget(64 * GIB)
                        .withinMachine()
                        .loopsFor(Runtime.getRuntime().availableProcessors()));
        assertThat(config(data, "--memory=64GiB", "--role=control").loops()).isOne();
        Files.createDirectories(folder.resolve("data/current"));
        assertThat(config(data, "--memory=64GiB").loops()).isOne();
    }

    private static NodeConfig config(String... arguments) {
        return CommandLine.populateCommand(new NodeCommand(), arguments).config();
    }

    private static void fill(Store store) {
        store.transact(tx -> {
            IntStream.range(0, KEYS).forEach(i -> tx.put(Key.of("row" + i, ""), new byte[] {(byte) i}));
            return null;
        });
    }

    private static void assertAllAreThere(Store store) {
        try (Snapshot snapshot = store.snapshot()) {
            IntStream.range(0, KEYS)
                    .forEach(
                            i -> assertThat(snapshot.get(Key.of("row" + i, ""))).contains(new byte[] {(byte) i}));
        }
    }
}
