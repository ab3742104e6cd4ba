package io.lhstore.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Proxies and private certificate authorities. Every address that is called is on loopback. */
@Timeout(120)
class S3NetworkTest {
    private static final String PASSWORD = "password";

    @TempDir
    static Path folder;

    private static SSLContext tls;
    private static Path bundle;
    private static Path strangers;

    @AutoClose
    final FakeS3 secure = new FakeS3(httpsServer());

    @AutoClose
    final FakeS3 plain = new FakeS3();

    @AutoClose
    final FakeProxy toSecure = new FakeProxy(secure.port());

    @AutoClose
    final FakeProxy toPlain = new FakeProxy(plain.port());

    S3NetworkTest() throws IOException {}

    @BeforeAll
    static void makeCertificates() throws Exception {
        KeyStore own = keys("own");
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(own, PASSWORD.toCharArray());
        tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        strangers = Files.writeString(folder.resolve("strangers.pem"), pem(keys("stranger")));
        bundle = Files.writeString(folder.resolve("bundle.pem"), Files.readString(strangers) + pem(own));
    }

    private static KeyStore keys(String name) throws Exception {
        Path file = folder.resolve(name + ".p12");
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(List.of("-genkeypair -alias key -keyalg EC -ext san=ip:127.0.0.1".split(" ")));
        command.addAll(List.of("-dname", "cn=" + name, "-storepass", PASSWORD, "-keystore", file.toString()));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        assertThat(keytool.waitFor()).as(output).isZero();
        return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    }

    private static String pem(KeyStore keys) throws Exception {
        return "# A comment\n-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n\n"
                .formatted(Base64.getMimeEncoder()
                        .encodeToString(keys.getCertificate("key").getEncoded()));
    }

    private static HttpsServer httpsServer() throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return server;
    }

    @Test
    void aServerIsTrustedByAnyAuthorityOfTheBundle() throws IOException {
        assertWorks(archive(secure, Map.of()));
    }

    @Test
    void anUntrustedServerIsRefusedWithoutWaiting() {
        for (Map<String, String> wrong : List.of(
                Map.of("AWS_CA_BUNDLE", ""),
                Map.of("AWS_CA_BUNDLE", strangers.toString()),
                Map.of("AWS_ENDPOINT_URL", "https://localhost:" + secure.port()))) {
            assertThatThrownBy(archive(secure, wrong)::list)
                    .isInstanceOf(PlaceRefusedException.class)
                    .hasMessageContainingAll("not trusted", "AWS_CA_BUNDLE");
        }
    }

    @Test
    void aBundleMustHaveCertificates() throws IOException {
        for (Path file : List.of(
                folder.resolve("absent"),
                Files.writeString(folder.resolve("empty"), ""),
                Files.writeString(folder.resolve("text"), "text"))) {
            assertThatThrownBy(() -> archive(secure, Map.of("AWS_CA_BUNDLE", file.toString())))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContainingAll("AWS_CA_BUNDLE", file.toString());
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTPS_PROXY, HTTP_PROXY, http://", "https_proxy, http_proxy, ''"})
    void eachSchemeHasItsOwnProxyAndLogin(String https, String http, String scheme) throws IOException {
        toSecure.login = "corp\\me:p@ss+w:rd%";
        toPlain.login = "me:p@ss";
        Map<String, String> proxies = Map.of(
                https, scheme + "corp%5Cme:p%40ss+w:rd%25@" + toSecure.address(),
                http, scheme + "me:p@ss@" + toPlain.address() + "/");

        assertWorks(archive(secure, proxies));
        assertThat(toSecure.requests)
                .isNotEmpty()
                .allMatch(line -> line.startsWith("CONNECT 127.0.0.1:" + secure.port()));
        assertThat(toPlain.requests).isEmpty();

        assertWorks(archive(plain, proxies));
        assertThat(toPlain.requests).isNotEmpty().allMatch(line -> line.contains(plain.endpoint()));
    }

    @Test
    void lowerCaseComesFirstAndTheOtherSchemesProxyIsNotUsed() throws IOException {
        assertWorks(archive(secure, Map.of("HTTP_PROXY", toSecure.address())));
        assertThat(toSecure.requests).isEmpty();

        assertWorks(archive(secure, Map.of("https_proxy", toSecure.address(), "HTTPS_PROXY", toPlain.address())));
        assertThat(toSecure.requests).isNotEmpty();
    }

    @Test
    void aWrongLoginIsRefusedWithoutWaitingAndIsNotQuoted() {
        toSecure.login = "me:right";
        toPlain.login = "me:right";
        Map<String, String> proxies = Map.of(
                "HTTPS_PROXY", "me:s3cret@" + toSecure.address(), "HTTP_PROXY", "me:s3cret@" + toPlain.address());
        for (FakeS3 server : List.of(secure, plain)) {
            assertThatThrownBy(archive(server, proxies)::list)
                    .isInstanceOf(PlaceRefusedException.class)
                    .hasMessageContaining("the proxy answered 407")
                    .hasMessageNotContaining("s3cret");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"socks5://me:s3cret@localhost", "me:s3cret%@localhost", "me:s3cret@localhost:99999", "me:s3cret"
            })
    void aProxyThatCannotBeUsedIsRefusedAndNotQuoted(String url) {
        assertThatThrownBy(() -> archive(secure, Map.of("HTTPS_PROXY", url)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("HTTPS_PROXY")
                .hasMessageNotContaining("s3cret")
                .hasNoCause();
    }

    @ParameterizedTest
    @CsvSource({"NO_PROXY, 'example.com, 127.0.0.1', 0", "no_proxy, *, 0", "NO_PROXY, 27.0.0.1, 1"})
    void aListedHostIsCalledDirectly(String variable, String hosts, int proxied) throws IOException {
        archive(plain, Map.of("HTTP_PROXY", toPlain.address(), variable, hosts)).list();
        assertThat(toPlain.requests).hasSize(proxied);
    }

    @ParameterizedTest
    @CsvSource({
        "amazonaws.com, true",
        ".AmazonAWS.com, true",
        "*.amazonaws.com, true",
        "amazonaws.com:443, true",
        "amazonaws.com:80, false",
        "aws.com, false",
        "'', false"
    })
    void anEntryStandsForItsSubdomains(String entry, boolean isDirect) {
        Variables variables = new Variables(Map.of("HTTPS_PROXY", "localhost", "NO_PROXY", entry));
        assertThat(Proxies.of(variables, null).nonProxyHosts().stream().anyMatch("b.s3.amazonaws.com"::matches))
                .isEqualTo(isDirect);
    }

    private static void assertWorks(Archive archive) throws IOException {
        archive.write("file", out -> out.write(7));
        assertThat(archive.readAll("file")).containsExactly(7);
    }

    private static Archive archive(FakeS3 server, Map<String, String> more) {
        Map<String, String> environment = new HashMap<>(Map.of(
                "AWS_ENDPOINT_URL",
                server.endpoint(),
                "AWS_ACCESS_KEY_ID",
                server.key,
                "AWS_SECRET_ACCESS_KEY",
                "s",
                "AWS_CA_BUNDLE",
                bundle.toString()));
        environment.putAll(more);
        return new S3Archive("s3://b/monday", new S3Connection(environment));
    }
}
