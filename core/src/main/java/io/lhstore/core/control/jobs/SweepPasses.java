package io.lhstore.core.control.jobs;

import io.lhstore.core.control.retention.Horizons;
import io.lhstore.core.oracle.Ages;
import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import io.lhstore.protocol.wire.SweepReport;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins the passes of sweeps, renews their leases, and ends them when the nodes have done all positions. A sweep has no
 * carrier. Its lease is measured in timestamps, so no clock decides whether late work may still commit.
 */
public final class SweepPasses implements JobKind {
    /** Every delta of the table carries them. */
    private static final int MOST_RULES = 16;

    static final int MOST_OTHERS = 8;

    private static final long LEASE = Timestamps.ofMillis(4000);
    private static final int RENEWAL_MILLIS = 1000;
    private static final int STOPPING_POLL_MILLIS = 100;

    /** A stop waits no longer for one bucket's ledger. */
    private static final long LEDGER_WAIT = Timestamps.ofMillis(4000);

    /** A rule's passes are a tenth of its time apart, up to this. */
    private static final long LONGEST_PERIOD_MILLIS = Duration.ofDays(1).toMillis();

    private final Layout layout;
    private final ObserverCatalog catalog;
    final Horizons horizons;
    private final LongPredicate nodesKnow;
    private final LongSupplier clock;
    private final LongSupplier wallMillis;

    /** By the jobs' rounds. */
    private final Map<Long, Watch> watches = new HashMap<>();

    /** By node, as last reported. */
    private final Map<Integer, Integer> allowances = new HashMap<>();

    private static final class Watch {
        SweepTally tally;
        boolean asking;
        boolean askedWhenWhole;
        long askedAt = Long.MIN_VALUE;

        /** The oracle's answer, until the next review. */
        long timestamp;

        /** For a rule: the oracle has said that all timestamps below this are old enough. */
        long aged;

        /** Whether it has found the pass whole, and then the first version of the table to say so. */
        boolean ended;

        long endedIn;

        /** The first version of the table that is known to have the round. */
        long recordedIn;

        /** While the ledgers of a stopped sweep come in: the timestamp at which the position last moved. */
        long movedAt;

        Watch(ClusterJob.Builder job) {
            tally = new SweepTally(job);
        }
    }

    public SweepPasses(
            Layout layout,
            ObserverCatalog catalog,
            Horizons horizons,
            LongPredicate nodesKnow,
            LongSupplier clock,
            LongSupplier wallMillis) {
        this.nodesKnow = nodesKnow;
        this.layout = layout;
        this.catalog = catalog;
        this.horizons = horizons;
        this.clock = clock;
        this.wallMillis = wallMillis;
    }

    /** It must outlast its own renewal, and a step that begins just before the next. */
    private long lease() {
        int slowest = layout.members().stream()
                .filter(member -> member.getState() == Member.State.UP)
                .mapToInt(member -> allowances.getOrDefault(member.getId(), 0))
                .max()
                .orElse(0);
        return LEASE + Timestamps.ofMillis(slowest);
    }

    void hear(Report report) {
        allowances.put(report.getMember().getId(), report.getVitals().getAllowanceMillis());
        report.getGroupsList().forEach(horizons::hear);
        for (SweepReport sweep : report.getSweepsList()) {
            Watch watch = watches.get(sweep.getRound());
            if (watch != null) {
                watch.tally.hear(sweep);
            }
        }
    }

    @Override
    public boolean areRivals(ClusterJob.Builder one, ClusterJob.Builder other) {
        return SweepPlans.areRivals(one.getSweep().getTask(), other.getSweep().getTask());
    }

    @Override
    public @Nullable String admit(ClusterJob.Builder job, List<ClusterJob.Builder> running) {
        SweepTask task = job.getSweep().getTask();
        long ordered = job.getSweep().getWrittenBefore();
        job.clearProgress()
                .setSweep(SweepPlan.newBuilder()
                        .setWrittenBefore(SweepPlans.countsFromOrder(task) && Timestamps.isValid(ordered) ? ordered : 0)
                        .setTask(task.toBuilder()
                                .clearAgain()
                                .clearSpared()
                                .clearBelow()
                                .clearWithin())
                        .setRecovery(recovery()));
        noteSparing(job.getSweepBuilder(), 1);
        boolean rule = SweepPlans.isRule(task);
        long alike = running.stream()
                .filter(other -> SweepPlans.isRule(other.getSweep().getTask()) == rule)
                .filter(other -> !other.getSweep().getPaused())
                .count();
        if (alike >= (rule ? MOST_RULES : MOST_OTHERS)) {
            return rule
                    ? "a cluster has at most " + MOST_RULES + " expiry rules"
                    : MOST_OTHERS + " sweeps are running already: see `lhstore sweeps`";
        }
        for (ClusterJob.Builder other : running) {
            SweepTask rival = other.getSweep().getTask();
            if (Deletions.does(job.build(), Action.REWIND)
                    && Deletions.does(other.build(), Action.REWIND)
                    && SweepPlans.overlap(task, rival)) {
                return "nothing was started, since sweep " + other.getId() + " is rewinding some of those keys to "
                        + rival.getTo()
                        + ". To wait for it, run `lhstore sweeps --wait " + other.getId() + "`";
            }
        }
        String lack = missingHistory(task);
        return lack != null ? "nothing was rewound, since " + lack : missingObserver(task);
    }

