package io.lhstore.server;

import io.lhstore.backup.NodeErrands;
import io.lhstore.client.Store;
import io.lhstore.client.engine.coordinator.EngineCoordinator;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Environment;
import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.node.Node;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.server.loop.ThreadWorkers;
import io.lhstore.server.monitor.LiveProcess;
import io.lhstore.server.monitor.Metrics;
import io.lhstore.server.monitor.Monitor;
import io.lhstore.server.monitor.Readings;
import io.lhstore.server.net.NettyNetwork;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.ThreadPriority;
import io.lhstore.storage.os.UnusableFolderException;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.spill.SpillFiles;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a node to a real disk, network and clock, for one boot. */
final class NodeServer {
    /** The launcher waits for this in the log. */
    static final String LISTENING = "listening on";

    /** Within the ten seconds that container runtimes allow. */
    private static final int LEAVE_SECONDS = 8;

    /** What a JVM reports after SIGTERM. */
    private static final int TERMINATED = 143;

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    private final NodeConfig config;
    private final DataFolder folder;
    private final Metrics metrics = new Metrics();
    private final NodeLoop loop = new NodeLoop();
    private final ThreadWorkers workers;
    private final NettyNetwork network;
    private final DamagedDataWatch damagedData;

    private NodeServer(NodeConfig config, DataFolder folder) {
        this.config = config;
        this.folder = folder;
        this.workers = new ThreadWorkers(loop, config.memory().readThreads(), metrics::workTook);
        this.network = new NettyNetwork(loop, config.network(), metrics::requestTook);
        this.damagedData = new DamagedDataWatch(folder, config.settings().get(Setting.ERASE_MILLIS));
    }

    /** Serves until something fails, and throws that. Damaged data is repaired or set aside, and the node boots again. */
    static void run(NodeConfig config) throws IOException {
        boolean fits = Rehearsal.provesRoom(config);
        if (!config.memory().isSmall()) {
            HeapPages.touchOnceInUse();
            EarlyClasses.loadInBackground();
        }
        while (true) {
            try {
                DataFolder folder = open(config);
                if (fits) {
                    new MemoryMark(config.data()).write(config.memory());
                }
                new NodeServer(config, folder).serve();
            } catch (DamagedException damage) {
                if (DataFolder.repair(config.data())) {
                    LOG.warn("repaired damaged data ({}), and starting again", damage.getMessage());
                } else {
                    LOG.warn(
                            "the data is damaged ({}): moved it to {}, and starting again as an empty disk",
                            damage.getMessage(),
                            DataFolder.setAside(config.data()));
                }
            }
        }
    }

    /** Builds the node from its folder, and leaves it at that. */
    static void replay(NodeConfig config) {
        var _ = new NodeServer(config, open(config)).newNode(config.settings());
    }

    private static DataFolder open(NodeConfig config) {
        try {
            DataFolder folder = DataFolder.open(
                    config.data(),
                    config.memory().storageBytes(),
                    config.settings().get(Setting.DISK_RESERVE_BYTES));
            // Netty unpacks its library for a moment too, and would go on without epoll if that failed.
            System.getProperties()
                    .putIfAbsent(
                            "io.netty.native.workdir",
                            NativeLibrary.folderForLibraries(config.data()).toString());
            return folder;
        } catch (IOException e) {
            String message = e instanceof UnusableFolderException
                    ? String.valueOf(e.getMessage())
                    : "cannot use the data folder: " + (e instanceof FileSystemException ? e : e.getMessage());
            throw e instanceof UnusableFolderException || e instanceof AccessDeniedException
                    ? new MisconfiguredException(message)
                    : new CannotStartYetException(message, e);
        }
    }

    private void serve() {
        CompletableFuture<Monitor> monitor = new CompletableFuture<>();
        loop.execute(() -> loop.guard(() -> monitor.complete(boot())));
        try {
            loop.stopped().join();
        } catch (CompletionException stop) {
            if (!(stop.getCause() instanceof RuntimeException failure)) {
                throw stop;
            }
            // Any other failure ends the process, without waiting for a disk that may hang.
            if (failure instanceof DamagedException) {
                loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
                monitor.thenAccept(Monitor::close).getNow(null);
                damagedData.close();
                folder.close();
                workers.close();
            }
            throw failure;
        }
    }

    private Node newNode(Settings settings) {
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        return new Node(
                config.self(),
                config.seeds(),
                settings,
                new Environment(
                        network,
                        workers,
                        folder.log(),
                        folder.rows(),
                        new SpillFiles(config.data().resolve("spill")),
                        random));
    }

