package io.lhstore.client.admin;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.client.engine.Orders;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Jobs in which the nodes go through the keys that match, and act on each by ordinary transactions. A sweep goes on
 * through any crash, the caller's too, and touches no key that is written after it has begun. Under TLS, all calls need
 * the admin certificate.
 *
 * <pre>{@code
 * Sweep done = store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("https://example.org/"));
 * }</pre>
 */
public final class Sweeps {
    /** An expiry rule. In the default table, at most one of its prefixes is empty. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Rule(String name, byte[] rowPrefix, byte[] columnPrefix, Duration after, Sweep sweep, Table table) {}

    private final Cluster cluster;
    private final Jobs jobs;
    private final Holds holds;

    Sweeps(Cluster cluster, Holds holds) {
        this.holds = holds;
        this.cluster = cluster;
        jobs = new Jobs(cluster);
    }

    /** {@link #start} and {@link #await}. For an expiry rule it returns once the rule is in force. */
    public Sweep run(Sweep.Task task) {
        Sweep started = start(task);
        return SweepPlans.isRule(task.wire) ? started : await(started.id(), sweep -> {});
    }

    /**
     * Has the cluster record the sweep. If the same one runs, but began earlier, that would leave the keys written in
     * between, so this first waits for its end. A deletion or a rewind touches no key that is written after this call has
     * failed, even if its order arrives later.
     *
     * @throws RefusedException if a rewind's history is gone, another rewind of some of its keys runs, there is no such observer,
     *     it is a deletion in a table with an open {@link SweepGuard}, or the earlier sweep fails or is stopped
     * @throws UnavailableException if other clients' jobs overtake it for the store's whole timeout
     */
    public Sweep start(Sweep.Task task) {
        return start(task, earlier -> {});
    }

    /** The listener hears how the earlier sweep stands, for as long as this waits for one. */
    public Sweep start(Sweep.Task task, Consumer<Sweep> listener) {
        String problem = SweepPlans.problem(task.wire);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        } else if (task.wire.getWithRecipes()
                && !FeatureLevel.isSupportedByAll(RecipeKeys.LEVEL, cluster.confirmedLayout())) {
            throw new RefusedException(FeatureLevel.advice(RecipeKeys.LEVEL));
        }

