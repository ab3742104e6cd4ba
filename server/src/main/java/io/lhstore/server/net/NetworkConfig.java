package io.lhstore.server.net;

import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import org.jspecify.annotations.Nullable;

/** {@code bufferBytes} is for all connections: half for unfinished frames, half for frames waiting to be sent */
public record NetworkConfig(
        Address listen, Address advertise, @Nullable Tls tls, int maxConnections, long bufferBytes) {}
