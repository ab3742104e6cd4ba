package io.lhstore.core.runtime;

import io.lhstore.core.io.Environment;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** For the parts of a node that talk to other nodes and to clients, and keep nothing on the disk. */
public sealed class PeerContext extends Basics permits Context {
    /** A request of the node's own, routed like a client's. It is always answered. */
    public record Question(Request request, Consumer<Response.Builder> answer) {}

    public final Peers peers = new Peers();
    public final Queue<Question> questions = new ArrayDeque<>();
    public final Outbox outbox;

    PeerContext(Settings settings, Environment environment) {
        super(settings, environment.random());
        outbox = new Outbox(environment.network(), layout, clock, counters, settings);
    }
}
