package io.lhstore.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A run of loopback ports for one local cluster. A port also looks free while its node starts or is down, so the ports
 * come in blocks, and listening on a block's lowest port keeps other clusters out of it, in any process.
 */
public record FreePorts(ServerSocket claim) implements AutoCloseable {
    /** Below the ports of outgoing connections, which could take a stopped node's. Some systems start those at 16,384. */
    private static final int LOWEST = 10_000;

    private static final int BLOCKS = 199;
    private static final int BLOCK_PORTS = 32;
    private static final int PORTS_FOR_ADDED_NODES = 20;

    public static FreePorts claim(int nodes) {
        return claim(nodes, ThreadLocalRandom.current().nextInt(BLOCKS));
    }

    static FreePorts claim(int nodes, int start) {
        for (int block = start; block < start + BLOCKS; block++) {
            Optional<FreePorts> ports = listen(LOWEST + block % BLOCKS * BLOCK_PORTS);
            if (ports.isPresent()
                    && !Files.exists(ports.get().link())
                    && ports.get().hasRoomFor(nodes + PORTS_FOR_ADDED_NODES)) {
                return ports.get();
            }
            ports.ifPresent(FreePorts::close);
        }
        throw new IllegalStateException("found no run of free ports for " + nodes + " nodes");
    }

    public int first() {
        return claim.getLocalPort() + 1;
    }

    /** Keeps this user's other clusters out for as long as the file exists, also when no process is left to listen. */
    void keepWhileExists(Path file) {
        try {
            Files.deleteIfExists(link());
            Files.createSymbolicLink(link(), file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path link() {
        return Path.of(
                System.getProperty("java.io.tmpdir"),
                "lhstore-" + System.getProperty("user.name") + "-ports-" + first());
    }

    @Override
    public void close() {
        try {
            claim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasRoomFor(int count) {
        return IntStream.range(first(), first() + count).allMatch(port -> {
            Optional<FreePorts> probe = listen(port);
            probe.ifPresent(FreePorts::close);
            return probe.isPresent();
        });
    }

    private static Optional<FreePorts> listen(int port) {
        try {
            return Optional.of(new FreePorts(new ServerSocket(port, 1, InetAddress.getLoopbackAddress())));
        } catch (IOException inUse) {
            return Optional.empty();
        }
    }
}
