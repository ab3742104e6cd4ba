package io.lhstore.lab.fleet;

import io.lhstore.bench.Merge;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.workload.Clients;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.lab.score.Owners;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Founds the cluster, sets the times, adds the splits and the dying workers, and gathers the results. */
final class Conductor implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration NOTICE = Duration.ofSeconds(5);
    private static final int SECONDS_BETWEEN_DEATHS = 3;
    private static final Duration BETWEEN_HOLDS = Duration.ofSeconds(2);

    final Scorecard score;

    private final Fleet fleet;
    private final Load load;
    private final Notes notes;
    private final Owners owners;
    private final Store store;
    private final Measurement peak;

    /** Founds the cluster, and waits until the closed loop is over. */
    Conductor(Fleet fleet, Load load, Notes notes, Scorecard score) throws IOException, InterruptedException {
        this.fleet = fleet;
        this.load = load;
        this.notes = notes;
        this.score = score;
        owners = new Owners(score);
        store = Store.builder()
                .addresses(fleet.addresses(fleet.nodes()))
                .timeout(PATIENCE)
                .connect();
        store.admin().init(3, load.buckets, 256L << 20, Admin.DEFAULT_RETENTION);
        notes.post(Notes.FOUNDED, 0, true);
        peak = Measurement.merge(notes.await(Notes.PEAK, fleet.workerMachines));
        score.note("the closed loop: " + peak);
        score.report("closed loop, commits a second", peak.perSecond());
        score.report("closed loop, p99, ms", peak.total().millisAt(99));
        score.none(
                "closed loop, failed or dropped",
                peak.total().failed() + peak.total().dropped());
    }

    /** Returns one outcome for each kind of turn, and prints where its time went. */
    List<Outcome> callTurns(List<Turn> turns, Instant notBefore) throws IOException, InterruptedException {
        Instant soonest = Instant.now().plus(NOTICE);
        var rota = new Rota((notBefore.isAfter(soonest) ? notBefore : soonest).toEpochMilli(), load.turnSeconds, turns);
        notes.post(Notes.ROTA, 0, rota);
        score.note("the turns begin at " + rota.begin(0));
        Thread.sleep(Duration.between(Instant.now(), rota.begin(turns.size())));
        List<Outcome> each = rota.outcomes(notes.await(Notes.TURNS, fleet.size()));
        each.forEach(outcome -> score.note(outcome.turn() + ": " + outcome.all()));
        List<Outcome> pooled = Outcome.pooled(each);
        pooled.forEach(outcome -> score.table(Breakdown.of(outcome.turn().toString(), outcome, fleet::kind)));
        return pooled;
    }

    void endure(Ordeal ordeal, List<Outcome> floors, ExecutorService beside)
            throws IOException, InterruptedException, ExecutionException {
        var splits = new Splits(store, owners);
        splits.growTo(splits.buckets() + ordeal.splits);
        var times = new Timetable(Instant.now().plus(NOTICE).toEpochMilli(), ordeal.seconds);
        notes.post(Notes.TIMETABLE, 0, times);
        times.await(-1);
        int atWaking = splits.buckets();
        score.note("the clients wake to " + atWaking + " buckets");
        List<Future<?>> disturbers =
                List.of(beside.submit(() -> killWorkers(times)), beside.submit(() -> holdLocks(times, splits)));

        times.await(times.calmEnds());
        Status beforeFaults = store.admin().status();
        notes.post(Notes.ORACLE_LEADER, 0, oracleLeader(beforeFaults));
        List<Workers.Awake> results = notes.await(Notes.AWAKE, fleet.workerMachines);
        for (Future<?> disturber : disturbers) {
            disturber.get();
        }

        var calm = Outcome.of(Turn.ofStore(load.rate), notes.await(Notes.CALM, fleet.size()));
        score.table(Breakdown.of("before the faults", calm, fleet::kind));
        times.events(ordeal.faults).forEach((second, event) -> {
            List<Stretch> aftermath =
                    results.stream().map(one -> one.aftermaths().get(second)).toList();
            score.table(Breakdown.of("after " + event, Outcome.of(calm.turn(), aftermath), fleet::kind));
        });
        var judge = new Judge(load, ordeal, times, score);
        judge.rates(results, Outcome.floorMillis(floors, calm.turn(), 99).orElseThrow());
        judge.costs(calm);
        judge.routing(results, atWaking, beforeFaults);
        score.atLeast("splits under the load", splits.buckets() - atWaking, 1);
        score.atLeast("buckets that split under 300 locks", splits.underLocks(), 1);
        owners.audit(new Clients(List.of(store)));
        score.none("failures among them", owners.failures());
    }

    /** Checks the machines' commits against each other and the cluster. */
    void audit(int machinesLost) throws IOException, InterruptedException {
        List<Workers.Audited> audited = notes.await(Notes.AUDITED, fleet.workerMachines);
        Map<Integer, Map<String, Double>> stages = new TreeMap<>();
        audited.forEach(one -> stages.put(fleet.nodes() + stages.size(), one.stages()));
        score.table(Breakdown.ofStages(stages));
        score.include(Merge.of(audited.stream().map(Workers.Audited::file).toList(), fleet.client()::connect)
                .verdict());
        Status last = store.admin().status();
        score.atMost(
                "nodes that are down at the end",
                (double) last.nodes().stream().filter(node -> !node.up()).count(),
                machinesLost);
        score.note("the nodes counted " + last.counters());
    }

    @Override
    public void close() {
        store.close();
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
