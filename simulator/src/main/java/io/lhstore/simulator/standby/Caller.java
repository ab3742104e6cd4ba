package io.lhstore.simulator.standby;

import io.lhstore.checker.History;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.standby.SourceClient;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A client that is replaced whenever all the nodes that it knows are gone. */
final class Caller {
    private final Cluster cluster;
    private final String name;
    private int names;
    private Client client;

    Caller(Cluster cluster, String name) {
        this.cluster = cluster;
        this.name = name;
        client = new Client(cluster, new History(), name, Options.DEFAULT);
    }

    /** Answers as a node's client of the source does. */
    void ask(Request request, Consumer<Response> answer) {
        if (client.isStranded() && !cluster.running().isEmpty()) {
            client = new Client(cluster, new History(), name + ++names, Options.DEFAULT);
        }
        Client asker = client;
        asker.submit(() -> {
            var _ = asker.engine
                    .call(null, request, SourceClient.TIMEOUT_MILLIS)
                    .handle((response, failure) -> SourceClient.answer(response, failure, asker.known.id()))
                    .thenAccept(response -> cluster.world.after(0, () -> answer.accept(response)));
        });
    }

    /** Runs the world until the answer is there. */
    Response await(Request.Builder request) {
        List<Response> answers = new ArrayList<>();
        ask(request.build(), answers::add);
        Violation.unless(cluster.world.runUntil(() -> !answers.isEmpty(), Cluster.PATIENCE), () -> "a call hangs");
        return answers.getFirst();
    }
}
