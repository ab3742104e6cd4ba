package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.netty.channel.EventLoop;

/** Where a loop sends one client's or peer's frames: a connection, or a worker's route through a link agent. */
interface Outlet {
    /** From any thread. Returns false if the frame is dropped, and else it must be given to {@link #sendCounted}. */
    boolean count(Frame frame);

    /** The socket may have moved on while the frame was on its way to this thread. */
    void sendCounted(Frame frame);

    default void write(Frame frame) {
        if (count(frame)) {
            sendCounted(frame);
        }
    }

    Holder holder();

    EventLoop eventLoop();

    long queuedBytes();

    String remoteAddress();
}
