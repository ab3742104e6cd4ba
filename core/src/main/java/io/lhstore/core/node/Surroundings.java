package io.lhstore.core.node;

import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.Response;
import java.util.List;

/** What the process around a node answers for. It is asked on the node's thread, and must not block. */
public interface Surroundings {
    /** Those of a simulated node. */
    Surroundings NONE = new Surroundings() {};

    /** Starts the errand unless it has been started, and says how far it is. */
    default Response.Builder run(Errand errand) {
        return Response.newBuilder().setCode(Response.Code.UNSUPPORTED);
    }

    /** What will stop the node or its clients unless somebody acts. */
    default List<String> warnings() {
        return List.of();
    }
}
