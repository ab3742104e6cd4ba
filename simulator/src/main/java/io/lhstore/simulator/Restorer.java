package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.checker.History;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Options;
import io.lhstore.protocol.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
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
final class Restorer {
    private final Cluster cluster;
    private final World world;
    private final History history;
    private final Dice dice;
    private final Map<String, SavedKeys> backups = new HashMap<>();
    private final Map<String, Client> processes = new HashMap<>();
    private final Set<List<Object>> tries = new HashSet<>();
    private final Set<Long> recorded = new HashSet<>();
    private int commands;
    private int unfinished;
    private boolean loading;

    Restorer(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        world = cluster.world;
        dice = world.newDice();
        cluster.whenCarrying(this::carry);
    }

    /** One restore, which may be abandoned for another. */
    void start(int rows) {
        SavedKeys first = SavedKeys.of("first", rows, Math.max(1, rows / dice.between(1, 8)));
        SavedKeys second = SavedKeys.of("second", rows / 2, Math.max(1, rows / 4));
        boolean abandons = dice.chance(0.35);
        unfinished++;
        world.after(dice.scaled(MILLI, SECOND), () -> {
            unfinished--;
            restore(first, first.plan(), dice.chance(0.25), abandons ? dice.scaled(50 * MILLI, 3 * SECOND) : 0, () -> {
                if (abandons && dice.nextBoolean()) {
                    restore(second, second.plan(), false, 0, () -> {});
                }
            });
        });
    }

    /** @param abandonAfter 0 for never */
    void restore(SavedKeys backup, RestorePlan.Builder plan, boolean attended, long abandonAfter, Runnable ended) {
        backups.put(backup.name(), backup);
        unfinished++;
        ClusterJob wanted = ClusterJob.newBuilder()
                .setCommand(++commands)
                .setAttended(attended)
                .setRestore(plan)
                .build();
        command(wanted, abandonAfter == 0 ? Long.MAX_VALUE : world.now() + abandonAfter, ended);
    }

    /** Each step is that of a command that has just been started, so it may as well have been killed before each. */
    private void command(ClusterJob wanted, long abandonAt, Runnable ended) {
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
                        unfinished--;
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

    @Nullable
    String unfinished() {
        return unfinished == 0 ? null : "a restore has not ended: " + cluster.layout.jobs();
    }
}
