package io.lhstore.simulator.world;

import io.lhstore.client.engine.coordinator.EngineCoordinator;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Network;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Surroundings;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.node.Node;
import io.lhstore.core.node.Refill;
import io.lhstore.core.node.RestartException;
import io.lhstore.core.pace.CopyRegulator;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.transport.FlushPolicy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs the production {@link Node}. Like a service manager, it starts the node again after a failed
 * write, and on an empty disk after damage. Any other exception from the node ends the run.
 *
 * <p>A process with several loops is several hosts. Each has a thread and a disk, and they start and stop together.
 */
public final class Host implements Wires.Endpoint {
    private static final long LEAVE_PATIENCE = 8 * World.SECOND;
    private static final long RESTART_DELAY = 200 * World.MILLI;
    private static final Request.Inspect EVERYTHING =
            Request.Inspect.newBuilder().setAllReplicas(true).setLocks(5).build();

    private final World world;
    private final Wires wires;
    private final Dice dice;
    private Member self;
    private final Supplier<List<String>> seeds;
    private final Settings settings;
    private Hardware hardware;
    private final String name;
    private final Port port;
    private final Clock clock;
    private final Accusations accusations;
    private Disk disk = Disk.empty();
    private Consumer<LogBatch> witness = batch -> {};
    private Surroundings surroundings = Surroundings.NONE;
    private Consumer<RowChange> rowWitness = change -> {};
    private boolean damageExpected;
    private boolean wanted;
    private boolean twinned;
    private boolean destroyed;
    private boolean lacksRoom;
    /** Only the process has ended, so the machine refuses what is sent to it. */
    private boolean refusing;

    private List<Host> loops = List.of(this);
    private @Nullable Boot boot;
    private @Nullable Processor processor;

    /** The first loop's serves its process. */
    private CopyRegulator copies = new CopyRegulator();

    public Host(
            World world, Wires wires, Member self, Supplier<List<String>> seeds, Settings settings, Hardware hardware) {
        this.world = world;
        this.accusations = new Accusations(world);
        this.wires = wires;
        this.dice = world.newDice();
        this.self = self;
        this.seeds = seeds;
        this.settings = settings;
        this.hardware = hardware;
        this.name = self.getAddress().replaceFirst(":[0-9]*", "");
        this.port = wires.attach(self.getAddress(), this);
        this.clock = new Clock(world);
    }

    /** Before their first start, and in the order of their indexes. */
    public static void joinAsProcess(List<Host> loops) {
        loops.forEach(loop -> loop.loops = loops);
    }

    /** Of its process, itself included. */
    public List<Host> loops() {
        return loops;
    }

    public boolean isFirstLoop() {
        return loops.getFirst().equals(this);
    }

    /** It is told of each log batch that reaches any disk of this machine. */
    public void setWitness(Consumer<LogBatch> witness) {
        this.witness = witness;
    }

    /** It is told of each change to the rows of any disk of this machine. */
    public void setSurroundings(Surroundings surroundings) {
        this.surroundings = surroundings;
    }

    public void setRowWitness(Consumer<RowChange> witness) {
        rowWitness = witness;
    }

    /** From now on, and after a restart too, the node's work takes time. */
    public void runOn(Processor processor) {
        this.processor = processor;
        if (boot != null) {
            boot.loop.runOn(processor);
        }
    }

    /** From now on, and after a restart too, a batch of the log takes about so long. Returns the repair. */
    public Runnable slowLog(long micros) {
        Hardware sound = hardware;
        hardware = new Hardware(Latency.steady(micros), sound.write(), sound.read(), sound.bulk(), sound.loop());
        return () -> hardware = sound;
    }

    /** The same for a batch of reads. */
    public Runnable slowReads(long micros) {
        Hardware sound = hardware;
        hardware = new Hardware(sound.log(), sound.write(), Latency.steady(micros), sound.bulk(), sound.loop());
        return () -> hardware = sound;
    }

    /** As if clients took none of their answers. Returns the repair. */
    public Runnable fillRoomForAnswers() {
        lacksRoom = true;
        return () -> lacksRoom = false;
    }

