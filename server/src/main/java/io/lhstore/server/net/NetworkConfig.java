package io.lhstore.server.net;

import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a node listens.
 *
 * @param socket what {@code listen} was looked up as
 * @param bufferBytes for all connections: half for unfinished frames, half for frames waiting to be sent
 * @param spacesWrites false for a node without buckets, whose few frames each stand for many transactions
 */
public record NetworkConfig(
        Address listen,
        InetSocketAddress socket,
        Address advertise,
        @Nullable Tls tls,
        int maxConnections,
        long bufferBytes,
        boolean spacesWrites) {}
