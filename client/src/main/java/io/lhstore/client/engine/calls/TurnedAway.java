package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.waiting.Backoff;
import io.lhstore.client.engine.waiting.Timers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The calls that a node had no room to keep waiting. If each asked again by itself, thousands for one key would keep its
 * leader busy with refusals. So they wait here, oldest first: one asks now and then, and two for each call that ends.
 */
final class TurnedAway {
    private static final Comparator<Call> OLDEST_FIRST =
            Comparator.<Call>comparingLong(call -> call.request.getTimestamp()).thenComparingLong(call -> call.id);

    private final Timers timers;
    private final Backoff backoff;
    private final Consumer<Call> resend;

    /** Each has one timer, which also removes it once it is empty. */
    private final Map<ByteString, NavigableSet<Call>> byKey = new HashMap<>();

    TurnedAway(Timers timers, Backoff backoff, Consumer<Call> resend) {
        this.timers = timers;
        this.backoff = backoff;
        this.resend = resend;
    }

    void add(Call call) {
        NavigableSet<Call> line = byKey.get(call.key());
        if (line == null) {
            line = new TreeSet<>(OLDEST_FIRST);
            byKey.put(call.key(), line);
            askLater(call.key(), line, call.retries);
        }
        line.add(call);
    }

    private void askLater(ByteString key, NavigableSet<Call> line, int failures) {
        timers.after(1 + backoff.inCrowd(failures), () -> {
            if (line.isEmpty()) {
                byKey.remove(key);
            } else {
                askLater(key, line, line.first().retries + 1);
                sendNext(line);
            }
        });
    }

    /** Any call has ended. If it had a place at the node, that is free now, and perhaps all others are. */
    void ended(Call call) {
        NavigableSet<Call> line = byKey.isEmpty() ? null : byKey.get(call.key());
        if (line != null && !line.remove(call)) {
            timers.after(0, () -> {
                sendNext(line);
                sendNext(line);
            });
        }
    }

    private void sendNext(NavigableSet<Call> line) {
        Call next = line.pollFirst();
        if (next != null) {
            resend.accept(next);
        }
    }
}
