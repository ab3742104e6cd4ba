package io.lhstore.lab.peers;

import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Target;
import io.lhstore.client.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** lhstore, started as a user would start it, by {@code cluster up}. Its nodes inherit the pinning. */
final class Lhstore implements Deployment {
    private final Testbed host;
    private final Path launcher;
    private final int nodes;
    private final int clientCount;
    private final List<String> options;
    private @Nullable Clients clients;

    /** {@code options} are more arguments for {@code cluster up}. */
    Lhstore(Testbed host, Path launcher, int nodes, int clientCount, List<String> options) {
        this.host = host;
        this.launcher = launcher;
        this.nodes = nodes;
        this.clientCount = clientCount;
        this.options = options;
    }

    @Override
    public Target start() {
        List<Object> up = new ArrayList<>(
                List.of(launcher, "cluster", "up", "--dir", folder(), "--nodes", nodes, "--port", host.port(0)));
        up.addAll(options);
        host.run(up);
        String addresses = read("addresses");
        clients = Clients.connect(clientCount, () -> Store.connect(addresses));
        return clients;
    }

    @Override
    public List<Long> pids() {
        return IntStream.rangeClosed(1, nodes)
                .mapToObj(node -> Long.valueOf(read("node-" + node + "/pid")))
                .toList();
    }

    @Override
    public void close() {
        if (clients != null) {
            clients.close();
        }
        if (Files.exists(folder().resolve("addresses"))) {
            host.run(List.of(launcher, "cluster", "down", "--dir", folder()));
        }
    }

    private Path folder() {
        return host.folder().resolve("cluster");
    }

    private String read(String file) {
        try {
            return Files.readString(folder().resolve(file)).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
