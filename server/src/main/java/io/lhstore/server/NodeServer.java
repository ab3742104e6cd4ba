package io.lhstore.server;

import io.lhstore.client.Priority;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.pace.CopyRegulator;
import io.lhstore.core.settings.Setting;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.server.monitor.Metrics;
import io.lhstore.server.monitor.Monitor;
import io.lhstore.server.monitor.Probes;
import io.lhstore.server.monitor.ProcessReadings;
import io.lhstore.server.net.NettyNetwork;
import io.lhstore.server.os.HeapPages;
import io.lhstore.server.os.LoopCores;
import io.lhstore.server.os.ProcessEnd;
import io.lhstore.server.os.ServiceManager;
import io.lhstore.server.os.SpareCores;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ReopenException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One boot of a node's process: its loops, behind one port. They start together, and whatever stops one stops all. */
final class NodeServer {
    /** The launcher waits for this in the log. */
    static final String LISTENING = "listening on";

    /** Within the ten seconds that container runtimes allow. */
    private static final int LEAVE_SECONDS = 8;

    /** What a JVM reports after SIGTERM. */
    private static final int TERMINATED = 143;

    private static final Duration REOPENING_PAUSE = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    /** What stopped the node, and the thread that met it. */
    private record Failure(Throwable cause, NodeLoop thread) {}

    private final NodeConfig config;
    private final Metrics metrics = new Metrics();
    private final NettyNetwork network;
    private final List<NodeLoop> threads;
    private final List<LoopServer> loops = new ArrayList<>();
    private final Monitor monitor;
    private final CompletableFuture<Failure> failure = new CompletableFuture<>();
    private final Thread leaving = new Thread(this::handOver, "lhstore-leave");

    private NodeServer(NodeConfig config, SortedMap<Integer, DataFolder> folders) {
        this.config = config;
        threads = NodeLoop.forLoops(config.loops(), Runtime.getRuntime().availableProcessors());
        network = new NettyNetwork(threads, config.network(), metrics::requestTook);
        CopyRegulator copies = new CopyRegulator();
        folders.forEach((i, folder) ->
                loops.add(new LoopServer(config, i, folder, threads.get(i), network.of(i), metrics, copies)));
        monitor = new Monitor(
                metrics, this::read, this::monitorsClient, config.network().socket());
    }

    private Store monitorsClient() {
        return config.client()
                .name("lhstore-monitor")
                .priority(Priority.NORMAL)
                .timeout(Monitor.PATIENCE)
                .connect();
    }

    /** Serves until something fails, and throws that. Damaged data is repaired or set aside, and the node boots again. */
    static void run(NodeConfig config) throws IOException {
        Optional<Probes> probes = Optional.ofNullable(config.probes()).map(NodeServer::listenForProbes);
        boolean fits = Rehearsal.provesRoom(config);
        if (!config.memory().isSmall()) {
            HeapPages.touchOnceInUse();
            EarlyClasses.loadInBackground();
        }
        Set<String> suspects = new HashSet<>();
        for (boolean hasServed = false; ; ) {
            NodeServer server = null;
            try {
                server = open(config);
                hasServed = true;
                server.serve(fits, probes);
            } catch (DamagedException damage) {
                mend(config.folders().with(damage), damage, suspects);
            } catch (RuntimeException e) {
                // Only the opening waits for room. After a sync has failed, for whatever reason, the process ends.
                if (!(e instanceof ReopenException || (hasServed && server == null && Disk.isLackOfRoom(e)))) {
                    throw e;
                }
                LOG.warn("starting again: {}", e.getMessage());
                LockSupport.parkNanos(REOPENING_PAUSE.toNanos());
            }
        }
    }