        SweepTask wanted = task.wire.getAction() == SweepTask.Action.BACKFILL
                ? narrowed(task.wire, cluster.confirmedLayout())
                : task.wire;
        long command = new SecureRandom().nextLong();
        JobOrder.Builder submit = submission(wanted, command);
        boolean replaces = SweepPlans.isRule(wanted);
        List<ClusterJob> all = jobs.order(JobOrder.newBuilder());
        Runnable overtaken = jobs.patience();
        boolean hasWaited = false;
        while (true) {
            List<ClusterJob> rivals = running(all, other -> SweepPlans.areRivals(other, wanted));
            boolean isOutdated = false;
            if (replaces || rivals.isEmpty()) {
                all = jobs.order(submit.setRound(newestRound(all)));
                // No other job came first, so an import may have.
                isOutdated = newestRound(all) == submit.getRound();
                rivals = running(all, other -> SweepPlans.areRivals(other, wanted));
            }
            Optional<ClusterJob> found = Stream.concat(
                            all.stream().filter(job -> job.getCommand() == command),
                            rivals.stream().filter(job -> SweepPlans.goesOnWith(job.getSweep(), wanted)))
                    .findFirst();
            if (found.isPresent() && !replaces && beganBefore(found.get(), submit.getSubmit())) {
                await(found.get().getId(), listener);
                hasWaited = true;
                overtaken = jobs.patience();
                all = jobs.order(JobOrder.newBuilder());
                continue;
            } else if (found.isPresent()) {
                // The rules that it has replaced may delete until their leases end.
                rivals.stream().filter(job -> job.getId() < found.get().getId()).forEach(this::stop);
                return Sweep.of(found.get());
            }
            overtaken.run();
            if (isOutdated && hasWaited) {
                // A new timestamp would take all that was written during the wait.
                throw new RefusedException("the earlier sweep is done, but none has followed it, since an import may"
                        + " have run meanwhile. To delete the keys that were written since it began, repeat this");
            } else if (isOutdated) {
                submit = submission(wanted, command);
            }
            if (!replaces && !rivals.isEmpty()) {
                rivals.forEach(this::stop);
                all = jobs.order(JobOrder.newBuilder());
            }
        }
    }

    /** For a program that loads older data into the table, and must not bring back what sweeps have deleted since then. */
    public SweepGuard guard(Table table, long sinceTimestamp) {
        if (cluster.confirmedLayout().featureLevel() < RowMarks.LEVEL) {
            throw new RefusedException(FeatureLevel.advice(RowMarks.LEVEL));
        }
        return new SweepGuard(cluster, holds, table, sinceTimestamp);
    }

    /**
     * An order can arrive after its sender has died, and must not undo what has been written since. So it has a timestamp,
     * and a deletion's has the version by which the cluster tells that no import has written since then either.
     */
    private JobOrder.Builder submission(SweepTask task, long command) {
        JobOrder.Builder order = JobOrder.newBuilder();
        if (task.getAction() == SweepTask.Action.DELETE) {
            order.setMadeAfter(cluster.confirmedLayout().version());
        }
        order.getSubmitBuilder()
                .setCommand(command)
                .getSweepBuilder()
                .setTask(task)
                .setWrittenBefore(SweepPlans.countsFromOrder(task) ? cluster.timestamp() : 0);
        return order;
    }

    /** Of other sweeps than deletions and rewinds, no timestamp tells which was ordered first. */
    private static boolean beganBefore(ClusterJob found, ClusterJob own) {
        long ordered = own.getSweep().getWrittenBefore();
        return found.getCommand() != own.getCommand()
                && (ordered == 0 || found.getSweep().getWrittenBefore() < ordered);
    }

    private static long newestRound(List<ClusterJob> all) {
        return all.stream().mapToLong(ClusterJob::getRound).max().orElse(0);
    }

    /** To the observer's own table and columns. */
    private static SweepTask narrowed(SweepTask task, Layout layout) {
        ObserverDefinition observer = layout.observers().getObserversList().stream()
                .filter(defined -> defined.getName().equals(task.getName()))
                .findAny()
                .orElseThrow(() -> new RefusedException("no observer is named " + task.getName()));
        if (task.hasTable() && !task.getTable().equals(observer.getTable())) {
            throw new RefusedException(observer.getName() + " is defined for another table");
        }
        SweepTask backfill = new Sweep.Task(task.toBuilder())
                .table(Table.of(observer.getTable())).wire.toBuilder()
                        .setWithRecipes(task.getWithRecipes() || observer.getWithRecipes())
                        .build();
        if (!observer.hasColumnPrefix()
                && !observer.hasTable()
                && backfill.getRowPrefix().isEmpty()
                && backfill.getColumnPrefix().isEmpty()) {
            throw new RefusedException(
                    "only triggers notify " + observer.getName() + ", so its backfill needs a row or column prefix");
        } else if (backfill.getColumnPrefix().startsWith(observer.getColumnPrefix())) {
            return backfill;
        } else if (observer.getColumnPrefix().startsWith(backfill.getColumnPrefix())) {
            return backfill.toBuilder()
                    .setColumnPrefix(observer.getColumnPrefix())
                    .build();
        }
        throw new RefusedException(observer.getName() + " observes no column with that prefix");
    }

    /**
     * Gives the sweep once it is done. Until then, the listener hears how it stands several times a second.
     *
     * @throws RefusedException if it has failed or was stopped. What it had done by then stays.
     */
    public Sweep await(long id, Consumer<Sweep> listener) {
        ClusterJob ended = jobs.await(job(id), job -> listener.accept(Sweep.of(job)));
        if (Deletions.does(ended, SweepTask.Action.REWIND)) {
            jobs.order(JobOrder.newBuilder().setRound(ended.getRound()).setReported(true));
        }
        Sweep end = Sweep.of(ended);
        if (end.state() != Sweep.State.DONE) {
            throw new RefusedException(String.format(
                    Locale.ROOT,
                    "sweep %d %s after %s%,d keys%s",
                    id,
                    end.failure().isEmpty() ? "was stopped" : "failed",
                    end.undercounted() ? "at least " : "",
                    end.keys(),
                    end.failure().isEmpty() ? "" : ": " + end.failure()));
        }
        return end;
    }

    /**
     * The last rewind with the prefixes of this one, if it went back further, and nobody has awaited its end. To begin this
     * one could undo it.
     */
    public Optional<Sweep> unawaitedBefore(Sweep.Task rewind) {
        long to = rewind.wire.getTo();
        return jobs.order(JobOrder.newBuilder().setDuring(to)).stream()
                .filter(job -> Deletions.does(job, SweepTask.Action.REWIND))
                .filter(job ->
                        job.getSweep().getTask().toBuilder().setTo(to).build().equals(rewind.wire))
                .max(Comparator.comparingLong(ClusterJob::getId))
                .filter(job -> job.getState() == ClusterJob.State.DONE
                        && !job.getReported()
                        && job.getSweep().getTask().getTo() < to)
                .map(Sweep::of);
    }

    /** Returns after a few seconds, when nothing of the sweep can commit any more. It may have been done by then. */
    public Sweep stop(long id) {
        return stop(job(id));
    }

    private Sweep stop(ClusterJob job) {
        return Sweep.of(jobs.await(job, running -> {
            if (running.getSweep().getStage() != SweepPlan.Stage.STOPPING
                    || running.getSweep().getPaused()) {
                jobs.order(running, JobOrder.newBuilder().setAbandon(true));
            }
        }));
    }

    /** Those that run, expiry rules included, and the last few that have ended. */
    public List<Sweep> list() {
        return all().stream().map(Sweep::of).toList();
    }

    /** With those that are {@linkplain Sweep.State#PAUSED paused}, after a restore, a promotion or a recovery. */
    public List<Rule> expiryRules() {
        // Of two with one name, the later has replaced the earlier.
        Map<String, ClusterJob> byName = new LinkedHashMap<>();
        running(all(), SweepPlans::isRule)
                .forEach(job -> byName.put(job.getSweep().getTask().getName(), job));
        return byName.values().stream()
                .map(job -> {
                    SweepTask task = job.getSweep().getTask();
                    return new Rule(
                            task.getName(),
                            task.getRowPrefix().toByteArray(),
                            task.getColumnPrefix().toByteArray(),
                            Duration.ofMillis(task.getAfterMillis()),
                            Sweep.of(job),
                            Table.of(task.getTable()));
                })
                .toList();
    }

    /** Puts a paused rule in force, as setting it again does. Returns false if there is no rule of that name. */
    public boolean resumeExpiryRule(String name) {
        Optional<SweepTask> rule = ExpiryRules.in(all()).stream()
                .filter(task -> task.getName().equals(name))
                .findAny();
        rule.ifPresent(task -> start(new Sweep.Task(task.toBuilder())));
        return rule.isPresent();
    }

    /** Returns when the rule can delete nothing more, or false at once if there is none of that name. */
    public boolean dropExpiryRule(String name) {

        // Even if there is none: a rule whose outcome is unknown may still be on its way.
        Orders.Answer answer = cluster.order(
                AdminRequest.newBuilder().setJob(JobOrder.newBuilder().setDropRule(name)));
        List<ClusterJob> rules = running(
                answer.before().getJobsList(),
                task -> SweepPlans.isRule(task) && task.getName().equals(name));
        rules.forEach(this::stop);
        return !rules.isEmpty();
    }

    private static List<ClusterJob> running(List<ClusterJob> all, Predicate<SweepTask> wanted) {
        return all.stream()
                .filter(job ->
                        SweepPlans.isRunning(job) && wanted.test(job.getSweep().getTask()))
                .toList();
    }

    private ClusterJob job(long id) {

        return jobs.order(JobOrder.newBuilder().setId(id)).stream()
                .filter(job -> job.hasSweep() && job.getId() == id)
                .findAny()
                .orElseThrow(() -> new RefusedException("the cluster has no record of a sweep " + id));
    }

    private List<ClusterJob> all() {

        return jobs.order(JobOrder.newBuilder()).stream()
                .filter(ClusterJob::hasSweep)
                .toList();
    }
}
