package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.server.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with names of their own, as pods have, with TLS and two loops. They join by one name for all three. */
class TradedAddressesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    private final FreePorts ports = FreePorts.claim(1);
    private final Map<Integer, Process> nodes = new HashMap<>();

    @AfterEach
    void stop() {
        nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
        ports.close();
    }

    @Test
    void twoNodesRestartWithEachOthersAddressBeforeTheirNamesFollow() throws IOException {
        Cli cli = new Cli(folder, String.join(",", address("db1"), address("db2"), address("db3")));
        cli.run("certs", "--dir", "certs").ok();
        publish(12, 13);
        for (int node = 1; node <= 3; node++) {
            start(cli, node, 10 + node);
        }
        cli.run("init", "--buckets", "4", "--timeout", "120s", "--tls", "certs/admin")
                .ok();
        cli.run("put", "row", "value", "--timeout", "120s", "--tls", "certs/admin")
                .ok();

        List.of(2, 3).forEach(node -> nodes.get(node).destroyForcibly().onExit().join());
        start(cli, 2, 13);
        start(cli, 3, 12);
        // Each of the two calls itself, and the first calls the wrong one.
        for (int node = 1; node <= 3; node++) {
            Path log = log(node);
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(log).content().contains("leads to the node"));
        }
        publish(13, 12);

        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        cli.run("status", "--check", "--tls", "certs/admin").ok());
        assertThat(cli.run("get", "row", "--tls", "certs/admin").ok()).startsWith("value");
    }

    private void start(Cli cli, int node, int host) throws IOException {
        ProcessBuilder process = cli.process(List.of(
                        "node",
                        "--data=data" + node,
                        "--listen=" + address("127.0.0." + host),
                        "--advertise=" + address("db" + node),
                        "--join=" + address("db"),
                        "--memory=1536MiB",
                        "--loops=2",
                        "--tls=certs/node"))
                .redirectErrorStream(true)
                .redirectOutput(log(node).toFile());
        process.command().add(1, "-Dsun.net.inetaddr.ttl=1");
        nodes.put(node, process.start());
    }

    private void publish(int second, int third) throws IOException {
        String hosts = "127.0.0.11 db1 db\n127.0.0.%d db2 db\n127.0.0.%d db3 db\n".formatted(second, third);
        Files.writeString(folder.resolve("hosts"), hosts);
    }

    private String address(String host) {
        return host + ":" + ports.first();
    }

    private Path log(int node) {
        return folder.resolve("log" + node);
    }
}
