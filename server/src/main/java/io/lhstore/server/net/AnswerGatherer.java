package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Lets a client's answers share a write, on a thread whose time goes to writes. A transaction needs all its answers
 * before it can go on, so those that are ready first lose little by waiting a moment.
 */
final class AnswerGatherer {
    /** Long enough for most of the answers to one frame. Twice as long saved no more. */
    private static final int WAIT_MICROS = 1500;

    private final EventLoop loop;
    private List<Connection> waiting = new ArrayList<>();

    AnswerGatherer(EventLoop loop) {
        this.loop = loop;
    }

    /** For a frame that has been counted. */
    void send(Connection connection, Frame frame) {
        if (connection.sendCounted(frame, true)) {
            waiting.add(connection);
        }
    }

    /** Call after a run of {@link #send}s. */
    void limitWaits() {
        if (!waiting.isEmpty()) {
            List<Connection> due = waiting;
            waiting = new ArrayList<>();
            Future<?> _ = loop.schedule(() -> due.forEach(Connection::stopWaiting), WAIT_MICROS, TimeUnit.MICROSECONDS);
        }
    }
}
