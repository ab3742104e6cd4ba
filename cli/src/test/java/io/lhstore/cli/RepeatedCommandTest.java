package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Restores;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.standby.Standby;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Commands that are run again after their job has ended. */
@NullMarked
@Timeout(300)
class RepeatedCommandTest {
    private static final Key KEY = Key.of("site");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRewindByAgeIsRefusedUntilSomebodyHasHeardOfTheLastOnesEnd() {
        try (LocalCluster cluster = cluster("only");
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            long good =
                    store.admin().holds().create("good", Duration.ofHours(1)).timestamp();
            write(store);
            Sweeps sweeps = store.admin().sweeps();
            Sweep first = sweeps.start(Sweep.Task.rewind(good).rowPrefix("site"));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> sweeps.list().getLast().state() == Sweep.State.DONE);

            cli.run("rewind", "--to", "0s", "--row-prefix", "site").fails(2, "sweep " + first.id());
            assertThat(sweeps.list()).hasSize(1);
            sweeps.await(first.id(), _ -> {});
            cli.run("rewind", "--to", "0s", "--row-prefix", "site").ok();
        }
    }

    @Test
    void aRefusedStartLeavesAStandbyPromoted() {
        try (LocalCluster east = cluster("east");
                LocalCluster west = cluster("west");
                Store source = east.builder().connect();
                Store store = west.builder().connect()) {
            write(source);
            Standby standby = store.admin().standby();
            standby.start(east.addresses(), null);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> standby.status().orElseThrow().timestamp() != 0);
            long snapshot = standby.promote().timestamp();
            Restores restores = store.admin().restores();
            restores.await(restores.newest().orElseThrow(), _ -> {});

            assertThatThrownBy(() -> standby.start(east.addresses(), null)).hasMessageContaining("not empty");
            assertThat(standby.promote().timestamp()).isEqualTo(snapshot);
            assertThatThrownBy(standby::abandon).hasMessageContaining("nothing was dropped");
        }
    }

    private static void write(Store store) {
        store.transact(tx -> {
            tx.put(KEY, new byte[1]);
            return null;
        });
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
    }
}
