package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.output.NodeOutput;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nobody reads what these processes print. */
@Timeout(180)
class UnreadOutputTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String FILL_PIPE = "dd if=/dev/zero of=/dev/stdout oflag=nonblock 2>/dev/null";

    @TempDir
    Path folder;

    @Test
    void aNodeStartsServesAndStops() throws Exception {
        try (LoneNode node = new LoneNode(folder, "127.0.0.1")) {
            Process process = startAfter(FILL_PIPE, node);
            node.awaitHealthPage();
            // The JVM prints its threads while all of them stand still.
            assertThat(new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
            try (Store store =
                    Store.builder().addresses(node.address()).timeout(PATIENCE).connect()) {
                store.admin().init(1, 1, 1 << 20, Duration.ofMinutes(1));
                store.transact(tx -> {
                    tx.put(Key.of("row"), new byte[] {7});
                    return null;
                });
            }
            assertThat(Probe.page(node.address(), "/metrics").body()).contains("lhstore_output_lines_dropped_total 0");

            process.toHandle().destroy();
            assertEnds(process, 143);
        }
    }

    @Test
    void aNodeThatRefusesToStartEnds() throws Exception {
        try (LoneNode node = new LoneNode(folder, "127.0.0.1")) {
            node.builder.command().add("--role=boss");
            assertEnds(startAfter(FILL_PIPE, node), 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullHeapEndsTheProcess(boolean logsToSocket) throws Exception {
        try (LoneNode node = new LoneNode(folder, "127.0.0.1");
                ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Collections.replaceAll(node.builder.command(), NodeCommand.class.getName(), Spendthrift.class.getName());
            String redirect = "exec &>/dev/tcp/127.0.0.1/" + deaf.getLocalPort();
            assertEnds(startAfter(logsToSocket ? redirect : "true", node), 3);
        }
    }

    static final class Spendthrift {
        private Spendthrift() {}

        public static void main(String[] arguments) throws IOException {
            NodeOutput.takeOver();
            FileChannel raw = new FileOutputStream(FileDescriptor.out).getChannel();
            while (raw.write(ByteBuffer.allocate(4096)) > 0) {
                System.out.println("there is still room");
            }
            System.out.println(new long[1 << 30].length);
        }
    }

    private static Process startAfter(String script, LoneNode node) throws IOException {
        node.builder.command().addAll(0, List.of("bash", "-c", script + "; exec \"$@\"", "bash"));
        return node.start();
    }

    private static void assertEnds(Process process, int code) throws InterruptedException {
        assertThat(process.waitFor(PATIENCE)).as("the process ended").isTrue();
        assertThat(process.exitValue()).isEqualTo(code);
    }
}
