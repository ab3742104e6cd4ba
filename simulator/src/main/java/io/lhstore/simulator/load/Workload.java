package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.checker.History;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.simulator.cluster.Certificate;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.load.Programs.Program;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers of one run, and the history of all that they saw. */
public final class Workload {
    private static final int LONGEST_BURST = 8;

    /** Of the readers, so that about one run in four has a snapshot that outlasts a short retention time. */
    private static final double LINGERING_SHARE = 0.004;

    private static final List<String> WRITTEN_ROWS = List.of("row", "hot", "account", "copies", "frontier", "ledger");

    private final Cluster cluster;
    private final World world;
    private final Scenario scenario;
    private final Dice dice;
    private final Programs programs;
    private final History history = new History();
    private final Restorer restorer;
    private final Queueing queue;
    private final double queueShare;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Long> timestamps = new ArrayList<>();
    private final double readShare;
    private final double abandonShare;
    private final double importShare;
    private BooleanSupplier mayWrite = () -> true;
    private @Nullable Worker follower;
    private @Nullable Outsider outsider;
    private int names;
    private boolean stopped;
    private boolean lossy;
    private boolean restoring;

    public Workload(Cluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.scenario = scenario;
        this.dice = world.newDice();
        this.programs = new Programs(dice, scenario.rows());
        this.restorer = new Restorer(cluster, history);
        this.queue = new Queueing(dice);
        this.queueShare = dice.oneOf(0, 0, 10, 30) / 100.0;
        this.readShare = dice.oneOf(20, 40, 70) / 100.0;
        this.importShare = dice.oneOf(0, 0, 3, 20) / 100.0;
        this.abandonShare = scenario.faults().contains(Fault.WORKER_DEATH) ? dice.oneOf(1, 3, 10) / 100.0 : 0;
    }

    public void start() {
        for (int i = 0; i < scenario.workers(); i++) {
            hire();
        }
        scheduleBurst();
    }

    /** Begins a restore. Mostly the workers only read until that is under way, or it would find keys and be refused. */
    public void restore() {
        restoring = true;
        workers.forEach(worker -> worker.client.promise.withdraw());
        long from = world.now() + (dice.chance(0.3) ? dice.scaled(MILLI, 2 * SECOND) : scenario.duration());
        mayWrite = () -> restorer.isUnderWay() || world.now() > from;
        restorer.start(scenario.rows(), scenario.observed());
    }

    public Restorer restorer() {
        return restorer;
    }

    /** Has one more client follow the changes. It is never killed or paused. */
    public void mirror(Mirror.Upheaval upheaval) {
        follower = new Worker(
                new Client(cluster, history, "mirror", Options.DEFAULT),
                !scenario.faults().isEmpty());
        new Mirror(cluster, follower, upheaval, scenario.duration()).start(() -> stopped);
        new FeedReader(follower, upheaval != Mirror.Upheaval.NONE, scenario.duration()).start(() -> stopped);
    }

    /** Before the start. Every other worker gets a certificate for just the workload's rows, and an {@link Outsider} joins. */
    public void limitRights() {
        Client client = new Client(cluster, history, "outsider", Options.DEFAULT);
        outsider = new Outsider(cluster.wires, new Worker(client, true), programs);
    }

    /** Returns once a new client has committed it. */
    public void put(String key, String value) {
        Worker writer = new Worker(new Client(cluster, history, "writer" + ++names, Options.DEFAULT), false);
        writer.launch(() -> writer.transact((_, txn) -> txn.write(key, value).start(), true), _ -> {});
        world.await(Cluster.PATIENCE, () -> writer.isBusy() ? key + " is not written" : null);
    }

    private Worker hire() {
        boolean faults = !scenario.faults().isEmpty();
        cluster.crowd = dice.oneOf(0, 1000);
        // Enough to ration the busiest names.
        cluster.socketQueueMillis = cluster.crowd == 0 ? 0 : scenario.settings().get(Setting.QUEUE_MILLIS) * 2;
        Options options = new Options(
                faults ? dice.oneOf(300, 1500, 5000, 30_000) : Options.DEFAULT.timeoutMillis(),
                dice.chance(0.6),
                dice.chance(0.2),
                dice.chance(0.8),
                dice.oneOf(2, 100, 100),
                dice.pick(List.of(Options.Path.values())),
                new ClientTag("team" + names % 3, "", faults && names % 4 == 3),
                null);
        Client client = new Client(cluster, history, "client" + ++names, options);
        if (outsider != null && names % 2 == 1) {
            Certificate.issue(cluster.wires, client, List.of(""), WRITTEN_ROWS);
        }
        workers.add(new Worker(names % 3 == 0 ? client.ignoringLoops() : client, faults));
        if (!restoring && !scenario.disastrous()) {
            workers.getLast().client.promise.make(scenario);
        }
        return workers.getLast();
    }