    /** The port opens only after the replay, so that clients turn to other nodes meanwhile. */
    @SuppressWarnings("FutureReturnValueIgnored") // Ticks run until the loop ends, and their failures stop the node.
    private Monitor boot() {
        Settings settings = folder.wasEmpty() ? config.settings().with(Setting.TRUST_DISK, 0) : config.settings();
        Node node = newNode(settings);
        loop.endTurnsWith(
                () -> {
                    node.flush();
                    network.flush();
                },
                metrics::turnTook);
        long origin = System.nanoTime();
        Runnable tick = () -> node.tick((System.nanoTime() - origin) / 1_000_000, System.currentTimeMillis());
        tick.run();
        long period = settings.get(Setting.TICK_MILLIS);
        loop.scheduleWithFixedDelay(() -> loop.guard(tick), period, period, TimeUnit.MILLISECONDS);

        Runnable review = () -> {
            node.observeDamagedAge(damagedData.ageMillis());
            damagedData.review(node.refill());
        };
        long reviewMillis = Math.min(settings.get(Setting.ERASE_MILLIS) / 8 + 1, 1000);
        loop.scheduleWithFixedDelay(() -> loop.guard(review), 0, reviewMillis, TimeUnit.MILLISECONDS);

        LiveProcess process = new LiveProcess(metrics, network);
        loop.scheduleWithFixedDelay(process::mark, 0, LiveProcess.MARK_SECONDS, TimeUnit.SECONDS);
        network.whenPeerLost(node::lost);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> handOver(node), "lhstore-leave"));

        NodeErrands errands = new NodeErrands(
                config.self().getAddress(), this::client, ThreadPriority.BACKGROUND.threads("lhstore-errand"));
        loop.scheduleWithFixedDelay(errands::sweep, 1, 1, TimeUnit.SECONDS);
        ProcessSurroundings surroundings = new ProcessSurroundings(
                process, errands, damagedData, config.network().tls());
        node.surroundWith(surroundings);
        node.coordinateWith(EngineCoordinator::new);
        Monitor monitor = new Monitor(
                metrics,
                () -> read(node, surroundings),
                () -> client().timeout(Monitor.PATIENCE).connect(),
                config.network().socket());
        ChannelFuture bound = network.listen((frame, connection) -> node.receive(connection, frame), monitor::serve);
        bound.addListener(result -> loop.guard(() -> {
            if (!result.isSuccess()) {
                // The address may not be on the machine yet, or the port be that of a process which is ending.
                throw new CannotStartYetException(
                        "cannot listen on " + config.network().listen() + ": "
                                + String.valueOf(result.cause().getMessage()).replaceFirst(".*: ", ""),
                        result.cause());
            }
            LOG.info(
                    "{} {} {} TLS, with {} MiB of memory and the data in {}",
                    LISTENING,
                    config.network().listen(),
                    config.tlsFolder() == null ? "without" : "with",
                    config.memory().mebibytes(),
                    config.data());
            ServiceManager.sayReady(loop);
        }));
        return monitor;
    }

    /** On SIGTERM. It hangs up first, since Linux closes a process's sockets only after freeing its memory. */
    @SuppressWarnings("FutureReturnValueIgnored") // The polling ends with the process.
    private void handOver(Node node) {
        if (loop.stopped().isDone()) {
            return;
        }
        LOG.info("handing over, and then stopping");
        CompletableFuture<String> outcome = new CompletableFuture<>();
        loop.execute(() -> loop.guard(() -> {
            node.leave();
            Runnable poll = () -> {
                if (node.hasLeft()) {
                    network.hangUp().thenRun(() -> outcome.complete("stopped"));
                }
            };
            loop.scheduleWithFixedDelay(() -> loop.guard(poll), 0, 10, TimeUnit.MILLISECONDS);
        }));
        LOG.info(outcome.completeOnTimeout("stopped before all was handed over", LEAVE_SECONDS, TimeUnit.SECONDS)
                .join());
        ProcessEnd.now(TERMINATED);
    }

    /** From any thread but the loop's. */
    private Readings read(Node node, ProcessSurroundings surroundings) {
        Map<String, Long> figures = new TreeMap<>();
        CompletableFuture<Readings> readings = new CompletableFuture<>();
        loop.execute(() -> loop.guard(() -> {
            figures.putAll(network.metrics());
            readings.complete(new Readings(node.inspect(Request.Inspect.getDefaultInstance()), figures));
        }));
        Readings result = readings.orTimeout(10, TimeUnit.SECONDS).join();
        figures.putAll(folder.metrics());
        figures.putAll(surroundings.metrics());
        return result;
    }

    private Store.Builder client() {
        Store.Builder builder = Store.builder().addresses(config.self().getAddress());
        return config.tlsFolder() == null ? builder : builder.tls(config.tlsFolder());
    }
}
