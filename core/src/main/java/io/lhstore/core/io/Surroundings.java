package io.lhstore.core.io;

import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.List;
import java.util.function.Consumer;

/**
 * What only the process around a node knows, or can do for it. It is asked on the node's thread, and must not block.
 * The defaults are those of a simulated node.
 */
public interface Surroundings {
    /** The TCP segments that were sent, and those of them that had to be sent again. */
    record Segments(long sent, long resent) {}

    Surroundings NONE = new Surroundings() {};

    /** Starts the errand unless it has been started, and says how far it is. */
    default Response.Builder run(Errand errand) {
        return Response.newBuilder().setCode(Response.Code.UNSUPPORTED);
    }

    /** This node is to carry the job on. It is told so several times a second, for as long as that holds. */
    default void carry(ClusterJob job) {}

    /**
     * Sends a standby's request to its source, as a client would. One answer comes later, on the node's thread: RETRY if
     * the source gave none in time, and otherwise with its {@code generation}.
     */
    default void askSource(StandbyPlan.Source source, Request request, Consumer<Response> answer) {}

    /** What will stop the node or its clients unless somebody acts. */
    default List<String> warnings() {
        return List.of();
    }

    default Activity.Load load() {
        return Activity.Load.getDefaultInstance();
    }

    /** For how long the node's thread has been at work since it started, or has had work and no processor. */
    default long busyMicros() {
        return 0;
    }

    /** For how long the node's thread has had a processor. */
    default long runningMicros() {
        return busyMicros();
    }

    /** How long a client's frame now waits for another thread, before the node's own can have it. */
    default long socketQueueMillis() {
        return 0;
    }

    default int linkAgents() {
        return 0;
    }

    /** How many clients are connected. */
    default int clients() {
        return 0;
    }

    /** Since the last call. */
    default Segments segments() {
        return new Segments(0, 0);
    }

    /** The address of the client on this connection. */
    default String caller(long connection) {
        return "connection " + connection;
    }

    /** Whether its address has just been reserved for a new cluster, so that no other can expect a member there. */
    default boolean hasNewAddress() {
        return false;
    }
}
