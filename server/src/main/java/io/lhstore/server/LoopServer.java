package io.lhstore.server;

import io.lhstore.backup.NodeErrands;
import io.lhstore.client.engine.coordinator.EngineCoordinator;
import io.lhstore.core.io.Environment;
import io.lhstore.core.node.Node;
import io.lhstore.core.pace.CopyRegulator;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.server.loop.ThreadWorkers;
import io.lhstore.server.monitor.LiveProcess;
import io.lhstore.server.monitor.Metrics;
import io.lhstore.server.monitor.Readings;
import io.lhstore.server.net.LoopNetwork;
import io.lhstore.server.standby.SourceLink;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.storage.spill.SpillFiles;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Joins one loop's {@link Node} to its thread, its folder, the clock and the process's network. */
final class LoopServer implements AutoCloseable {
    private static final int LEAVE_POLL_MILLIS = 10;
    private static final long ORIGIN = System.nanoTime();

    final Path path;
    final NodeLoop loop;
    private final NodeConfig config;
    private final Member self;
    private final DataFolder folder;
    private final LoopNetwork network;
    private final ThreadWorkers workers;
    private final DamagedDataWatch damagedData;
    private final LiveProcess process;
    private final CopyRegulator copies;
    private final NodeErrands errands;
    private final SourceLink source;

    @SuppressWarnings("NullAway.Init") // Set by the first task of the loop.
    private Node node;

    LoopServer(
            NodeConfig config,
            int index,
            DataFolder folder,
            NodeLoop loop,
            LoopNetwork network,
            Metrics metrics,
            CopyRegulator copies) {
        this.copies = copies;
        this.config = config;
        this.self = config.member(index);
        this.path = config.folders().of(index);
        this.folder = folder;
        this.loop = loop;
        this.network = network;
        workers = new ThreadWorkers(loop, config.memory().readThreads(config.loops()), metrics::workTook);
        damagedData = new DamagedDataWatch(folder, config.settings().get(Setting.ERASE_MILLIS));
        process = new LiveProcess(metrics, network, index == 0);
        errands =
                new NodeErrands(self.getAddress(), config::client, ThreadPriority.BACKGROUND.threads("lhstore-errand"));
        source = new SourceLink(
                task -> loop.later(() -> loop.guard(task)),
                Thread.ofPlatform().name("lhstore-source").daemon().factory());
    }

    /** Builds the node from its folder, and leaves it at that. */
    Node replay() {
        Settings settings = folder.wasEmpty() ? config.settings().with(Setting.TRUST_DISK, 0) : config.settings();
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        return new Node(
                self,
                config.seeds(),
                settings,
                new Environment(
                        network, workers, folder.log(), folder.rows(), new SpillFiles(path.resolve("spill")), random));
    }

    void guardTables() {
        folder.guardTables();
    }

    /** Completes once the node runs. A failure stops the loop instead. */
    CompletableFuture<Void> boot() {
        CompletableFuture<Void> booted = new CompletableFuture<>();
        loop.execute(() -> loop.guard(() -> {
            start();
            booted.complete(null);
        }));
        return booted;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Timers run until the loop ends.
    private void start() {
        node = replay();
        loop.pacing().runNodes();
        loop.endTurnsWith(
                () -> {
                    // Before any answer says that this node has a table which revokes a certificate.
                    network.refuse(node.revoked());
                    node.flush();
                    network.flush();
                },
                process::turnTook);
        tick();
        every(0, Math.min(config.settings().get(Setting.ERASE_MILLIS) / 8 + 1, 1000), () -> {
            node.observeDamagedAge(damagedData.ageMillis());
            damagedData.review(node.refill());
        });
        loop.scheduleWithFixedDelay(process::mark, 0, LiveProcess.MARK_SECONDS, TimeUnit.SECONDS);

        loop.scheduleWithFixedDelay(errands::sweep, 1, 1, TimeUnit.SECONDS);
        loop.scheduleWithFixedDelay(source::sweep, 1, 1, TimeUnit.MINUTES);
        node.surroundWith(new ProcessSurroundings(
                process, errands, source, damagedData, config.network().tls()));
        node.paceCopiesWith(copies);
        node.coordinateWith(EngineCoordinator::new);
        network.receiveWith((frame, connection) -> node.receive(connection, frame), node::lost);
    }

    /** All loops of a process tick together, so that their heartbeats share packets. */
    private void tick() {
        node.tick(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN), System.currentTimeMillis());
        network.refuse(node.revoked());
        network.setCluster(node.cluster());
        long period = TimeUnit.MILLISECONDS.toNanos(config.settings().get(Setting.TICK_MILLIS));
        // Only a little at a time, since the node measures its queue by how late a tick comes after the last.
        long sooner = Math.min((System.nanoTime() - ORIGIN) % period, period / 10);
        var _ = loop.schedule(() -> loop.guard(this::tick), period - sooner, TimeUnit.NANOSECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the loop ends, and its failures stop the node.
    private void every(long firstMillis, long millis, Runnable task) {
        loop.scheduleWithFixedDelay(() -> loop.guard(task), firstMillis, millis, TimeUnit.MILLISECONDS);
    }

    /** Completes once all that the node leads has been handed over. */
    CompletableFuture<Void> leave() {
        CompletableFuture<Void> left = new CompletableFuture<>();
        loop.later(() -> loop.guard(() -> {
            node.leave();
            every(0, LEAVE_POLL_MILLIS, () -> {
                if (node.hasLeft()) {
                    left.complete(null);
                }
            });
        }));
        return left;
    }

    /** Asks the loop now. The result waits for its answer, and is for any other thread. */
    Supplier<Readings> read() {
        var info = loop.ask(() -> node.inspect(
                Request.Inspect.newBuilder().setActivity(Metrics.CLIENTS).build()));
        return () -> {
            Map<String, Long> figures = new HashMap<>(folder.metrics());
            figures.put(
                    "core_pressure_percent",
                    Math.round(100 * Math.max(0, 2 * loop.pacing().pressure() - 1)));
            return new Readings(info.join(), figures);
        };
    }

    /** Once the loop has ended. It waits for the disk. */
    @Override
    public void close() {
        errands.close();
        source.close();
        damagedData.close();
        folder.close();
        workers.close();
    }
}
