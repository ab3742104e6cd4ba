package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.Store;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayRightsTest {
    @TempDir
    Path folder;

    @Test
    void aCallerHasItsOwnCertificatesRightsUntilThatIsRevoked() throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls());
                Gateway gateway = new Gateway(
                        folder,
                        cluster,
                        "--tls",
                        cluster.tlsFolder("node").orElseThrow().toString());
                Store admin = cluster.builder()
                        .tls(cluster.tlsFolder("admin").orElseThrow())
                        .connect()) {
            Path client = cluster.tlsFolder("client").orElseThrow();
            Path ranker = Certificates.createClient(
                    client.getParent(),
                    new Rights(
                            "ranker",
                            List.of(ByteString.copyFromUtf8("page:")),
                            List.of(ByteString.copyFromUtf8("score:"))),
                    Duration.ofDays(1));
            String url = "https://" + gateway.address + "/v1/";
            assertThat(curl(client, url + "rows/secret/", "-XPUT", "-d", "hidden"))
                    .endsWith("200");
            assertThat(curl(client, url + "rows/page:a/", "-XPUT", "-d", "text"))
                    .endsWith("200");

            assertThat(curl(ranker, url + "rows/page:a/")).isEqualTo("text200");
            assertThat(curl(ranker, url + "rows/score:a/", "-XPUT", "-d", "1")).endsWith("200");
            assertThat(curl(ranker, url + "rows/page:a/", "-XDELETE")).endsWith("403");
            for (String path : List.of("rows/secret/", "rows/secret", "scan")) {
                assertThat(curl(ranker, url + path)).doesNotContain("hidden").endsWith("403");
            }
            String snapshot = curl(ranker, url + "read", "-d", "{}").split("\"", -1)[3];
            String commit = "{\"snapshot\": \"" + snapshot + "\", \"writes\": [{\"row\": \"%s\", \"value\": \"2\"}]}";
            assertThat(curl(ranker, url + "commit", "-d", commit.formatted("page:a")))
                    .endsWith("403");
            assertThat(curl(ranker, url + "commit", "-d", commit.formatted("score:a")))
                    .contains("timestamp");
            assertThat(curl(ranker, url + "commit", "-d", commit.formatted("score:a")))
                    .isEqualTo("{\"committed\":true}200");

            admin.admin().revoke(Certificates.serialNumber(ranker));
            assertThat(curl(ranker, url + "rows/page:a/")).contains("revoked").endsWith("403");
            assertThat(curl(client, url + "rows/page:a/")).isEqualTo("text200");
        }
    }

    /** The body, and then the status. */
    static String curl(Path certificates, String url, String... options) throws Exception {
        List<String> command = new ArrayList<>(List.of("curl", "-sS", "-w", "%{http_code}", url));
        command.addAll(List.of("--cacert", "ca.crt", "--cert", "tls.crt", "--key", "tls.key"));
        command.addAll(List.of(options));
        Process curl = new ProcessBuilder(command)
                .directory(certificates.toFile())
                .redirectErrorStream(true)
                .start();
        return new String(curl.getInputStream().readAllBytes(), UTF_8);
    }
}
