package io.lhstore.simulator;

import io.lhstore.simulator.Simulation.Result;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.control.ControlScale;
import io.lhstore.simulator.scale.Scale;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/simulate}. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        description = "Runs whole clusters in a seeded simulation. Exits with 1 if a check fails.")
public final class Main {
    private static final String LOG_LEVEL = "org.slf4j.simpleLogger.defaultLogLevel";

    private final PrintStream out = new PrintStream(
            new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)), false, StandardCharsets.UTF_8);

    private Main() {}

    public static void main(String[] args) {
        System.setProperty(LOG_LEVEL, "off");
        Main main = new Main();
        int code = new CommandLine(main).execute(args);
        main.out.flush();
        System.exit(code);
    }

    @Command(mixinStandardHelpOptions = true, description = "Runs one seed again, exactly, and prints what happens.")
    int replay(@Parameters(paramLabel = "SEED") long seed) {
        System.setProperty(LOG_LEVEL, "info");
        System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
        System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
        System.setErr(out);
        return report(Simulation.run(seed, out::println));
    }

    @Command(mixinStandardHelpOptions = true, description = "Runs one large cluster under load and faults.")
    int large(
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "1000", description = "Storage nodes.")
                    int nodes,
            @Option(names = "--seed", paramLabel = "SEED", defaultValue = "0") long seed) {
        Result result = Simulation.run(seed, dice -> Scenario.large(nodes), null);
        result.counts().forEach((name, count) -> out.printf("%-44s %,14d%n", name, count));
        return report(result);
    }

    @Command(mixinStandardHelpOptions = true, description = "Measures the control group among modelled nodes.")
    void control(
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "3000") int nodes,
            @Option(names = "--buckets", paramLabel = "N", defaultValue = "800000") int buckets) {
        ControlScale.measure(nodes, buckets);
    }

    @Command(mixinStandardHelpOptions = true, description = "Runs a crawl on many small, unequal machines.")
    void scale(@Mixin Scale.Shape shape) {
        new Scale(shape, System.out::println).run();
    }

    private int report(Result result) {
        Throwable failure = result.failure();
        if (failure != null) {
            failure.printStackTrace(out);
        }
        out.printf("seed %d %s, digest %016x%n", result.seed(), failure == null ? "passed" : "FAILED", result.digest());
        return failure == null ? 0 : 1;
    }

    @Command(mixinStandardHelpOptions = true, description = "Runs many seeds, and counts the paths that they took.")
    int seeds(
            @Parameters(paramLabel = "COUNT") long count,
            @Option(names = "--from", paramLabel = "SEED", defaultValue = "0", description = "The first seed.")
                    long first,
            @Option(names = "--threads", paramLabel = "N", defaultValue = "0", description = "Default: one a core.")
                    int threads,
            @Option(names = "--failures", paramLabel = "N", defaultValue = "20", description = "Stop after so many.")
                    int mostFailures) {
        long began = System.nanoTime();
        int cores = threads > 0 ? threads : Runtime.getRuntime().availableProcessors();
        Campaign campaign = new Campaign(mostFailures, line -> {
            out.println(line);
            out.flush();
        });
        campaign.run(first, count, cores);
        out.print(campaign.table());
        List<Result> failures = campaign.failures();
        out.printf(
                "%d seeds, %d failed, in %.0f s on %d threads%n",
                campaign.finished(), failures.size(), (System.nanoTime() - began) / 1e9, cores);
        return failures.isEmpty() ? 0 : 1;
    }
}