    /** Transactions come in bursts, so that few of them still meet. The later workers are seldom used and go stale. */
    private void scheduleBurst() {
        long meanGap = scenario.duration() * (LONGEST_BURST + 1) / 2 / scenario.transactions();
        world.after(dice.nextLong(2 * meanGap), () -> {
            if (stopped) {
                return;
            }
            long spread = dice.scaled(100, 30 * MILLI);
            for (int i = dice.between(1, LONGEST_BURST); i > 0; i--) {
                Worker worker = workers.get(dice.nextInt(dice.nextInt(workers.size()) + 1));
                world.after(dice.nextLong(spread), () -> launch(worker));
            }
            Outsider limited = outsider;
            if (limited != null && limited.worker.hasRoom()) {
                limited.worker.launch(() -> limited.job(mayWrite.getAsBoolean()), _ -> {});
            }
            scheduleBurst();
        });
    }

    private void launch(Worker worker) {
        if (!stopped && worker.hasRoom()) {
            worker.launch(
                    () -> worker.recall(cluster.layout.safePoint()).orElseGet(() -> job(worker)),
                    succeeded -> world.count("client jobs done", succeeded ? 1 : 0));
        }
    }

    private CompletableFuture<?> job(Worker worker) {
        if (!mayWrite.getAsBoolean()) {
            return worker.transact(programs.reader(), false).thenAccept(timestamps::add);
        }
        if (dice.chance(queueShare)) {
            return dice.chance(abandonShare)
                    ? worker.abandon(queue::claimAndAdd, dice.pick(List.of(CommitStage.values())))
                    : queue.job(worker);
        }
        if (dice.chance(abandonShare)) {
            return worker.abandon(programs.writer(), dice.pick(List.of(CommitStage.values())));
        }
        if (dice.chance(importShare)) {
            return worker.transact((_, txn) -> programs.importOne(txn), true);
        }
        if (!dice.chance(readShare)) {
            return worker.transact(programs.writer(), dice.chance(0.7)).thenAccept(timestamps::add);
        }
        if (!timestamps.isEmpty() && dice.chance(0.25)) {
            // At a commit's timestamp its writes are invisible, and one later they are visible.
            int back = (int) dice.scaled(1, timestamps.size());
            return worker.readAt(timestamps.get(timestamps.size() - back) + dice.between(0, 1), programs.reader())
                    .exceptionallyCompose(failure ->
                            // An oracle that was given up may have issued it, and be ahead of the new one.
                            lossy && Engine.cause(failure) instanceof IllegalArgumentException
                                    ? CompletableFuture.completedFuture(null)
                                    : CompletableFuture.failedFuture(failure));
        }
        return worker.transact(dice.chance(LINGERING_SHARE) ? lingering(programs.reader()) : programs.reader(), false);
    }

    private Program lingering(Program reader) {
        long time = dice.scaled(SECOND, 15 * SECOND);
        return (client, txn) ->
                txn.start().thenCompose(started -> client.sleep(time)).thenCompose(woken -> reader.run(client, txn));
    }

    /** Kills a worker wherever it is. Another takes its place, and may later ask what became of its commits. */
    public Runnable kill(Dice chooser) {
        List<Recorded> inDoubt = workers.remove(chooser.nextInt(workers.size())).kill();
        world.count("client commits cut short", inDoubt.size());
        Worker heir = hire();
        boolean asks = chooser.nextBoolean();
        return () ->
                inDoubt.stream().filter(txn -> asks).forEach(txn -> heir.launch(() -> heir.settle(txn), done -> {}));
    }

    public Runnable pause(Dice chooser) {
        Client client = chooser.pick(workers).client;
        client.loop.pause();
        return client.loop::resume;
    }

    /** {@link #check} then no longer applies. */
    public void expectLosses() {
        lossy = true;
        programs.expectLosses();
        queue.expectLosses();
    }

    public void stop() {
        stopped = true;
    }

    /** A new client reads and writes everywhere, until it has succeeded. */
    public void audit() {
        workers.add(new Worker(new Client(cluster, history, "auditor", Options.DEFAULT), false));
        audit(workers.getLast());
    }

    private void audit(Worker auditor) {
        auditor.launch(
                () -> auditor.transact(
                        (client, txn) -> queue.audit(txn).thenCompose(whole -> programs.audit(txn)), true),
                succeeded -> {
                    if (!succeeded) {
                        audit(auditor);
                    }
                });
    }

    public @Nullable String unfinished() {
        return Stream.of(
                        workers.stream(),
                        Stream.ofNullable(follower),
                        Stream.ofNullable(outsider).map(limited -> limited.worker))
                .flatMap(some -> some)
                .filter(Worker::isBusy)
                .map(worker -> worker.client.name() + " is still waiting")
                .findFirst()
                .orElse(null);
    }

    /** Fails if anything that a client saw breaks a promise. */
    public void check() {
        var violations = history.finish();
        Violation.unless(violations.isEmpty(), violations::toString);
    }

    public long readsChecked() {
        return history.readsChecked();
    }
}
