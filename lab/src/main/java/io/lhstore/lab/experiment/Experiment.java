package io.lhstore.lab.experiment;

import io.lhstore.bench.Folders;
import io.lhstore.client.Store;
import io.lhstore.lab.score.Scorecard;
import io.lhstore.server.LocalCluster;
import io.lhstore.server.Sizes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The frame of every experiment. It exits with 1 if an answer was wrong or a target was missed. */
@Command(showDefaultValues = true, sortOptions = false)
abstract class Experiment implements Callable<Integer> {
    @Option(names = "--dir", description = "Where the cluster's folder is made, and deleted afterwards.")
    private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keep that folder, with the nodes' logs.")
    private boolean keep;

    @Option(names = "--port", description = "The first node's port; 0 picks free ones.")
    private int port;

    @Option(
            names = "--server-cores",
            split = "/",
            paramLabel = "LIST",
            description = "Pin the nodes, as taskset does. They take several lists in turn.")
    private List<String> cores = List.of("");

    @Option(names = "--memory", paramLabel = "SIZE", converter = Sizes.class, description = "For each node.")
    private @Nullable Long memory;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every node.")
    private Map<String, String> settings = Map.of();

    @Option(names = "--jvm", paramLabel = "OPTION", description = "An option for every node's JVM.")
    private List<String> jvmOptions = List.of();

    @Option(names = "--stores", paramLabel = "N", description = "Separate clients that share the load.")
    private int clients = 2;

    @Option(names = "--seed", paramLabel = "N")
    private long seed = 1;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    /** The cluster to start from. */
    LocalCluster.Options shape() {
        return new LocalCluster.Options();
    }

    /** More variables for the nodes. What they name may be put in this folder, which is deleted afterwards. */
    Map<String, String> environment(Path folder) throws IOException {
        return Map.of();
    }

    /** The options of the clients that share the load. */
    Store.Builder client(Store.Builder builder) {
        return builder;
    }

    /** Of each node. Most experiments find a process by the id that the table has, and so need one. */
    int loops() {
        return 1;
    }

    abstract void conduct(Lab lab);

    @Override
    public final Integer call() throws IOException {
        LocalCluster.Options options = shape().loops(loops())
                .port(port)
                .temporary()
                .cpus(node -> cores.get((node - 1) % cores.size()))
                .set(settings);
        if (memory != null) {
            options.memory(memory);
        }
        if (!jvmOptions.isEmpty()) {
            options.jvmOptions(_ -> jvmOptions);
        }
        Path folder = Files.createTempDirectory(parent, "lhstore-" + spec.name() + "-");
        options.environment(environment(folder));
        var scorecard = new Scorecard(spec.commandLine().getOut());
        try (LocalCluster cluster = LocalCluster.at(folder).up(options);
                Lab lab = new Lab(cluster, scorecard, clients, seed, this::client)) {
            conduct(lab);
            scorecard.note("the nodes counted " + lab.admin.status().counters());
            return scorecard.finish();
        } finally {
            if (keep) {
                scorecard.note("kept " + folder);
            } else {
                Folders.delete(folder);
            }
        }
    }
}
