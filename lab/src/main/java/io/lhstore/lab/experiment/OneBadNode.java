package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.fleet.Stutter;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab one-bad-node}. Each fault is judged by the calm seconds just before it. */
@Command(
        name = "one-bad-node",
        description = "Pauses, slows and kills one node under direct commits at half their peak: p99 must not show it.")
public final class OneBadNode extends AtPeak {
    private static final int CALM_SECONDS = 8;
    private static final int FAULT_SECONDS = 12;
    private static final int RECOVERY_SECONDS = 2;

    enum Fault {
        /** For 40 ms in every 100. */
        PAUSES,
        /** Syncs take 50 ms. */
        SLOW_DISK,
        KILL_LEADER,
        KILL_ORACLE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Some of them, in this order. slow_disk needs gcc.")
    private List<Fault> faults = List.of(Fault.values());

    @Option(names = "--nodes")
    private int nodes = 7;

    private @Nullable SlowSyncs slowSyncs;

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options().nodes(nodes);
    }

    @Override
    Map<String, String> environment(Path folder) throws IOException {
        if (!faults.contains(Fault.SLOW_DISK)) {
            return Map.of();
        }
        slowSyncs = new SlowSyncs(folder);
        return slowSyncs.environment();
    }

    @Override
    Store.Builder client(Store.Builder builder) {
        return builder.coordinated(false);
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        Run load = lab.startLoad(crawl, peak / 2);
        List<Consumer<Measurement>> scores = new ArrayList<>();
        for (Fault fault : faults) {
            lab.awaitRest();
            Lab.sleep(CALM_SECONDS);
            scores.add(suffer(lab, load, fault));
        }
        Measurement all = lab.stop(load);
        scores.forEach(score -> score.accept(all));
        lab.score.none("failed or dropped", all.total().failed() + all.total().dropped());
    }

    /** Returns what scores it, once the load has ended. */
    private Consumer<Measurement> suffer(Lab lab, Run load, Fault fault) {
        Status.Node victim = Faults.victim(lab, fault.toString(), fault == Fault.KILL_ORACLE);
        int struck = load.second() + 1;
        while (load.second() < struck) {
            Lab.sleep(0.001);
        }
        Runnable scoreCluster = switch (fault) {
            case PAUSES ->
                slowDown(
                        lab,
                        fault,
                        victim,
                        () -> Stutter.afflict(
                                lab.cluster.running(lab.number(victim)).orElseThrow(), Stutter.PAUSE, FAULT_SECONDS));
            case SLOW_DISK ->
                slowDown(
                        lab,
                        fault,
                        victim,
                        () -> Objects.requireNonNull(slowSyncs)
                                .afflict(lab.cluster.running(lab.number(victim)).orElseThrow(), FAULT_SECONDS));
            case KILL_LEADER, KILL_ORACLE -> {
                lab.cluster.kill(lab.number(victim));
                Lab.sleep(FAULT_SECONDS);
                lab.cluster.start(lab.number(victim));
                yield () -> lab.score.report(fault + ": buckets that it led", victim.leaders());
            }
        };
        return all -> {
            scoreCluster.run();
            double calm = all.slice(struck - CALM_SECONDS, struck).total().millisAt(99);
            double limit = Math.min(2 * calm, (double) RateSearch.P99_LIMIT.toMillis());
            Measurement outage = all.slice(struck, struck + FAULT_SECONDS);
            lab.score.report(fault + ": calm p99 before, ms", calm);
            lab.score.report(fault + ": longest, ms", outage.total().maxMillis());
            lab.score.atMost(
                    fault + ": p99 is back after, s",
                    Faults.secondsUntil(outage, second -> second.millisAt(99) <= limit),
                    RECOVERY_SECONDS);
            lab.score.atMost(
                    fault + ": p99 after the first " + RECOVERY_SECONDS + " s, ms",
                    outage.slice(RECOVERY_SECONDS, FAULT_SECONDS).total().millisAt(99),
                    limit);
        };
    }

    private static Runnable slowDown(Lab lab, Fault fault, Status.Node victim, Runnable lasting) {
        long refusedBefore = thirdForwards(lab);
        CompletableFuture<Double> relieved = CompletableFuture.supplyAsync(
                () -> lab.await(
                        "it leads nothing", Duration.ofSeconds(FAULT_SECONDS), status -> leaders(status, victim) == 0),
                Thread::startVirtualThread);
        lasting.run();
        long refused = thirdForwards(lab) - refusedBefore;
        return () -> {
            lab.score.report(fault + ": status shows that it leads nothing after, s", relieved.join());
            lab.score.none(fault + ": requests that needed a third forward", refused);
        };
    }

    private static long thirdForwards(Lab lab) {
        return lab.admin.status().counters().getOrDefault("forwards_refused_third", 0L);
    }

    private static int leaders(Status status, Status.Node victim) {
        return status.nodes().stream()
                .filter(node -> node.id() == victim.id())
                .mapToInt(Status.Node::leaders)
                .sum();
    }
}
