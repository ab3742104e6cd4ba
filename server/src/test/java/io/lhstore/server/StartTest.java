package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.OperatingSystemMXBean;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.server.link.LinkAgent;
import io.lhstore.transport.Address;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** What a node refuses to start with, and the launcher. */
@Timeout(180)
class StartTest {
    private static final Key KEY = Key.of("kept");
    private static final int NEVER_AGAIN = 2;
    private static final int TRY_AGAIN = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private static NodeConfig config(String arguments) {
        return CommandLine.populateCommand(new NodeCommand(), ("--data unused " + arguments).split(" "))
                .config();
    }

    @ParameterizedTest
    @CsvSource({
        "--listen 0.0.0.0:7400 --advertise a:1,  without TLS",
        "--listen [::]:7400 --advertise a:1,     without TLS",
        "--listen 0.0.0.0:7400 --insecure,       --advertise",
        "--listen 7400,                          HOST:PORT",
        "--join a:99999,                         65535",
        "--memory 100MiB,                        at least 512MiB",
        "--role boss,                            unknown role",
        "--set speed=11,                         unknown setting",
        "--set tick-millis=-1,                   -1",
        "--tls nowhere,                          ca.crt"
    })
    void badOptionsAreNamed(String arguments, String message) {
        assertThatThrownBy(() -> config(arguments)).hasMessageContaining(message);
    }

    @Test
    void aNodeTakesNoMoreMemoryThanItsMachineOrContainerHas() {
        long machine =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        assertThat(config("--memory " + 2 * machine).memory().bytes()).isEqualTo(machine);
    }

    @Test
    void beyondLoopbackNeedsTheNodeCertificateOrInsecure() throws IOException {
        String open = "--listen 0.0.0.0:7400 --advertise a:1 ";
        Certificates.create(folder, List.of(), Duration.ofDays(1));
        assertThat(config(open + "--insecure").network().tls()).isNull();
        assertThat(config(open + "--tls " + folder.resolve("node")).network().tls())
                .isNotNull();
        assertThatThrownBy(() -> config(open + "--tls " + folder.resolve("admin")))
                .hasMessageContaining("node's certificate");
        Files.move(folder.resolve("node"), folder.resolve("old"));
        Certificates.create(folder, List.of(), Duration.ofHours(-1));
        assertThatThrownBy(() -> config(open + "--tls " + folder.resolve("node")))
                .hasMessageContaining("expired");
    }

    @Test
    void aWrongFolderOrPortEndsTheNodeAndLosesNothing() throws Exception {
        try (LocalCluster ours = LocalCluster.at(folder.resolve("ours"));
                LocalCluster theirs = LocalCluster.at(folder.resolve("theirs"))) {
            ours.up(LocalCluster.Options.forTests().nodes(3));
            theirs.up(LocalCluster.Options.forTests().nodes(1).replicas(1));
            put(theirs);
            theirs.down();
            String free = theirs.address(1);

            assertEnds(TRY_AGAIN, "in use by another", ours.data(1), free);
            assertEnds(TRY_AGAIN, "cannot listen", folder.resolve("new"), ours.address(1));
            assertRefused("cluster", theirs.data(1), free, "--join", ours.addresses());
            ours.kill(3);
            assertRefused("not that of the node at " + ours.address(3), theirs.data(1), ours.address(3));
            Path format = theirs.data(1).resolve("current/FORMAT");
            String original = Files.readString(format);
            Files.writeString(format, "lhstore data format 99\n");
            assertRefused("format 99", theirs.data(1), free);
            assertThatThrownBy(() -> theirs.start(1)).hasMessageContaining("format 99");
            Files.writeString(format, original);

            assertKept(theirs.up(LocalCluster.Options.forTests()));
        }
    }

