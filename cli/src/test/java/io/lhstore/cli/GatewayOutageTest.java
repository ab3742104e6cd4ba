package io.lhstore.cli;

import static io.lhstore.cli.GatewayRightsTest.curl;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import io.lhstore.storage.os.Disk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that keeps running while its cluster is away, slow or replaced. */
class GatewayOutageTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    private LocalCluster up(LocalCluster.Options options) {
        return LocalCluster.at(folder.resolve("cluster")).up(options.nodes(1).replicas(1));
    }

    /** One after the other, they would take a minute. */
    @Test
    void aNewCallersRequestsShareOneTimeoutAndNoneIsWrittenLater() throws Exception {
        try (LocalCluster cluster = up(LocalCluster.Options.forTests().tls());
                Gateway gateway = new Gateway(
                        folder,
                        cluster,
                        "--timeout",
                        "2s",
                        "--tls",
                        tls(cluster, "node").toString());
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            String row = "https://" + gateway.address + "/v1/rows/late";
            Path client = tls(cluster, "client");
            List<Callable<String>> puts = IntStream.range(0, 30)
                    .<Callable<String>>mapToObj(i -> () -> curl(client, row + "/" + i, "-m", "30", "-XPUT", "-d", "x"))
                    .toList();
            cluster.pause(1);
            List<Future<String>> answers = threads.invokeAll(puts);
            cluster.resume(1);
            assertThat(answers).map(Future::resultNow).allMatch(answer -> answer.endsWith("503"));
            assertThat(await().atMost(PATIENCE).until(() -> curl(client, row), answer -> answer.endsWith("200")))
                    .contains("\"entries\":[]");
        }
    }

    /** The gateway reads four keys first. Each of its two reads waits for less than the timeout, and both for more. */
    @Test
    void theCallsOfOneRequestShareItsTimeout() throws Exception {
        try (LocalCluster cluster = up(LocalCluster.Options.forTests().set(Map.of("lock-expiry-millis", "600000")));
                Gateway gateway = new Gateway(folder, cluster, "--timeout", "10s");
                Store store = cluster.builder().connect();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            await().atMost(PATIENCE).until(() -> gateway.get("rows/a/").status() == 404);
            String first = lock(store, "a");
            String second = lock(store, "e");
            Future<Gateway.Reply> read = threads.submit(() -> gateway.post(
                    "read", "{'keys': [{'row': 'a'}, {'row': 'b'}, {'row': 'c'}, {'row': 'd'}, {'row': 'e'}]}"));
            Thread.sleep(8000);
            var _ = store.outcome(first);
            try {
                read.get(7, TimeUnit.SECONDS).fails(503, "timed out");
            } finally {
                var _ = store.outcome(second);
            }
        }
    }

    private static String lock(Store store, String row) {
        Transaction tx = store.begin();
        tx.put(Key.of(row), new byte[0]);
        return Crashes.dieAt(tx, Crashes.Stage.ALL_LOCKS);
    }

    @Test
    void itServesTheClusterThatTakesItsOwnPlace() throws Exception {
        try (LocalCluster cluster = up(LocalCluster.Options.forTests());
                Gateway gateway = new Gateway(folder, cluster)) {
            gateway.send("PUT", "rows/a/", "old".getBytes(UTF_8)).ok();
            String snapshot = gateway.snapshot();
            cluster.kill(1);
            Disk.deleteTree(cluster.data(1));
            cluster.start(1);
            new Cli(folder, cluster.addresses()).run("init", "--replicas", "1").ok();

            await().atMost(PATIENCE).until(() -> gateway.get("rows/a/").status() == 404);
            gateway.commit(snapshot, "'writes': [{'row': 'a', 'value': 'x'}]").fails(410, "another cluster");
        }
    }

    @Test
    void itServesANewCallerInTheMiddleOfARenewal() throws Exception {
        try (LocalCluster cluster = up(LocalCluster.Options.forTests().tls())) {
            Path own = folder.resolve("own");
            SavedStore.copyTree(tls(cluster, "node"), own);
            try (Gateway gateway = new Gateway(folder, cluster, "--tls", own.toString())) {
                Files.copy(tls(cluster, "admin").resolve("tls.crt"), own.resolve("tls.crt"), REPLACE_EXISTING);
                assertThat(curl(tls(cluster, "client"), "https://" + gateway.address + "/v1/rows/a/"))
                        .endsWith("404");
            }
        }
    }

    private static Path tls(LocalCluster cluster, String role) {
        return cluster.tlsFolder(role).orElseThrow();
    }
}