    /** Runs input on the running node's thread, unless that has ended by then. */
    public Consumer<Runnable> thread() {
        return Objects.requireNonNull(boot).loop::submit;
    }

    /** For how long the running node's loop has been at work. */
    public long busyMicros() {
        return boot == null ? 0 : boot.loop.busyMicros();
    }

    public long runningMicros() {
        return boot == null ? 0 : boot.loop.runningMicros();
    }

    /** Does nothing if the node is running, or the machine was destroyed. */
    public void start() {
        loops.forEach(Host::startLoop);
    }

    private void startLoop() {
        wanted = true;
        refusing = false;
        if (boot == null && !destroyed) {
            world.trace(name(), () -> "** start");
            try {
                boot = new Boot();
            } catch (DamagedException e) {
                discardDamagedDisk(e);
                startLoop();
            }
        }
    }

    /** The power goes, and stays off until {@link #start}. */
    public void crash() {
        loops.forEach(Host::crashLoop);
    }

    private void crashLoop() {
        wanted = false;
        if (boot != null) {
            world.note(name(), "crashes");
            stop();
        }
    }

    /** The process ends and the machine stays, so that its connections are reset. */
    public void kill() {
        crash();
        loops.forEach(loop -> loop.refusing = true);
        resetConnections();
    }

    private void resetConnections() {
        loops.forEach(loop -> wires.reset(loop.self.getAddress()));
    }

    /** SIGTERM: the process ends once it has handed over. Unless {@link #start} is called meanwhile, it stays down. */
    public void terminate() {
        Boot leaving = boot;
        if (leaving != null) {
            for (Host loop : loops) {
                Boot each = Objects.requireNonNull(loop.boot);
                loop.wanted = false;
                each.loop.submit(each.node::leave);
            }
            endOnceLeft(leaving, world.now() + LEAVE_PATIENCE);
        }
    }

    private void endOnceLeft(Boot leaving, long deadline) {
        world.after(
                10 * World.MILLI,
                () -> leaving.loop.submit(() -> {
                    if (loops.stream()
                                    .allMatch(loop -> Objects.requireNonNull(loop.boot)
                                            .node
                                            .hasLeft())
                            || world.now() > deadline) {
                        stopAndRestart();
                        resetConnections();
                    } else {
                        endOnceLeft(leaving, deadline);
                    }
                }));
    }

    public void destroy() {
        crash();
        loops.forEach(loop -> loop.destroyed = true);
    }

    /** From the next start on, the node is of a release that supports this level. */
    public void install(int featureLevel) {
        self = self.toBuilder().setFeatureLevel(featureLevel).build();
    }

    /** Another machine runs with this one's address, so the node may stop for that. */
    public void expectTwin() {
        twinned = true;
    }

    public boolean isDestroyed() {
        return destroyed;
    }

    /** Only while the node is down. */
    public void replaceDisk(Disk replacement) {
        Violation.unless(boot == null, () -> "a disk was replaced under a running node");
        disk = replacement;
        damageExpected = false;
        disk.rows().crash(dice);
    }

    public Accusations accusations() {
        return accusations;
    }

    /** Flips a bit in the log, which the next start may find. */
    public void damageLog() {
        damageExpected = true;
        disk.log().flipBit();
    }

    /** Whether a flipped bit is still waiting to be found. */
    public boolean isDamaged() {
        return damageExpected;
    }

    /** Stops the node's thread, but not its disk. Returns what resumes it. */
    public Runnable pause() {
        Boot paused = boot;
        if (paused == null) {
            return () -> {};
        }
        paused.loop.pause();
        return paused.loop::resume;
    }

    /** Until the next call or restart, no work in these lanes finishes. */
    public void hang(List<Lane> lanes) {
        if (boot != null) {
            boot.lanes.hang(lanes);
        }
    }

    /** The work that hangs stays so until the next {@link #hang}, and other threads take all later work. */
    public void hangNoMore() {
        if (boot != null) {
            boot.lanes.hangNoMore();
        }
    }

    public void cancelWriteFailures() {
        disk.log().cancelFailures();
    }

    public boolean isUp() {
        return boot != null;
    }

