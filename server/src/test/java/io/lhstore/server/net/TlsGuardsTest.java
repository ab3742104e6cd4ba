package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.server.Certificates;
import io.lhstore.transport.Tls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class TlsGuardsTest {
    private static final Duration SHORT = Duration.ofSeconds(8);

    @TempDir
    Path folder;

    private Path certs;
    private Endpoint node;

    @BeforeEach
    void start() throws IOException {
        certs = folder.resolve("certs");
        Certificates.create(certs, List.of(), Duration.ofDays(365));
        node = new Endpoint(Endpoint.freeAddress(), Tls.load(certs.resolve("node")), 20_000);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aTicketEndsWithItsCertificate() throws Exception {
        Instant expiry = shortenClientCertificate();
        SSLContext keepsTickets = client();
        try (Caller first = call(keepsTickets)) {
            assertIsServed(first);
        }
        await().atMost(SHORT.multipliedBy(2)).until(() -> Instant.now().isAfter(expiry));
        node.received.clear();

        try (Caller resumed = call(keepsTickets)) {
            assertThatThrownBy(() -> assertIsServed(resumed)).isInstanceOf(IOException.class);
        }
        assertThat(node.received).isEmpty();
    }

    @Test
    void aConnectionEndsWithItsCertificate() throws Exception {
        Instant expiry = shortenClientCertificate();
        try (Caller caller = call(client())) {
            assertIsServed(caller);
            assertThat(caller.isCutOff()).isTrue();
            assertThat(Instant.now()).isAfter(expiry.minusSeconds(1));
        }
    }

    @Test
    void unfinishedHandshakesTakeBoundedMemoryAndKeepNobodyOut() throws Exception {
        int sent = 16_000;
        byte[] halfHello = ByteBuffer.allocate(5 + sent)
                .put(new byte[] {22, 3, 3})
                .putShort((short) sent)
                .putInt(1 << 24 | 2 * sent)
                .array();
        int fit = (int) (Endpoint.BUFFER_BYTES / 2 / sent);
        List<Caller> strangers = new ArrayList<>();
        try {
            while (strangers.size() < fit + 100) {
                strangers.add(new Caller(node.address).send(halfHello));
            }
            // Sooner than a handshake's own time runs out.
            await().atMost(Duration.ofSeconds(7)).until(() -> node.metric("connections_refused_total") >= 100);
            try (Caller caller = call(client())) {
                assertIsServed(caller);
            }
        } finally {
            for (Caller stranger : strangers) {
                stranger.close();
            }
        }
    }

    private Instant shortenClientCertificate() throws IOException {
        // A first handshake loads many classes, which must not use up the certificate's time.
        try (Caller caller = call(client())) {
            assertIsServed(caller);
        }
        Files.move(certs.resolve("client"), folder.resolve("lasting"));
        Certificates.create(certs, List.of(), SHORT);
        return Tls.load(certs.resolve("client")).certificate().getNotAfter().toInstant();
    }

    private SSLContext client() throws IOException {
        Path client = certs.resolve("client");
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .keyManager(
                                client.resolve(Tls.CERTIFICATE_FILE).toFile(),
                                client.resolve(Tls.KEY_FILE).toFile())
                        .trustManager(client.resolve(Tls.AUTHORITY_FILE).toFile())
                        .build())
                .context();
    }

    private Caller call(SSLContext context) throws IOException {
        return new Caller(context.getSocketFactory().createSocket("127.0.0.1", node.address.port()));
    }

    private static void assertIsServed(Caller caller) throws IOException {
        assertThat(caller.greet().send(Caller.ping(1)).receive().getResponsesCount())
                .isOne();
    }
}
