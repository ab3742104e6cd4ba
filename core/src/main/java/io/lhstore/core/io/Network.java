package io.lhstore.core.io;

import io.lhstore.protocol.wire.Frame;

/** Sends without blocking. A frame may be lost, as when a peer's queue is full, and may be late or arrive twice. */
public interface Network {
    /** To the node that advertises this address, over a connection that is opened when needed. */
    void send(String address, Frame frame);

    /** To the client whose frames arrived under this connection number. */
    void reply(long connection, Frame frame);

    /** False once that client's connection has closed. */
    default boolean isOpen(long connection) {
        return true;
    }

    /** The bytes that wait to be sent to this node. */
    long queuedFor(String address);

    /** The bytes that wait to be sent to this client. */
    long queuedFor(long connection);

    /** How many more bytes of answers may wait to be sent, in all. The network itself never drops a client's. */
    long room();

    /** Until the next call, long requests to the coordinator may take this much heap. The others are refused unparsed. */
    default void admitCommits(long bytes) {}
}
