package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restores backups beside the workload: the commands, which die and are run again, and the nodes' share of the work. */
public final class Restorer {
    record Opened(SavedKeys backup, RestorePlan plan, long timestamp) {
        boolean covers(ByteString key) {
            return Restorations.ranges(plan).stream().anyMatch(range -> range.contains(Keys.position(key)));
        }

        List<ByteString> keys() {
            return backup.values().keySet().stream()
                    .map(Recorded::encode)
                    .filter(this::covers)
                    .toList();
        }
    }

    private final Cluster cluster;
    private final World world;
    private final History history;
    private final Dice dice;
    private final Map<String, SavedKeys> backups = new HashMap<>();
    private final Map<String, Client> processes = new HashMap<>();
    private final Set<List<Object>> tries = new HashSet<>();
    private final Set<Long> recorded = new HashSet<>();
    private final List<ClusterJob> commands = new ArrayList<>();

    /** The commands that have yet to see the end of their jobs. */
    private final Set<Long> running = new HashSet<>();

    private boolean planned;
    private boolean loading;
    private boolean refills;

    public Restorer(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        world = cluster.world;
        dice = world.newDice();
        cluster.whenCarrying(this::carry);
    }

    /** One restore, which may be abandoned for another. */
    void start(int rows, boolean observed) {
        boolean abandons = dice.chance(0.35);
        // To abandon it would drop the observers that it has defined, which others count on by then.
        SavedKeys first = SavedKeys.of("first", rows, Math.max(1, rows / dice.between(1, 8)))
                .observed(observed && !abandons);
        SavedKeys second =
                SavedKeys.of("second", rows / 2, Math.max(1, rows / 4)).observed(observed);
        planned = true;
        world.after(dice.scaled(MILLI, SECOND), () -> {
            planned = false;
            restore(first, first.plan(), dice.chance(0.25), abandons ? dice.scaled(50 * MILLI, 3 * SECOND) : 0, () -> {
                if (abandons && dice.nextBoolean()) {
                    restore(second, second.plan(), false, 0, () -> {});
                }
            });
        });
    }

    /** From now on, fills the ranges that have lost their data as soon as it sees them. */
    public void keepRefilling(int rows, boolean observed) {
        refills = true;
        refillSoon(SavedKeys.of("refill", rows, Math.max(1, rows / dice.between(1, 8)))
                .observed(observed));
    }

    private void refillSoon(SavedKeys backup) {
        world.after(dice.scaled(100 * MILLI, 2 * SECOND), () -> {
            if (refills && unfinished() == null && refill(backup)) {
                world.note("operator", "refills");
            }
            if (refills) {
                refillSoon(backup);
            }
        });
    }

    /** As {@code recover --open-empty}. */
    public void openEmpty() {
        refills = false;
        world.await(Cluster.PATIENCE, this::unfinished);
        refill(SavedKeys.of("", 0, 1));
        world.await(Cluster.PATIENCE, this::unfinished);
    }

    /** Returns whether any range awaits its data. */
    private boolean refill(SavedKeys backup) {
        RangeSet closed = new RangeSet();
        cluster.running().stream()
                .flatMap(host -> host.inspect().getClosedList().stream())
                .forEach(range -> closed.add(new Range(range.getFirst(), range.getLast())));
        RestorePlan.Builder plan = backup.name().isEmpty()
                ? RestorePlan.newBuilder()
                : backup.plan().clearObservers();
        closed.ranges()
                .forEach(
                        range -> plan.addRangesBuilder().setFirst(range.first()).setLast(range.last()));
        if (plan.getRangesCount() > 0) {
            restore(backup, plan, false, 0, () -> {});
        }
        return plan.getRangesCount() > 0;
    }

    /** With an {@code abandonAfter} of 0, it is never abandoned. */
    public void restore(
            SavedKeys backup, RestorePlan.Builder plan, boolean attended, long abandonAfter, Runnable ended) {
        backups.put(backup.name(), backup);
        ClusterJob wanted = ClusterJob.newBuilder()
                .setCommand(commands.size() + 1)
                .setAttended(attended)
                .setRestore(plan)
                .build();
        commands.add(wanted);
        command(wanted, abandonAfter == 0 ? Long.MAX_VALUE : world.now() + abandonAfter, ended);
    }

