package io.lhstore.cli;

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
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RescueCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    @AutoClose
    private LocalCluster cluster;

    private int keysInTables() throws IOException {
        Set<Key> keys = new HashSet<>();
        for (int node = 1; node <= 3; node++) {
            RescuedKeys.read(cluster.data(node).resolve("current"), Range.ALL, (key, _) -> keys.add(key), _ -> {});
        }
        return keys.size();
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
        await().atMost(PATIENCE).ignoreExceptions().until(() -> keysInTables() == 200);
        await().atMost(PATIENCE).until(() -> Files.exists(cluster.data(3).resolve("current/GENERATION")));
        cluster.kill(3);
        Files.delete(cluster.data(3).resolve("current/LOG_END"));
        cluster.start(3);

        cli.run("recover", "--lost", "3", "--accept-loss", "--open-empty").ok();
        assertThat(cli.run("scan").ok()).isNotEqualTo(before);
        await().atMost(PATIENCE).until(() -> cli.run("status").out().contains("lhstore node rescue"));

        String damaged = cluster.data(3).resolve("damaged").toString();
        cli.run("node", "rescue", damaged, "--range", "8-f").fails(2, "--range");
        cli.run("node", "rescue", folder.toString()).fails(2, "has no rows");
        cli.piped(cli.run("node", "rescue", damaged).ok(), "import", "-").ok();
        assertThat(cli.run("scan").ok()).isEqualTo(before);
    }
}
