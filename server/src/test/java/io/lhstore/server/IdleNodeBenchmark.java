package io.lhstore.server;

import io.lhstore.client.Store;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Measures one of three nodes that each hold 1,000 idle replicas. Takes an empty folder; docs/monitoring.md has more. */
final class IdleNodeBenchmark {
    private static final Duration WINDOW = Duration.ofSeconds(25);
    private static final Duration WARM_UP = Duration.ofSeconds(75);

    private IdleNodeBenchmark() {}

    static void main(String[] arguments) throws Exception {
        LocalCluster.Options options = new LocalCluster.Options()
                .nodes(3)
                .buckets(1000)
                .port(0)
                .memory(MemoryBudget.MINIMUM)
                .temporary();
        try (LocalCluster cluster = LocalCluster.at(Path.of(arguments[0])).up(options);
                Store store = cluster.builder().connect()) {
            Thread.sleep(WARM_UP);
            report("idle", cluster);

            List<Caller> callers = new ArrayList<>();
            for (int i = 0; i < 10_000; i++) {
                callers.add(new Caller(Address.parse(cluster.address(1))).greet());
            }
            pingAll(callers);
            report("with 10,000 connections", cluster);
            pingAll(callers);

            cluster.kill(1);
            long start = System.nanoTime();
            cluster.start(1);
            System.out.printf("restart: listens after %.1f s%n", (System.nanoTime() - start) / 1e9);
            store.admin().awaitHealthy();
            System.out.printf("restart: healthy after %.1f s%n", (System.nanoTime() - start) / 1e9);
        }
    }

    private static void pingAll(List<Caller> callers) throws IOException {
        for (Caller caller : callers) {
            caller.send(Caller.ping(1)).receive();
        }
    }

    private static void report(String state, LocalCluster cluster) throws Exception {
        ProcessHandle node = cluster.running(1).orElseThrow();
        Duration before = node.info().totalCpuDuration().orElseThrow();
        Thread.sleep(WINDOW);
        Duration used = node.info().totalCpuDuration().orElseThrow().minus(before);
        List<String> memory = Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
                .filter(line -> line.startsWith("VmHWM") || line.startsWith("Threads"))
                .toList();
        System.out.printf("%s: %.1f%% of a core, %s%n", state, 100.0 * used.toMillis() / WINDOW.toMillis(), memory);
    }
}
