package io.lhstore.core.admission;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Says whose large value may be sent to this node next, oldest transaction first. Sent all at once, they would be refused
 * and sent again, and chance would pick who got through. It is advice: a prewrite that has not asked is served as well.
 */
final class ValueRoom {
    /** A sender that is slower than these allow may be dead, and holds up no others any more. */
    private static final int PATIENCE_MILLIS = 1000;

    private static final int SLOWEST_BYTES_PER_MILLI = 4000;

    private record Sender(long start, ByteString key) {
        static Sender of(Request request) {
            return new Sender(request.getTimestamp(), request.getKey());
        }
    }

    private record Grant(long bytes, long expiresAt) {}

    private final Context context;
    private final long windowBytes;
    private final NavigableMap<Sender, Call> waiting =
            new TreeMap<>(Comparator.comparingLong(Sender::start).thenComparing(Sender::key, Keys.ORDER));
    private final Map<Sender, Grant> granted = new HashMap<>();

    ValueRoom(Context context) {
        this.context = context;
        windowBytes = context.settings.get(Setting.BACKLOG_BYTES) / 2;
    }

    /** One whose value did not get as far as its bucket still has its room. */
    void serve(Call call) {
        Sender sender = Sender.of(call.request());
        if (granted.containsKey(sender)) {
            call.reply(Response.Code.OK);
            return;
        }
        Call superseded = waiting.put(sender, call);
        if (superseded != null && superseded.request().getId() != call.request().getId()) {
            superseded.reply(Response.Code.RETRY);
        }
        grant();
    }

    boolean hasGrantedNone() {
        return granted.isEmpty();
    }

    /** The prewrite, such that its answer frees any room that it was given. */
    Call freeing(Call prewrite) {
        if (granted.isEmpty() || !granted.containsKey(Sender.of(prewrite.request()))) {
            return prewrite;
        }
        return new Call() {
            @Override
            public Request request() {
                return prewrite.request();
            }

            @Override
            public boolean isAnswered() {
                return prewrite.isAnswered();
            }

            @Override
            public void reply(Response.Builder response) {
                prewrite.reply(response);
                free(request());
            }
        };
    }

    /** The transaction will send no value for that key. */
    void free(Request request) {
        if (!granted.isEmpty() || !waiting.isEmpty()) {
            Sender sender = Sender.of(request);
            granted.remove(sender);
            Call waiter = waiting.remove(sender);
            if (waiter != null) {
                waiter.reply(Response.Code.RETRY);
            }
            grant();
        }
    }

    void tick() {
        granted.values().removeIf(grant -> grant.expiresAt < context.now());
        grant();
    }

    private void grant() {
        while (!waiting.isEmpty()) {
            Call next = waiting.firstEntry().getValue();
            long bytes = next.request().getAskRoom().getBytes();
            long used = granted.values().stream().mapToLong(Grant::bytes).sum();
            if (!next.isAnswered() && used > 0 && used + bytes > windowBytes) {
                return;
            }
            Sender sender = waiting.pollFirstEntry().getKey();
            if (!next.isAnswered()) {
                granted.put(
                        sender, new Grant(bytes, context.now() + PATIENCE_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI));
                next.reply(Response.Code.OK);
            }
        }
    }
}
