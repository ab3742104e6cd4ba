package io.lhstore.core.io;

import io.lhstore.protocol.wire.Frame;

/** Sends without blocking. A frame may be lost, as when a queue is full, and may be late or arrive twice. */
public interface Network {
    /** To the node that advertises this address, over a connection that is opened when needed. */
    void send(String address, Frame frame);

    /** To the client whose frames arrived under this connection number. */
    void reply(long connection, Frame frame);
}
