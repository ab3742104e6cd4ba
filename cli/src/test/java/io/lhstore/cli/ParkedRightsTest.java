package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only an administrator settles parked notifications. */
class ParkedRightsTest {
    @TempDir
    Path folder;

    @Test
    void aClientIsRefusedBeforeAnyIsSettled() throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("d"))
                .up(LocalCluster.Options.forTests()
                        .nodes(3)
                        .replicas(1)
                        .buckets(4)
                        .tls())) {
            Cli cli = new Cli(folder, cluster.addresses());
            String admin = cluster.tlsFolder("admin").orElseThrow().toString();
            try (Store store = cluster.builder().connect()) {
                store.observers().define("billing", "c");
                store.transact(tx -> {
                    IntStream.range(0, 50).forEach(row -> tx.put(Key.of("page" + row, "c"), new byte[1]));
                    return null;
                });
            }
            cli.run("backup", "saved", "--tls", admin).ok();
            cluster.kill(3);
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);
            cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved", "--tls", admin)
                    .ok();

            try (Store client = cluster.builder()
                    .tls(cluster.tlsFolder("client").orElseThrow())
                    .connect()) {
                Long parked = client.observers().parked().get("billing");
                assertThat(parked).isPositive();
                assertThatThrownBy(() -> client.observers().unpark("billing", _ -> true))
                        .hasMessageContaining("admin certificate");
                assertThat(client.observers().parked()).containsEntry("billing", parked);
            }
        }
    }
}
