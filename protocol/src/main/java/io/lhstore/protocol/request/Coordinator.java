package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client's state machine, as the node that runs it for thin clients sees it. It stands here so that neither of them
 * depends on the other. All calls are on the node's thread.
 */
public interface Coordinator {
    /** It takes no more work while it holds this many keys or bytes. */
    record Room(long keys, long bytes) {}

    interface Factory {
        /** The {@code node} takes its requests, as it would any client's. */
        Coordinator open(long seed, Room room, Consumer<Request> node);
    }

    static ByteString keyOf(KeyName name) {
        return name.getEncoded().isEmpty()
                ? Keys.encode(name.getRow().toByteArray(), name.getColumn().toByteArray())
                : name.getEncoded();
    }

    void tick(long nowMillis);

    /** The memory that the requests in its hands take. */
    long heldBytes();

    /** Whether it would take another commit. */
    boolean hasRoom();

    /** Answers a valid request once, without its id.  */
    void serve(Request request, Consumer<Response.Builder> answer);

    /** Takes a step of one of the node's own sweeps. */
    void sweep(SweepStep step);

    /** Takes the node's answers, and passes it the requests that have gathered. */
    void exchange(List<Response> answers);
}
