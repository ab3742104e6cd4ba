package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Address;
import io.lhstore.transport.Identity;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NetworkTest {
    private static final Frame NOTE = Frame.newBuilder().setFrom(7).build();
    private static final Frame MEGABYTE = Frame.newBuilder()
            .addRequests(Request.newBuilder().setId(1).setKey(ByteString.copyFrom(new byte[1 << 20])))
            .build();

    @Test
    void twoNodesShareOneConnection() throws Exception {
        try (Endpoint a = new Endpoint(null);
                Endpoint b = new Endpoint(
                        new Address("localhost", Endpoint.freeAddress().port()), null, 100)) {
            a.send(b.address, NOTE);
            assertThat(b.received.take()).isEqualTo(NOTE);
            b.send(a.address, NOTE);
            assertThat(a.received.take()).isEqualTo(NOTE);
            assertThat(a.metric("connections")).isOne();
        }
    }

    @Test
    void aNodeThatHasHungUpCanBeReachedByNobodyAndCallsNobody() throws Exception {
        try (Endpoint leaving = new Endpoint(null);
                Endpoint peer = new Endpoint(null);
                Caller client = new Caller(leaving.address).greet()) {
            leaving.useSocketThreads(1);
            client.send(Caller.ping(1)).receive();
            leaving.send(peer.address, NOTE);
            peer.received.take();

            leaving.hangUp();
            leaving.send(peer.address, NOTE);

            assertThat(client.isCutOff()).isTrue();
            assertThatIOException().isThrownBy(() -> new Caller(leaving.address));
            await().until(() -> peer.metric("connections") == 0);
            assertThat(peer.received).isEmpty();
        }
    }

    @Test
    void aPeerIsReachedAgainAfterItRestarts() throws Exception {
        Address address = Endpoint.freeAddress();
        try (Endpoint a = new Endpoint(null)) {
            for (int boot = 0; boot < 3; boot++) {
                a.send(address, NOTE);
                try (Endpoint b = new Endpoint(address, null, 10)) {
                    await().until(() -> {
                        a.send(address, NOTE);
                        return NOTE.equals(b.received.poll());
                    });
                }
            }
        }
    }

    @Test
    void aSilentConnectionIsReplacedAndAQuietOneIsKept() throws Exception {
        try (Endpoint a = new Endpoint(null);
                Endpoint quiet = new Endpoint(null);
                ServerSocket silent = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            a.send(quiet.address, NOTE);
            String address = "127.0.0.1:" + silent.getLocalPort();
            a.send(address, NOTE);
            try (Caller first = new Caller(silent.accept())) {
                assertThat(first.isCutOff()).isTrue();
            }
            a.send(address, NOTE);
            try (Caller second = new Caller(silent.accept())) {
                assertThat(second.receive().getCaller()).isEqualTo(a.address.toString());
                assertThat(second.receive()).isEqualTo(Identity.QUESTION);
                assertThat(second.receive()).isEqualTo(NOTE);
            }
            assertThat(quiet.metric("connections")).isOne();
            assertThat(quiet.received).containsExactly(NOTE);
        }
    }

    @Test
    void aPeerThatReadsNothingTakesBoundedMemoryAndDelaysNobody() throws Exception {
        try (Endpoint a = new Endpoint(null);
                Endpoint b = new Endpoint(null);
                ServerSocket paused = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            for (int i = 0; i < 200; i++) {
                a.send("127.0.0.1:" + paused.getLocalPort(), MEGABYTE);
                assertThat(a.metric("network_queued_bytes")).isLessThan(Endpoint.BUFFER_BYTES / 2);
            }
            assertThat(a.metric("frames_dropped_total")).isGreaterThan(100);
            a.send(b.address, NOTE);
            assertThat(b.received.take()).isEqualTo(NOTE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aClientThatReadsLateIsHeldBackAndLosesNothing(int socketThreads) throws Exception {
        try (Endpoint node = new Endpoint(null);
                Caller client = new Caller(node.address).greet()) {
            node.useSocketThreads(socketThreads);
            CompletableFuture<Void> sending = new CompletableFuture<>();
            Thread.ofVirtual().start(() -> {
                try {
                    for (int i = 0; i < 100; i++) {
                        client.send(MEGABYTE);
                    }
                    sending.complete(null);
                } catch (Exception e) {
                    sending.completeExceptionally(e);
                }
            });
            await().until(() -> node.metric("network_queued_bytes") > 1 << 20);
            assertThat(sending).isNotDone();
            for (int i = 0; i < 100; i++) {
                assertThat(client.receive().getResponses(0).getValue().size()).isEqualTo(1 << 20);
            }
            sending.get(10, TimeUnit.SECONDS);
            assertThat(node.metric("frames_dropped_total")).isZero();
        }
    }

    @Test
    void aClientKeepsItsOrderAndAllItsAnswersWhileItsSocketChangesThreads() throws Exception {
        try (Endpoint node = new Endpoint(null);
                Caller client = new Caller(node.address).greet()) {
            Random random = new Random(1);
            List<Long> asked = new ArrayList<>();
            List<Long> answered = new ArrayList<>();
            for (int round = 0; round < 500; round++) {
                node.useSocketThreads(random.nextInt(4));
                for (int i = random.nextInt(5); i >= 0; i--) {
                    asked.add(asked.size() + 1L);
                    client.send(Caller.ping(asked.getLast()));
                }
                while (answered.size() < asked.size()) {
                    answered.add(client.receive().getResponses(0).getId());
                }
            }
            assertThat(node.received.stream().map(frame -> frame.getRequests(0).getId()))
                    .isEqualTo(asked);
            assertThat(answered.stream().sorted()).isEqualTo(asked);
            await().until(() -> node.metric("network_queued_bytes") == 0);
        }
    }

    @Test
    void anAnswerThatNeverComesDoesNotHoldUpTheOthers() throws Exception {
        try (Endpoint node = new Endpoint(null);
                Caller client = new Caller(node.address).greet()) {
            node.useSocketThreads(1);
            for (int id = 1; id <= 10; id++) {
                client.send(Caller.ping(Endpoint.IGNORED)).send(Caller.ping(id));
                assertThat(client.receive().getResponses(0).getId()).isEqualTo(id);
            }
        }
    }

    @Test
    void unfinishedFramesTakeBoundedMemory() throws Exception {
        byte[] half = Arrays.copyOf(Caller.framed(MEGABYTE.toByteArray()), 1 << 19);
        List<Caller> callers = new ArrayList<>();
        try (Endpoint node = new Endpoint(null)) {
            for (int i = 0; i < 60; i++) {
                Caller caller = new Caller(node.address).greet();
                callers.add(caller);
                try {
                    caller.send(half);
                } catch (SocketException e) {
                    assertThat(node.metric("connections_refused_total")).isPositive();
                }
                assertThat(node.metric("network_unfinished_bytes")).isLessThanOrEqualTo(Endpoint.BUFFER_BYTES / 2);
            }
            assertAnswers(node);
            for (Caller caller : callers) {
                caller.close();
            }
            await().until(() -> node.metric("network_unfinished_bytes") == 0);
        }
    }

    @Test
    void aFrameThatFindsNoRoomIsRefusedWithAnAnswer() throws Exception {
        byte[] whole = Caller.framed(MEGABYTE.toByteArray());
        List<Caller> callers = new ArrayList<>();
        List<Response> answers = new ArrayList<>();
        try (Endpoint node = new Endpoint(null)) {
            for (int i = 0; i < 60; i++) {
                callers.add(new Caller(node.address).greet());
                callers.getLast().send(Arrays.copyOf(whole, whole.length / 2));
                assertAnswers(node);
            }
            for (Caller caller : callers) {
                try (caller) {
                    caller.send(Arrays.copyOfRange(whole, whole.length / 2, whole.length));
                    answers.addAll(caller.receive().getResponsesList());
                    assertThat(caller.send(Caller.ping(2))
                                    .receive()
                                    .getResponses(0)
                                    .getId())
                            .isEqualTo(2);
                }
            }
            assertThat(answers).map(Response::getId).hasSameSizeAs(callers).containsOnly(1L);
            assertThat(answers)
                    .filteredOn(answer -> answer.getCode() == Response.Code.OVERLOADED)
                    .isNotEmpty()
                    .hasSize(callers.size() - Collections.frequency(node.received, MEGABYTE));
        }
    }

    @Test
    void clientsOverTheLimitAreToldSoAndPeersStillGetIn() throws Exception {
        try (Endpoint node = new Endpoint(Endpoint.freeAddress(), null, 1);
                Endpoint peer = new Endpoint(null)) {
            try (Caller first = new Caller(node.address).greet();
                    Caller second = new Caller(node.address).greet()) {
                first.send(Caller.ping(1)).receive();
                assertThat(second.send(Caller.ping(2)).receive().getResponses(0).getDetail())
                        .contains("limit of 1 clients");
                assertThat(second.isCutOff()).isTrue();
                peer.send(node.address, NOTE);
                await().until(() -> node.received.contains(NOTE));
                assertThat(first.send(Caller.ping(3)).receive().getResponsesCount())
                        .isOne();
            }
            await().atMost(Duration.ofSeconds(10)).ignoreExceptions().untilAsserted(() -> assertAnswers(node));
        }
    }

    @Test
    void connectionsThatSayNothingMakeWayForNewOnes() throws Exception {
        List<Caller> silent = new ArrayList<>();
        try (Endpoint node = new Endpoint(Endpoint.freeAddress(), null, 1)) {
            for (int i = 0; i < Seats.FEWEST_STRANGERS + 2; i++) {
                silent.add(new Caller(node.address));
            }
            assertThat(silent.getFirst().isCutOff()).isTrue();
            assertAnswers(node);
        } finally {
            for (Caller caller : silent) {
                caller.close();
            }
        }
    }

    @Test
    void badBytesCostTheirConnectionOnly() throws Exception {
        byte[] wrongChecksum = Caller.framed(NOTE.toByteArray());
        wrongChecksum[5] ^= 1;
        List<byte[]> bad = List.of(
                wrongChecksum,
                Caller.framed(new byte[] {(byte) 0xff, (byte) 0xff}),
                ByteBuffer.allocate(8).putInt(-1).array());
        try (Endpoint node = new Endpoint(null)) {
            for (byte[] bytes : bad) {
                try (Caller caller = new Caller(node.address).greet().send(bytes)) {
                    assertThat(caller.isCutOff()).isTrue();
                }
            }
            assertThat(node.received).isEmpty();
            node.send("not an address", NOTE);
            assertAnswers(node);
        }
    }

    @Test
    void anotherVersionIsToldOurs() throws Exception {
        try (Endpoint node = new Endpoint(null);
                Caller caller = new Caller(node.address).send(new byte[] {'L', 'H', 'S', 'T', 0, 0, 0, 2})) {
            assertThat(caller.receive()).isEqualTo(Frame.getDefaultInstance());
            assertThat(caller.isCutOff()).isTrue();
        }
    }

    private static void assertAnswers(Endpoint node) throws Exception {
        try (Caller caller = new Caller(node.address).greet().send(Caller.ping(9))) {
            assertThat(caller.receive().getResponses(0).getId()).isEqualTo(9);
        }
    }
}
