package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
    private static final int PATIENCE_MILLIS = 60_000;

    private final ClientLoop loop = ClientLoop.assign();
    private final Connections connections = new Connections(loop, null, event -> {}, () -> true);

    @Test
    void whatIsSentAsideHasAConnectionOfItsOwnWhichClosesWithTheFirst() throws IOException {
        try (ServerSocket node = new ServerSocket(0, 2, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            node.setSoTimeout(PATIENCE_MILLIS);
            String address = "127.0.0.1:" + node.getLocalPort();
            loop.atEndOfTurn(() -> connections.send(address, frame("data")));
            try (Socket first = node.accept()) {
                loop.atEndOfTurn(() -> connections.sendAside(address, frame("renewal")));
                try (Socket second = node.accept()) {
                    awaitText(first, "data");
                    awaitText(second, "renewal");
                    loop.atEndOfTurn(() -> connections.close(address));
                    assertThat(first.getInputStream().read()).isEqualTo(-1);
                    assertThat(second.getInputStream().read()).isEqualTo(-1);
                }
            }
        }
    }

    @Test
    void theBacklogIsWhatTheOtherMachineHasNotTaken() throws IOException {
        try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            node.setSoTimeout(PATIENCE_MILLIS);
            node.setReceiveBufferSize(16 << 10);
            String address = "127.0.0.1:" + node.getLocalPort();
            loop.atEndOfTurn(() -> connections.send(address, frame("first" + "-".repeat(300_000) + "last")));
            try (Socket socket = node.accept()) {
                awaitText(socket, "first");
                assertThat(backlogBytes(address)).isBetween(200_000L, 300_100L);
                socket.getInputStream().skipNBytes(300_000);
                awaitText(socket, "last");
                long deadline = System.nanoTime() + PATIENCE_MILLIS * 1_000_000L;
                while (backlogBytes(address) > 0) {
                    assertThat(System.nanoTime()).isLessThan(deadline);
                }
                loop.atEndOfTurn(() -> connections.close(address));
            }
        }
    }

    private long backlogBytes(String address) {
        CompletableFuture<Long> bytes = new CompletableFuture<>();
        loop.atEndOfTurn(() -> bytes.complete(connections.backlogBytes(address)));
        return bytes.orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join();
    }

    private static Frame frame(String key) {
        return Frame.newBuilder()
                .addRequests(Request.newBuilder().setKey(ByteString.copyFrom(key, StandardCharsets.UTF_8)))
                .build();
    }

    private static void awaitText(Socket socket, String text) throws IOException {
        socket.setSoTimeout(PATIENCE_MILLIS);
        StringBuilder read = new StringBuilder();
        while (!read.toString().endsWith(text)) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            read.append((char) next);
        }
    }
}
