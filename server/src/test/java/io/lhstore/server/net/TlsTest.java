package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.Certificates;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import io.lhstore.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class TlsTest {
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Frame DRAIN = Frame.newBuilder()
            .addRequests(Request.newBuilder()
                    .setId(1)
                    .setAdmin(AdminRequest.newBuilder().setDrain(1)))
            .build();

    private final EventLoopGroup loops = Transport.newLoops(1, "test");

    @TempDir
    Path folder;

    private Path ours;
    private Endpoint node;

    @BeforeEach
    void start() throws IOException {
        ours = folder.resolve("ours");
        Certificates.create(ours, List.of(), YEAR);
        node = new Endpoint(Tls.load(ours.resolve("node")));
    }

    @AfterEach
    void stop() {
        node.close();
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void eachRoleIsServed() throws Exception {
        for (String role : List.of("node", "admin", "client")) {
            assertThat(ask(node.address, ours.resolve(role), Caller.ping(1))
                            .join()
                            .getResponsesCount())
                    .isOne();
        }
        try (Endpoint peer = new Endpoint(Tls.load(ours.resolve("node")))) {
            Frame raft = Frame.newBuilder()
                    .addRaft(RaftMessage.newBuilder().setTerm(1))
                    .build();
            node.send(peer.address, raft);
            assertThat(peer.received.take()).isEqualTo(raft);
        }
    }

    @Test
    void plainTextIsRefusedAndToldWhy() {
        assertThatThrownBy(ask(node.address, null, Caller.ping(1))::join).hasMessageContaining("uses TLS");
        assertRefusedOne();
    }

    @Test
    void noCertificateIsRefused() throws Exception {
        KeyStore authority = KeyStore.getInstance("PKCS12");
        authority.load(null, null);
        try (var pem = Files.newInputStream(ours.resolve("client/ca.crt"))) {
            authority.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(authority);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        try (Caller caller = new Caller(context.getSocketFactory().createSocket("127.0.0.1", node.address.port()))) {
            assertThatThrownBy(() -> caller.greet().send(Caller.ping(1)).receive())
                    .isInstanceOf(IOException.class);
        }
        assertRefusedOne();
    }

    @Test
    void anotherClustersCertificateIsRefused() throws Exception {
        Path theirs = folder.resolve("theirs");
        Certificates.create(theirs, List.of(), YEAR);
        assertThatThrownBy(ask(node.address, theirs.resolve("node"), Caller.ping(1))::join)
                .as("by a caller that does not know our authority")
                .hasMessageContaining("PKIX");
        Files.copy(ours.resolve("node/ca.crt"), theirs.resolve("node/ca.crt"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(ask(node.address, theirs.resolve("node"), Caller.ping(1))::join)
                .as("by our node")
                .hasMessageContaining("certificate");
        assertThat(node.received).isEmpty();
    }

    @Test
    void anExpiredCertificateIsRefusedAndARenewedOneIsServed() throws Exception {
        Files.move(ours.resolve("client"), folder.resolve("first"));
        Certificates.create(ours, List.of(), Duration.ofHours(-1));
        assertThatThrownBy(ask(node.address, ours.resolve("client"), Caller.ping(1))::join)
                .hasMessageContaining("certificate");
        assertRefusedOne();

        Files.move(ours.resolve("client"), folder.resolve("second"));
        assertThat(Certificates.create(ours, List.of(), YEAR)).containsExactly(ours.resolve("client"));
        assertThat(ask(node.address, ours.resolve("client"), Caller.ping(1))
                        .join()
                        .getResponsesCount())
                .isOne();
    }

    @Test
    void filesThatAreRenewedInPlaceServeNewConnections() throws Exception {
        Path client = ours.resolve("client");
        Tls open = Tls.load(client);
        X509Certificate first = open.certificate();
        Files.move(client, folder.resolve("first"));
        assertThat(open.certificate()).as("while the folder is away").isEqualTo(first);

        Files.move(ours.resolve("node"), folder.resolve("node"));
        Certificates.create(ours, List.of(), YEAR.multipliedBy(2));
        Files.move(client.resolve(Tls.KEY_FILE), folder.resolve("new.key"));
        Files.copy(folder.resolve("first").resolve(Tls.KEY_FILE), client.resolve(Tls.KEY_FILE));
        assertThat(open.certificate()).as("until the key has come too").isEqualTo(first);
        Files.move(folder.resolve("new.key"), client.resolve(Tls.KEY_FILE), StandardCopyOption.REPLACE_EXISTING);
        assertThat(open.certificate().getNotAfter()).isAfter(first.getNotAfter());
        assertThat(ask(node.address, client, Caller.ping(1)).join().getResponsesCount())
                .isOne();

        Files.move(ours.resolve("node"), folder.resolve("second"));
        Certificates.create(ours, List.of(), Duration.ofHours(-1));
        assertThatThrownBy(ask(node.address, client, Caller.ping(1))::join)
                .as("the running node shows what its folder holds now")
                .hasMessageContaining("validity check failed");
    }

    @Test
    void connectionsEndWhenTheirAuthorityLeavesTheFolder() throws Exception {
        Path next = folder.resolve("next");
        Certificates.create(next, List.of(), YEAR);
        String authority = Files.readString(next.resolve("node/ca.crt"));
        String both = Files.readString(ours.resolve("node/ca.crt")) + authority;
        Files.writeString(ours.resolve("node/ca.crt"), both);
        Files.writeString(next.resolve("client/ca.crt"), both);
        ask(node.address, ours.resolve("client"), Caller.ping(1)).join();
        var stays = ask(node.address, next.resolve("client"), Caller.ping(Endpoint.IGNORED));
        await().forever().until(() -> node.received.size() == 2);
        var ends = ask(node.address, ours.resolve("client"), Caller.ping(Endpoint.IGNORED));
        await().forever().until(() -> node.received.size() == 3);

        Files.writeString(ours.resolve("node/ca.crt"), authority);

        assertThatThrownBy(ends::get).hasMessageContaining("closed");
        assertThat(stays).isNotDone();
    }

    @Test
    void aFileOfTwoAuthoritiesThatIsHalfCopiedIsNotTaken() throws Exception {
        Path client = ours.resolve("client");
        Path file = client.resolve(Tls.AUTHORITY_FILE);
        String one = Files.readString(file);
        for (int copied = 1; copied < one.strip().length(); copied++) {
            Files.writeString(file, one + one.substring(0, copied));
            assertThatThrownBy(() -> Tls.load(client)).as("%d bytes", copied).hasMessageContaining("unusable");
        }
        Files.writeString(file, "# old\n" + one + "# new\n" + one.replace("\n", "\r\n") + "# end");
        assertThat(ask(node.address, client, Caller.ping(1)).join().getResponsesCount())
                .isOne();
    }

    @Test
    void textAfterAWholeCertificateIsNoCut() throws Exception {
        Path client = ours.resolve("client");
        Path file = client.resolve(Tls.AUTHORITY_FILE);
        String one = Files.readString(file).strip();
        for (String after : List.of("\n---\n", " # ours\n", "\r\n-----\r\n")) {
            Files.writeString(file, one + after);
            assertThat(ask(node.address, client, Caller.ping(1)).join().getResponsesCount())
                    .isOne();
        }
        Files.writeString(file, one + "\n\uFEFF" + one.substring(0, 100));
        assertThatThrownBy(() -> Tls.load(client)).hasMessageContaining("cut off");
    }

    @Test
    void aRenewalTakesKeysInOpenSslsOwnForm() throws Exception {
        Tls open = Tls.load(ours.resolve("node"));
        X509Certificate first = open.certificate();
        Files.move(ours.resolve("node"), folder.resolve("first"));
        rewriteAsSec1(ours.resolve("authority/ca.key"), Tls.AUTHORITY_FILE);
        Certificates.create(ours, List.of(), YEAR.multipliedBy(2));
        rewriteAsSec1(ours.resolve("node").resolve(Tls.KEY_FILE), Tls.CERTIFICATE_FILE);

        assertThat(open.certificate().getNotAfter()).isAfter(first.getNotAfter());
        assertThat(ask(node.address, ours.resolve("client"), Caller.ping(1))
                        .join()
                        .getResponsesCount())
                .isOne();
    }

    private static void rewriteAsSec1(Path file, String certificate) throws Exception {
        var holder = (X509CertificateHolder)
                new PEMParser(new StringReader(Files.readString(file.resolveSibling(certificate)))).readObject();
        var info = (PrivateKeyInfo) new PEMParser(new StringReader(Files.readString(file))).readObject();
        var key = new ECPrivateKey(
                256,
                ECPrivateKey.getInstance(info.parsePrivateKey()).getKey(),
                holder.getSubjectPublicKeyInfo().getPublicKeyData(),
                info.getPrivateKeyAlgorithm().getParameters());
        try (var out = new PemWriter(Files.newBufferedWriter(file))) {
            out.writeObject(new PemObject("EC PRIVATE KEY", key.getEncoded()));
        }
    }

    static Stream<Frame.Builder> onlyForNodes() {
        return Stream.of(
                Frame.newBuilder().addRaft(RaftMessage.getDefaultInstance()),
                Frame.newBuilder().addPeer(PeerMessage.getDefaultInstance()),
                Frame.newBuilder().addResponses(Response.getDefaultInstance()),
                Frame.newBuilder().setCaller("127.0.0.1:1"),
                Caller.ping(1).toBuilder().setFrom(1),
                Caller.ping(1).toBuilder().setBuckets(1),
                Caller.ping(1).toBuilder().setTableVersion(1),
                Frame.newBuilder().addRequests(Request.newBuilder().setId(1).setForwards(1)));
    }

    @ParameterizedTest
    @MethodSource("onlyForNodes")
    void theWrongRoleIsRefused(Frame.Builder frame) {
        for (String role : List.of("client", "admin")) {
            assertThatThrownBy(ask(node.address, ours.resolve(role), frame.build())::join)
                    .hasMessageContaining("closed");
        }
        assertThat(node.metric("connections_refused_total")).isEqualTo(2);
        assertThat(node.received).isEmpty();
    }

    @Test
    void adminRequestsNeedTheAdminCertificate() {
        Frame refusal = ask(node.address, ours.resolve("client"), DRAIN).join();
        assertThat(refusal.getResponses(0).getCode()).isEqualTo(Response.Code.FORBIDDEN);
        assertThat(node.received).allMatch(frame -> frame.getRequestsCount() == 0);
        Frame answer = ask(node.address, ours.resolve("admin"), DRAIN).join();
        assertThat(answer.getResponses(0).getCode()).isEqualTo(Response.Code.OK);
    }

    @Test
    void aClientCannotPoseAsANode() throws Exception {
        try (Endpoint impostor = new Endpoint(Tls.load(ours.resolve("client")))) {
            assertThatThrownBy(ask(impostor.address, ours.resolve("admin"), Caller.ping(1))::join)
                    .hasMessageContaining("server authentication");
            node.send(impostor.address, Caller.ping(1));
            assertRefusedOne();
            assertThat(impostor.received).isEmpty();
        }
    }

    @Test
    void keysArePrivateAndNeverReplaced() throws Exception {
        for (String key : List.of("authority/ca.key", "node/tls.key", "client/browser.p12")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(ours.resolve(key))))
                    .isEqualTo("rw-------");
        }
        assertThatThrownBy(() -> Certificates.create(ours, List.of(), YEAR)).hasMessageContaining("already");
        Files.move(ours.resolve("authority"), folder.resolve("safe"));
        Files.move(ours.resolve("admin"), folder.resolve("old"));
        assertThatThrownBy(() -> Certificates.create(ours, List.of(), YEAR)).hasMessageContaining("back");
    }

    @Test
    void aFileThatIsNoCertificateIsNamed() {
        assertThatThrownBy(() -> Certificates.serialNumber(ours.resolve("client/browser.p12")))
                .hasMessageContaining("browser.p12 is not");
    }

    private void assertRefusedOne() {
        await().until(() -> node.metric("connections_refused_total") > 0);
        assertThat(node.received).isEmpty();
    }

    private CompletableFuture<Frame> ask(Address address, Path identity, Frame frame) {
        CompletableFuture<Frame> answer = new CompletableFuture<>();
        var reader = new SimpleChannelInboundHandler<Frame>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Frame received) {
                answer.complete(received);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                answer.completeExceptionally(cause);
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                answer.completeExceptionally(new IOException("closed"));
            }
        };
        Channel channel = Transport.connect(loops, address, identity == null ? null : Tls.load(identity), reader)
                .syncUninterruptibly()
                .channel();
        channel.writeAndFlush(frame).awaitUninterruptibly();
        return answer;
    }
}
