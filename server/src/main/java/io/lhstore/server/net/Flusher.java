package io.lhstore.server.net;

import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.Spacing;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Connections that are written to together, as often as their {@link Spacing} allows. */
final class Flusher {
    private final NodeLoop loop;
    private final Spacing spacing = new Spacing();
    private final Queue<Connection> unflushed = new ArrayDeque<>();
    private long nextAt = System.nanoTime();
    private boolean alarmSet;

    Flusher(NodeLoop loop) {
        this.loop = loop;
    }

    void add(Connection connection) {
        unflushed.add(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Its failure stops the node.
    void flush() {
        if (unflushed.isEmpty()) {
            return;
        }
        long now = System.nanoTime();
        if (now - nextAt >= 0) {
            for (Connection connection; (connection = unflushed.poll()) != null; ) {
                connection.flush();
                spacing.wrote(connection.roundTripNanos());
            }
            nextAt = now + spacing.takeGapNanos();
        } else if (!alarmSet) {
            alarmSet = true;
            // Any call through the guard makes a turn, and a turn ends with a flush.
            loop.schedule(() -> loop.guard(() -> alarmSet = false), nextAt - now, TimeUnit.NANOSECONDS);
        }
    }
}
