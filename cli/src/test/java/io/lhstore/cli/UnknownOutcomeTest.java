package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.LocalCluster;
import io.lhstore.transport.Address;
import io.lhstore.transport.FrameDecoder;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node behind a proxy that passes a commit on, and from then on loses all that the node says. */
class UnknownOutcomeTest {
    @TempDir
    Path folder;

    private volatile boolean losingAnswers;

    @Test
    void aCommitWithoutAnAnswerIsExitCode4AndItsHandleSettlesIt() throws IOException {
        try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))) {
            Thread.startVirtualThread(() -> serve(proxy, cluster));
            cluster.up(LocalCluster.Options.forTests()
                    .nodes(1)
                    .replicas(1)
                    .advertise(_ -> "127.0.0.1:" + proxy.getLocalPort()));
            Cli cli = new Cli(folder, cluster.addresses());

            Cli.Result put = cli.run("put", "doubtful", "1", "--timeout", "15s");
            put.fails(4, "unknown", "lhstore outcome");

            losingAnswers = false;
            String handle = put.err().replaceFirst("(?s).*\\(handle (\\S+)\\).*", "$1");
            assertThat(cli.run("outcome", handle).ok()).startsWith("committed");
            assertThat(cli.run("get", "doubtful").ok()).isEqualTo("1\n");
        }
    }

    private void serve(ServerSocket proxy, LocalCluster cluster) {
        while (!proxy.isClosed()) {
            try {
                Socket client = proxy.accept();
                Address listening = Address.parse(cluster.listenAddress(1));
                Socket node = new Socket(listening.host(), listening.port());
                EmbeddedChannel requests = new EmbeddedChannel(new FrameDecoder());
                Thread.startVirtualThread(() -> copy(client, node, bytes -> watch(requests, bytes)));
                Thread.startVirtualThread(() -> copy(node, client, _ -> !losingAnswers));
            } catch (IOException closed) {
                // Either the test is over, or the client tries again.
            }
        }
    }

    private boolean watch(EmbeddedChannel requests, byte[] bytes) {
        requests.writeInbound(Unpooled.copiedBuffer(bytes));
        for (Frame frame; (frame = requests.readInbound()) != null; ) {
            if (frame.getRequestsList().stream().anyMatch(Request::hasCommit)) {
                losingAnswers = true;
            }
        }
        return true;
    }

    private static void copy(Socket from, Socket to, Predicate<byte[]> passes) {
        byte[] buffer = new byte[1 << 16];
        try (from;
                to) {
            for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
                if (passes.test(Arrays.copyOf(buffer, count))) {
                    to.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException closed) {
            // Closing both ends passes that on.
        }
    }
}
