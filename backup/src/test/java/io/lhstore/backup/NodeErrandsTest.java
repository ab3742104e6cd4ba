package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.protocol.wire.ClusterJob;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class NodeErrandsTest {
    private static final int PATIENCE_MILLIS = 60_000;

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final List<Throwable> uncaught = new CopyOnWriteArrayList<>();

    @Test
    void closingEndsACarrierAndItsClient() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            silent.setSoTimeout(PATIENCE_MILLIS);
            String address = "127.0.0.1:" + silent.getLocalPort();
            NodeErrands errands = new NodeErrands(
                    address, () -> Store.builder().addresses(address).timeout(Duration.ofMinutes(10)), this::newThread);
            errands.carry(ClusterJob.getDefaultInstance());
            try (Socket client = silent.accept()) {
                errands.close();

                for (Thread thread : threads) {
                    assertThat(thread.join(Duration.ofMillis(PATIENCE_MILLIS))).isTrue();
                }
                client.setSoTimeout(PATIENCE_MILLIS);
                var _ = client.getInputStream().readAllBytes();
                assertThat(uncaught).isEmpty();
            }
        }
    }

    private Thread newThread(Runnable task) {
        Thread thread = Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, e) -> uncaught.add(e))
                .unstarted(task);
        threads.add(thread);
        return thread;
    }
}
