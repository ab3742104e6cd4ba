package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.protocol.Range;
import io.lhstore.server.LocalCluster;
import io.lhstore.server.RescuedKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RescueCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    @AutoClose
    private LocalCluster cluster;

    private int keysOnDisks() throws IOException {
        Set<Key> keys = new HashSet<>();
        for (int node = 1; node <= 3; node++) {
            RescuedKeys.read(cluster.data(node).resolve("current"), Range.ALL, (key, _) -> keys.add(key), _ -> {});
        }
        return keys.size();
    }

    /** The tables and a checkpoint get two old values. Then one is overwritten, and the other is deleted. */
    private Cli overwriteInTheLog(int replicas) throws IOException {
        cluster = LocalCluster.at(folder.resolve("d"))
                .up(LocalCluster.Options.forTests()
                        .nodes(replicas)
                        .replicas(replicas)
                        .buckets(1)
                        .retention(Duration.ofHours(1))
                        .set(Map.of("checkpoint-bytes", "1MiB")));
        Cli cli = new Cli(folder, cluster.addresses());
        cli.piped("put a old\nput b old\ncommit\n", "txn").ok();
        byte[] filler = new byte[2 << 20];
        new Random(1).nextBytes(filler);
        cli.run(
                        "put",
                        "filler",
                        "--file",
                        Files.write(folder.resolve("filler"), filler).toString())
                .ok();
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(cluster.data(1).resolve("current/rows")).isDirectoryContaining("glob:**.sst"));
        cli.piped("put a new\ndelete b\ndelete filler\ncommit\n", "txn").ok();
        return cli;
    }

    /** The values, and what is said of losses. */
    private List<String> rescued() throws IOException {
        List<String> all = new ArrayList<>();
        RescuedKeys.read(
                cluster.data(1).resolve("current"),
                Range.ALL,
                (_, value) -> all.add(new String(value, 0, 3, UTF_8)),
                all::add);
        return all;
    }

    private static String rescuedWithoutLogEnd(Cli cli, String data) {
        Cli.Result rescue = cli.run("node", "rescue", data);
        assertThat(rescue.code()).isEqualTo(1);
        assertThat(rescue.err().lines()).hasSize(2).anyMatch(line -> line.startsWith("LOG_END is missing"));
        return rescue.out();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commitsThatOnlyTheLogHasCountAndTheirLossIsTold(int replicas) throws IOException {
        Cli cli = overwriteInTheLog(replicas);
        await().atMost(PATIENCE).ignoreExceptions().until(() -> rescued().equals(List.of("new")));
        cluster.kill(1);
        Path contents = cluster.data(1).resolve("current");

        Path end = Files.move(contents.resolve("LOG_END"), folder.resolve("LOG_END"));
        assertThat(rescuedWithoutLogEnd(cli, contents.toString()))
                .hasLineCount(1)
                .contains("new");

        Files.move(end, contents.resolve("LOG_END"));
        Files.move(contents.resolve("log"), folder.resolve("log"));
        Files.createDirectory(contents.resolve("log"));
        assertThat(rescued()).anyMatch(line -> line.startsWith("the log is unreadable"));
    }

    @Test
    void theOnlyCopyOutlastsTheLossOfItsLogAndARecovery() throws IOException {
        cluster = LocalCluster.at(folder.resolve("d"))
                .up(LocalCluster.Options.forTests()
                        .nodes(3)
                        .replicas(1)
                        .buckets(4)
                        .retention(Duration.ofSeconds(1))
                        .set(Map.of("erase-millis", "4000")));
        Cli cli = new Cli(folder, cluster.addresses());
        String keys = IntStream.range(0, 200)
                .mapToObj(i -> "put key" + i + " " + "v".repeat(10 * i + 1) + "\n")
                .collect(Collectors.joining());
        cli.piped(keys + "commit\n", "txn").ok();
        String before = cli.run("scan").ok();
        await().atMost(PATIENCE).ignoreExceptions().until(() -> keysOnDisks() == 200);
        await().atMost(PATIENCE).until(() -> Files.exists(cluster.data(3).resolve("current/GENERATION")));
        cluster.kill(3);
        Files.delete(cluster.data(3).resolve("current/LOG_END"));
        cluster.start(3);

        cli.run("recover", "--lost", "3", "--accept-loss", "--open-empty").ok();
        cli.run("doubts", "keep", "--all").ok();
        assertThat(cli.run("scan").ok()).isNotEqualTo(before);
        await().atMost(PATIENCE).until(() -> cli.run("status").out().contains("lhstore node rescue"));

        String damaged = cluster.data(3).resolve("damaged").toString();
        cli.run("node", "rescue", damaged, "--range", "8-f").fails(2, "--range");
        cli.run("node", "rescue", folder.toString()).fails(2, "has no rows");
        cli.piped(rescuedWithoutLogEnd(cli, damaged), "import", "-").ok();
        assertThat(cli.run("scan").ok()).isEqualTo(before);
    }
}
