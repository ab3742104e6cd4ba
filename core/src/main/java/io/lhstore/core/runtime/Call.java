package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request in progress. Only its first reply counts, since it may have been sent back for waiting too long. */
public interface Call {
    Request request();

    /** Any thread may ask. */
    boolean isAnswered();

    /** If a router has the call, it runs the action as it is answered. A later action replaces this one. */
    default void whenAnswered(Runnable action) {}

    /** A preview is passed on, and leaves the call unanswered. */
    void reply(Response.Builder response);

    /** It waits for another transaction. If that lasts, its sender is told the cause, which is null once that is gone. */
    default void heldUpBy(Supplier<@Nullable String> cause) {}

    /** It waits for this key's turn or lock. If too many do, this answers it, or another of them. */
    default void waitsFor(ByteString key) {}

    /** Whether it waits for a majority of its bucket's replicas. If too many do, this may answer it. */
    default void waitsForReplicas(boolean waits) {}

    /** False if its sender is known to have stopped waiting. */
    default boolean isWanted() {
        return true;
    }

    default void reply(Response.Code code) {
        reply(Response.newBuilder().setCode(code));
    }

    default void reply(Response.Code code, String detail) {
        reply(Response.newBuilder().setCode(code).setDetail(detail));
    }
}
