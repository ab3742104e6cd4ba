package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's state machine, as the node that runs it for thin clients sees it. It stands here so that neither of them
 * depends on the other. All calls are on the node's thread.
 */
public interface Coordinator {
    /** A request that has got no further for this long is taken to wait for something. */
    int STALLED_MILLIS = 100;

    /** Whoever has sent a request. The node charges the request to what it waits for, and may end that wait. */
    interface Asker {
        /** Without the request's id. */
        void answer(Response.Builder response);

        void whenAnswered(Runnable action);

        /** It replaces an earlier wait. This one, or another request's, may be abandoned before the call returns. */
        void waits(Wait wait);

        /** The wait is over, if there was one. It must be said at the latest when the request's memory is free. */
        void proceeds();
    }

    /**
     * What a request waits for.
     *
     * @param key whose turn, lock or bucket it waits for
     * @param keys with the bytes, what the request holds meanwhile
     * @param abandon ends the request, which the node has answered by then. Null for a commit.
     */
    record Wait(
            ByteString key,
            boolean isForTurn,
            long keys,
            long bytes,
            @Nullable Runnable abandon) {}

    interface Factory {
        /** The {@code node} takes its requests, as it would any client's. Beyond {@code roomBytes} it leaves values out of reads. */
        General open(long seed, long roomBytes, Consumer<Request> node);
    }

    /** One that can take any step, whatever goes wrong. A simpler one may leave it what it has begun. */
    interface General extends Coordinator {
        /** As {@link #serve}, for a commit that has sent all its prewrites, and no decision. */
        void giveUp(Request commit, Conflict conflict, Asker asker);

        /** As {@link #serve}, for a commit whose decision has been sent, and may have taken effect. */
        void repeat(Request commit, Request.Commit decision, Asker asker);

        /** Keeps the primary lock of a commit that began at that time from expiring, until the result is run. */
        Runnable renew(ByteString primary, long start, ByteString client, long sinceMillis);

        /** Whether the key's reads should go through relays. */
        boolean isHot(ByteString key);
    }

    /** The answer to the prewrite of the write with this index. */
    record Conflict(int index, Response refusal) {}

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

    /** Whether a read may keep values of so many bytes while it waits for others. Nobody knows a size before it has come. */
    static boolean mayWait(long valueBytes, long heldBytes, long roomBytes) {
        return valueBytes <= Limits.FRAME_TARGET_BYTES && heldBytes <= roomBytes;
    }

    void tick(long nowMillis);

    /** The memory that the requests in its hands take. */
    long heldBytes();

    /** How many keys they have. */
    long heldKeys();

    /** Answers a valid request once. */
    void serve(Request request, Asker asker);

    /** Takes a step of one of the node's own sweeps. */
    void sweep(SweepStep step);

    /** Takes the node's answers, and passes it the requests that have gathered. */
    void exchange(List<Answer> answers);
}
