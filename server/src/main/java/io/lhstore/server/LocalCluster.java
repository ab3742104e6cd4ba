package io.lhstore.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.core.settings.Settings;
import io.lhstore.server.NodeProcess.Launch;
import io.lhstore.server.os.LoopCores;
import io.lhstore.storage.os.Disk;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster with one process for each node, on loopback. Nodes count from 1. All its state is in its folder, so any
 * process can take over. Bad input is an {@link IllegalArgumentException}, and a node that does not start is an {@link
 * IllegalStateException}. Closing it stops the nodes and keeps the data.
 */
public final class LocalCluster implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String HOST = "127.0.0.1";
    private static final int SEEDS = 5;
    private static final Duration SERVE_PATIENCE = Duration.ofMinutes(2);

    /** The shape of a new cluster. A restart keeps its shape, and takes only the options for processes that are set. */
    public static final class Options {
        private int nodes = 5;
        private int port = 7400;
        private int replicas = 3;
        private int buckets;
        private long bucketBytes = 256L << 20;
        private Duration retention = Admin.DEFAULT_RETENTION;
        private boolean tls;
        private boolean temporary;
        private @Nullable Long memory;
        private @Nullable Integer loops;
        private final Map<String, String> settings = new LinkedHashMap<>();
        private Map<String, String> environment = Map.of();
        private @Nullable IntFunction<List<String>> jvmOptions;
        private @Nullable IntFunction<String> cpus;
        private @Nullable IntFunction<String> advertise;

        /** Small nodes on free ports that end with this process: for tests. */
        public static Options forTests() {
            return new Options()
                    .port(0)
                    .temporary()
                    .memory(MemoryBudget.MINIMUM)
                    .loops(1)
                    .jvmOptions(node -> List.of("-XX:TieredStopAtLevel=1"));
        }

        public Options nodes(int nodes) {
            this.nodes = nodes;
            return this;
        }

        /** Of the first node. 0 picks a run of free ports. */
        public Options port(int port) {
            this.port = port;
            return this;
        }

        public Options replicas(int replicas) {
            this.replicas = replicas;
            return this;
        }

        /** 0 leaves the number to {@code init}. */
        public Options buckets(int buckets) {
            this.buckets = buckets;
            return this;
        }

        public Options bucketBytes(long bucketBytes) {
            this.bucketBytes = bucketBytes;
            return this;
        }

        public Options retention(Duration retention) {
            this.retention = retention;
            return this;
        }

        /** Makes certificates in {@code certs} under the cluster's folder, and requires them. */
        public Options tls() {
            this.tls = true;
            return this;
        }

        /** The nodes end when this process does, however it ends. */
        public Options temporary() {
            this.temporary = true;
            return this;
        }

        /** For each node. By default they share half of the machine's. */
        public Options memory(long bytes) {
            this.memory = new MemoryBudget(bytes).bytes();
            return this;
        }

        /** For each node. By default they share the machine's cores. At a restart it can only rise. */
        public Options loops(int loops) {
            this.loops = loops;
            return this;
        }

        /** Settings for every node, such as {@code election-millis}. At a restart they replace all earlier ones. */
        public Options set(Map<String, String> more) {
            // Checked now, or the cluster would remember a setting that none of its nodes can start with.
            NodeCommand.changed(Settings.DEFAULTS, more);
            settings.putAll(more);
            return this;
        }

        public Options jvmOptions(IntFunction<List<String>> byNode) {
            this.jvmOptions = byNode;
            return this;
        }

        /** More variables for the nodes that this process starts. The cluster's folder does not keep them. */
        public Options environment(Map<String, String> variables) {
            this.environment = variables;
            return this;
        }

        /** A list as {@code taskset} takes it, such as {@code 0-3}. */
        public Options cpus(IntFunction<String> byNode) {
            this.cpus = byNode;
            return this;
        }

        /** The address of a proxy that leads to the node's {@link #listenAddress}. */
        public Options advertise(IntFunction<String> byNode) {
            this.advertise = byNode;
            return this;
        }

        private Launch adjust(int node, Launch launch) {
            long bytes = Objects.requireNonNullElse(memory, launch.memory());
            int count = Objects.requireNonNullElse(loops, launch.loops());
            // Checked now, or the cluster would remember what its nodes can't start with.
            if (loops != null && (count != launch.loops() || count == 0)) {
                new MemoryBudget(bytes).requireRoomFor(count);
            }
            if (count < launch.loops()) {
                throw new IllegalArgumentException("the nodes have " + launch.loops() + " loops, and can't have fewer");
            }
            return new Launch(
                    launch.listen(),
                    advertise == null ? launch.advertise() : advertise.apply(node),
                    bytes,
                    count,
                    settings.isEmpty()
                            ? launch.arguments()
                            : settings.entrySet().stream()
                                    .map(setting -> "--set=" + setting)
                                    .toList(),
                    jvmOptions == null ? launch.jvmOptions() : jvmOptions.apply(node),
                    cpus == null ? launch.cpus() : cpus.apply(node));
        }
    }

    /** Once {@code created}, {@code init} is never run again, not even if every disk is empty. */
    record Plan(boolean created, List<Launch> nodes) {}

    private final Path folder;
    private Options options = new Options();
    private @Nullable FreePorts ports;

    private LocalCluster(Path folder) {
        this.folder = folder;
    }

    public static LocalCluster at(Path folder) {
        return new LocalCluster(withoutDots(folder.toAbsolutePath()));
    }

    /** Running nodes are found by this text. After a symbolic link, only the file system knows where two dots lead. */
    private static Path withoutDots(Path absolute) {
        Path path = absolute.resolve("/");
        try {
            for (Path name : absolute) {
                boolean leavesLink = name.toString().equals("..") && Files.isSymbolicLink(path);
                path = (leavesLink ? path.toRealPath() : path).resolve(name).normalize();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return path;
    }

    /** Creates the cluster, or starts those of its nodes that are stopped, and returns once it serves. */
    public LocalCluster up(Options options) {
        this.options = options;
        boolean created = Files.exists(planFile()) && plan().created();
        if (!created) {
            create();
            return this;
        }
        if (options.tls && tlsFolder("node").isEmpty()) {
            throw new IllegalArgumentException("the cluster in " + folder + " was created without TLS");
        }
        List<Launch> earlier = plan().nodes();
        save(new Plan(
                true,
                nodes().mapToObj(node -> options.adjust(node, earlier.get(node - 1)))
                        .toList()));
        startAll(nodes(), true);
        try (Store store = builder().timeout(SERVE_PATIENCE).connect()) {
            store.admin().awaitHealthy();
        }
        return this;
    }

    private void create() {
        if (options.nodes < options.replicas || options.replicas < 1) {
            throw new IllegalArgumentException(
                    options.nodes + " nodes cannot hold " + options.replicas + " replicas of each bucket");
        }
        ports = options.port == 0 ? FreePorts.claim(options.nodes) : null;
        int first = ports == null ? options.port : ports.first();
        MemoryBudget memory =
                options.memory == null ? MemoryBudget.shareOfMachine(options.nodes) : new MemoryBudget(options.memory);
        int cores = Runtime.getRuntime().availableProcessors();
        // A node with cores of its own counts them itself.
        int loops = options.loops != null || options.cpus != null ? 0 : memory.loopsFor(cores / options.nodes);
        // With more nodes than cores, their optimizing compilers would take the machine for minutes.
        boolean crowded = options.nodes > cores;
        List<String> jvmOptions = crowded ? List.of("-XX:TieredStopAtLevel=1") : List.of();
        Launch template = new Launch("", "", memory.bytes(), loops, List.of(), jvmOptions, "");
        List<Launch> launches = IntStream.rangeClosed(1, options.nodes)
                .mapToObj(node -> launch(node, first + node - 1, template))
                .toList();
        save(new Plan(false, launches));
        if (ports != null && !options.temporary) {
            ports.keepWhileExists(planFile());
        }
        if (options.tls && tlsFolder("node").isEmpty()) {
            Certificates.create(folder.resolve("certs"), List.of(), Duration.ofDays(3650));
        }
        try {
            startAll(nodes(), true);
            try (Store store = builder().timeout(SERVE_PATIENCE).connect()) {
                store.admin().init(options.replicas, options.buckets, options.bucketBytes, options.retention);
                save(new Plan(true, launches));
            }
        } catch (RuntimeException e) {
            down();
            throw e;
        }
    }

    /** Starts a node unless it is running, and returns once it listens. */
    public void start(int node) {
        startAll(IntStream.of(node), false);
    }

    /** Starts one more node, like the last, and returns its number once it listens. */
    public int add() {
        Plan before = plan();
        Launch last = before.nodes().getLast();
        int node = before.nodes().size() + 1;
        List<Launch> launches = new ArrayList<>(before.nodes());
        launches.add(launch(node, Address.parse(last.listen()).port() + 1, last));
        save(new Plan(before.created(), launches));
        try {
            start(node);
        } catch (IllegalStateException e) {
            save(before);
            throw e;
        }
        return node;
    }

    public void down() {
        nodes().parallel().forEach(this::kill);
    }

    @Override
    public void close() {
        if (Files.exists(planFile())) {
            down();
        }
        if (ports != null) {
            ports.close();
        }
    }

    /** Closes it, and deletes its folder. */
    public void delete() {
        close();
        try {
            Disk.deleteTree(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code kill -9}. Returns once the process is gone. */
    public void kill(int node) {
        process(node).end(ProcessHandle::destroyForcibly);
    }

    /** SIGTERM, on which the node hands over what it leads. Returns once the process is gone. */
    public void stop(int node) {
        process(node).end(ProcessHandle::destroy);
    }

    public void pause(int node) {
        process(node).pause();
    }

    public void resume(int node) {
        process(node).signal("CONT");
    }

    /** Empty if the node is not running. */
    public Optional<ProcessHandle> running(int node) {
        return process(node).running();
    }

    public int size() {
        return plan().nodes().size();
    }

    /** The advertised addresses, with commas. */
    public String addresses() {
        return String.join(",", plan().nodes().stream().map(Launch::advertise).toList());
    }

    /** As {@link #addresses}, without the removed nodes. It asks the cluster, since such a node may not know yet. */
    public String memberAddresses() {
        try (Store store = builder().timeout(SERVE_PATIENCE).connect()) {
            List<String> members = store.admin().status().nodes().stream()
                    .map(Status.Node::address)
                    .toList();
            return String.join(
                    ",",
                    nodes().mapToObj(this::address).filter(members::contains).toList());
        }
    }

    public String address(int node) {
        return launch(node).advertise();
    }

    public String listenAddress(int node) {
        return launch(node).listen();
    }

    public Path data(int node) {
        return process(node).data();
    }

    public Path log(int node) {
        return process(node).log();
    }

    /** For a client of this cluster, with the admin certificate under TLS. */
    public Store.Builder builder() {
        Store.Builder builder = Store.builder().addresses(addresses());
        return tlsFolder("admin").map(builder::tls).orElse(builder);
    }

    /** The files of {@code node}, {@code admin} or {@code client}, if the cluster uses TLS. */
    public Optional<Path> tlsFolder(String role) {
        return Optional.of(folder.resolve("certs").resolve(role)).filter(Files::exists);
    }

    private void startAll(IntStream nodes, boolean unlessRemoved) {
        List<Integer> stopped =
                nodes.filter(node -> running(node).isEmpty()).boxed().toList();
        // Any node may have been removed long ago, but hardly those that run, nor all of the newest.
        List<String> seeds = nodes().filter(node -> node > size() - SEEDS
                        || stopped.contains(node)
                        || running(node).isPresent())
                .mapToObj(this::address)
                .toList();
        List<String> shared = new ArrayList<>(List.of("--join", String.join(",", seeds)));
        tlsFolder("node").ifPresent(files -> shared.addAll(List.of("--tls", files.toString())));
        if (options.temporary) {
            shared.addAll(
                    List.of("--end-with", Long.toString(ProcessHandle.current().pid())));
        }
        stopped.stream()
                .map(node -> process(node).start(launch(node), shared, options.environment, unlessRemoved))
                .toList()
                .forEach(Runnable::run);
    }

    private Launch launch(int node, int port, Launch like) {
        String address = new Address(HOST, port).toString();
        return options.adjust(
                node,
                new Launch(
                        address,
                        address,
                        like.memory(),
                        like.loops(),
                        like.arguments(),
                        like.jvmOptions(),
                        like.cpus()));
    }

    private Launch launch(int node) {
        List<Launch> launches = plan().nodes();
        if (node < 1 || node > launches.size()) {
            throw new IllegalArgumentException("there is no node " + node + ": they are 1 to " + launches.size());
        }
        return launches.get(node - 1);
    }

    private NodeProcess process(int node) {
        launch(node);
        return new NodeProcess(folder.resolve("node-" + node));
    }

    private IntStream nodes() {
        return IntStream.rangeClosed(1, size());
    }

    private Path planFile() {
        return folder.resolve("cluster.json");
    }

    private Plan plan() {
        if (!Files.exists(planFile())) {
            throw new IllegalArgumentException("there is no cluster in " + folder + ": run `lhstore cluster up`");
        }
        try {
            return JSON.readValue(planFile().toFile(), Plan.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void save(Plan plan) {
        try {
            Files.createDirectories(folder);
            Path next = folder.resolve("cluster.json.next");
            JSON.writerWithDefaultPrettyPrinter().writeValue(next.toFile(), plan);
            Files.move(next, planFile(), StandardCopyOption.ATOMIC_MOVE);
            Files.writeString(folder.resolve("addresses"), addresses() + "\n");
            int loops = plan.nodes().stream()
                    .mapToInt(node -> Math.max(1, node.loops()))
                    .sum();
            LoopCores.announce(folder.resolve(NodeProcess.CORES), loops);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
