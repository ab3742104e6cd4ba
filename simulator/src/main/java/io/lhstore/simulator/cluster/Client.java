package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.checker.History;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.calls.Transport;
import io.lhstore.client.link.Linked;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Agent;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Loop;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.Sockets;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.World;
import io.lhstore.transport.link.Trunk;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A process that runs the production client {@link Engine}. */
public final class Client implements Wires.Endpoint, Transport {
    public final Engine engine;
    public final KnownCluster known;
    public final History history;
    public final World world;
    public final Loop loop;
    public final Port port;
    public final SnapshotPromise promise;

    private final Cluster cluster;
    private final Sockets sockets;
    private final String name;
    /** A dead process refuses connections; a machine without power says nothing. */
    private final boolean seesRefusals;

    private Transport way = new Direct();
    private boolean knowsLoops = true;
    private long alarm = Long.MAX_VALUE;

    /** How many hosts there were when it began, or last heard from one. It can't know of any later one. */
    private final Set<Host> knowable = new HashSet<>();

    public Client(Cluster cluster, History history, String name, Options options) {
        this.cluster = cluster;
        this.history = history;
        this.name = name;
        this.world = cluster.world;
        this.promise = new SnapshotPromise(world);
        Dice dice = world.newDice();
        this.known = new KnownCluster(cluster.processes().stream()
                .map(host -> host.self().getAddress())
                .toList());
        this.engine = new Engine(known, options, dice.nextLong(), this);
        this.loop = new Loop(world, dice, Latency.steady(20), this::flush);
        this.port = cluster.wires.attach(name, this);
        this.sockets = new Sockets(loop, cluster.wires, port);
        this.seesRefusals = dice.nextBoolean();
        knowable.addAll(cluster.hosts());
        cluster.agents.get().ifPresent(agent -> way = new Linked(way, new Behind(agent)));
    }

    /** From now on it takes each process for one node, as a client of the previous release does. */
    public Client ignoringLoops() {
        knowsLoops = false;
        way = new Direct();
        return this;
    }

    /** Whether every node that it could know of is gone for good. */
    public boolean isStranded() {
        return knowable.stream().allMatch(Host::isDestroyed);
    }

    /** Every use of the engine starts from here. */
    public void submit(Runnable input) {
        loop.submit(timed(input));
    }

    private Runnable timed(Runnable input) {
        long due = world.now();
        return () -> {
            promise.waited(due);
            engine.tick(world.now() / MILLI);
            input.run();
        };
    }

    /** Completes on this client's thread, or never if the client dies. */
    public CompletableFuture<Void> sleep(long duration) {
        CompletableFuture<Void> woken = new CompletableFuture<>();
        world.after(duration, () -> submit(() -> woken.complete(null)));
        return woken;
    }

    private void flush() {
        engine.flush();
        long due = engine.nextTick();
        if (due < alarm) {
            alarm = due;
            world.after(Math.max(1, due * MILLI - world.now()), () -> {
                if (alarm == due) {
                    submit(() -> alarm = Long.MAX_VALUE);
                }
            });
        }
    }

    @Override
    public void send(String address, Frame frame) {
        promise.sent(frame);
        way.send(address, frame);
    }

    @Override
    public void close(String address) {
        way.close(address);
    }

    @Override
    public boolean defers(String address) {
        return way.defers(address);
    }

    @Override
    public void passOver(String address) {
        way.passOver(address);
    }

    @Override
    public void hangUp() {
        way.hangUp();
    }

    private final class Direct implements Transport {
        @Override
        public void send(String address, Frame frame) {
            sockets.send(
                    address,
                    knowsLoops ? frame : frame.toBuilder().clearToLoop().build());
            if (seesRefusals && !cluster.host(address).isUp()) {
                world.after(MILLI, () -> submit(() -> engine.disconnected(address, "connection refused")));
            }
        }

        @Override
        public void close(String address) {}
    }

    private final class Behind implements Linked.Surroundings {
        private final Agent agent;

        Behind(Agent agent) {
            this.agent = agent;
        }

        @Override
        public long millis() {
            return world.now() / MILLI;
        }

        @Override
        public void after(int millis, Runnable task) {
            world.after(millis * MILLI, () -> submit(task));
        }

        @Override
        public void tell(Consumer<Engine> event) {
            submit(() -> event.accept(engine));
        }

        @Override
        public void deliver(String address, Frame frame) {
            receive(address, frame);
        }

        @Override
        public <T extends Trunk> T dial(Function<Trunk.Socket, T> trunk) {
            return agent.accept(loop, name, trunk);
        }
    }

    /** The file's size as the operator knows it. The client's own image may be far behind. */
    public int buckets() {
        return cluster.layout.buckets();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public void reset(String address) {
        submit(() -> engine.disconnected(address, "connection reset"));
    }

    @Override
    public void arrive(Port from, Frame frame) {
        String process = Loops.process(((Host) from.endpoint()).self());
        receive(Loops.address(process, knowsLoops ? frame.getFromLoop() : 0), frame);
    }

    private void receive(String address, Frame frame) {
        if (knowable.size() < cluster.size()) {
            // A node that has started may yet have joined the other side of a cut.
            Host informant = cluster.host(address);
            cluster.hosts().stream()
                    .filter(host -> !knowable.contains(host) && informant.knows(host))
                    .forEach(knowable::add);
        }
        promise.received(frame);
        for (Response response : frame.getResponsesList()) {
            history.forwarded(name, response.getForwards());
        }
        loop.submit(timed(() -> engine.receive(address, frame)), Processor.toReceive(frame));
    }
}
