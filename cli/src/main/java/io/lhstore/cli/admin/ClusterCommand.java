package io.lhstore.cli.admin;

import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.FileOptions;
import io.lhstore.server.LocalCluster;
import io.lhstore.server.Sizes;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine, one process for each node.",
        footer = {
            "  lhstore cluster up --dir /tmp/lh",
            "  kill -9 $(cat /tmp/lh/node-2/pid); lhstore cluster start 2 --dir /tmp/lh",
            "  lhstore cluster down --dir /tmp/lh"
        },
        subcommands = {
            ClusterCommand.Up.class,
            ClusterCommand.Start.class,
            ClusterCommand.Add.class,
            ClusterCommand.Down.class,
            TemporaryCluster.class
        })
public final class ClusterCommand {
    private ClusterCommand() {}

    abstract static class InFolder implements Callable<Integer> {
        @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
        Path folder = Path.of("");

        /** Returns what to tell the user. */
        abstract String run(LocalCluster cluster);

        @Override
        public Integer call() {
            try {
                System.out.println(run(LocalCluster.at(folder)));
                return Exit.DONE;
            } catch (IllegalStateException notStarted) {
                return new Exit(Exit.UNAVAILABLE, String.valueOf(notStarted.getMessage())).report();
            }
        }
    }

    @Command(
            name = "up",
            description = "Create a cluster, or restart it in the shape it had, and wait until it serves.",
            footer = "  lhstore cluster up --dir /tmp/lh --nodes 3 --bucket-size 1MiB")
    static final class Up extends InFolder {
        @Option(names = "--nodes", paramLabel = "N", description = "Default: 5.")
        int nodes = 5;

        @Option(names = "--port", paramLabel = "PORT", description = "Of node 1; 0 picks free ports. Default: 7400.")
        int port = 7400;

        @Mixin
        final FileOptions file = new FileOptions();

        @Option(names = "--tls", description = "Make certificates in D/certs, and require them.")
        boolean tls;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                converter = Sizes.class,
                description = "For each node. By default they share half of the machine's.")
        @Nullable
        Long memory;

        @Option(names = "--loops", paramLabel = "N", description = "For each node. By default they share the cores.")
        @Nullable
        Integer loops;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every node.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Override
        String run(LocalCluster cluster) {
            LocalCluster.Options options = new LocalCluster.Options()
                    .nodes(nodes)
                    .port(port)
                    .replicas(file.replicas)
                    .buckets(file.buckets)
                    .bucketBytes(file.bucketBytes)
                    .retention(file.retention)
                    .set(settings);
            if (tls) {
                options.tls();
            }
            if (memory != null) {
                options.memory(memory);
            }
            if (loops != null) {
                options.loops(loops);
            }
            cluster.up(options);
            return "the cluster is serving. To use it:\n  export LHSTORE_CLUSTER=" + cluster.memberAddresses()
                    + cluster.tlsFolder("admin")
                            .map(files -> " LHSTORE_TLS=" + files)
                            .orElse("");
        }
    }

    @Command(name = "start", description = "Start a stopped node, and wait until it listens.")
    static final class Start extends InFolder {
        @Parameters(paramLabel = "K", description = "The node's number, from 1.")
        int node;

        @Override
        String run(LocalCluster cluster) {
            cluster.start(node);
            return listening(cluster, node);
        }
    }

    @Command(name = "add", description = "Add a node. It takes its share of the buckets by itself.")
    static final class Add extends InFolder {
        @Override
        String run(LocalCluster cluster) {
            return listening(cluster, cluster.add());
        }
    }

    @Command(name = "down", description = "Stop every node, and keep the data.")
    static final class Down extends InFolder {
        @Override
        String run(LocalCluster cluster) {
            cluster.down();
            return "the cluster is stopped. The data stays in " + folder;
        }
    }

    private static String listening(LocalCluster cluster, int node) {
        return "node " + node + " listens on " + cluster.address(node);
    }
}