    private void noteSparing(SweepPlan.Builder plan, long from) {
        if (plan.getSparesRecipesFrom() == 0 && layout.featureLevel() >= RecipeKeys.LEVEL) {
            plan.setSparesRecipesFrom(from);
        }
    }

    private @Nullable String missingHistory(SweepTask task) {
        return task.getAction() == Action.REWIND ? horizons.lack(task.getTo()) : null;
    }

    private @Nullable String missingObserver(SweepTask task) {
        return task.getAction() == Action.BACKFILL && !catalog.has(task.getName())
                ? "no observer is named " + task.getName()
                : null;
    }

    private long recovery() {
        return layout.recovery().hasLineage() ? RecoveryPlans.id(layout.recovery()) : 0;
    }

    @Override
    public @Nullable String stop(ClusterJob.Builder job, String failure) {
        if (job.getSweep().getTask().getAgain() && failure.isEmpty()) {
            return "sweep " + job.getId() + " can't be stopped: it removes keys that were deleted before a recovery,"
                    + " and that would otherwise stay on the disks, hidden";
        } else if (job.getSweep().getTask().getDropsTable() && failure.isEmpty()) {
            return "sweep " + job.getId() + " can't be stopped: it removes the keys of a table that was dropped";
        } else if (job.getSweep().getStage() != Stage.STOPPING || job.getSweep().getPaused()) {
            job.setFailure(failure).getSweepBuilder().setStage(Stage.STOPPING).clearPaused();
        }
        return null;
    }

    /** It keeps its timestamp, so what was written since it began is still left alone. A rule rests no longer, since expired keys may be back. */
    @Override
    public void startOver(ClusterJob.Builder job) {
        SweepPlan.Builder plan = job.getSweepBuilder();
        plan.clearPosition().clearKeysBehind().clearEnded().setRecovery(recovery());
        if (plan.getStage() == Stage.RESTING) {
            plan.setStage(Stage.STARTING);
        }
    }

    @Override
    public @Nullable String review(ClusterJob.Builder job, Consumer<Question> ask) {
        SweepPlan plan = job.getSweep();
        if (plan.getPaused()) {
            return null;
        } else if (mayHaveLostLedger(plan)) {
            job.getSweepBuilder().setUndercounted(true);
        }
        if (plan.getStage() != Stage.STOPPING && plan.getRecovery() != recovery()) {
            watches.remove(job.getRound());
            return "a recovery may have undone some of its work";
        }
        Watch watch = watches.computeIfAbsent(job.getRound(), _ -> new Watch(job));
        long fresh = watch.timestamp;
        if (awaitsNodes(job, watch) && fresh != 0) {
            return null;
        }
        watch.timestamp = 0;
        if (fresh != 0) {
            noteSparing(job.getSweepBuilder(), plan.getTimestamp() == 0 ? 1 : Math.max(fresh, plan.getLease()));
        }
        switch (plan.getStage()) {
            case STARTING, RESTING -> {
                if (fresh != 0 && (plan.getStage() == Stage.STARTING || fresh >= plan.getTimestamp() + period(plan))) {
                    begin(job, watch, fresh);
                }
            }
            case SWEEPING -> carryOn(job, watch, fresh);
            case STOPPING, UNRECOGNIZED -> {
                watch.tally.recordSwept(job);
                if (fresh > plan.getLease()) {
                    windUp(job, watch, fresh);
                }
            }
        }
        if (job.getState() != State.RUNNING) {
            watches.remove(job.getRound());
        } else if (plan.getStage() == Stage.STOPPING) {
            askForTimestamp(watch, 0, STOPPING_POLL_MILLIS, ask);
        } else if (!RecoveryPlans.isRunning(layout.recovery())) {
            askForTimestamp(
                    watch,
                    layout.featureLevel() >= Ages.FEATURE_LEVEL ? plan.getTask().getAfterMillis() : 0,
                    watch.tally.isWhole() && !watch.ended && job.getSweep().getStage() == Stage.SWEEPING
                            ? 0
                            : RENEWAL_MILLIS,
                    ask);
        }
        return null;
    }

