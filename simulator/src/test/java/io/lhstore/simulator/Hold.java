package io.lhstore.simulator;

import com.google.protobuf.Message;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.world.FlatSteps;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes chosen messages out of the frames that pass, to deliver them later or never. */
final class Hold<M extends Message> implements Wires.Tap {
    record Caught<M>(Port from, Port to, M message, Frame frame) {}

    final List<Caught<M>> caught = new ArrayList<>();

    private final Wires wires;
    private final Class<M> type;
    private final Predicate<M> test;
    private Port from;
    private Port to;
    private boolean catching = true;

    Hold(Wires wires, Class<M> type, Predicate<M> test) {
        this.wires = wires;
        this.type = type;
        this.test = test;
        wires.tap(this);
    }

    Hold<M> from(Port sender) {
        from = sender;
        return this;
    }

    Hold<M> to(Port receiver) {
        to = receiver;
        return this;
    }

    boolean hasCaught() {
        return !caught.isEmpty();
    }

    /** Later messages pass, and those caught so far stay. */
    void stopCatching() {
        catching = false;
    }

    /** Delivers all that was caught, and stops catching. */
    void release() {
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
