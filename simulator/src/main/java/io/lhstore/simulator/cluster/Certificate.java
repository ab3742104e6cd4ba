package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.rights.AnswerGuard;
import io.lhstore.protocol.rights.RequestGuard;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.List;

/** Puts the production guards between one client and the nodes, as a connection with a limited certificate does. */
public final class Certificate implements Wires.Tap {
    private final Wires wires;
    private final Client holder;
    private final RequestGuard requests;
    private final AnswerGuard answers;

    private Certificate(Wires wires, Client holder, Rights rights) {
        this.wires = wires;
        this.holder = holder;
        requests = new RequestGuard(rights);
        answers = new AnswerGuard(rights);
    }

    /** For the rows with those prefixes. */
    public static void issue(Wires wires, Client holder, List<String> read, List<String> write) {
        wires.tap(new Certificate(wires, holder, new Rights(holder.name(), bytes(read), bytes(write))));
    }

    private static List<ByteString> bytes(List<String> prefixes) {
        return prefixes.stream().map(ByteString::copyFromUtf8).toList();
    }

    @Override
    public Frame pass(Port from, Port to, Frame frame) {
        if (to.equals(holder.port)) {
            List<Response> shown =
                    frame.getResponsesList().stream().map(answers::shown).toList();
            return frame.toBuilder().clearResponses().addAllResponses(shown).build();
        }
        return from.equals(holder.port) ? admit(to, frame) : frame;
    }

    private Frame admit(Port node, Frame frame) {
        Frame.Builder admitted = frame.toBuilder().clearRequests();
        for (Request request : frame.getRequestsList()) {
            Response.Builder answer = requests.answer(request);
            if (answer == null) {
                admitted.addRequests(requests.confined(request));
            } else if (request.getId() != 0) {
                Frame refusal = Frame.newBuilder()
                        .setFromLoop(frame.getToLoop())
                        .setSupportedLevel(FeatureLevel.SUPPORTED)
                        .addResponses(answer.setId(request.getId()))
                        .build();
                holder.world.after(MILLI, () -> wires.inject(node, holder.port, refusal));
            }
        }
        return admitted.build();
    }
}
