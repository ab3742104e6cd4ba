package io.lhstore.core.io;

import io.lhstore.protocol.wire.Activity;

/** What only the process around a node knows of its work. No promise depends on any of it. */
public interface ProcessView {
    /** The TCP segments that the machine has sent, and those of them that it had to send again. */
    record Segments(long sent, long resent) {}

    ProcessView NONE = new ProcessView() {
        @Override
        public Segments segments() {
            return new Segments(0, 0);
        }

        @Override
        public Activity.Load load() {
            return Activity.Load.getDefaultInstance();
        }

        @Override
        public String caller(long connection) {
            return "connection " + connection;
        }
    };

    Activity.Load load();

    /** Since the last call. */
    Segments segments();

    /** The address of the client on this connection. */
    String caller(long connection);
}
