package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Response;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that reach another node than the wanted one. Nodes advertise numbers here, so "localhost" is nobody's own. */
@Timeout(60)
class WrongNodeTest {
    private static final Frame VOTE = Frame.newBuilder()
            .setFrom(1)
            .addRaft(RaftMessage.getDefaultInstance())
            .build();
    private static final Frame JOIN = Frame.newBuilder()
            .addPeer(PeerMessage.newBuilder().setJoin(Member.getDefaultInstance()))
            .build();

    @Test
    void anotherNodeActsOnNothingAndKeepsItsOwnConnection() throws Exception {
        try (Endpoint caller = new Endpoint(null);
                Endpoint other = new Endpoint(null)) {
            caller.send(other.address, VOTE);
            assertThat(other.received.take()).isEqualTo(VOTE);

            caller.send(alias(other), VOTE);

            assertThat(caller.lost.take()).isEqualTo(alias(other));
            assertThat(caller.metric("connections_misled_total")).isOne();
            assertThat(other.received).isEmpty();
            assertThat(other.lost).isEmpty();
        }
    }

    @Test
    void aNodeThatHasCalledItselfHangsUp() throws Exception {
        try (Endpoint node = new Endpoint(null)) {
            node.send(alias(node), VOTE);

            assertThat(node.lost.take()).isEqualTo(alias(node));
            assertThat(node.received).isEmpty();
        }
    }

    @Test
    void anAddressThatStandsForAnyNodeServesForJoining() throws Exception {
        try (Endpoint joiner = new Endpoint(null);
                Endpoint seed = new Endpoint(null)) {
            joiner.send(
                    alias(seed), JOIN.toBuilder().mergeFrom(VOTE).clearFrom().build());

            assertThat(seed.received.take()).isEqualTo(JOIN);
            assertThat(joiner.lost.take()).isEqualTo(alias(seed));
            assertThat(joiner.metric("connections_misled_total")).isZero();
        }
    }

    @Test
    void itAlsoServesANodeThatLooksForANewerTable() throws Exception {
        Frame report = Frame.newBuilder()
                .addPeer(PeerMessage.newBuilder().setReport(Report.newBuilder().setPassOn(true)))
                .build();
        try (Endpoint stray = new Endpoint(null);
                Endpoint seed = new Endpoint(null)) {
            stray.send(alias(seed), report);

            assertThat(stray.lost.take()).isEqualTo(alias(seed));
            assertThat(stray.metric("connections_misled_total")).isZero();
            assertThat(seed.received.take()).isEqualTo(report);
        }
    }

    @Test
    void aNodeInNoClusterIsKeptOnlyUntilItEntersAnother() throws Exception {
        try (Endpoint caller = new Endpoint(null);
                Endpoint namesake = new Endpoint(null)) {
            namesake.enter(0);
            caller.send(namesake.address, VOTE);
            assertThat(namesake.received.take()).isEqualTo(VOTE);

            namesake.enter(Endpoint.CLUSTER + 1);
            assertThat(caller.lost.take()).isEqualTo(namesake.address.toString());
            await().until(() -> {
                caller.send(namesake.address, VOTE);
                return caller.metric("connections_misled_total") > 1;
            });
            assertThat(namesake.received).isEmpty();
        }
    }

    /** As one of 0.6.0 would, it takes no notice of whom the caller wants. */
    @Test
    void theCallerHangsUpByItself() throws Exception {
        try (Endpoint caller = new Endpoint(null);
                ServerSocket port = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            caller.send("127.0.0.1:" + port.getLocalPort(), VOTE);
            try (Caller old = new Caller(port.accept()).greet()) {
                old.receive();
                Response.Builder answer =
                        Response.newBuilder().setId(old.receive().getRequests(0).getId());
                answer.getInfoBuilder().getMemberBuilder().setAddress("db3:7400");
                old.send(Frame.newBuilder().addResponses(answer).build());

                caller.lost.take();
                assertThat(caller.metric("connections_misled_total")).isOne();
            }
        }
    }

    private static String alias(Endpoint node) {
        return "localhost:" + node.address.port();
    }
}