    /** Each step is that of a command that has just been started, so it may as well have been killed before each. */
    private void command(ClusterJob wanted, long abandonAt, Runnable ended) {
        running.add(wanted.getCommand());
        Client client = process("command");
        boolean[] over = {false};
        attempt(
                client,
                () -> RestoreCarrier.order(client, JobOrder.newBuilder()).thenCompose(jobs -> {
                    note(jobs);
                    ClusterJob job = Restorations.newest(jobs);
                    JobOrder.Builder order = JobOrder.newBuilder().setRound(job == null ? 0 : job.getRound());
                    if (job == null || job.getCommand() != wanted.getCommand()) {
                        long newest = jobs.stream()
                                .mapToLong(ClusterJob::getRound)
                                .max()
                                .orElse(0);
                        return RestoreCarrier.order(
                                client, order.setRound(newest).setSubmit(wanted));
                    } else if (job.getState() != ClusterJob.State.RUNNING) {
                        world.count("restores " + job.getState().name().toLowerCase(Locale.ROOT), 1);
                        over[0] = true;
                        return CompletableFuture.completedFuture(jobs);
                    } else if (world.now() > abandonAt) {
                        return RestoreCarrier.order(client, order.setAbandon(true));
                    } else if (job.getAttended() && job.getRestore().getPhase() == RestorePlan.Phase.LOADING) {
                        long killedAt = world.now() + dice.scaled(100 * MILLI, 10 * SECOND);
                        carry("command", job, () -> world.now() < killedAt);
                    }
                    return RestoreCarrier.order(client, order.setJoin(wanted));
                }),
                () -> {
                    if (over[0]) {
                        running.remove(wanted.getCommand());
                        ended.run();
                    } else {
                        world.after(dice.scaled(20 * MILLI, SECOND), () -> command(wanted, abandonAt, ended));
                    }
                });
    }

    private void carry(Host host, ClusterJob job) {
        loading = true;
        carry(host.name(), job, host::isUp);
    }

    private void carry(String name, ClusterJob job, BooleanSupplier alive) {
        List<Object> key = List.of(name, job.getRound(), job.getTries());
        if (tries.add(key)) {
            Client client = process(name);
            SavedKeys backup = Objects.requireNonNull(backup(job.getRestore()));
            attempt(client, () -> new RestoreCarrier(client, dice, job, backup, alive).run(), () -> tries.remove(key));
        }
    }

    private void attempt(Client client, Supplier<CompletableFuture<?>> work, Runnable next) {
        client.submit(() -> {
            var _ = work.get()
                    .whenComplete((_, failure) ->
                            // Outside the future, which would swallow what is thrown.
                            world.after(0, () -> {
                                Throwable cause = failure == null ? null : Engine.cause(failure);
                                if (cause instanceof RefusedException) {
                                    world.count("restore work refused", 1);
                                } else if (cause != null && !(cause instanceof UnavailableException)) {
                                    throw new AssertionError(client.name() + " got " + cause, cause);
                                }
                                // All the nodes that it knows may have been given up.
                                if (cause instanceof UnavailableException) {
                                    processes.values().remove(client);
                                }
                                next.run();
                            }));
        });
    }

    private SavedKeys backup(RestorePlan plan) {
        return Objects.requireNonNull(backups.get(plan.getUrl()));
    }

    private Client process(String name) {
        return processes.computeIfAbsent(name, _ -> new Client(cluster, history, name + "-restore", Options.DEFAULT));
    }

    /** The history hears of a whole restore as one transaction, which found the cluster empty. */
    private void note(List<ClusterJob> jobs) {
        for (ClusterJob job : jobs) {
            RestorePlan plan = job.getRestore();
            loading |= plan.getPhase() != RestorePlan.Phase.CLOSING;
            if (plan.getPhase() == RestorePlan.Phase.OPENING
                    && Restorations.isWhole(plan)
                    && recorded.add(job.getId())) {
                history.restored(Objects.requireNonNull(backup(plan)).values(), plan.getTimestamp());
            }
        }
    }

    /** Whether a write can no longer keep the first restore from beginning. */
    boolean isUnderWay() {
        return loading;
    }

    /** What the jobs that the table still shows have opened, oldest first, with all the ranges that they were asked for. */
    List<Opened> opened() {
        return cluster.layout.jobs().stream()
                .filter(job -> job.getRestore().getPhase() == RestorePlan.Phase.OPENING)
                .map(job -> new Opened(
                        backup(job.getRestore()),
                        wanted(job).getRestore(),
                        job.getRestore().getTimestamp()))
                .toList();
    }

    private ClusterJob wanted(ClusterJob job) {
        return commands.get((int) job.getCommand() - 1);
    }

    /** Whether some backup has that value for the key. No transaction writes such a one. */
    boolean hasSaved(ByteString key, @Nullable ByteString value) {
        String text = new String(Keys.row(key), UTF_8) + "/" + new String(Keys.column(key), UTF_8);
        return value != null
                && backups.values().stream()
                        .anyMatch(backup ->
                                value.toStringUtf8().equals(backup.values().get(text)));
    }

    /** A job that given-up nodes have reported as ended may still wait for its command, which is then run again. */
    public void rejoin() {
        ClusterJob job = Restorations.running(cluster.layout.jobs());
        if (job != null && !running.contains(job.getCommand())) {
            command(wanted(job), Long.MAX_VALUE, () -> {});
        }
    }

    public @Nullable String unfinished() {
        return !planned && running.isEmpty() ? null : "a restore has not ended: " + cluster.layout.jobs();
    }
}