    /** Whether it runs, and its table names that one. */
    public boolean knows(Host other) {
        return boot != null && boot.node.knows(other.self().getAddress());
    }

    /** All that the running node knows about itself. */
    public NodeInfo inspect() {
        return Objects.requireNonNull(boot, "the node is down").node.inspect(EVERYTHING);
    }

    /** The running node hands over all that it leads, as it does before it stops. */
    public void leave() {
        thread().accept(Objects.requireNonNull(boot).node::leave);
    }

    /** Whether the running node has this on disk for a replica that lags. */
    public boolean hasSpilled(String text) {
        return Objects.requireNonNull(boot, "the node is down").spill.holds(text);
    }

    public void observeDamagedAge(long millis) {
        Objects.requireNonNull(boot, "the node is down").node.observeDamagedAge(millis);
    }

    public Refill refill() {
        return Objects.requireNonNull(boot, "the node is down").node.refill();
    }

    /** Ends the node, and with that adds its counters to the world's. */
    public void retire() {
        wanted = false;
        if (boot != null) {
            stop();
        }
    }

    public Member self() {
        return self;
    }

    public Port port() {
        return port;
    }

    public Clock clock() {
        return clock;
    }

    public Disk disk() {
        return disk;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public String toString() {
        return name();
    }

    @Override
    public void arrive(Port from, Frame frame) {
        int loop = Loops.addressee(
                frame, from.number(), loops.size(), index -> loops.get(index).isMember());
        if (loop >= 0) {
            loops.get(loop).receive(from, frame);
        }
    }

    /** From a worker behind a link agent. */
    void arriveByRoute(long route, Frame frame) {
        int loop = Loops.addressee(
                frame, route, loops.size(), index -> loops.get(index).isMember());
        Boot receiver = loop < 0 ? null : loops.get(loop).boot;
        if (receiver != null) {
            receiver.loop.submit(
                    () -> loops.get(loop).exitIfRemoved(() -> receiver.receive(route, frame)),
                    Processor.toReceive(frame) - Processor.FRAME_IN);
        }
    }

    Optional<Loop> loop() {
        return Optional.ofNullable(boot).map(running -> running.loop);
    }

    boolean hasPower() {
        return boot != null || refusing;
    }

    private boolean isMember() {
        return boot != null && boot.node.isMember();
    }

    private void receive(Port from, Frame frame) {
        Boot receiver = boot;
        if (receiver != null) {
            if (frame.getFrom() == 0 && frame.getRequestsCount() > 0) {
                receiver.sockets.asked(from);
            }
            receiver.loop.submit(
                    () -> exitIfRemoved(() -> receiver.receive(from.number(), frame)), Processor.toReceive(frame));
        } else if (refusing) {
            world.after(World.MILLI, () -> from.endpoint().reset(self.getAddress()));
        }
    }

    @Override
    public void reset(String address) {
        Boot receiver = boot;
        if (receiver != null && !isSiblingAt(address)) {
            receiver.loop.submit(() -> receiver.node.lost(Loops.process(address), true));
        }
    }

    private boolean isSiblingAt(String address) {
        return loops.size() > 1 && Loops.process(address).equals(Loops.process(self));
    }

    private void exitIfRemoved(Runnable input) {
        try {
            input.run();
        } catch (RestartException e) {
            boolean alone = String.valueOf(e.getMessage()).contains("--join");
            world.note(name(), alone ? "starts that nobody answered" : "starts with too low a number");
            stopAndRestart();
        } catch (MisconfiguredException e) {
            if (twinned && String.valueOf(e.getMessage()).contains("another process is running")) {
                world.note(name(), "twins that stopped");
                destroy();
                return;
            }
            if (!String.valueOf(e.getMessage()).contains("was removed from its cluster")) {
                throw e;
            }
            world.note(name(), "removed nodes that stopped");
            loops.forEach(Host::retire);
            loops.forEach(loop -> loop.destroyed = true);
        }
    }

    private void stop() {
        Map<String, Long> counters = inspect().getCountersMap();
        counters.forEach((counter, count) -> world.count("node " + counter, count));
        accusations.stopped(name(), counters.getOrDefault("old_copies_caught", 0L));
        Objects.requireNonNull(boot).loop.end();
        boot = null;
        world.count("old versions and markers collected", disk.rows().takeCollected());
        world.count("unflushed row writes lost", disk.rows().crash(dice));
    }

    private void stopAndRestart() {
        loops.forEach(Host::stop);
        world.after(RESTART_DELAY, () -> {
            if (wanted) {
                start();
            }
        });
    }

    private void discardDamagedDisk(DamagedException e) {
        if (!damageExpected) {
            throw e;
        }
        world.note(name(), "damage detected");
        damageExpected = false;
        disk = Disk.empty();
    }

    /** Once the rows show all that the node had applied by its last tick. */
    public void afterWrites(Runnable action) {
        Objects.requireNonNull(boot, "the node is down").lanes.afterWrites(action);
    }

    /** One life of the node's process. */
    private final class Boot implements Network, Lanes.Owner {
        final Loop loop = new Loop(world, dice, hardware.loop(), this::flush);
        final Lanes lanes = new Lanes(world, dice, () -> hardware, this);
        final Sockets sockets = new Sockets(loop, wires, port);
        final MemorySpill spill = new MemorySpill();
        final Node node;

        Boot() {
            loop.runOn(processor);
            loop.addNode();
            disk.log().setWitness(batch -> {
                accusations.synced(batch);
                witness.accept(batch);
            });
            disk.rows().setWitness(change -> {
                if (change instanceof RowChange.CommitMarker marker) {
                    boolean isPage = KeyKind.of(marker.key()) == KeyKind.OUTCOMES;
                    world.count(isPage ? "pages of outcomes" : "commits kept for excused buckets", 1);
                }
                rowWitness.accept(change);
            });
            node = new Node(
                    self,
                    seeds.get(),
                    settings,
                    new Environment(this, lanes, disk.log(), disk.rows(), spill, dice.split()));
            node.surroundWith(surroundings);
            if (Host.this == loops.getFirst()) {
                copies = new CopyRegulator();
            }
            node.paceCopiesWith(loops.getFirst().copies);
            node.coordinateWith(EngineCoordinator::new);
            Runnable tick = () -> exitIfRemoved(() -> node.tick(clock.monotonicMillis(), clock.wallMillis()));
            // A real node also ticks before it reads a frame.
            loop.submit(tick);
            loop.tickEvery(settings.get(Setting.TICK_MILLIS) * World.MILLI, tick);
        }

        void receive(long connection, Frame frame) {
            if (FlushPolicy.isUrgent(frame)) {
                loop.pacing.hurry();
            }
            node.receive(connection, frame);
        }

        private void flush() {
            node.flush();
        }

        @Override
        public void send(String address, Frame frame) {
            if (isSiblingAt(address)) {
                wires.pass(port, address, frame);
            } else {
                sockets.send(address, frame);
            }
        }

        @Override
        public void reply(long connection, Frame frame) {
            sockets.reply(connection, frame);
        }

        @Override
        public boolean isOpen(long connection) {
            return wires.isOpen(connection);
        }

        @Override
        public long queuedFor(String address) {
            return 0;
        }

        @Override
        public long queuedFor(long connection) {
            return 0;
        }

        /** Now and then there is none, so that large answers are held back and their requests served again. */
        @Override
        public long room() {
            return lacksRoom || dice.chance(0.05) ? 0 : Long.MAX_VALUE;
        }

        /** Later loops are shorter of cores. */
        @Override
        public long syncSpacing() {
            return 2 * World.MILLI * Math.min(2, Loops.index(self.getAddress()));
        }

        @Override
        public long untilSync(boolean own) {
            return loop.untilSync(own);
        }

        @Override
        public void onLoop(Runnable input) {
            loop.submit(input);
        }

        @Override
        public void onWorker(Runnable work) {
            if (boot != this) {
                return;
            }
            try {
                work.run();
            } catch (MemoryLog.FailedWrite e) {
                world.note(name(), "failed log writes");
                stopAndRestart();
            }
        }
    }
}
