package io.lhstore.cli.demo;

import io.lhstore.bench.Folders;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Gives the demo a folder, and leaves nothing behind unless it fails. */
@Command(
        name = "demo",
        description = {
            "Run a crawl on five nodes, with splits and crashes, and check every answer.",
            "",
            "It takes about a minute, uses free ports on loopback, and cleans up."
        },
        footer = "  lhstore demo --rate 2000")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "R", description = "Transactions a second. Default: 100 a core, up to 1000.")
    int rate = Math.min(1000, 100 * Runtime.getRuntime().availableProcessors());

    private volatile boolean keepFolder;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rate < 100) {
            throw new IllegalArgumentException("--rate must be at least 100, or the file grows too slowly");
        }
        Path folder = Files.createTempDirectory("lhstore-demo-");
        LocalCluster cluster = LocalCluster.at(folder);
        // In a hook, so that Ctrl-C cleans up too.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            if (keepFolder) {
                System.err.println("lhstore: the demo failed; the nodes' logs and data are in " + folder);
            } else {
                Folders.delete(folder);
            }
        }));
        boolean passed = false;
        try {
            passed = new Demo(cluster, rate).run();
            return passed ? 0 : 1;
        } finally {
            keepFolder = !passed;
        }
    }
}
