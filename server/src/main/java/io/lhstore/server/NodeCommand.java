package io.lhstore.server;

import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.node.RestartException;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Member;
import io.lhstore.server.net.NetworkConfig;
import io.lhstore.server.net.Role;
import io.lhstore.server.os.ProcessEnd;
import io.lhstore.server.output.NodeOutput;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code lhstore node}. No option is marked as required, since that would bind its subcommands too. */
@Command(
        name = "node",
        sortOptions = false,
        description = "Run one server in the foreground.",
        footerHeading = "%nExample:%n",
        footer = "  lhstore node --data /var/lib/lhstore --listen 10.0.0.1:7400 \\%n"
                + "    --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --tls certs/node")
public final class NodeCommand implements Callable<Integer> {
    /** Unlike a mistake in the options, this makes a service manager start the node again. */
    private static final int TRY_AGAIN = 3;

    @Option(names = "--data", paramLabel = "DIR", description = "The node's own folder. Required.")
    private @Nullable Path data;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For clients, peers and HTTP. Default: 127.0.0.1:7400.")
    private String listen = "127.0.0.1:7400";

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "How others reach this node, for as long as it keeps its folder. Default: --listen.")
    private @Nullable String advertise;

    @Option(
            names = "--probe-listen",
            paramLabel = "HOST:PORT",
            description = "Serve /live and /ready there, to callers with no certificate.")
    private @Nullable String probeListen;

    @Option(names = "--join", paramLabel = "ADDRESSES", description = "Some nodes of the cluster, with commas.")
    private @Nullable String join;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Replicas go to different machines. Default: the advertised host.")
    private @Nullable String machine;

    @Option(names = "--zone", paramLabel = "NAME", description = "Replicas go to different zones, where possible.")
    private String zone = "";

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description = "any (the default), control (no buckets) or relay (only combines timestamp requests).")
    private String role = "any";

    @Option(names = "--tls", paramLabel = "DIR", description = "The node folder from `lhstore certs`.")
    private @Nullable Path tlsFolder;

    @Option(names = "--insecure", description = "Listen beyond loopback without TLS: anybody can do anything.")
    private boolean insecure;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = MemoryBudget.Amounts.class,
            description =
                    "For the whole process, from 512MiB, or a share of the machine's or container's, such as 50%%."
                            + " Default: a quarter, up to 8GiB.")
    private @Nullable Long memory;

    @Option(
            names = "--loops",
            paramLabel = "N",
            description =
                    "How many threads share the node's buckets. It can be raised later, but not lowered. Default: as"
                            + " before; for a new folder, one for every eight cores, and one for each GiB of --memory at most.")
    private @Nullable Integer loops;

    @Option(names = "--max-connections", paramLabel = "N", description = "Default: 20000.")
    private int maxConnections = 20_000;

    @Option(
            names = "--trust-disk",
            description = "Treat the disk as current at every start. An old copy of it can then lose data.")
    private boolean trustDisk;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Change a setting, such as election-millis=900.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /** For the launcher: nodes of a test or a demo must not outlive it, however it ends. */
    @Option(names = "--end-with", hidden = true)
    private @Nullable Long owner;

    /** For a {@link Rehearsal}. */
    @Option(names = "--replay-only", hidden = true)
    private boolean replayOnly;

    /** What the launcher runs, so that it needs no other module. */
    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new NodeCommand()).execute(arguments));
    }

    /** Returns only if the options can't be used. A running node ends its process. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Halting cannot fail.
    public Integer call() {
        NodeOutput.takeOver();
        NodeConfig config;
        try {
            config = config();
        } catch (IllegalArgumentException | CannotStartYetException e) {
            int code = refuse(e);
            NodeOutput.finish();
            return code;
        }
        if (owner != null) {
            ProcessHandle.of(owner)
                    .ifPresentOrElse(
                            process -> process.onExit().thenRun(() -> ProcessEnd.now(0)), () -> ProcessEnd.now(0));
        }
        try {
            if (replayOnly) {
                NodeServer.replay(config);
                ProcessEnd.now(ExitCode.OK);
            }
            NodeServer.run(config);
        } catch (MisconfiguredException | CannotStartYetException e) {
            ProcessEnd.now(refuse(e));
        } catch (RestartException e) {
            LoggerFactory.getLogger(NodeCommand.class).error("the node stops: {}", e.getMessage());
        } catch (Throwable failure) {
            LoggerFactory.getLogger(NodeCommand.class).error("the node stops: {}", failure.toString(), failure);
        }
        ProcessEnd.now(ExitCode.SOFTWARE);
        return ExitCode.SOFTWARE;
    }

    private static int refuse(RuntimeException cause) {
        System.err.println("lhstore: " + cause.getMessage());
        return cause instanceof CannotStartYetException ? TRY_AGAIN : ExitCode.USAGE;
    }

    NodeConfig config() {
        if (data == null) {
            throw new IllegalArgumentException("a node needs --data DIR");
        }
        MemoryBudget budget = memory == null ? MemoryBudget.shareOfMachine(1) : usable(new MemoryBudget(memory));
        LoopFolders folders = new LoopFolders(data);
        NetworkConfig network = network(budget, folders.count() == 0);
        int count = loops(folders, budget);
        Member self = Member.newBuilder()
                .setLoops(count == 1 ? 0 : count)
                .setMostReplicas(budget.mostReplicas(count))
                .setAddress(network.advertise().toString())
                .setMachine(
                        Objects.requireNonNullElse(machine, network.advertise().host()))
                .setZone(zone)
                .setFeatureLevel(FeatureLevel.SUPPORTED)
                .setRelease(Objects.requireNonNullElse(
                        NodeCommand.class.getPackage().getImplementationVersion(), "unpackaged"))
                .setRole(named("role", role, Member.Role.ANY, Member.Role.CONTROL, Member.Role.RELAY))
                .build();
        List<String> seeds = join == null
                ? List.of()
                : Address.parseList(join).stream().map(Address::toString).toList();
        return new NodeConfig(
                data,
                self,
                seeds,
                settings(budget, DiskBudget.of(data, count), count),
                budget,
                network,
                tlsFolder,
                probeListen == null ? null : ListenAddress.lookUp(Address.parse(probeListen), folders.count() == 0));
    }

    private int loops(LoopFolders folders, MemoryBudget budget) {
        int had = folders.count();
        // The oracle and the control group have one thread each, and a relay combines the most on one.
        int usual = holdsBuckets() ? budget.loopsFor(Runtime.getRuntime().availableProcessors()) : 1;
        int count = loops != null ? loops : had > 0 ? had : usual;
        if (count < had && count > 0) {
            throw new IllegalArgumentException(("%s has %d loops, and can't have fewer: to run %d, drain and remove the"
                            + " node, and start it on an empty folder")
                    .formatted(folders.root(), had, count));
        }
        if (count != had || had == 0) {
            budget.requireRoomFor(count);
        }
        budget.requireRowsFor(count);
        return count;
    }

    private static MemoryBudget usable(MemoryBudget given) {
        MemoryBudget usable = given.withinMachine();
        if (!usable.equals(given)) {
            LoggerFactory.getLogger(NodeCommand.class)
                    .warn("--memory is more than this machine or container has: using {} MiB", usable.mebibytes());
        }
        return usable;
    }

    private NetworkConfig network(MemoryBudget budget, boolean isNew) {
        Address local = Address.parse(listen);
        InetSocketAddress socket = ListenAddress.lookUp(local, isNew);
        if (tlsFolder == null && !insecure && !socket.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("refusing to listen on " + local
                    + " without TLS: give --tls DIR (see `lhstore certs`), or --insecure on a network that you trust");
        }
        if (advertise == null && socket.getAddress().isAnyLocalAddress()) {
            throw new IllegalArgumentException("others cannot reach " + local + ": give --advertise HOST:PORT");
        }
        if (maxConnections < 1) {
            throw new IllegalArgumentException("--max-connections must be at least 1");
        }
        Tls tls = tlsFolder == null ? null : loadTls(tlsFolder);
        if (tls != null && !tls.certificate().getSubjectX500Principal().equals(Role.NODE.subject())) {
            throw new IllegalArgumentException(tlsFolder + " does not hold a node's certificate");
        }
        if (tls != null && tls.certificate().getNotAfter().toInstant().isBefore(Instant.now())) {
            // It may be renewed in a moment, or the clock may not be set yet.
            throw new CannotStartYetException("the certificate in " + tlsFolder + " has expired", null);
        }
        Address known = advertise == null ? local : Address.parse(advertise);
        InetSocketAddress bound = ListenAddress.reachable(local, socket, tls != null);
        return new NetworkConfig(local, bound, known, tls, maxConnections, budget.networkBytes(), holdsBuckets());
    }

    private boolean holdsBuckets() {
        return spelled(role).equals("any");
    }

    /** The files may not be mounted yet, or be in the middle of a renewal. */
    private static Tls loadTls(Path folder) {
        try {
            return Tls.load(folder);
        } catch (IllegalArgumentException e) {
            throw new CannotStartYetException(e.getMessage(), e);
        }
    }

    private Settings settings(MemoryBudget memory, DiskBudget disk, int count) {
        Settings result = changed(disk.lowered(memory.settings(count)), settings);
        return trustDisk ? result.with(Setting.TRUST_DISK, 1) : result;
    }

    static Settings changed(Settings defaults, Map<String, String> changes) {
        Settings result = defaults;
        for (Map.Entry<String, String> given : changes.entrySet()) {
            Setting setting = Setting.named(given.getKey());
            result = result.with(setting, Sizes.valueOf(setting, given.getValue()));
        }
        if (Long.bitCount(result.get(Setting.RECENT_WRITE_SLOTS)) != 1) {
            throw new IllegalArgumentException("recent-write-slots must be a power of two");
        } else if (result.get(Setting.ELECTION_MILLIS) <= result.get(Setting.HEARTBEAT_MILLIS)) {
            throw new IllegalArgumentException("election-millis must be above heartbeat-millis");
        } else if (result.get(Setting.DOWN_MILLIS) <= result.get(Setting.REPORT_MILLIS)) {
            throw new IllegalArgumentException("down-millis must be above report-millis");
        }
        return result;
    }

    @SafeVarargs
    private static <E extends Enum<E>> E named(String what, String name, E... choices) {
        List<String> names =
                Arrays.stream(choices).map(choice -> spelled(choice.name())).toList();
        int found = names.indexOf(spelled(name));
        if (found < 0) {
            throw new IllegalArgumentException("unknown " + what + " '" + name + "': use " + String.join(", ", names));
        }
        return choices[found];
    }

    private static String spelled(String name) {
        return name.toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