    @Test
    void whatMayPassLetsTheNodeBeStartedAgain() throws Exception {
        try (FreePorts ports = FreePorts.claim(1)) {
            String address = "127.0.0.1:" + ports.first();
            Path data = Files.createDirectory(folder.resolve("data"));
            // A link to itself gives an error of input and output, whoever runs the test.
            Files.createSymbolicLink(data.resolve("lhstore.lock"), data.resolve("lhstore.lock"));
            assertEnds(TRY_AGAIN, "lhstore.lock", data, address);

            Path certs = Files.createDirectory(folder.resolve("certs"));
            String own = certs.resolve("node").toString();
            assertEnds(TRY_AGAIN, "ca.crt", data, address, "--tls", own);
            Certificates.create(certs, List.of(), Duration.ofHours(-1));
            assertEnds(TRY_AGAIN, "expired", data, address, "--tls", own);

            assertRefused("not an lhstore data folder", certs, address);
        }
    }

    @Test
    void aClusterGrowsShrinksAndRestartsFromItsFolder() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.at(folder).up(LocalCluster.Options.forTests().nodes(3))) {
            put(cluster);
            assertThat(cluster.add()).isEqualTo(4);
            assertThat(folder.resolve("addresses")).hasContent(cluster.addresses());
            assertThat(folder.resolve("node-4/pid"))
                    .hasContent(Long.toString(cluster.running(4).orElseThrow().pid()));
            try (Store store = cluster.builder().connect()) {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> store.admin().status().nodes().size() == 4);
                cluster.kill(1);
                await().atMost(Duration.ofMinutes(1))
                        .ignoreException(RefusedException.class)
                        .untilAsserted(() -> store.admin().remove(1));
                store.admin().awaitHealthy();
            }
            LocalCluster.at(folder).down();
            assertThat(cluster.running(2)).isEmpty();

            // The id of a stopped node may pass to any other program.
            Files.writeString(
                    folder.resolve("node-2/pid"),
                    Long.toString(ProcessHandle.current().pid()));
            assertThat(cluster.running(2)).isEmpty();
            assertKept(cluster.up(LocalCluster.Options.forTests()));
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.running(1).isEmpty());
            assertThat(cluster.log(1)).content().contains("removed");
        }
    }

    @Test
    void aNameThatIsUnknownAtBootIsLookedUpAgain() throws Exception {
        Path hosts = Files.createFile(folder.resolve("hosts"));
        Path log = folder.resolve("log");
        try (FreePorts ports = FreePorts.claim(1)) {
            ProcessBuilder builder = node(folder.resolve("data"), "late.example:" + ports.first());
            Path uncached = Files.writeString(folder.resolve("security"), "networkaddress.cache.negative.ttl=0");
            builder.command()
                    .addAll(1, List.of("-Djdk.net.hosts.file=" + hosts, "-Djava.security.properties=" + uncached));
            Process node = builder.redirectOutput(log.toFile()).start();
            try {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> Files.readString(log).contains("is unknown"));
                Files.writeString(hosts, "127.0.0.1 late.example\n");
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> Files.readString(log).contains(NodeServer.LISTENING));
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    /** To root, /proc looks writable and takes no library, as does a folder that is full or mounted noexec. */
    @ParameterizedTest
    @CsvSource({"file/tmp", "/proc"})
    void withNoTemporaryFolderANodeStartsAndTellsSystemd(String temporary) throws Exception {
        Files.createFile(folder.resolve("file"));
        whenReady(
                address -> node(folder.resolve("data"), address),
                temporary,
                address -> assertThat(Probe.page(address, "/health").body()).contains("not in a cluster yet"));
    }

    @Test
    void soDoesALinkAgent() throws Exception {
        whenReady(
                address -> new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Agent.class.getName(),
                        address),
                "/proc",
                address -> new Socket(
                                InetAddress.getLoopbackAddress(),
                                Address.parse(address).port())
                        .close());
    }

    static final class Agent {
        private Agent() {}

        public static void main(String[] address) {
            LinkAgent.start(Address.parse(address[0]), null).stopped().join();
        }
    }

    private void whenReady(Function<String, ProcessBuilder> program, String temporary, ThrowingConsumer<String> check)
            throws Exception {
        String socket = folder.resolve("notify").toString();
        CompletableFuture<String> told = new CompletableFuture<>();
        EventLoopGroup loops = Transport.newLoops(1, "systemd");
        new Bootstrap()
                .group(loops)
                .channel(EpollDomainDatagramChannel.class)
                .handler(new SimpleChannelInboundHandler<DomainDatagramPacket>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, DomainDatagramPacket packet) {
                        told.complete(packet.content().toString(UTF_8));
                    }
                })
                .bind(new DomainSocketAddress(socket))
                .sync();
        try (FreePorts ports = FreePorts.claim(1)) {
            String address = "127.0.0.1:" + ports.first();
            ProcessBuilder builder = program.apply(address);
            builder.command().add(1, "-Djava.io.tmpdir=" + folder.resolve(temporary));
            builder.environment().put("NOTIFY_SOCKET", socket);
            Process node =
                    builder.redirectOutput(folder.resolve("log").toFile()).start();
            try {
                await().atMost(Duration.ofMinutes(1)).until(() -> told.isDone() || !node.isAlive());
                assertThat(told).as(Files.readString(folder.resolve("log"))).isCompletedWithValue("READY=1\n");
                check.accept(address);
            } finally {
                node.destroyForcibly().waitFor();
            }
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void initIsNotAdvisedWhereAClusterExpectsAMember() throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(2).replicas(1))) {
            cluster.kill(2);
            Process empty = node(folder.resolve("empty"), cluster.address(2))
                    .redirectOutput(folder.resolve("log").toFile())
                    .start();
            try (Store store = Store.connect(cluster.address(2))) {
                await().atMost(Duration.ofMinutes(1))
                        .untilAsserted(() -> assertThatThrownBy(store.admin()::status)
                                .hasMessageContaining("of a running cluster expects a member")
                                .hasMessageNotContaining("lhstore init"));
            } finally {
                empty.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void administrationWaitsForNodesAsLongAsItsTimeoutSays() {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store patient =
                        cluster.builder().timeout(Duration.ofSeconds(25)).connect();
                Store hasty = cluster.builder().timeout(Duration.ofSeconds(4)).connect()) {
            cluster.kill(1);
            var configuration =
                    CompletableFuture.supplyAsync(() -> patient.admin().configuration(), Thread::startVirtualThread);
            long began = System.nanoTime();

            assertThatThrownBy(() -> hasty.admin().status()).hasMessageContaining(cluster.address(1));
            assertThat(Duration.ofNanos(System.nanoTime() - began))
                    .isBetween(Duration.ofMillis(3500), Duration.ofSeconds(10));
            cluster.start(1);
            assertThat(configuration.join().replicas()).isOne();
        }
    }

    private static void put(LocalCluster cluster) {
        try (Store store = cluster.builder().connect()) {
            store.transact(tx -> {
                tx.put(KEY, new byte[] {7});
                return null;
            });
        }
    }

    private static void assertKept(LocalCluster cluster) {
        try (Store store = cluster.builder().connect()) {
            Optional<byte[]> value = store.transact(tx -> tx.get(KEY));
            assertThat(value).contains(new byte[] {7});
        }
    }

    private static ProcessBuilder node(Path data, String listen, String... more) {
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(NodeJvm.options(new MemoryBudget(MemoryBudget.MINIMUM), List.of()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeCommand.class.getName()));
        command.addAll(List.of("--data", data.toString(), "--listen", listen, "--memory", "512MiB"));
        command.addAll(List.of(more));
        return new ProcessBuilder(command).redirectErrorStream(true);
    }

    private static void assertRefused(String cause, Path data, String listen, String... more) throws Exception {
        assertEnds(NEVER_AGAIN, cause, data, listen, more);
    }

    private static void assertEnds(int code, String cause, Path data, String listen, String... more) throws Exception {
        Process node = node(data, listen, more).start();
        try {
            assertThat(node.waitFor(Duration.ofMinutes(1))).as("the node ended").isTrue();
            List<String> output = new String(node.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .toList();
            assertThat(output.getLast()).startsWith("lhstore: ").contains(cause);
            assertThat(node.exitValue()).isEqualTo(code);
        } finally {
            node.destroyForcibly();
        }
    }
}
