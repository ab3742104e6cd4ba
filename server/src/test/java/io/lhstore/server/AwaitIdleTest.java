package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitIdleTest {
    @Test
    void itKeepsItsOwnTimeoutWhileABucketIsDown(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().timeout(Duration.ofHours(1)).connect()) {
            store.observers().define("links", "content");
            store.observers().awaitIdle(ChronoUnit.FOREVER.getDuration());
            cluster.kill(1);

            assertTimeoutPreemptively(
                    Duration.ofSeconds(30),
                    () -> assertThatThrownBy(() -> store.observers().awaitIdle(Duration.ofSeconds(1)))
                            .isInstanceOf(UnavailableException.class));
        }
    }
}
