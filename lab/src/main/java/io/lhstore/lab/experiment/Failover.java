package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.admin.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab failover}. */
@Command(
        name = "failover",
        description = "Kills, pauses and starves a bucket leader's node and the oracle's, at 70%% of peak.")
public final class Failover extends AtPeak {
    private static final int OUTAGE_SECONDS = 10;
    private static final long RUNNING_NANOS = 20_000_000;

    /** p99 counts as back from the first of this many good seconds in a row. */
    private static final int GOOD_SECONDS = 3;

    enum Fault {
        PAUSE_LEADER,
        PAUSE_ORACLE,
        KILL_LEADER,
        KILL_ORACLE,
        /** It runs for a fifth of the time. */
        STARVE_ORACLE
    }

    @Option(names = "--faults", split = ",", paramLabel = "FAULT", description = "Some of them, in this order.")
    private List<Fault> faults = List.of(Fault.values());

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        faults.forEach(fault -> fail(lab, lab.startLoad(crawl, SHARE_OF_PEAK * peak), fault));
    }

    private static void fail(Lab lab, Run load, Fault fault) {
        boolean kill = fault == Fault.KILL_LEADER || fault == Fault.KILL_ORACLE;
        boolean oracle = fault != Fault.PAUSE_LEADER && fault != Fault.KILL_LEADER;
        boolean starve = fault == Fault.STARVE_ORACLE;
        String name =
                (kill ? "kill " : starve ? "starve " : "pause ") + (oracle ? "the oracle's node" : "a leader's node");
        Status before = lab.admin.status();
        Status.Node victim = before.nodes().stream()
                .filter(node -> (node.id() == before.oracleLeader()) == oracle)
                .max(Comparator.comparingInt(Status.Node::leaders))
                .orElseThrow();
        int number = lab.number(victim);
        lab.score.note("%s: node %d, which leads %d buckets".formatted(name, victim.id(), victim.leaders()));
        int struck = load.second();
        if (kill) {
            lab.cluster.kill(number);
        } else {
            lab.cluster.pause(number);
        }
        if (starve) {
            starve(lab, number);
        } else {
            Lab.sleep(OUTAGE_SECONDS);
        }
        int returned = load.second();
        if (kill) {
            lab.cluster.start(number);
        } else {
            lab.cluster.resume(number);
        }
        double healing = lab.await("the cluster is healthy", Duration.ofMinutes(2), Status::healthy);
        lab.await(
                "it leads about as many again",
                Duration.ofMinutes(1),
                status -> status.nodes().stream()
                        .anyMatch(node -> node.id() == victim.id() && node.leaders() >= victim.leaders() * 3 / 4));
        lab.awaitRest();
        Measurement measured = lab.stop(load);

        Measurement outage = measured.slice(struck, returned);
        lab.score.atMost(name + ": longest transaction, ms", outage.total().maxMillis(), kill ? 1000 : 1500);
        lab.score.atMost(name + ": p99 back within 50 ms after, s", recovery(outage), starve ? 5 : 3);
        lab.score.report(
                name + ": longest during its return, ms",
                measured.slice(returned, measured.timeline().size()).total().maxMillis());
        lab.score.none(
                name + ": failed or dropped",
                measured.total().failed() + measured.total().dropped());
        lab.score.report(name + ": from its return until healthy, s", healing);
    }

    /** The node is paused before and after. */
    private static void starve(Lab lab, int number) {
        for (long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(OUTAGE_SECONDS); System.nanoTime() < end; ) {
            LockSupport.parkNanos(4 * RUNNING_NANOS);
            lab.cluster.resume(number);
            LockSupport.parkNanos(RUNNING_NANOS);
            lab.cluster.pause(number);
        }
    }

    /** Counted from the start of the second in which the fault struck. */
    private static double recovery(Measurement outage) {
        return IntStream.rangeClosed(0, outage.timeline().size() - GOOD_SECONDS)
                .filter(first -> IntStream.range(first, first + GOOD_SECONDS)
                        .allMatch(second -> outage.timeline().get(second).keeps(RateSearch.P99_LIMIT)))
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
