package io.lhstore.lab.fleet;

import io.lhstore.bench.Merge;
import io.lhstore.bench.Report;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.workload.Clients;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.Owners;
import io.lhstore.lab.score.Scorecard;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Founds the cluster, sets the timetable, adds the splits and the dying workers, and gathers the results. */
final class Conductor {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration NOTICE = Duration.ofSeconds(5);
    private static final int SECONDS_BETWEEN_DEATHS = 3;
    private static final Duration BETWEEN_HOLDS = Duration.ofSeconds(2);

    private final Fleet fleet;
    private final Load load;
    private final Scorecard score;
    private final Owners owners;

    Conductor(Fleet fleet, Load load, Scorecard score) {
        this.fleet = fleet;
        this.load = load;
        this.score = score;
        owners = new Owners(score);
    }

    void play(Notes notes, ExecutorService beside) throws Exception {
        try (Store store = Store.builder()
                .addresses(fleet.addresses(fleet.nodes()))
                .timeout(PATIENCE)
                .connect()) {
            Admin admin = store.admin();
            admin.init(3, load.buckets, 256L << 20, Admin.DEFAULT_RETENTION);
            notes.post(Notes.FOUNDED, 0, true);
            Measurement peak = Measurement.merge(notes.await(Notes.PEAK, fleet.workerMachines));
            score.note("the closed loop: " + peak);

            var splits = new Splits(store, owners);
            splits.growTo(splits.buckets() + load.splits);
            var times = new Timetable(Instant.now().plus(NOTICE).toEpochMilli(), load.seconds);
            notes.post(Notes.TIMETABLE, 0, times);
            times.await(-1);
            int atWaking = splits.buckets();
            score.note("the clients wake to " + atWaking + " buckets");
            List<Future<?>> disturbers =
                    List.of(beside.submit(() -> killWorkers(times)), beside.submit(() -> holdLocks(times, splits)));

            times.await(times.calmEnds());
            Status calm = admin.status();
            notes.post(Notes.ORACLE_LEADER, 0, oracleLeader(calm));
            List<Workers.Result> results = notes.await(Notes.RESULT, fleet.workerMachines);
            for (Future<?> disturber : disturbers) {
                disturber.get();
            }

            Report whole = Merge.of(results.stream().map(Workers.Result::run).toList(), fleet.client()::connect);
            var judge = new Judge(load, times, score);
            judge.rates(peak, whole.measurement(), results);
            judge.costs(whole.measurement(), notes.await(Notes.USAGE, fleet.size()));
            judge.routing(results, atWaking, calm);
            score.atLeast("splits under the load", splits.buckets() - atWaking, 1);
            score.atLeast("buckets that split under 300 locks", splits.underLocks(), 1);
            score.include(whole.verdict());
            owners.audit(new Clients(List.of(store)));
            score.none("failures among them", owners.failures());
            Status last = admin.status();
            score.atMost(
                    "nodes that are down at the end",
                    (double) last.nodes().stream().filter(node -> !node.up()).count(),
                    load.faults ? 1 : 0);
            score.note("the nodes counted " + last.counters());
            notes.post(Notes.END, 0, true);
        }
    }

    private static String oracleLeader(Status status) {
        return status.nodes().stream()
                .filter(node -> node.id() == status.oracleLeader())
                .map(Status.Node::address)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the oracle has no leader: " + status.problems()));
    }

    private boolean killWorkers(Timetable times) throws InterruptedException {
        for (int death = 0; !times.reached(times.seconds()); death++) {
            times.await(death * SECONDS_BETWEEN_DEATHS);
            owners.die(fleet.client(), death);
        }
        return true;
    }

    private static boolean holdLocks(Timetable times, Splits splits) throws InterruptedException {
        times.await(0);
        while (!times.reached(times.seconds())) {
            splits.lockNext();
            Thread.sleep(BETWEEN_HOLDS);
        }
        return true;
    }
}
