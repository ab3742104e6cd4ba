package io.lhstore.client.engine.calls;

import io.lhstore.protocol.wire.Frame;

/** The engine's way out. No method may call back into the engine. */
public interface Transport {
    /** For an engine on a node, which has no connections of its own. */
    Transport NONE = new Transport() {
        @Override
        public void send(String address, Frame frame) {
            throw new IllegalStateException("a node's engine sent a frame to " + address);
        }

        @Override
        public void close(String address) {}
    };

    /** Connects first if need be. A failure is reported later, to {@link io.lhstore.client.engine.Engine#disconnected}. */
    void send(String address, Frame frame);

    /** As {@link #send}, but the frame does not queue behind what that has sent. A failure is not reported. */
    default void sendAside(String address, Frame frame) {
        send(address, frame);
    }

    /** How much of what {@link #send} was given has still to reach the other machine, or 0 if that is not known. */
    default long backlogBytes(String address) {
        return 0;
    }

    /** Whether a connection to it should wait for its turn, so that another node had better pass requests on. */
    default boolean defers(String address) {
        return false;
    }

    /** The wanted node does not answer there. If it is a name, the next frame goes where that leads by then. */
    default void passOver(String address) {}

    /** The connection is no longer wanted. */
    void close(String address);

    /** Whether the clients of this machine share their packets to a node. */
    default boolean isShared() {
        return false;
    }

    /** The engine has closed, and sends nothing more. */
    default void hangUp() {}

    /** Takes the thread's leave to start one transaction. After a refusal, the engine is flushed when it may ask again. */
    default boolean mayStart() {
        return true;
    }
}
