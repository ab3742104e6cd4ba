package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObserversCommandTest {
    @Test
    @SuppressWarnings("try") // The worker only needs to be open.
    void aFailingKeyIsShownAsTextAndItsObserverCanBeDropped(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            store.observers().define("links", "content");
            cli.run("put", "page", "content", "text").ok();
            try (var worker = store.observers().run("links", 1, (tx, key) -> {
                throw new IllegalStateException("bad\n\033[2J");
            })) {
                assertThat(cli.run("observers").ok())
                        .containsPattern("links +content\\* +1 ")
                        .containsPattern("links +page +content +\\d+ ")
                        .contains("bad\\n\\x1b[2J");
            }
            assertThat(cli.run("observers", "--drop", "links").ok()).contains("no observer");
        }
    }
}
