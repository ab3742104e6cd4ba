package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.RefusedException;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowCounts;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Up to three sweeps beside the workload, on rows of their own that a writer keeps changing. The history does not see
 * those rows, and {@link SweepCheck} judges what becomes of them.
 */
public final class Sweeping {
    private static final ByteString ROWS = ByteString.copyFromUtf8("swept");
    private static final String INDEX_ROW = "#index//0";
    private static final ByteString INDEX = ByteString.copyFromUtf8("swept3#index");
    private static final ByteString ROW_COUNT = Keys.encode(INDEX.toByteArray(), Keys.utf8(RowCounts.COLUMN));

    private final Cluster cluster;
    private final World world;
    private final Scenario scenario;
    private final Dice dice;
    private final SweepCheck check = new SweepCheck();
    private final List<Command> commands = new ArrayList<>();

    /** Replaced after a failure, since all the nodes that it knows may be gone. */
    private Client client;

    private int names;
    private boolean calm;
    private boolean hasRowCount;
    private boolean hasWrittenLast;

    public Sweeping(Cluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.scenario = scenario;
        world = cluster.world;
        dice = world.newDice();
        client = client();
        cluster.watchRows(check::written);
    }

    public static boolean owns(ByteString key) {
        return key.substring(Keys.HEADER_BYTES).startsWith(ROWS);
    }

    /** Whether it is of the one index. Other rows are only named like an index's. No sweep's row prefix names any. */
    static boolean isOfIndex(ByteString key) {
        return Keys.rowName(key).startsWith(INDEX);
    }

    public void start() {
        write(scenario.rows(), dice.scaled(20 * MILLI, 500 * MILLI));
        for (int i = dice.between(1, 3); i > 0; i--) {
            Command command = new Command(i);
            commands.add(command);
            world.after(dice.nextLong(scenario.duration()), command::poll);
        }
    }

    /** The writer stops, and so does a rule once it has made a whole pass. */
    public void calmDown() {
        calm = true;
    }

    public void awaitEnd() {
        world.await(
                Cluster.PATIENCE,
                () -> commands.stream().allMatch(command -> command.over)
                        ? null
                        : "a sweep has not ended: " + cluster.layout.jobs());
        world.await(Cluster.PATIENCE, () -> hasWrittenLast ? null : "the sweeps' writer has not ended");
    }

    /** Once the rows show all that was committed, and only if no disk's writes were given up. */
    public void check() {
        world.count("swept keys checked", check.finish());
        for (Command command : commands) {
            Violation.unless(command.failure.isEmpty(), () -> "a sweep failed: " + command.failure);
        }
    }

    private void write(int most, long gap) {
        Writes writes = new Writes();
        for (int i = dice.between((most + 1) / 2, most); i > 0; i--) {
            int row = dice.nextInt(scenario.rows() / 4 + 2);
            ByteString key = Keys.encode(
                    Keys.utf8("swept" + row + (row % 4 == 3 ? INDEX_ROW : "")),
                    Keys.utf8(dice.pick(List.of("x", "xy", "y"))));
            if (isOfIndex(key) && !hasRowCount) {
                writes.put(ROW_COUNT, ByteString.copyFromUtf8("1"));
            }
            if (dice.chance(0.15)) {
                writes.delete(key);
            } else {
                writes.put(key, ByteString.copyFromUtf8("s" + dice.nextInt(4)));
            }
        }
        attempt(
                process -> {
                    Txn txn = process.engine.begin();
                    return txn.start()
                            .thenAccept(check::writerStarted)
                            .thenCompose(_ -> txn.commit(writes))
                            .thenRun(() -> hasRowCount |= writes.view().containsKey(ROW_COUNT));
                },
                () -> {
                    hasWrittenLast = calm;
                    if (!calm) {
                        world.after(dice.nextLong(2 * gap), () -> write(3, gap));
                    }
                });
    }

    /** Each of its steps could be that of a command which has been killed and run again. */
    private final class Command {
        final int number;
        final SweepTask.Builder task = SweepTask.newBuilder();
        final long stopsAfter = dice.chance(0.3) ? dice.scaled(50 * MILLI, 3 * SECOND) : Long.MAX_VALUE;
        long submittedAt;
        long lastPass;
        String failure = "";
        boolean over;

