package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The waits of administration end, whatever a full heap has left undone. */
@NullMarked
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullHeapWaitsTest {
    /** Its work fails, and leaves not a byte of the heap. */
    static final class Application {
        static final int WAS_TOLD = 7;

        private static @Nullable Object hoard;

        private Application() {}

        public static void main(String[] arguments) {
            // The first round loads the classes.
            for (Runnable work : new Runnable[] {Application::fail, Application::fillHeap}) {
                try {
                    Threads.runAll(1, work);
                    return;
                } catch (OutOfMemoryError expected) {
                    hoard = null;
                }
            }
            System.exit(WAS_TOLD);
        }

        private static void fail() {
            Threads.pause(100);
            throw new OutOfMemoryError();
        }

        private static void fillHeap() {
            while (true) {
                hoard = new AtomicReference<>(hoard);
            }
        }
    }

    @Test
    void workEndsThoughThereIsNoMemoryToReportItsFailure() throws Exception {
        Process application = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(application.waitFor()).isEqualTo(Application.WAS_TOLD);
        } finally {
            application.destroyForcibly();
        }
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is joined below.
    void aQuestionThatTheEngineNeverEndsFails() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + silent.getLocalPort();
            Lanes lanes = new Lanes(Address.parseList(address), null, null, new Options(1, true, false, true, 8));
            try {
                Driver driver = lanes.first();
                CompletableFuture<Response> answer = driver.awaitInTime(engine -> {
                    // The question begins in this very step, so the engine would keep it for an hour.
                    engine.timers.advance(engine.timers.now() + 3_600_000);
                    return CompletableFuture.completedFuture(new Cluster(driver)
                            .ask(address, Request.newBuilder().setInspect(Cluster.BRIEF)));
                });

                assertThatThrownBy(() -> Driver.join(answer))
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("outlived its deadline");
            } finally {
                lanes.close();
            }
        }
    }
}
