package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.link.LinkAgent;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Link agents on real sockets, with TLS, in front of a node of two loops. */
class LinkTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static LocalCluster cluster;

    @AutoClose
    private final FreePorts ports = FreePorts.claim(1);

    private final Address address = new Address("127.0.0.1", ports.first());

    @BeforeAll
    static void up(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .loops(2)
                        .buckets(8)
                        .tls()
                        .memory(2L << 30)
                        .jvmOptions(node -> List.of("-XX:TieredStopAtLevel=1", "-Xmx512m")));
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    private LinkAgent agent(String role) {
        return LinkAgent.start(address, Tls.load(cluster.tlsFolder(role).orElseThrow()));
    }

    private Store worker(String role) {
        return cluster.builder()
                .tls(cluster.tlsFolder(role).orElseThrow())
                .link(address.toString())
                .timeout(PATIENCE)
                .connect();
    }

    private static long figure(LinkAgent agent, String name) {
        return agent.metrics().getOrDefault(name, -1).longValue();
    }

    private static void awaitUse(LinkAgent agent, Store worker) {
        await().atMost(PATIENCE).until(() -> {
            long before = figure(agent, "frames_total");
            var _ = worker.transact(tx -> tx.get(Key.of("nothing", "")));
            return figure(agent, "frames_total") > before;
        });
    }

    @Test
    void workersLoseNoCommitWhileTheirAgentComesAndGoes() {
        Key key = Key.of("count", "");
        AtomicBoolean done = new AtomicBoolean();
        AtomicLong commits = new AtomicLong();
        Runnable count = () -> {
            try (Store store = worker("client")) {
                while (!done.get()) {
                    store.transact(tx -> {
                        BigInteger old = tx.get(key).map(BigInteger::new).orElse(BigInteger.ZERO);
                        tx.put(key, old.add(BigInteger.ONE).toByteArray());
                        return true;
                    });
                    commits.incrementAndGet();
                }
            }
        };
        List<CompletableFuture<Void>> workers = Stream.generate(
                        () -> CompletableFuture.runAsync(count, Thread::startVirtualThread))
                .limit(4)
                .toList();
        try {
            for (int life = 0; life < 2; life++) {
                long before = commits.get();
                await().atMost(PATIENCE).until(() -> commits.get() > before + 20);
                try (LinkAgent agent = agent("client")) {
                    await().atMost(PATIENCE)
                            .until(() ->
                                    figure(agent, "workers") == 4 && figure(agent, "timestamp_batches_total") > 50);
                }
            }
        } finally {
            done.set(true);
        }
        workers.forEach(CompletableFuture::join);
        try (Store store = worker("client")) {
            assertThat(new BigInteger(store.<byte[]>transact(tx -> tx.get(key).orElseThrow())))
                    .isEqualTo(commits.get());
        }
    }

    @Test
    void aWorkerHasTheRightsOfItsOwnCertificate() {
        try (LinkAgent agent = agent("admin");
                Store client = worker("client");
                Store admin = worker("admin")) {
            awaitUse(agent, client);
            awaitUse(agent, admin);
            assertThatThrownBy(() -> client.admin().undrain(1))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("admin certificate");
            admin.admin().undrain(1);
        }
        try (LinkAgent agent = agent("client");
                Store admin = worker("admin")) {
            admin.admin().undrain(1);
            assertThat(figure(agent, "frames_total")).isZero();
        }
    }

    @Test
    void aWorkerThatKnowsTheAgentByAnotherNameUsesItsPort() {
        try (LinkAgent agent = agent("admin");
                Store worker =
                        cluster.builder().link("localhost:" + address.port()).connect()) {
            awaitUse(agent, worker);
            assertThat(worker.admin().status().nodes()).allMatch(node -> node.linkAgents() > 0);
        }
    }

    @Test
    void anAgentDropsAWorkerWhoseAuthorityHasLeftItsFolder(@TempDir Path folder) throws IOException {
        Certificates.create(folder, List.of(), Duration.ofDays(365));
        Path file = folder.resolve("client").resolve(Tls.AUTHORITY_FILE);
        String next = Files.readString(file);
        copyIdentity(cluster.tlsFolder("client").orElseThrow(), file.getParent());
        try (LinkAgent agent = LinkAgent.start(address, Tls.load(file.getParent()));
                Store worker = worker("client")) {
            awaitUse(agent, worker);
            Files.writeString(file, next);
            await().atMost(PATIENCE).until(() -> figure(agent, "workers") == 0);
        }
    }

    @Test
    void aWorkerShowsItsAgentItsNewCertificateOnceTheOldIsRevoked(@TempDir Path folder) throws IOException {
        Path certs = cluster.tlsFolder("admin").orElseThrow().getParent();
        Rights rights = new Rights("renewed", List.of(ByteString.EMPTY), List.of());
        Path issued = Certificates.createClient(certs, rights, Duration.ofDays(365));
        copyIdentity(issued, folder);
        try (LinkAgent agent = agent("client");
                Store worker = cluster.builder()
                        .tls(folder)
                        .link(address.toString())
                        .timeout(PATIENCE)
                        .connect();
                Store admin = worker("admin")) {
            awaitUse(agent, worker);
            Path old = Files.move(issued, certs.resolve("old"));
            copyIdentity(Certificates.createClient(certs, rights, Duration.ofDays(365)), folder);
            admin.admin().revoke(Certificates.serialNumber(old));

            // Only a worker that the node accepts joins a batch.
            long before = figure(agent, "timestamp_batches_total");
            await().atMost(PATIENCE).until(() -> {
                worker.snapshot().close();
                return figure(agent, "timestamp_batches_total") > before + 5;
            });
        }
    }

    private static void copyIdentity(Path from, Path to) throws IOException {
        for (String name : List.of(Tls.AUTHORITY_FILE, Tls.CERTIFICATE_FILE, Tls.KEY_FILE)) {
            Files.write(to.resolve(name), Files.readAllBytes(from.resolve(name)));
        }
    }

    @Test
    void longValuesComeThroughTheAgentAndGoRoundIt() {
        Key key = Key.of("long", "");
        byte[] value = new byte[5 << 20];
        new Random(1).nextBytes(value);
        try (LinkAgent agent = agent("client");
                Store writer = worker("client");
                Store reader = worker("client")) {
            awaitUse(agent, writer);
            writer.transact(tx -> {
                tx.put(key, value);
                return true;
            });
            awaitUse(agent, reader);
            assertThat(reader.<byte[]>transact(tx -> tx.get(key).orElseThrow())).isEqualTo(value);
            assertThat(figure(agent, "detours_total")).isZero();
        }
    }
}
