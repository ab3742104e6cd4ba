package io.lhstore.server;

import io.lhstore.client.Priority;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.settings.Setting;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.server.monitor.Metrics;
import io.lhstore.server.monitor.Monitor;
import io.lhstore.server.monitor.ProcessReadings;
import io.lhstore.server.net.NettyNetwork;
import io.lhstore.server.os.HeapPages;
import io.lhstore.server.os.ProcessEnd;
import io.lhstore.server.os.ServiceManager;
import io.lhstore.server.os.SpareCores;
import io.lhstore.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    /** What stopped the node, and the folder of the loop that met it. */
    private record Failure(Throwable cause, Path folder) {}

    private final NodeConfig config;
    private final Metrics metrics = new Metrics();
    private final NettyNetwork network;
    private final List<LoopServer> loops;
    private final Monitor monitor;
    private final CompletableFuture<Failure> failure = new CompletableFuture<>();

    private NodeServer(NodeConfig config, List<DataFolder> folders) {
        this.config = config;
        List<NodeLoop> threads =
                NodeLoop.forLoops(folders.size(), Runtime.getRuntime().availableProcessors());
        network = new NettyNetwork(threads, config.network(), metrics::requestTook);
        loops = IntStream.range(0, folders.size())
                .mapToObj(i -> new LoopServer(config, i, folders.get(i), threads.get(i), network.of(i), metrics))
                .toList();
        monitor = new Monitor(
                metrics,
                this::read,
                () -> config.client()
                        .name("lhstore-monitor")
                        .priority(Priority.NORMAL)
                        .timeout(Monitor.PATIENCE)
                        .connect(),
                config.network().socket());
    }

    /** Serves until something fails, and throws that. Damaged data is repaired or set aside, and the node boots again. */
    static void run(NodeConfig config) throws IOException {
        boolean fits = Rehearsal.provesRoom(config);
        if (!config.memory().isSmall()) {
            HeapPages.touchOnceInUse();
            EarlyClasses.loadInBackground();
        }
        while (true) {
            List<DataFolder> folders = new ArrayList<>();
            try {
                open(config, folders);
            } catch (DamagedException damage) {
                folders.forEach(DataFolder::close);
                mend(config.folders().of(folders.size()), damage);
                continue;
            }
            if (fits) {
                new MemoryMark(config.data()).write(config.memory());
            }
            folders.forEach(DataFolder::guardTables);
            SpareCores.leaveToCompactions();
            new NodeServer(config, folders).serve();
        }
    }

    /** Builds every loop's node from its folder, and leaves it at that. */
    static void replay(NodeConfig config) {
        List<DataFolder> folders = new ArrayList<>();
        open(config, folders);
        // All must fit at once.
        var _ = new NodeServer(config, folders)
                .loops.stream().map(LoopServer::replay).toList();
    }

    private static void open(NodeConfig config, List<DataFolder> opened) {
        long memory = config.memory().storageBytes();
        for (int loop = 0; loop < config.loops(); loop++) {
            opened.add(config.folders()
                    .open(loop, config.loops(), memory, config.settings().get(Setting.DISK_RESERVE_BYTES)));
            if (loop == 0) {
                config.folders().growTo(config.loops());
            }
        }
    }

    private static void mend(Path folder, DamagedException damage) throws IOException {
        if (DataFolder.repair(folder)) {
            LOG.warn("repaired damaged data ({}), and starting again", damage.getMessage());
        } else {
            LOG.warn(
                    "the data is damaged ({}): moved it to {}, and starting again as an empty disk",
                    damage.getMessage(),
                    DataFolder.setAside(folder));
        }
    }

    /** Returns only after damage. Any other failure ends the process, without waiting for a disk that may hang. */
    @SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches `failure`.
    private void serve() throws IOException {
        loops.forEach(each -> watch(each.loop, each.path));
        watch(network.loop(), config.data());
        // The port opens only after the replay, so that clients turn to other nodes meanwhile.
        all(LoopServer::boot)
                .thenRun(() -> network.loop().later(() -> network.loop().guard(this::listen)));
        Failure stop = failure.join();
        threads().forEach(thread -> thread.stopped().complete(null));
        switch (stop.cause) {
            case DamagedException damage -> {
                threads()
                        .forEach(thread -> thread.shutdownGracefully(0, 0, TimeUnit.SECONDS)
                                .syncUninterruptibly());
                monitor.close();
                loops.forEach(LoopServer::close);
                mend(stop.folder, damage);
            }
            case MisconfiguredException refusal
            when !stop.folder.equals(config.data()) ->
                throw new MisconfiguredException(refusal.getMessage() + " (says the loop in " + stop.folder + ")");
            case RuntimeException other -> throw other;
            default -> throw new CompletionException(stop.cause);
        }
    }

    /** That of the sockets comes first, since it hands work to the others. */
    private Stream<NodeLoop> threads() {
        return Stream.concat(Stream.of(network.loop()), loops.stream().map(each -> each.loop))
                .distinct();
    }

    private void watch(NodeLoop thread, Path folder) {
        var _ = thread.stopped().exceptionally(cause -> {
            failure.complete(new Failure(cause, folder));
            return null;
        });
    }

    private CompletableFuture<Void> all(Function<LoopServer, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(loops.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }

    private void listen() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::handOver, "lhstore-leave"));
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
                    ServiceManager.sayReady(network.loop());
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
        figures.put("compactions_yield", SpareCores.compactionsYield() ? 1L : 0L);
        figures.putAll(ProcessSurroundings.metrics(config.network().tls()));
        return ProcessReadings.of(asked, figures);
    }
}
