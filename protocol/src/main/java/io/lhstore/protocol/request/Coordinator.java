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
    interface Factory {
        /** The {@code node} takes its requests, as it would any client's. Beyond {@code roomBytes} it leaves values out of reads. */
        Coordinator open(long seed, long roomBytes, Consumer<Request> node);
    }

    /** To the request with this id. The response may have another, if it is a leader's answer to a forward. */
    record Answer(long id, Response response) {}

    static ByteString keyOf(KeyName name) {
        return name.getEncoded().isEmpty()
                ? Keys.encode(
                        name.getTable(),
                        name.getRow().toByteArray(),
                        name.getColumn().toByteArray())
                : name.getEncoded();
    }

    void tick(long nowMillis);

    /** The memory that the requests in its hands take. */
    long heldBytes();

    /** How many keys they have. */
    long heldKeys();

    /** Answers a valid request once, without its id.  */
    void serve(Request request, Consumer<Response.Builder> answer);

    /** Takes a step of one of the node's own sweeps. */
    void sweep(SweepStep step);

    /** Takes the node's answers, and passes it the requests that have gathered. */
    void exchange(List<Answer> answers);
}