    /** A sweep begins only once the nodes' disks have its order, so that a rebuilt control group knows what it may have done. */
    private boolean awaitsNodes(ClusterJob.Builder job, Watch watch) {
        if (job.getSweep().getStage() != Stage.STARTING
                || job.getSweep().getTask().getDryRun()) {
            return false;
        } else if (watch.recordedIn == 0 && layout.jobs().stream().anyMatch(any -> any.getRound() == job.getRound())) {
            watch.recordedIn = layout.version();
        }
        return watch.recordedIn == 0 || !nodesKnow.test(watch.recordedIn);
    }

    /** A survivor's ledger fits its keys, but nothing tells what a sweep had done in a bucket without one. */
    private boolean mayHaveLostLedger(SweepPlan plan) {
        return plan.getRecovery() != recovery()
                && plan.getTimestamp() != 0
                && !plan.getTask().getDryRun()
                && layout.recovery().getGroupsList().stream()
                        .anyMatch(lost -> Groups.isBucket(lost.getGroup()) && lost.getSurvivor() == 0);
    }

    private static long period(SweepPlan rule) {
        return Timestamps.ofMillis(Math.min(rule.getTask().getAfterMillis() / 10, LONGEST_PERIOD_MILLIS));
    }

    private void begin(ClusterJob.Builder job, Watch watch, long fresh) {
        SweepTask task = job.getSweep().getTask();
        long ordered = SweepPlans.countsFromOrder(task) ? job.getSweep().getWrittenBefore() : 0;
        long timestamp = ordered == 0 ? fresh : Math.min(ordered, fresh);
        long writtenBefore = task.getAction() == Action.EXPIRE ? expiredBefore(task, watch, timestamp) : timestamp;
        if (writtenBefore == 0) {
            return;
        } else if (task.getAction() == Action.REWIND && task.getTo() > timestamp) {
            stop(job, "timestamp " + task.getTo() + " is in the future: the newest is " + timestamp);
            return;
        } else if (task.getAction() == Action.REWIND && !horizons.areKnown()) {
            return;
        }
        String lack = missingHistory(task);
        if (lack != null) {
            stop(job, "nothing was rewound, since " + lack);
            return;
        }
        job.clearProgress()
                .getSweepBuilder()
                .setStage(Stage.SWEEPING)
                .setTimestamp(timestamp)
                .setWrittenBefore(writtenBefore)
                .setLease(fresh + lease())
                .clearUndercounted()
                .setTallied(true)
                .clearPosition()
                .clearKeysBehind()
                .clearLapTimestamp()
                .clearLapWrittenBefore();
        watch.tally = new SweepTally(job);
    }

    /** 0 while the time of day is unknown. A key is old by its timestamp's time or, if that was ahead, by the oracle's count. */
    private long expiredBefore(SweepTask rule, Watch watch, long timestamp) {
        long wall = wallMillis.getAsLong();
        // Timestamps may be far ahead of the time, and that must not make every key old.
        long millis = Math.min(Timestamps.millis(timestamp), wall) - rule.getAfterMillis();
        return wall == 0 ? 0 : Math.max(watch.aged, Timestamps.ofMillis(Math.max(1, millis)));
    }

    /** Progress goes into the table only with a renewal, since every client fetches each change of that. */
    private void carryOn(ClusterJob.Builder job, Watch watch, long fresh) {
        SweepTally tally = watch.tally;
        SweepPlan.Builder plan = job.getSweepBuilder();
        boolean rule = SweepPlans.isRule(plan.getTask());
        String failure = missingObserver(plan.getTask());
        if (!tally.failure().isEmpty() && plan.getTallied()) {
            boolean rewinds = plan.getTask().getAction() == Action.REWIND;
            job.setFailure(tally.failure() + (rewinds ? ". The rest was rewound" : ". The rest is done"));
        } else if (!tally.failure().isEmpty()) {
            failure = tally.failure();
        }
        if (tally.isWhole() && rule) {
            tally.record(job);
            rest(plan);
        } else if (tally.isWhole()) {
            if (!watch.ended && fresh != 0 && watch.askedWhenWhole) {
                watch.ended = true;
                plan.setEnded(plan.getTallied() ? fresh : 0);
            }
            if (watch.ended && outlastsControl(job.build(), watch)) {
                tally.record(job);
                plan.setStage(Stage.RESTING).setUndercounted(lacksLedger(job));
                job.setState(job.getFailure().isEmpty() ? State.DONE : State.FAILED);
            }
        } else if (failure != null) {
            stop(job, failure);
        } else if (fresh != 0) {
            tally.record(job);
            plan.setLease(Math.max(plan.getLease(), fresh + lease()));
            long due = Math.max(plan.getTimestamp(), plan.getLapTimestamp()) + period(job.getSweep());
            long expired = rule && fresh >= due ? expiredBefore(plan.getTask(), watch, fresh) : 0;
            if (expired != 0) {
                plan.setLapTimestamp(fresh).setLapWrittenBefore(expired);
            }
        }
    }

