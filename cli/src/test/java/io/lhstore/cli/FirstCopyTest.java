package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standby whose source never answers stays in its first copy. */
@NullMarked
class FirstCopyTest {
    @Test
    void itGivesNoSnapshotAndDeniesNoTableButCanBeAskedAndAbandoned(@TempDir Path folder) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store operator =
                        cluster.builder().timeout(Duration.ofMinutes(2)).connect();
                Store reader = cluster.builder().timeout(Duration.ofSeconds(5)).connect()) {
            operator.admin()
                    .restores()
                    .submit(ClusterJob.newBuilder()
                            .setRestore(StandbyPlans.of("127.0.0.1:" + silent.getLocalPort(), ""))
                            .build());

            assertThatThrownBy(() -> reader.snapshot().timestamp()).isInstanceOf(UnavailableException.class);
            for (ThrowingCallable call : List.<ThrowingCallable>of(
                    () -> operator.table("pages"),
                    () -> operator.admin().tables().list())) {
                assertThatThrownBy(call)
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("first copy");
            }
            assertThatThrownBy(() -> operator.transact(tx -> {
                        tx.put(Key.of("row"), new byte[0]);
                        return true;
                    }))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("takes no writes");
            assertThat(operator.observers().status()).isEmpty();
            assertThat(new Cli(folder, cluster.addresses())
                            .run("standby", "status")
                            .out())
                    .contains("copying");

            operator.admin().standby().abandon();

            assertThat(operator.admin().tables().list()).isEmpty();
            assertThat(operator.timestamp()).isPositive();
        }
    }
}
