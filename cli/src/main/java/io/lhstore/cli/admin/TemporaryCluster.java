package io.lhstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.shared.Exit;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import io.lhstore.server.NodeJvm;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore cluster temp}, on which the test clusters of Java and Python run. Its input ends however its owner does. */
@Command(
        name = "temp",
        description = "Run a cluster for tests until the input ends, and then delete it.",
        footer = {
            "Prints 'ok ADDRESSES' once it serves. Each line of input is 'kill K', 'restart K',",
            "'pause K' or 'resume K', and gets a line that begins with 'ok' or 'error'.",
            "  lhstore cluster temp --nodes 3"
        })
final class TemporaryCluster implements Callable<Integer> {
    private static final int REPLICAS = 3;
    private static final int BUCKETS_PER_NODE = 2;
    private static final Duration CATCHING_UP = Duration.ofMinutes(1);

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    int nodes = 3;

    private final Set<Integer> killed = new HashSet<>();
    private final Set<Integer> catchingUp = new HashSet<>();
    private boolean deleted;

    @Override
    public Integer call() throws IOException {
        if (nodes < 1) {
            throw new IllegalArgumentException("a cluster needs at least one node");
        }
        Path folder = Files.createTempDirectory("lhstore-test");
        LocalCluster cluster = LocalCluster.at(folder);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> delete(cluster)));
        List<String> jvmOptions = new ArrayList<>(NodeJvm.quickStart());
        // A node that is killed as it starts leaves its unpacked libraries behind.
        jvmOptions.add("-Djava.io.tmpdir=" + folder);
        LocalCluster.Options options = LocalCluster.Options.forTests()
                .nodes(nodes)
                .replicas(Math.min(nodes, REPLICAS))
                .buckets(BUCKETS_PER_NODE * nodes)
                .jvmOptions(_ -> jvmOptions);
        answer(() -> "ok " + cluster.up(options).addresses());
        new BufferedReader(new InputStreamReader(System.in, UTF_8))
                .lines()
                .forEach(line -> answer(() -> obey(cluster, line)));
        return Exit.DONE;
    }

    private synchronized void answer(Supplier<String> step) {
        if (!deleted) {
            System.out.println(step.get().replace('\n', ' '));
            System.out.flush();
        }
    }

    private synchronized void delete(LocalCluster cluster) {
        deleted = true;
        cluster.delete();
    }

    private void kill(LocalCluster cluster, int node) {
        cluster.kill(node);
        killed.add(node);
    }

    /**
     * Until it has caught up, the loss of another node would stop the cluster. It may need the other killed nodes for that,
     * so the last of them waits for all.
     */
    private void restart(LocalCluster cluster, int node) {
        cluster.kill(node);
        cluster.start(node);
        catchingUp.add(node);
        killed.remove(node);
        if (!killed.isEmpty()) {
            return;
        }
        try (Store store = cluster.builder().connect()) {
            List<String> objections = store.admin().awaitReturn(Set.copyOf(catchingUp), CATCHING_UP);
            catchingUp.clear();
            if (!objections.isEmpty()) {
                throw new IllegalStateException("node " + node + " runs, but has not caught up: " + objections);
            }
        }
    }

    private String obey(LocalCluster cluster, String line) {
        String[] words = line.strip().split(" +", 2);
        try {
            switch (words.length == 2 ? words[0] : "") {
                case "kill" -> kill(cluster, Integer.parseInt(words[1]));
                case "restart" -> restart(cluster, Integer.parseInt(words[1]));
                case "pause" -> cluster.pause(Integer.parseInt(words[1]));
                case "resume" -> cluster.resume(Integer.parseInt(words[1]));
                default ->
                    throw new IllegalArgumentException("say kill, restart, pause or resume, and a node's number");
            }
            return "ok";
        } catch (RuntimeException e) {
            return "error " + e.getMessage();
        }
    }
}
