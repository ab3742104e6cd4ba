package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;

/**
 * Tells restarted replicas among too few voters which configurations are over. The node may have got
 * its table from an old disk or from former members, so it goes only by one that a quorum of the control group has
 * confirmed since it started. Once is enough: a later change of members is seen by this replica, or by a majority
 * without it.
 */
final class ConfirmedTable {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Context context;
    private long version = UNKNOWN;
    private boolean needed;
    private boolean asking;

    ConfirmedTable(Context context) {
        this.context = context;
    }

    /** Whether the node's table is no older than its start. */
    boolean isConfirmed() {
        needed = true;
        return context.layout.version() >= version;
    }

    /** A bucket that the table lacks has not moved yet. */
    long oldestConfiguration(Replica replica) {
        if (!isConfirmed()) {
            return UNKNOWN;
        }
        Placement placement = context.layout.placement(replica.group());
        return placement == null ? 0 : placement.getConfigIndex();
    }

    void tick() {
        if (needed && version == UNKNOWN && !asking) {
            asking = true;
            Request request = Request.newBuilder()
                    .setFetchTable(Request.FetchTable.newBuilder()
                            .setSince(context.layout.version())
                            .setPage(0)
                            .setConfirmed(true))
                    .build();
            context.questions.add(new PeerContext.Question(request, answer -> {
                asking = false;
                if (answer.getCode() == Response.Code.OK) {
                    version = answer.getTable().getVersion();
                }
            }));
        }
    }
}
