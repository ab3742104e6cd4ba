package io.lhstore.client.engine;

import io.lhstore.protocol.wire.Frame;

/** The engine's way out. No method may call back into the engine. */
public interface Transport {
    /** Connects first if need be. A failure is reported later, to {@link Engine#disconnected}. */
    void send(String address, Frame frame);

    /** The connection is no longer wanted. */
    void close(String address);

    /** Takes the thread's leave to start one transaction. After a refusal, the engine is flushed when it may ask again. */
    default boolean mayStart() {
        return true;
    }
}
