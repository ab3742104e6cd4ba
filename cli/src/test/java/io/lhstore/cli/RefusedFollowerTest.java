package io.lhstore.cli;

import static org.awaitility.Awaitility.await;

import io.lhstore.client.Cursor;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedFollowerTest {
    @Test
    void aCursorOfAnotherHistoryHoldsNothingBack(@TempDir Path folder) {
        LocalCluster.Options options =
                LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(1).retention(Duration.ofSeconds(5));
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster")).up(options);
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            Cursor foreign = new Cursor(store.timestamp(), 1);

            await().atMost(Duration.ofMinutes(1)).until(() -> {
                cli.run("changes", "--from", foreign.toString(), "--follow").fails(2, "another cluster");
                return store.admin().table().getSafePoint() > foreign.timestamp();
            });
        }
    }

    @Test
    void norDoesOneFromBeforeARestore(@TempDir Path folder) {
        LocalCluster.Options options =
                LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(1).retention(Duration.ofSeconds(5));
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster")).up(options);
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            cli.run("backup", "backup", "--chain-for", "0").ok();
            Cursor earlier;
            try (Snapshot empty = store.snapshot()) {
                earlier = empty.cursor();
                cli.run("restore", "backup").ok();
            }

            await().atMost(Duration.ofMinutes(1)).until(() -> {
                cli.run("changes", "--from", earlier.toString(), "--follow").fails(2, "too old");
                return store.admin().table().getSafePoint() > earlier.timestamp();
            });
        }
    }
}
