package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void itNamesANodeThatHasNotHeardAndSucceedsOnlyOnceThatRefusesTheCertificate(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(3)
                        .replicas(3)
                        .buckets(1)
                        .tls())) {
            Path leaked = cluster.tlsFolder("client").orElseThrow();
            BigInteger serial = Certificates.serialNumber(leaked);

            cluster.pause(3);
            try (Store hasty = cluster.builder().timeout(Duration.ofSeconds(4)).connect()) {
                // Until the others have chosen leaders, it fails for another reason.
                await().atMost(PATIENCE)
                        .untilAsserted(() -> assertThatThrownBy(
                                        () -> hasty.admin().revoke(serial))
                                .isInstanceOf(UnavailableException.class)
                                .hasMessageContainingAll("have not confirmed", "node 3 (" + cluster.address(3) + ")"));
            } finally {
                cluster.resume(3);
            }

            try (Store admin = cluster.builder().timeout(PATIENCE).connect()) {
                assertThat(admin.admin().configuration().revoked()).containsExactly(serial.toString(16));
                admin.admin().revoke(serial);
            }
            try (Store thief = Store.builder()
                    .addresses(cluster.address(3))
                    .tls(leaked)
                    .timeout(PATIENCE)
                    .connect()) {
                assertThatThrownBy(() -> thief.snapshot().timestamp())
                        .isInstanceOf(RefusedException.class)
                        .hasMessageContaining("revoked");
            }
        }
    }
}
