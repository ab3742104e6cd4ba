package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a large commit of small values wait at a node for room, as a large value does, before it sends any prewrite. Those
 * of many stores at once would be refused and sent again until none got through. The answer to the prewrite of its last
 * put frees the room.
 */
final class RoomRequest {
    private static final int FULL_MILLIS = 100;

    private final ByteString key;
    private final int bytes;
    private final long start;

    /** Of the write whose prewrite or rollback frees the room. */
    final int index;

    private RoomRequest(ByteString key, int index, int bytes, long start) {
        this.key = key;
        this.index = index;
        this.bytes = bytes;
        this.start = start;
    }

    /** Null if it is small, has values that ask for themselves, or only deletes, which a full disk must not refuse. */
    static @Nullable RoomRequest of(WriteList writes, long start) {
        long bytes = 0;
        int lastPut = -1;
        for (int i = 0; i < writes.size(); i++) {
            int size = writes.valueBytes(i);
            if (size >= Limits.LARGE_VALUE_BYTES) {
                return null;
            }
            bytes += LargeCommits.LOCK_BYTES + writes.key(i).size() + size;
            lastPut = writes.value(i) != null ? i : lastPut;
        }
        return bytes < Limits.LARGE_VALUE_BYTES || lastPut < 0
                ? null
                : new RoomRequest(writes.key(lastPut), lastPut, (int) Math.min(bytes, Limits.VALUE_BYTES), start);
    }

    /** A node that is full of locks answers with a conflict, but this commit has none to give up. */
    void await(Engine engine, long deadline, Runnable granted, Consumer<StoreException> failed) {
        Consumer<Response> answered = answer -> {
            if (answer.getCode() != Response.Code.CONFLICT) {
                granted.run();
            } else if (engine.timers.now() + 2 * FULL_MILLIS >= deadline) {
                failed.accept(unavailable("timed out: " + answer.getDetail(), answer.getReason()));
            } else {
                engine.timers.after(FULL_MILLIS, () -> await(engine, deadline, granted, failed));
            }
        };
        Consumer<StoreException> refused = failure -> {
            if (failure instanceof UnavailableException) {
                failed.accept(unavailable(failure.getMessage(), failure.reason().orElse("")));
            } else {
                // It is only advice, and the prewrites get an answer of their own.
                granted.run();
            }
        };
        engine.calls.start(Calls.askingRoom(key, start, bytes), deadline, answered, refused);
    }

    private static UnavailableException unavailable(@Nullable String why, String reason) {
        return new UnavailableException(why + ", as a large commit waited for room", reason);
    }

    /** Only for a transaction that will never commit. */
    void giveUp(Engine engine) {
        engine.calls.post(Calls.request(key, start).setRollback(Request.Rollback.getDefaultInstance()), true);
    }
}
