package io.lhstore.server;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One small node on a free port, whose process a test sets up for itself. */
final class LoneNode implements AutoCloseable {
    final ProcessBuilder builder;
    private final FreePorts ports = FreePorts.claim(1);
    private final List<Process> started = new ArrayList<>();

    LoneNode(Path folder, String host, String... jvmOptions) {
        builder = NodeJvm.process(
                new MemoryBudget(MemoryBudget.MINIMUM),
                List.of(jvmOptions),
                List.of("--data=" + folder.resolve("data"), "--listen=" + host + ":" + port(), "--memory=512MiB"));
    }

    int port() {
        return ports.first();
    }

    String address() {
        return "127.0.0.1:" + port();
    }

    Process start() throws IOException {
        started.add(builder.start());
        return started.getLast();
    }

    void awaitHealthPage() {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> !Probe.page(address(), "/health").body().isEmpty());
    }

    @Override
    public void close() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }
}