    /** Records what a rule's whole pass has taken, which is all that a recovery or a refill may take again. */
    private static void rest(SweepPlan.Builder rule) {
        long bound = Math.max(rule.getExpiredBefore(), rule.getWrittenBefore());
        List<Long> refills = Stream.concat(rule.getExpiredRefillsList().stream(), rule.getRefillsList().stream())
                .filter(commit -> commit >= bound)
                .distinct()
                .toList();
        rule.setStage(Stage.RESTING)
                .setExpiredBefore(bound)
                .clearRefills()
                .clearExpiredRefills()
                .addAllExpiredRefills(refills);
    }

    /**
     * A rebuilt control group has only the nodes' tables, and can't repeat a deletion that may have been stopped halfway.
     * So nobody hears that one is done before those show that it was whole.
     */
    private boolean outlastsControl(ClusterJob job, Watch watch) {
        if (!Deletions.does(job, Action.DELETE) || job.getSweep().getTask().getAgain()) {
            return true;
        } else if (watch.endedIn == 0 && layout.jobs().contains(job)) {
            watch.endedIn = layout.version();
        }
        return watch.endedIn != 0 && nodesKnow.test(watch.endedIn);
    }

    /** Nothing of it commits any more. Only the buckets' ledgers know all that did, but a stop must end without them too. */
    private static void windUp(ClusterJob.Builder job, Watch watch, long fresh) {
        SweepPlan plan = job.getSweep();
        boolean uncounted = !watch.tally.isWhole()
                && plan.getTimestamp() != 0
                && !plan.getTask().getDryRun();
        if (watch.movedAt == 0) {
            watch.movedAt = fresh;
        }
        boolean waits = uncounted && plan.getTallied() && !SweepPlans.isRule(plan.getTask());
        if (waits && fresh < plan.getCountAt() + Timestamps.ofMillis(RENEWAL_MILLIS)) {
            return;
        }
        watch.tally.record(job);
        if (job.getSweep().getPosition() != plan.getPosition()) {
            watch.movedAt = fresh;
        }
        long stoppedAt =
                plan.getCountAt() != 0 ? plan.getStoppedAt() : job.getSweep().getPosition();
        if (waits && fresh < watch.movedAt + LEDGER_WAIT) {
            job.getSweepBuilder().setCountAt(fresh).setStoppedAt(stoppedAt);
        } else {
            job.getSweepBuilder()
                    .clearCountAt()
                    .clearStoppedAt()
                    .setPosition(stoppedAt)
                    .setUndercounted(uncounted || lacksLedger(job));
            job.setState(job.getFailure().isEmpty() ? State.ABANDONED : State.FAILED);
        }
    }

    /** Whether one was lost, or it is a rewind that has left a bucket without history, and so without reading its ledger. */
    private static boolean lacksLedger(ClusterJob.Builder job) {
        return job.getSweep().getUndercounted()
                || (job.getSweep().getTask().getAction() == Action.REWIND
                        && job.getSweep().getTimestamp() != 0
                        && !job.getFailure().isEmpty());
    }

    /** @param ageMillis if above 0, it first asks which timestamps are older than that */
    private void askForTimestamp(Watch watch, long ageMillis, int everyMillis, Consumer<Question> ask) {
        if (watch.asking || clock.getAsLong() < watch.askedAt + everyMillis) {
            return;
        }
        watch.asking = true;
        watch.askedWhenWhole = watch.tally.isWhole();
        watch.askedAt = clock.getAsLong();
        Request one = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1))
                .build();
        Question now = new Question(one, answer -> {
            watch.asking = false;
            watch.timestamp = timestampOf(answer);
        });
        if (ageMillis <= 0) {
            ask.accept(now);
            return;
        }
        Request.Builder older = Request.newBuilder();
        older.getTellTimeBuilder().setAgoMillis(ageMillis).setSurely(true);
        ask.accept(new Question(older.build(), answer -> {
            watch.aged = Math.max(watch.aged, timestampOf(answer));
            ask.accept(now);
        }));
    }

    private static long timestampOf(Response.Builder answer) {
        return answer.getCode() == Response.Code.OK ? answer.getTimestamp() : 0;
    }
}
