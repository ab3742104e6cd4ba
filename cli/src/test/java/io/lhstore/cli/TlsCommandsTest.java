package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Store;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NullMarked
class TlsCommandsTest {
    private static final Duration DAY = Duration.ofDays(1);

    @Test
    void aRenewalKeepsTheHostsUnlessItIsGivenOthers(@TempDir Path certs) throws IOException {
        Certificates.create(certs, List.of("db1.example", "*.db_2.example", "192.0.2.1", "::1"), DAY);
        List<String> first = Certificates.hosts(certs.resolve("node"));

        assertThat(renewed(certs)).isEqualTo(first).hasSize(6).contains("db1.example", "*.db_2.example", "192.0.2.1");
        assertThat(renewed(certs, "db3.example")).containsExactly("localhost", "127.0.0.1", "db3.example");
        assertThat(renewed(certs)).containsExactly("localhost", "127.0.0.1", "db3.example");
    }

    @Test
    void anAuthorityWithNoRecordSaysWhichHostsAreLeft(@TempDir Path folder) throws IOException {
        Certificates.create(folder.resolve("certs"), List.of("db1.example"), DAY);
        Files.delete(folder.resolve("certs/authority/node.crt"));
        Disk.deleteTree(folder.resolve("certs/node"));

        assertThat(new Cli(folder, "").run("certs").ok())
                .isEqualTo("made certs/node\n  for the hosts localhost, 127.0.0.1\n");
    }

    @KnownIssue("the wait")
    void aClientWithoutTlsIsToldSoBeforeItsTimeout(@TempDir Path folder) {
        Duration timeout = Duration.ofSeconds(4);
        try (LocalCluster cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls())) {
            long began = System.nanoTime();
            assertThatThrownBy(() -> {
                        try (Store store = Store.builder()
                                .addresses(cluster.addresses())
                                .timeout(timeout)
                                .connect()) {
                            store.admin().status();
                        }
                    })
                    .hasMessageContaining("uses TLS");

            assertThat(Duration.ofNanos(System.nanoTime() - began))
                    .as("the wait")
                    .isLessThan(timeout.dividedBy(2));
        }
    }

    private static List<String> renewed(Path certs, String... hosts) throws IOException {
        Disk.deleteTree(certs.resolve("node"));
        Certificates.create(certs, List.of(hosts), DAY);
        return Certificates.hosts(certs.resolve("node"));
    }
}
