package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObserversCommandTest {
    @Test
    @SuppressWarnings("try") // The worker only needs to be open.
    void aFailingKeyIsShownAsTextAndItsObserverCanBeDropped(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            store.observers().define("links", "content");
            cli.run("put", "page", "content", "text").ok();
            try (var worker = store.observers().run("links", 1, (tx, key) -> {
                throw new IllegalStateException("bad\n\033[2J");
            })) {
                await().atMost(Duration.ofMinutes(2))
                        .until(() ->
                                store.admin().status().observers().stream().anyMatch(links -> links.failing() > 0));
                assertThat(cli.run("observers").ok())
                        .containsPattern("links +content\\* +1 ")
                        .containsPattern("links +page +content +\\d+ ")
                        .contains("bad\\n\\x1b[2J");
                assertThat(cli.run("status", "--check").ok()).containsPattern("links +1 +[0-9.]+s +1");
                Cli.Result strict = cli.run("status", "--check", "--observer-lag", "1ms");
                assertThat(strict.code()).isOne();
                assertThat(strict.out()).contains("NOT HEALTHY; 1 observer: behind", "observer links is");
                try (var page = URI.create("http://" + cluster.address(1) + "/metrics")
                        .toURL()
                        .openStream()) {
                    assertThat(page)
                            .asString(UTF_8)
                            .contains(
                                    "lhstore_observer_backlog{observer=\"links\"} 1.0",
                                    "lhstore_observer_failing_keys{observer=\"links\"} 1.0",
                                    "lhstore_observer_age_seconds{");
                }
            }
            cli.run("observers", "--drop", "lnks").fails(2, "lnks");
            assertThat(cli.run("observers", "--drop", "links").ok()).contains("no observer");
        }
    }
}
