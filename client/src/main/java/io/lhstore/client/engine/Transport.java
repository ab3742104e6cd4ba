package io.lhstore.client.engine;

import io.lhstore.protocol.wire.Frame;

/** The engine's way out. Neither method may call back into the engine. */
public interface Transport {
    /** Connects first if need be. A failure is reported later, to {@link Engine#disconnected}. */
    void send(String address, Frame frame);

    /** The connection is no longer wanted. */
    void close(String address);
}
