package io.lhstore.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Store;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A real cluster on this machine, with a process for each node, free ports and a temporary folder. All of that is gone
 * once it is closed, or soon after this JVM has ended in any way. Nodes count from 1. It needs Linux. Thread-safe.
 *
 * <p>The nodes share no library with the tests. They run from the installation that the system property {@code
 * lhstore.home} or the variable {@code LHSTORE_HOME} names, or else from the {@code lhstore} on the {@code PATH}.
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.start(); Store store = cluster.connect()) {
 *     cluster.kill(2);
 *     crawl(store);
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
    private static final int DEFAULT_NODES = 3;

    private final Process keeper;
    private final PrintWriter orders;
    private final BufferedReader answers;
    private final String addresses;

    private TestCluster(Process keeper) {
        this.keeper = keeper;
        orders = new PrintWriter(keeper.outputWriter(UTF_8), true);
        answers = keeper.inputReader(UTF_8);
        addresses = answer();
    }

    /** Starts three nodes, of which any one may be lost, and returns once they serve. */
    public static TestCluster start() {
        return start(DEFAULT_NODES);
    }

    /** The same with so many nodes. With fewer than three, it stops serving while one is away. */
    public static TestCluster start(int nodes) {
        if (nodes < 1) {
            throw new IllegalArgumentException("a cluster needs at least one node");
        }
        // In a session of its own, it is left to clean up when the tests' whole process group is killed.
        ProcessBuilder keeper = new ProcessBuilder(
                "setsid", launcher().toString(), "cluster", "temp", "--nodes", Integer.toString(nodes));
        try {
            return new TestCluster(keeper.redirectErrorStream(true).start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of all nodes, with commas between them. */
    public String addresses() {
        return addresses;
    }

    /** A new store, which the caller closes. */
    public Store connect() {
        return Store.connect(addresses);
    }

    /** As {@code kill -9} does. The node keeps its disk. */
    public void kill(int node) {
        order("kill " + node);
    }

    /** Kills the node if it runs, starts it, and returns once it has caught up, so that another may be lost. While others are still killed, it does not wait, and the last restart waits for all. */
    public void restart(int node) {
        order("restart " + node);
    }

    /** Freezes the node, with its connections open. */
    public void pause(int node) {
        order("pause " + node);
    }

    public void resume(int node) {
        order("resume " + node);
    }

    /** Returns once the nodes and their data are gone. */
    @Override
    public void close() {
        orders.close();
        keeper.onExit().join();
    }

    private synchronized void order(String line) {
        orders.println(line);
        answer();
    }

    private String answer() {
        StringBuilder output = new StringBuilder("the test cluster is not running");
        try {
            for (String line; (line = answers.readLine()) != null; ) {
                String[] words = (line + " ").split(" ", 2);
                if (words[0].equals("ok")) {
                    return words[1].strip();
                } else if (words[0].equals("error")) {
                    throw new IllegalStateException(words[1].strip());
                }
                output.append('\n').append(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw new IllegalStateException(output.toString());
    }

    private static Path launcher() {
        String home = System.getProperty("lhstore.home", System.getenv().getOrDefault("LHSTORE_HOME", ""));
        String folders = home.isEmpty() ? System.getenv().getOrDefault("PATH", "") : home + "/bin";
        return Stream.of(folders.split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, "lhstore").toAbsolutePath())
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("there is no lhstore in " + folders
                        + ": set LHSTORE_HOME, or the property lhstore.home, to the folder that has bin/lhstore"));
    }
}
