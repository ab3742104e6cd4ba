package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.LocalBackups;
import io.lhstore.client.Entry;
import io.lhstore.client.Store;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The commands around an unfinished restore, and the backups that a refill takes. */
@Timeout(300)
class RestoreTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRestoreFromAFolderWaitsClosedUntilItIsJoinedOrAbandoned() {
        List<Entry> saved;
        try (LocalCluster cluster = cluster("first", 1);
                Store store = cluster.builder().connect()) {
            LocalBackups.of(store).save(url("other"));
            BackupTest.fill(store, 2);
            saved = BackupTest.everything(store);
            LocalBackups.of(store).save(url("saved"));
        }
        try (LocalCluster cluster = cluster("second", 1);
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            GatedFile gate = new GatedFile(folder.resolve("saved"), 0);
            interrupt(store);
            Cli.Result status = cli.run("status", "--check");
            assertThat(status.code()).isEqualTo(1);
            assertThat(status.out()).contains("a restore from", "only while its command runs");
            cli.run("put", "key", "value", "--timeout", "6s").fails(3, "until its restore is whole");
            store.observers().define("early");
            assertThat(store.observers().definitions())
                    .anyMatch(defined -> defined.name().equals("early"));
            cli.run("backup", "half").fails(2, "unfinished restore");
            cli.run("restore", "other").fails(2, "--abandon");
            cli.run("restore", "saved", "--abandon").fails(2, "by itself");
            cli.run("restore", "--abandon").ok();
            assertThat(BackupTest.everything(store)).isEmpty();

            interrupt(store);
            gate.open();
            cli.run("restore", url("saved")).ok();
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
            assertThat(store.admin().restores().abandon()).isFalse();
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
        }
    }

    @Test
    void aRefillRefusesAForeignBackupAndTakesAPartialOneThatHasItsRanges() throws IOException {
        try (LocalCluster cluster = cluster("foreign", 1);
                Store store = cluster.builder().connect()) {
            LocalBackups.of(store).save(url("theirs"));
        }
        try (LocalCluster cluster = cluster("own", 5);
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            BackupTest.fill(store, 1);
            List<Entry> saved = BackupTest.everything(store);
            cluster.kill(4);
            savePartial(cluster, "without4");
            cluster.start(4);
            store.admin().awaitHealthy();
            cluster.kill(5);
            savePartial(cluster, "without5");
            Files.move(cluster.data(5), folder.resolve("lost"));
            cluster.start(5);

            cli.run("recover", "--lost", "5", "--accept-loss", "--backup", "theirs")
                    .fails(2, "another cluster");
            assertThat(cli.run("recover", "--lost", "5", "--accept-loss").code())
                    .isEqualTo(1);
            cli.run("recover", "--accept-loss", "--backup", "theirs").fails(2, "another cluster");
            cli.run("recover", "--accept-loss", "--backup", "without5").fails(2, "--skip-unavailable");
            assertThat(cli.run("status").ok()).contains("lost the data");
            cli.run("recover", "--accept-loss", "--backup", "without4").ok();
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
        }
    }

    private void savePartial(LocalCluster cluster, String name) {
        try (Store store = cluster.builder().timeout(Duration.ofSeconds(6)).connect()) {
            LocalBackups.of(store).skippingUnavailable(true).save(url(name));
        }
    }

    /** Stops the command as soon as the cluster has recorded its job. */
    private void interrupt(Store store) {
        assertThatThrownBy(() -> LocalBackups.of(store)
                        .reporting(_ -> {
                            if (store.admin()
                                    .restores()
                                    .newest()
                                    .filter(job -> job.getState() == State.RUNNING)
                                    .isPresent()) {
                                throw new CancellationException();
                            }
                        })
                        .restore(url("saved")))
                .isInstanceOf(CancellationException.class);
    }

    private String url(String name) {
        return "file://" + folder.resolve(name);
    }

    private LocalCluster cluster(String name, int nodes) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(nodes).replicas(1).buckets(16));
    }
}