        Command(int number) {
            this.number = number;
            List<Action> actions = new ArrayList<>(List.of(Action.DELETE, Action.REWIND, Action.REWIND, Action.EXPIRE));
            if (scenario.observed()) {
                actions.addAll(List.of(Action.BACKFILL, Action.BACKFILL));
            }
            task.setAction(dice.pick(actions))
                    .setDryRun(dice.chance(0.2))
                    .setWithRecipes(number == 2)
                    .setRowPrefix(ByteString.copyFromUtf8(dice.pick(List.of("", "swept", "swept", "swept1"))))
                    .setColumnPrefix(
                            ByteString.copyFromUtf8(task.getRowPrefix().isEmpty() || dice.chance(0.3) ? "x" : ""));
            if (task.getAction() == Action.EXPIRE) {
                task.setName("rule" + number).setAfterMillis(dice.scaled(1000, 5000));
            } else if (task.getAction() == Action.BACKFILL) {
                task.setName(Observing.WATCH);
            }
        }

        void poll() {
            boolean remembers = task.getAction() == Action.REWIND && task.getTo() == 0;
            attempt(
                    process -> remembers
                            ? process.engine.timestamp().thenAccept(task::setTo)
                            : RestoreCarrier.order(process, JobOrder.newBuilder())
                                    .thenCompose(jobs -> step(process, jobs)),
                    () -> {
                        if (!over) {
                            world.after(dice.scaled(20 * MILLI, remembers ? 4 * SECOND : SECOND), this::poll);
                        }
                    });
        }

        private CompletableFuture<?> step(Client process, List<ClusterJob> jobs) {
            ClusterJob job = jobs.stream()
                    .filter(any -> any.hasSweep() && any.getCommand() == number)
                    .findAny()
                    .orElse(null);
            if (job == null) {
                return submit(process, jobs);
            }
            boolean running = SweepPlans.isRunning(job);
            boolean resting = job.getSweep().getStage() == SweepPlan.Stage.RESTING;
            if (!running || (resting && job.getSweep().getTimestamp() != lastPass)) {
                return process.engine.timestamp().thenAccept(now -> {
                    check.seen(job, now);
                    lastPass = job.getSweep().getTimestamp();
                    failure = job.getFailure();
                    over = !running;
                    world.count(
                            running
                                    ? "expiry passes"
                                    : "sweeps " + job.getState().name().toLowerCase(Locale.ROOT),
                            1);
                });
            }
            return world.now() - submittedAt > stopsAfter
                            || (calm && (lastPass != 0 || job.getSweep().getPaused()))
                    ? RestoreCarrier.order(
                            process,
                            JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true))
                    : CompletableFuture.completedFuture(null);
        }

        private CompletableFuture<?> submit(Client process, List<ClusterJob> jobs) {
            submittedAt = world.now();
            JobOrder.Builder order = JobOrder.newBuilder()
                    .setRound(
                            jobs.stream().mapToLong(ClusterJob::getRound).max().orElse(0));
            order.getSubmitBuilder().setCommand(number).getSweepBuilder().setTask(task);
            AdminRequest request = AdminRequest.newBuilder().setJob(order).build();
            return new Orders(process.engine, 3000).give(request, dice).whenComplete((_, refusal) -> {
                if (refusal != null && Engine.cause(refusal) instanceof RefusedException) {
                    world.count("sweeps refused", 1);
                    // A rewind's history is gone, while a backfill's observer is yet to be defined.
                    over = task.getAction() == Action.REWIND;
                }
            });
        }
    }

    private void attempt(Function<Client, CompletableFuture<?>> work, Runnable next) {
        Client process = client;
        process.submit(() -> {
            // Outside the future, which would swallow what is thrown.
            var _ = work.apply(process)
                    .whenComplete((_, failure) -> world.after(0, () -> {
                        if (failure != null && !(Engine.cause(failure) instanceof StoreException)) {
                            throw new AssertionError(process.name() + " got " + failure, failure);
                        } else if (failure != null && Engine.cause(failure) instanceof UnavailableException) {
                            client = client();
                        }
                        next.run();
                    }));
        });
    }

    private Client client() {
        return new Client(cluster, new History(), "sweeps" + ++names, new Options(5000, true, false, true, 100));
    }
}
