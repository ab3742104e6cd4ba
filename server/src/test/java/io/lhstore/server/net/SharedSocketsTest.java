package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network of a process with three loops. */
@Timeout(120)
class SharedSocketsTest {
    private static Endpoint process() throws IOException {
        return new Endpoint(Endpoint.freeAddress(), null, 100, 3);
    }

    private static Frame note(int loop) {
        return Frame.newBuilder().setFrom(7).setToLoop(loop).build();
    }

    private static Frame ping(long id, int loop) {
        return Caller.ping(id).toBuilder().setToLoop(loop).build();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void allLoopsOfTwoProcessesShareOneConnection(int socketThreads) throws Exception {
        try (Endpoint a = process();
                Endpoint b = process()) {
            a.useSocketThreads(socketThreads);
            b.useSocketThreads(socketThreads);
            for (int i = 0; i < 90; i++) {
                Endpoint from = i % 2 == 0 ? a : b;
                Endpoint to = i % 2 == 0 ? b : a;
                int loop = i / 3 % 3;
                from.on(i % 3, own -> own.send(to.address + (loop == 0 ? "" : "/" + loop), note(loop)))
                        .sync();
                assertThat(to.receivers.take()).isEqualTo(loop);
            }
            assertThat(a.metric("connections")).isOne();

            b.hangUp();
            await().until(() -> a.lost.size() >= 3);
            assertThat(a.lost).containsOnly(b.address.toString());
        }
    }

    @Test
    void aFrameForASiblingIsNeitherCopiedNorSent() throws Exception {
        try (Endpoint node = process()) {
            Frame note = note(2);
            node.send(node.address + "/2", note);

            assertThat(node.received.take()).isSameAs(note);
            assertThat(node.receivers).containsExactly(2);
            assertThat(node.metric("connections")).isZero();
        }
    }

    @Test
    void clientsThatNameNoLoopAreSpreadOverTheMembers() throws Exception {
        try (Endpoint node = process()) {
            node.on(1, own -> own.setCluster(0)).sync();
            Set<Integer> answered = new HashSet<>();
            for (int i = 0; i < 6; i++) {
                try (Caller client = new Caller(node.address).greet()) {
                    answered.add(client.send(Caller.ping(1)).receive().getFromLoop());
                }
            }
            assertThat(answered).containsOnly(0, 2);
        }
    }

    @Test
    void aFrameForNoLoopIsDropped() throws Exception {
        try (Endpoint node = process();
                Caller client = new Caller(node.address).greet()) {
            client.send(ping(1, 3)).send(ping(2, -1)).send(ping(3, 2));

            assertThat(client.receive().getResponses(0).getId()).isEqualTo(3);
            assertThat(node.metric("frames_dropped_total")).isEqualTo(2);
        }
    }

    @Test
    void aStuckLoopTakesBoundedMemoryAndHoldsUpNoOther() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        Frame megabyte = Frame.newBuilder()
                .setToLoop(1)
                .addRequests(
                        Request.newBuilder().setId(Endpoint.IGNORED).setKey(ByteString.copyFrom(new byte[1 << 20])))
                .build();
        try (Endpoint node = process();
                Caller client = new Caller(node.address).greet()) {
            var _ = node.on(1, own -> release.join());
            try {
                for (int i = 0; i < 40; i++) {
                    client.send(megabyte);
                }
                assertThat(client.send(ping(1, 2)).receive().getFromLoop()).isEqualTo(2);
                assertThat(node.metric("frames_dropped_total")).isGreaterThan(30);
            } finally {
                release.complete(null);
            }
            node.on(1, own -> {}).sync();
            assertThat(client.send(ping(2, 1)).receive().getFromLoop()).isOne();
        }
    }
}