    private static Probes listenForProbes(InetSocketAddress socket) {
        try {
            return Probes.listen(socket);
        } catch (UnavailableException e) {
            throw new CannotStartYetException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Builds every loop's node from its folder, and leaves it at that. */
    static void replay(NodeConfig config) {
        // All must fit at once.
        var _ = open(config).loops.stream().map(LoopServer::replay).toList();
    }

    private static NodeServer open(NodeConfig config) {
        LoopFolders folders = config.folders();
        if (folders.count() > 0 && folders.count() < config.loops()) {
            // A folder never loses a loop, and only a replay shows whether it is another node's.
            NodeServer trial = open(config, loop -> DataFolder.hasContents(folders.of(loop)), () -> {});
            try {
                trial.loops.forEach(LoopServer::replay);
            } finally {
                trial.close();
            }
        }
        return open(config, _ -> true, () -> folders.growTo(config.loops()));
    }

    private static NodeServer open(NodeConfig config, IntPredicate wanted, Runnable onceHeld) {
        SortedMap<Integer, DataFolder> opened = new TreeMap<>();
        long memory = config.memory().storageBytes();
        long reserve = config.settings().get(Setting.DISK_RESERVE_BYTES);
        try {
            for (int loop : IntStream.range(0, config.loops()).filter(wanted).toArray()) {
                opened.put(loop, config.folders().open(loop, config.loops(), memory, reserve));
                if (loop == 0) {
                    onceHeld.run();
                }
            }
        } catch (RuntimeException e) {
            opened.values().forEach(DataFolder::close);
            throw e;
        }
        return new NodeServer(config, opened);
    }

    /** A read can go wrong while the file is sound, so a folder is given up only when a place has failed twice. */
    private static void mend(Path folder, DamagedException damage, Set<String> suspects) throws IOException {
        if (DataFolder.repair(folder)) {
            LOG.warn("repaired damaged data ({}), and starting again", damage.getMessage());
        } else if (suspects.add(damage.place())) {
            LOG.warn("a check has failed ({}): starting again, to see whether that lasts", damage.getMessage());
        } else {
            suspects.clear();
            LOG.warn(
                    "the data is damaged ({}): moved it to {}, and starting again as an empty disk",
                    damage.getMessage(),
                    DataFolder.setAside(folder));
        }
    }

    /** Throws what has stopped it. Unless the node can boot again, that does not wait for a disk that may hang. */
    private void serve(boolean fitsMemory, Optional<Probes> probes) throws IOException {
        loops.forEach(LoopServer::guardTables);
        SpareCores.leaveToBackground();
        threads().forEach(this::watch);
        CompletableFuture.anyOf(all(LoopServer::boot), failure).join();
        if (!failure.isDone()) {
            // The replay has shown that the folder is this node's.
            if (fitsMemory) {
                new MemoryMark(config.data()).write(config.memory());
            }
            if (!config.memory().isSmall()) {
                LoopCores.offerTo(threads);
            }
            // The port opens only after the replay, so that clients turn to other nodes meanwhile.
            network.loop().later(() -> network.loop().guard(this::listen));
            probes.ifPresent(port -> port.watch(this::read, this::monitorsClient));
        }
        Failure stop = failure.join();
        probes.ifPresent(Probes::unwatch);
        threads().forEach(thread -> thread.stopped().complete(null));
        if (stop.cause instanceof DamagedException || stop.cause instanceof ReopenException) {
            close();
        }
        throw switch (stop.cause) {
            case MisconfiguredException refusal -> withItsLoop(refusal, stop.thread);
            case RuntimeException other -> other;
            default -> new CompletionException(stop.cause);
        };
    }

    private MisconfiguredException withItsLoop(MisconfiguredException refusal, NodeLoop thread) {
        List<Path> folders = loops.stream()
                .filter(each -> each.loop.equals(thread))
                .map(each -> each.path)
                .toList();
        return folders.size() == 1 && !folders.contains(config.data())
                ? new MisconfiguredException(refusal.getMessage() + " (says the loop in " + folders.getFirst() + ")")
                : refusal;
    }

    private void close() {
        threads().forEach(thread -> thread.stopped().complete(null));
        threads()
                .forEach(thread ->
                        thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly());
        // It would keep this boot's nodes on the heap.
        Runtime.getRuntime().removeShutdownHook(leaving);
        monitor.close();
        loops.forEach(LoopServer::close);
    }

    /** That of the sockets comes first, since it hands work to the others. */
    private Stream<NodeLoop> threads() {
        return Stream.concat(Stream.of(network.loop()), threads.stream()).distinct();
    }

    private void watch(NodeLoop thread) {
        var _ = thread.stopped().exceptionally(cause -> {
            failure.complete(new Failure(cause, thread));
            return null;
        });
    }

    private CompletableFuture<Void> all(Function<LoopServer, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(loops.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }

    private void listen() {
        Runtime.getRuntime().addShutdownHook(leaving);
        network.listen(monitor::serve)
                .addListener(result -> network.loop().guard(() -> {
                    if (!result.isSuccess()) {
                        // The address may not be on the machine yet, or the port be that of a process which is ending.
                        throw new CannotStartYetException(
                                "cannot listen on " + config.network().listen() + ": "
                                        + String.valueOf(result.cause().getMessage())
                                                .replaceFirst(".*: ", ""),
                                result.cause());
                    }
                    LOG.info(
                            "{} {} {} TLS, with {}{} MiB of memory and the data in {}",
                            LISTENING,
                            config.network().listen(),
                            config.tlsFolder() == null ? "without" : "with",
                            loops.size() == 1 ? "" : loops.size() + " loops, ",
                            config.memory().mebibytes(),
                            config.data());
                    ServiceManager.sayReady();
                }));
    }

    /** On SIGTERM. It hangs up first, since Linux closes a process's sockets only after freeing its memory. */
    private void handOver() {
        if (failure.isDone()) {
            return;
        }
        LOG.info("handing over, and then stopping");
        LOG.info(all(LoopServer::leave)
                .thenComposeAsync(_ -> network.hangUp(), network.loop())
                .thenApply(_ -> "stopped")
                .completeOnTimeout("stopped before all was handed over", LEAVE_SECONDS, TimeUnit.SECONDS)
                .join());
        ProcessEnd.now(TERMINATED);
    }

    /** From any thread but a loop's. */
    private ProcessReadings read() {
        var asked = loops.stream().map(LoopServer::read).toList();
        Map<String, Long> figures =
                new TreeMap<>(network.loop().ask(network::metrics).join());
        figures.put("row_writes_yield", SpareCores.writersYield() ? 1L : 0L);
        figures.put("bursts_yield", SpareCores.burstsYield() ? 1L : 0L);
        figures.put("compactions_yield", SpareCores.compactionsYield() ? 1L : 0L);
        figures.put("loop_cores", (long) LoopCores.held());
        figures.putAll(ProcessSurroundings.metrics(config.network().tls()));
        return ProcessReadings.of(asked, figures);
    }
}
