package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.load.Tally;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.fleet.Stutter;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab failover}. One load runs through all the faults, and is scored when it has ended. */
@Command(
        name = "failover",
        description = "Kills, pauses, starves and restarts nodes at 70%% of peak, while one more node is dead.")
public final class Failover extends AtPeak {
    private static final int QUIET_SECONDS = 10;
    private static final int OUTAGE_SECONDS = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    enum Fault {
        KILL_ORACLE,
        KILL_LEADER,
        PAUSE_ORACLE,
        PAUSE_LEADER,
        /** Every node in turn, by the manual's loop. */
        RESTART_ALL,
        /** It runs for a fifth of the time. */
        STARVE_ORACLE,
        STARVE_LEADER;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Option(names = "--faults", split = ",", paramLabel = "FAULT", description = "Some of them, in this order.")
    private List<Fault> faults = List.of(Fault.values());

    @Option(names = "--nodes", description = "Not counting the dead one.")
    private int nodes = 5;

    @Option(names = "--buckets", description = "To start with; 0 leaves it to init.")
    private int buckets;

    @Option(names = "--settle", paramLabel = "S", description = "Seconds from a node's return to the next fault.")
    private int settleSeconds = 30;

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options().nodes(nodes + 1).buckets(buckets);
    }

    @Override
    void prepare(Lab lab) {
        lab.cluster.kill(nodes + 1);
    }

    @Override
    void awaitPrepared(Lab lab) {
        lab.await(
                "the dead node's buckets are rebuilt",
                PATIENCE,
                status -> status.nodes().stream().allMatch(node -> node.up() || node.replicas() == 0));
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        var trial = new Trial(lab, lab.startLoad(crawl, SHARE_OF_PEAK * peak));
        Lab.sleep(QUIET_SECONDS);
        faults.forEach(trial::suffer);
        trial.score();
    }

    private final class Trial {
        private final Lab lab;
        private final Run load;
        private final List<Consumer<Measurement>> scores = new ArrayList<>();

        Trial(Lab lab, Run load) {
            this.lab = lab;
            this.load = load;
        }

        void suffer(Fault fault) {
            switch (fault) {
                case KILL_ORACLE, KILL_LEADER -> silence(fault, lab.cluster::kill, lab.cluster::start, 1000);
                case PAUSE_ORACLE, PAUSE_LEADER -> silence(fault, lab.cluster::pause, lab.cluster::resume, 800);
                case STARVE_ORACLE, STARVE_LEADER -> starve(fault);
                case RESTART_ALL -> restartAll();
            }
        }

        void score() {
            Measurement all = lab.stop(load);
            lab.score.report("quiet p99, ms", quiet(all).millisAt(99));
            lab.score.report("quiet longest, ms", quiet(all).maxMillis());
            scores.forEach(score -> score.accept(all));
            lab.score.none(
                    "failed or dropped", all.total().failed() + all.total().dropped());
        }

        private void silence(Fault fault, IntConsumer strike, IntConsumer bringBack, int limitMillis) {
            Status.Node victim = victim(fault);
            int struck = load.second();
            strike.accept(lab.number(victim));
            Lab.sleep(OUTAGE_SECONDS);
            int returned = load.second();
            bringBack.accept(lab.number(victim));
            int settled = settle(victim);
            scores.add(all -> {
                Measurement outage = all.slice(struck, returned);
                lab.score.atMost(fault + ": longest, ms", outage.total().maxMillis(), limitMillis);
                lab.score.atMost(
                        fault + ": p99 within 50 ms after, s",
                        Faults.secondsUntil(outage, second -> second.keeps(RateSearch.P99_LIMIT)),
                        3);
                lab.score.report(
                        fault + ": longest at its return, ms",
                        all.slice(returned, settled).total().maxMillis());
            });
        }

        private void starve(Fault fault) {
            Status.Node victim = victim(fault);
            int number = lab.number(victim);
            int struck = load.second();
            CompletableFuture<Double> named = CompletableFuture.supplyAsync(
                    () -> lab.await(
                            "status names it",
                            Duration.ofSeconds(OUTAGE_SECONDS),
                            status -> status.nodes().stream()
                                    .anyMatch(node -> node.id() == victim.id()
                                            && node.trouble().contains("slow"))),
                    Thread::startVirtualThread);
            Stutter.afflict(lab.cluster.running(number).orElseThrow(), Duration.ofMillis(80), OUTAGE_SECONDS);
            int cured = load.second();
            settle(victim);
            scores.add(all -> {
                Measurement outage = all.slice(struck, cured);
                double limit = 2 * quiet(all).millisAt(99);
                lab.score.atMost(fault + ": longest, ms", outage.total().maxMillis(), 1500);
                lab.score.atMost(fault + ": named after, s", named.join(), 5);
                lab.score.atMost(
                        fault + ": p99 within twice the quiet after, s",
                        Faults.secondsUntil(
                                outage,
                                second -> second.millisAt(99) <= limit
                                        && second.committed() * QUIET_SECONDS
                                                >= 0.9 * quiet(all).committed()),
                        5);
            });
        }

        private void restartAll() {
            int began = load.second();
            for (Status.Node node :
                    lab.admin.status().nodes().stream().filter(Status.Node::up).toList()) {
                require(lab.admin.reasonsNotToStop(List.of(node.id()), PATIENCE));
                lab.score.note("node " + node.id() + " is stopped");
                lab.cluster.stop(lab.number(node));
                lab.score.note("node " + node.id() + " is started");
                lab.cluster.start(lab.number(node));
                settle(node);
            }
            int ended = load.second();
            scores.add(all -> {
                Tally restarts = all.slice(began, ended).total();
                lab.score.atMost(Fault.RESTART_ALL + ": longest, ms", restarts.maxMillis(), 250);
                lab.score.atMost(
                        Fault.RESTART_ALL + ": p99, ms",
                        restarts.millisAt(99),
                        2 * quiet(all).millisAt(99));
            });
        }

        private Status.Node victim(Fault fault) {
            return Faults.victim(lab, fault.toString(), fault.name().endsWith("ORACLE"));
        }

        /** Returns the second in which the node is ready again. */
        private int settle(Status.Node node) {
            lab.score.note("node " + node.id() + " is back");
            Lab.sleep(settleSeconds);
            require(lab.admin.awaitReturn(List.of(node.id()), PATIENCE));
            return load.second();
        }
    }

    private static void require(List<String> obstacles) {
        if (!obstacles.isEmpty()) {
            throw new IllegalStateException(String.join("; ", obstacles));
        }
    }

    private static Tally quiet(Measurement all) {
        return all.slice(0, QUIET_SECONDS).total();
    }
}
