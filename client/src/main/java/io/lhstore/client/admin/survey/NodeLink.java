package io.lhstore.client.admin.survey;

import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** How it reaches the cluster: through a store, or through the simulator. */
public interface NodeLink {
    ClusterView look(Request.Inspect what);

    /** To that node, or without an address to the leader that the request is for. */
    Response ask(@Nullable String address, Request request);

    void pause(long millis);

    /** Unix time by the caller's own clock. */
    long wallMillis();
}
