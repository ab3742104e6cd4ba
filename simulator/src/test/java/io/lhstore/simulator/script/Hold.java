package io.lhstore.simulator.script;

import com.google.protobuf.Message;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.world.FlatSteps;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes chosen messages out of the frames that pass, to deliver them later or never. */
public final class Hold<M extends Message> implements Wires.Tap {
    public record Caught<M>(Port from, Port to, M message, Frame frame) {}

    public final List<Caught<M>> caught = new ArrayList<>();

    private final Wires wires;
    private final Class<M> type;
    private final Predicate<M> test;
    private Port from;
    private Port to;
    private boolean catching = true;

    public Hold(Wires wires, Class<M> type, Predicate<M> test) {
        this.wires = wires;
        this.type = type;
        this.test = test;
        wires.tap(this);
    }

    public Hold<M> from(Port sender) {
        from = sender;
        return this;
    }

    public Hold<M> to(Port receiver) {
        to = receiver;
        return this;
    }

    public boolean hasCaught() {
        return !caught.isEmpty();
    }

    /** Later messages pass, and those caught so far stay. */
    public void stopCatching() {
        catching = false;
    }

    /** Delivers all that was caught, and stops catching. */
    public void release() {
        stopCatching();
        caught.forEach(each -> wires.inject(each.from, each.to, each.frame));
        caught.clear();
    }

    @Override
    public Frame pass(Port sender, Port receiver, Frame sent) {
        if (!catching || (from != null && !from.equals(sender)) || (to != null && !to.equals(receiver))) {
            return sent;
        }
        int before = caught.size();
        Frame frame = FlatSteps.spelledOut(sent);
        Frame header = frame.toBuilder()
                .clearRequests()
                .clearResponses()
                .clearRaft()
                .clearPeer()
                .build();
        Frame.Builder rest = frame.toBuilder();
        frame.getAllFields().forEach((field, value) -> {
            if (value instanceof List<?> messages && type.isInstance(messages.getFirst())) {
                rest.clearField(field);
                for (Object message : messages) {
                    if (test.test(type.cast(message))) {
                        Frame alone = header.toBuilder()
                                .addRepeatedField(field, message)
                                .build();
                        caught.add(new Caught<>(sender, receiver, type.cast(message), alone));
                    } else {
                        rest.addRepeatedField(field, message);
                    }
                }
            }
        });
        return caught.size() == before ? sent : rest.build();
    }
}
