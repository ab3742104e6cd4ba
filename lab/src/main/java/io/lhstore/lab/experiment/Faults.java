package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.client.admin.Status;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Whom a fault strikes, and how long the load takes to get over it. Times are in seconds. */
final class Faults {
    /** The load counts as back from the first of this many good seconds in a row. */
    private static final int GOOD_SECONDS = 3;

    private Faults() {}

    /** The oracle's leader, or else the node that leads the most. */
    static Status.Node victim(Lab lab, String fault, boolean oracle) {
        Status status = lab.admin.status();
        Status.Node victim = status.nodes().stream()
                .filter(node -> (node.id() == status.oracleLeader()) == oracle)
                .max(Comparator.comparingInt(Status.Node::leaders))
                .orElseThrow();
        lab.score.note("%s: node %d, which leads %d buckets".formatted(fault, victim.id(), victim.leaders()));
        return victim;
    }

    /** Counted from the start of the second in which the fault struck. */
    static double secondsUntil(Measurement outage, Predicate<Tally> good) {
        return IntStream.rangeClosed(0, outage.timeline().size() - GOOD_SECONDS)
                .filter(first -> outage.timeline().subList(first, first + GOOD_SECONDS).stream()
                        .allMatch(good))
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
