package io.lhstore.core.io;

import io.lhstore.protocol.wire.Activity;

/** What only the process around a node knows of its work. It is shown to operators, and decides nothing. */
public interface ProcessView {
    ProcessView NONE = new ProcessView() {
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

    /** The address of the client on this connection. */
    String caller(long connection);
}
