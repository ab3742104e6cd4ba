package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.transport.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node and its host names. A hosts file of the JVM's own stands in for the name servers. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    @Test
    void withTlsANodeWhoseNameLeadsToLoopbackIsReachedAtOtherAddresses() throws IOException {
        Files.writeString(hosts(), "127.0.1.1 db1.test\n");
        Certificates.create(Files.createDirectory(folder.resolve("certs")), List.of(), Duration.ofDays(1));
        try (LoneNode node = named(30)) {
            node.builder.command().add("--tls=" + folder.resolve("certs/node"));
            startAndAwaitListening(node);

            new Socket(InetAddress.getLoopbackAddress(), node.port()).close();
            assertThat(log()).content().contains("db1.test is the loopback address 127.0.1.1", "all addresses");
        }
    }

    @Test
    void withoutTlsItStaysOnLoopbackAndSaysSo() throws IOException {
        Files.writeString(hosts(), "127.0.1.1 db1.test\n");
        try (LoneNode node = named(30)) {
            node.builder.command().add("--insecure");
            startAndAwaitListening(node);

            assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), node.port()))
                    .isInstanceOf(ConnectException.class);
            assertThat(log()).content().contains("no other machine can reach the node");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost", "LOCALHOST.", "db.localhost", "ip6-localhost", "127.0.1.1", "::1"})
    void whoAsksForLoopbackGetsOnlyThat(String host) {
        InetSocketAddress socket = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400);
        assertThat(ListenAddress.reachable(new Address(host, 7400), socket, true))
                .isEqualTo(socket);
    }

    /** A named pipe answers one lookup. Later ones wait for ever, of the node's own name and of its seed's. */
    @Test
    void theLoopWaitsForNoLookup() throws Exception {
        assertThat(new ProcessBuilder("mkfifo", hosts().toString()).start().waitFor())
                .isZero();
        try (LoneNode node = named(0)) {
            node.builder.command().add("--join=db2.test:7400");
            node.builder.redirectOutput(log().toFile());
            node.start();
            Files.writeString(hosts(), "127.0.0.1 db1.test\n");
            awaitListening();
            node.awaitHealthPage();
        }
    }

    /** The console's page is what makes a lone node call a name. */
    @Test
    void aNameKeepsItsAddressWhileNoServerAnswers() throws Exception {
        Files.writeString(hosts(), "127.0.0.1 db1.test\n");
        try (LoneNode node = named(1)) {
            startAndAwaitListening(node);
            Files.writeString(hosts(), "");
            Thread.sleep(Duration.ofMillis(1100));

            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    Probe.page(node.address(), "/console.json").body())
                            .contains("lhstore init"));
        }
    }

    @Test
    void aNodeThatHasRunWaitsForItsNameWithoutADeadline() throws IOException {
        Files.writeString(hosts(), "");
        Files.createFile(Files.createDirectory(folder.resolve("data")).resolve("lhstore.lock"));
        try (LoneNode node = named(0)) {
            node.builder.redirectOutput(log().toFile());
            node.start();
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(log()).content().contains("until it is known"));
            Files.writeString(hosts(), "127.0.0.1 db1.test\n");
            awaitListening();
        }
    }

    private LoneNode named(int cacheSeconds) {
        return new LoneNode(
                folder, "db1.test", "-Djdk.net.hosts.file=" + hosts(), "-Dsun.net.inetaddr.ttl=" + cacheSeconds);
    }

    private void startAndAwaitListening(LoneNode node) throws IOException {
        node.builder.redirectOutput(log().toFile());
        node.start();
        awaitListening();
    }

    private void awaitListening() {
        await().atMost(PATIENCE).untilAsserted(() -> assertThat(log()).content().contains(NodeServer.LISTENING));
    }

    private Path hosts() {
        return folder.resolve("hosts");
    }

    private Path log() {
        return folder.resolve("log");
    }
}
