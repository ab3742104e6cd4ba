package io.lhstore.simulator.cluster;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A client with no logic of its own: it sends single requests, once. */
public final class Probe implements Wires.Endpoint {
    private final Wires wires;
    private final Port port;
    private final Map<Long, Consumer<Response>> waiting = new HashMap<>();
    private long lastId;

    public Probe(Wires wires) {
        this.wires = wires;
        this.port = wires.attach("probe", this);
    }

    /** The answer may never come. */
    public void ask(Host host, Request.Builder request, Consumer<Response> answer) {
        waiting.put(++lastId, answer);
        wires.inject(
                port,
                host.port(),
                Frame.newBuilder()
                        .setToLoop(Loops.index(host.self().getAddress()))
                        .addRequests(request.setId(lastId))
                        .build());
    }

    Port port() {
        return port;
    }

    @Override
    public String name() {
        return "probe";
    }

    @Override
    public void arrive(Port from, Frame frame) {
        for (Response response : frame.getResponsesList()) {
            Consumer<Response> answer = waiting.remove(response.getId());
            if (answer != null) {
                answer.accept(response);
            }
        }
    }
}
