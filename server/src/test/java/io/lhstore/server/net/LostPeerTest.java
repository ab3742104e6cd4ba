package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A process that has ended is benched sooner than a silent one, so the two must not be confused. */
@Timeout(60)
class LostPeerTest {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();

    @Test
    void aClosedPortRefuses() throws Exception {
        assertThat(isRefusedBy(Endpoint.freeAddress().toString())).isTrue();
    }

    /** A listener whose queue is full answers no more calls. */
    @Test
    void aCallThatTimesOutIsNoRefusal() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 1, HOST);
                Socket _ = new Socket(HOST, silent.getLocalPort());
                Socket _ = new Socket(HOST, silent.getLocalPort())) {
            assertThat(isRefusedBy("127.0.0.1:" + silent.getLocalPort())).isFalse();
        }
    }

    private static boolean isRefusedBy(String address) throws IOException, InterruptedException {
        try (Endpoint caller = new Endpoint(null)) {
            caller.send(address, Frame.newBuilder().setFrom(1).build());
            return caller.refusals.take();
        }
    }
}
