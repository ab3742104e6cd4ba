package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.LocalBackups;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Copying;
import io.lhstore.client.admin.Restores;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LateRestoreTest {
    @TempDir
    Path folder;

    @Test
    void aNodeThatWakesAfterARestoreWasAbandonedBeginsNoOther() {
        String url = "file://" + folder.resolve("saved");
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            LocalBackups.of(store).save(url);
            Restores restores = store.admin().restores();
            Copying copying = store.admin().copying();
            Errand late = restores.dated(Errand.newBuilder()
                    .setId(1)
                    .setUrl(url)
                    .setRestore(Errand.Restore.getDefaultInstance())
                    .build());
            ClusterJob abandoned = restores.submit(ClusterJob.newBuilder()
                    .setCommand(2)
                    .setAttended(true)
                    .setRestore(RestorePlan.newBuilder().setUrl(url).setBackup("backup"))
                    .build());
            restores.abandon();

            assertThatThrownBy(
                            () -> copying.run(Copying.workers(copying.layout()).getFirst(), late, _ -> {}))
                    .hasMessageContaining("has ended since this one was asked for");

            assertThat(restores.newest().orElseThrow().getId()).isEqualTo(abandoned.getId());
            assertThat(store.admin().backups().restore(url).repeated()).isFalse();
        }
    }
}
