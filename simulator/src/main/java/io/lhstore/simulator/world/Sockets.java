package io.lhstore.simulator.world;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.transport.FlushPolicy;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A process's connections. Frames wait as its loop's {@link FlushPolicy} says, and those of one write travel as one. */
public final class Sockets {
    private final Loop loop;
    private final Wires wires;
    private final Port own;
    private final Map<Integer, Socket> byPort = new HashMap<>();

    public Sockets(Loop loop, Wires wires, Port own) {
        this.loop = loop;
        this.wires = wires;
        this.own = own;
    }

    public void send(String address, Frame frame) {
        Port to = wires.at(address);
        if (to != null) {
            socket(to).send(frame);
        }
    }

    public void reply(long connection, Frame frame) {
        if (connection <= Integer.MAX_VALUE) {
            socket(wires.numbered(connection)).send(frame);
        } else {
            loop.spendOnContents(frame);
            wires.routes.getOrDefault(connection, _ -> {}).accept(frame);
        }
    }

    /** For a frame that has come from a client. */
    void asked(Port from) {
        Socket socket = socket(from);
        if (!socket.client) {
            socket.client = true;
            loop.clients++;
        }
    }

    private Socket socket(Port to) {
        return byPort.computeIfAbsent(to.number(), _ -> new Socket(to));
    }

    private final class Socket {
        private final Port to;
        private final FlushPolicy.Link link = new FlushPolicy.Link(this::write, wires.usualRoundTrip() * Loop.NANOS);
        private @Nullable Frame queued;
        private boolean client;

        Socket(Port to) {
            this.to = to;
        }

        void send(Frame frame) {
            queued = queued == null ? frame : joined(queued, frame);
            loop.policy.queued(link, frame);
        }

        private void write() {
            Frame frame = queued;
            queued = null;
            if (frame != null) {
                loop.spend(Processor.toSend(frame));
                wires.send(own, to, frame);
            }
        }
    }

    /** What a frame says of its sender is taken from the later one. */
    private static Frame joined(Frame earlier, Frame later) {
        Frame both = earlier.toBuilder().mergeFrom(later).build();
        return later.toBuilder()
                .setUrgent(both.getUrgent())
                .clearRequests()
                .clearResponses()
                .clearSteps()
                .clearRaft()
                .clearPeer()
                .addAllRequests(both.getRequestsList())
                .addAllResponses(both.getResponsesList())
                .addAllSteps(both.getStepsList())
                .addAllRaft(both.getRaftList())
                .addAllPeer(both.getPeerList())
                .build();
    }
}
