package io.lhstore.simulator.world;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.transport.link.Gateway;
import io.lhstore.transport.link.Switchboard;
import io.lhstore.transport.link.Trunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** A process that runs the production link agent, and the nodes' ends of its trunks. */
public final class Agent implements Wires.Endpoint {
    private static final long LOOPBACK_MICROS = 20;

    public final Port port;

    private final World world;
    private final Wires wires;
    private final Dice dice;
    private final String name;
    private final long memoryBytes;
    private final List<Pipe> ofWorkers = new ArrayList<>();
    private final Map<String, Pipe> toNodes = new HashMap<>();
    private Loop loop;
    private Switchboard board;

    public Agent(World world, Wires wires, String name, long memoryBytes) {
        this.world = world;
        this.wires = wires;
        this.name = name;
        this.memoryBytes = memoryBytes;
        dice = world.newDice();
        port = wires.attach(name, this);
        start();
    }

    public void start() {
        loop = new Loop(world, dice, Latency.steady(dice.oneOf(20, 500)), () -> {});
        Loop own = loop;
        board = new Switchboard(
                this::dial,
                task -> world.after(Switchboard.HOLD_MILLIS * World.MILLI, () -> own.submit(task)),
                memoryBytes);
        loop.tickEvery(Switchboard.TICK_MILLIS * World.MILLI, board::tick);
    }

    public void kill() {
        loop.end();
        ofWorkers.forEach(Pipe::reset);
    }

    public Loop loop() {
        return loop;
    }

    /** Since it last started. */
    public long figure(String metric) {
        return Objects.requireNonNull(board.metrics().get(metric));
    }

    /** For a worker with that loop. */
    public <T extends Trunk> T accept(Loop worker, String address, Function<Trunk.Socket, T> trunk) {
        Pipe theirs = new Pipe(world, dice, worker, 0, () -> LOOPBACK_MICROS);
        Pipe ours = new Pipe(world, dice, loop, 0, () -> LOOPBACK_MICROS);
        theirs.join(ours);
        ofWorkers.removeIf(Pipe::isOver);
        ofWorkers.add(theirs);
        var _ = ours.carry(socket -> board.accept(socket, address, ""));
        return theirs.carry(trunk);
    }

    private <T extends Trunk> T dial(String process, Function<Trunk.Socket, T> trunk) {
        Host host = (Host) Objects.requireNonNull(wires.at(process)).endpoint();
        long roundTrip = wires.usualRoundTrip();
        Pipe ours =
                new Pipe(world, dice, loop, roundTrip, () -> host.hasPower() ? wires.transit(port, host.port()) : -1);
        toNodes.put(process, ours);
        host.loop().ifPresent(sockets -> {
            Pipe theirs = new Pipe(world, dice, sockets, roundTrip, () -> wires.transit(host.port(), port));
            ours.join(theirs);
            var _ = theirs.carry(socket -> new AtNode(socket, host, sockets));
        });
        return ours.carry(trunk);
    }

    private final class AtNode extends Gateway {
        private final Host host;
        private final Loop sockets;

        AtNode(Socket socket, Host host, Loop sockets) {
            super(socket);
            this.host = host;
            this.sockets = sockets;
        }

        @Override
        protected Client admit(Way way, String address, String subject) {
            // Checks that watch the wires want to know whose frame it is.
            Port worker = Objects.requireNonNullElse(wires.at(address), port);
            long number = wires.openRoute(frame ->
                    sockets.submit(() -> way.send(wires.tapped(host.port(), worker, frame)), 0));
            return new Client() {
                @Override
                public void arrived(Frame whole, int bytes) {
                    Frame frame = wires.tapped(worker, host.port(), whole);
                    world.count("frames through link agents", 1);
                    world.trace(host.name(), () -> "<- " + address + "@" + name + " " + FrameText.of(frame));
                    host.arriveByRoute(number, frame);
                }

                @Override
                public void left(int bytes) {}

                @Override
                public void closed() {
                    wires.routes.remove(number);
                }
            };
        }
    }

    @Override
    public String name() {
        return name;
    }

    /** Only the answer to an echo comes this way. */
    @Override
    public void arrive(Port from, Frame frame) {}

    @Override
    public void reset(String address) {
        Pipe pipe = toNodes.remove(address);
        if (pipe != null) {
            pipe.reset();
        }
    }
}
