package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestorePlan.Phase;
import io.lhstore.protocol.wire.RestoreStep.Kind;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.TableEntry;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a restore to its next phase once every bucket of its ranges has reported the step of the present one. */
final class RestorePhases implements JobKind {
    private static final String REBUILT = "a bucket was recovered during the restore";

    private final Layout layout;
    private final ObserverCatalog catalog;
    private final TableCatalog tables;
    private final LongSupplier fence;
    private StandbyLoading standby;
    private Hearing hearing = new Hearing(0, Phase.CLOSING);

    /** What has been heard in one phase of one round. */
    private static final class Hearing {
        final long round;
        final Phase phase;
        final RangeSet stepped = new RangeSet();
        final RangeSet settled = new RangeSet();
        final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
        boolean allServed = true;
        boolean asking;
        boolean oracleShowsNone;
        long timestamp;

        Hearing(long round, Phase phase) {
            this.round = round;
            this.phase = phase;
        }
    }

    RestorePhases(Layout layout, ObserverCatalog catalog, TableCatalog tables, LongSupplier fence) {
        this.tables = tables;
        this.fence = fence;
        this.layout = layout;
        this.catalog = catalog;
        standby = new StandbyLoading(layout, catalog, tables);
    }

    void hear(GroupFact fact) {
        if (fact.hasRestore() && fact.getRestore().getRound() == hearing.round && Groups.isBucket(fact.getGroup())) {
            Kind kind = fact.getRestore().getKind();
            hearing.kinds.add(kind);
            hearing.allServed &= fact.getRestore().getServed();
            standby.hear(fact.getGroup(), fact.getRestore(), Range.of(fact.getGroup(), fact.getLevel()));
            if (kind != Kind.CLOSED && !fact.getRestore().hasCopy()) {
                hearing.settled.add(Range.of(fact.getGroup(), fact.getLevel()));
            }
            if ((kind == Kind.CLOSED) == (hearing.phase == Phase.CLOSING)) {
                hearing.stepped.add(Range.of(fact.getGroup(), fact.getLevel()));
            }
        }
    }

    @Override
    public boolean areRivals(ClusterJob.Builder one, ClusterJob.Builder other) {
        return true;
    }

    @Override
    public @Nullable String admit(ClusterJob.Builder job, List<ClusterJob.Builder> running) {
        RestorePlan.Builder plan = job.getRestoreBuilder()
                .clearPhase()
                .clearTimestamp()
                .clearFoundEmpty()
                .clearAbandoning();
        if (!Restorations.isWhole(plan) && layout.featureLevel() < FeatureLevel.SUPPORTED) {
            // Like the recovery that it completes, it runs only by this release's rules.
            return FeatureLevel.advice(FeatureLevel.SUPPORTED);
        } else if (plan.hasStandby() && catalog.observers().getObserversCount() > 0) {
            return "a standby gets its observers from the source: drop this cluster's own first";
        } else if (plan.hasStandby() && tables.hasAny()) {
            return "a standby gets its tables from the source: drop this cluster's own first";
        } else if (plan.hasStandby()) {
            plan = job.setRestore(StandbyPlans.of(
                            plan.getStandby().getSource().getAddresses(),
                            plan.getStandby().getSource().getTls()))
                    .getRestoreBuilder();
        }
        List<TableEntry> lacking = tables.lacking(plan.getTablesList());
        plan.clearTables().addAllTables(lacking);
        String badTables = lacking.isEmpty() || layout.featureLevel() >= TableIds.LEVEL
                ? tables.objection(lacking, layout.jobs())
                : "the backup has tables, and " + FeatureLevel.advice(TableIds.LEVEL);
        if (badTables != null) {
            return badTables;
        }
        List<ObserverDefinition> wanted = List.copyOf(plan.getObserversList());
        plan.clearObservers();
        for (ObserverDefinition observer : wanted) {
            String objection = catalog.objection(observer);
            if (objection != null) {
                return objection;
            } else if (!catalog.has(observer.getName())) {
                plan.addObservers(observer);
            }
        }
        return ObserverCatalog.counted(catalog.observers().getObserversList())
                                + ObserverCatalog.counted(plan.getObserversList())
                        > Limits.OBSERVERS
                ? "a cluster has at most " + Limits.OBSERVERS + " observers: drop some to make room for the backup's"
                : null;
    }

    @Override
    public @Nullable String join(ClusterJob.Builder running, ClusterJob wanted) {
        if ((running.getRestore().getPhase() == Phase.UNDOING
                        || running.getRestore().getAbandoning())
                && running.getCommand() != wanted.getCommand()) {
            return "nothing was started, since the cluster is still undoing "
                    + Restorations.describe(running.getRestore())
                    + ": run this again when `lhstore status` no longer shows that";
        } else if (running.getRestore().hasStandby() && wanted.getRestore().hasStandby()) {
            // The generation shows whether it is the same source.
            long generation = running.getRestore().getStandby().getGeneration();
            if (generation != 0
                    && generation != wanted.getRestore().getStandby().getGeneration()) {
                return "this is a standby of another cluster, or the source has been recovered since: run `lhstore standby abandon` first";
            }
            running.getRestoreBuilder()
                    .setBackup(wanted.getRestore().getBackup())
                    .getStandbyBuilder()
                    .setSource(wanted.getRestore().getStandby().getSource());
        } else if (!Restorations.isSame(running.getRestore(), wanted.getRestore())) {
            return "the cluster is in the middle of " + Restorations.describe(running.getRestore())
                    + (running.getRestore().hasStandby() || !Restorations.isWhole(running.getRestore())
                            ? ": wait for its end"
                            : ": join it with --to " + running.getRestore().getBackupTimestamp())
                    + ", or end it with `lhstore restore --abandon`";
        }
        running.getRestoreBuilder().setUrl(wanted.getRestore().getUrl());
        return null;
    }

    @Override
    public boolean hasWork(ClusterJob.Builder job) {
        return job.getRestore().getPhase() == Phase.LOADING
                && !job.getRestore().hasStandby()
                && !job.getRestore().getAbandoning();
    }

    @Override
    public void finish(ClusterJob.Builder job) {
        if (job.getRestore().hasStandby()) {
            var _ = promote(job);
            tables.clearAgainFrom(StandbyPlans.whole(job));
            List<Long> kept = hearing.oracleShowsNone ? heldSnapshots(job) : List.of();
            job.getRestoreBuilder()
                    .getStandbyBuilder()
                    .clearListedMillis()
                    .clearListed()
                    .addAllListed(kept);
            job.clearTrouble()
                    .getRestoreBuilder()
                    .setTimestamp(
                            StandbyPlans.endOf(job.getRestore().getStandby().getNewest()));
        }
        if (Restorations.isWhole(job.getRestore()) && layout.featureLevel() >= TableIds.LEVEL) {
            tables.forgetBefore(job.getRestore().getTimestamp());
        }
        job.getRestoreBuilder().setPhase(Phase.OPENING);
    }

    @Override
    public @Nullable String promote(ClusterJob.Builder job) {
        if (StandbyPlans.whole(job) == 0 || job.getRestore().getPhase() == Phase.UNDOING) {
            return "nothing was promoted, since this cluster has no whole snapshot of a source";
        }
        StandbyPlan.Builder plan = job.getRestoreBuilder().getStandbyBuilder();
        if (!plan.getPromoting()) {
            plan.setPromoting(true).clearNext().getWhole().getObserversList().forEach(catalog::define);
        }
        return null;
    }

    /** After {@link #review}. Returns why the job must start over, or null. */
    @Nullable
    String follow(ClusterJob.Builder job, Context context) {
        Phase phase = job.getRestore().getPhase();
        if (!job.getRestore().hasStandby() || phase != hearing.phase || phase == Phase.CLOSING) {
            return null;
        } else if (phase == Phase.LOADING) {
            return standby.review(job, context);
        }
        standby.leave(job, context);
        return null;
    }

    @Override
    public @Nullable String stop(ClusterJob.Builder job, String failure) {
        RestorePlan.Builder plan = job.getRestoreBuilder();
        if (plan.getPhase() == Phase.OPENING) {
            return "the restore is whole already, and buckets may be serving it";
        } else if (plan.getStandby().getPromoting()) {
            return "the standby is being promoted";
        } else if (failure.isEmpty() && mustCloseAgain(job)) {
            plan.setAbandoning(true);
        } else if (plan.getPhase() != Phase.UNDOING) {
            undo(job, failure);
        }
        return null;
    }

    /** Only a closing of all buckets after a recovery shows that the rebuilt ones lack no keys, and may serve. */
    private boolean mustCloseAgain(ClusterJob.Builder job) {
        RestorePlan plan = job.getRestore();
        RecoveryPlan recovery = layout.recovery();
        return Restorations.isWhole(plan)
                && StandbyPlans.whole(job) == 0
                && switch (plan.getPhase()) {
                    case CLOSING -> recovery.hasLineage() && job.getRound() != job.getId();
                    case LOADING -> RecoveryPlans.isRunning(recovery) || plan.getTimestamp() < recovery.getTimestamp();
                    case OPENING, UNDOING, UNRECOGNIZED -> false;
                };
    }

    private void undo(ClusterJob.Builder job, String failure) {
        RestorePlan.Builder plan = job.getRestoreBuilder();
        if (plan.getTimestamp() != 0 || job.getRound() != job.getId()) {
            // An operator may have given the name to another observer since.
            plan.getObserversList().stream()
                    .filter(catalog.observers().getObserversList()::contains)
                    .forEach(observer -> catalog.drop(observer.getName()));
            plan.getTablesList().forEach(table -> tables.remove(table.getId()));
        }
        if (plan.hasStandby() && plan.getStandby().hasWhole()) {
            tables.replace(List.of(), 0);
        }
        plan.setPhase(Phase.UNDOING);
        job.setFailure(failure);
    }

    @Override
    public void startOver(ClusterJob.Builder job) {
        if (job.getRestore().hasStandby()) {
            job.getRestoreBuilder().getStandbyBuilder().clearNext();
        }
        job.getRestoreBuilder().clearPhase().clearTimestamp();
    }

    @Override
    public @Nullable String review(ClusterJob.Builder job, Consumer<Question> ask) {
        RestorePlan.Builder plan = job.getRestoreBuilder();
        if (hearing.round != job.getRound() || hearing.phase != plan.getPhase()) {
            hearing = new Hearing(job.getRound(), plan.getPhase());
            standby = new StandbyLoading(layout, catalog, tables);
        }
        boolean allStepped = Restorations.ranges(plan).stream().allMatch(hearing.stepped::covers);
        boolean spoiled = hearing.kinds.contains(Kind.SPOILED);
        switch (plan.getPhase()) {
            case CLOSING, LOADING -> {
                if (hearing.kinds.contains(Kind.OCCUPIED)) {
                    stop(job, Restorations.occupied(plan));
                } else if (hearing.kinds.contains(Kind.OPENED) && plan.getTimestamp() != 0) {
                    // This and the next: the control group was rebuilt, and has forgotten what it decided.
                    finish(job);
                } else if (hearing.kinds.contains(Kind.RELEASED)) {
                    undo(job, "");
                } else if (StandbyPlans.whole(job) != 0) {
                    if (plan.getStandby().getPromoting()
                            && standby.findCommonSnapshot(plan.getStandbyBuilder(), fence.getAsLong())) {
                        openPromoted(job, ask);
                    }
                } else if (spoiled
                        || hearing.kinds.contains(Kind.OPENED)
                        || (plan.getAbandoning() && plan.getPhase() == Phase.LOADING)) {
                    return REBUILT;
                } else if (plan.getPhase() == Phase.CLOSING && allStepped) {
                    // The lost history may have loaded in this round, and its carrier would go on from its own
                    // checkpoint.
                    if (Generations.isReplaced(job.getRound(), layout.version())) {
                        return "the control group was recovered during the restore";
                    } else if (!plan.getAbandoning()) {
                        beginLoading(job, ask);
                    } else if (!RecoveryPlans.isRunning(layout.recovery())) {
                        // By this the rebuilt buckets know that the round is from after their recovery.
                        plan.setTimestamp(layout.recovery().getTimestamp() + 1);
                        undo(job, "");
                    }
                }
            }
            case OPENING -> {
                if (plan.hasStandby() && !hearing.settled.covers(Range.ALL)) {
                    // The job keeps the old versions that the buckets go back to. One that will fail is not said to
                    // serve, which a command would take for success.
                    plan.getStandbyBuilder()
                            .setServing((allStepped && !spoiled)
                                    || plan.getStandby().getServing());
                } else if (allStepped && spoiled) {
                    job.setState(State.FAILED).setFailure(REBUILT + ", and lacks its keys: see `lhstore status`");
                } else if (allStepped) {
                    job.setState(State.DONE);
                }
            }
            case UNDOING, UNRECOGNIZED -> {
                if (allStepped) {
                    job.setState(job.getFailure().isEmpty() ? State.ABANDONED : State.FAILED);
                }
            }
        }
        if (job.getState() != State.RUNNING) {
            // The record stays in every delta of the table, and need only say whether there were ranges.
            List<KeyGap> first = plan.getRangesList().stream().limit(1).toList();
            plan.clearObservers()
                    .clearTables()
                    .clearDeletions()
                    .clearStraddling()
                    .clearRanges()
                    .addAllRanges(first);
            if (plan.hasStandby() && plan.getPhase() != Phase.OPENING) {
                plan.getStandbyBuilder().clearListed().clearListedMillis();
            }
        }
        return null;
    }

    /** Held snapshots stay readable. So by the first write, the oracle must have ceased to give one for the present. */
    private void openPromoted(ClusterJob.Builder job, Consumer<Question> ask) {
        Hearing own = hearing;
        if (own.oracleShowsNone || heldSnapshots(job).isEmpty()) {
            finish(job);
        } else if (!own.asking) {
            own.asking = true;
            // A relay would answer a request for a timestamp by its own table.
            Request.Builder now =
                    Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(1));
            ask.accept(new Question(now.build(), answer -> {
                own.asking = false;
                own.oracleShowsNone = answer.getCode() == Response.Code.OK && answer.getShown() == 0;
            }));
        }
    }

    private List<Long> heldSnapshots(ClusterJob.Builder job) {
        return StandbySnapshots.held(job.getRestore().getStandby(), layout.holds());
    }

    private void beginLoading(ClusterJob.Builder job, Consumer<Question> ask) {
        RestorePlan.Builder plan = job.getRestoreBuilder();
        if (hearing.timestamp == 0) {
            askForTimestamp(hearing, plan.getBackupTimestamp(), ask);
            return;
        }
        plan.setTimestamp(hearing.timestamp).setPhase(plan.getUrl().isEmpty() ? Phase.OPENING : Phase.LOADING);
        if (plan.hasStandby()) {
            plan.getStandbyBuilder().setRecovery(RecoveryPlans.id(layout.recovery()));
        } else if (hearing.allServed) {
            plan.setFoundEmpty(true);
        }
        plan.getObserversList().forEach(catalog::define);
        plan.getTablesList().forEach(tables::put);
    }

    /** Applications may have stored the backup's timestamps, so this cluster must not issue those again. */
    private static void askForTimestamp(Hearing hearing, long above, Consumer<Question> ask) {
        if (hearing.asking) {
            return;
        }
        hearing.asking = true;
        Request.Builder advance =
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(above));
        Request.Builder take = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(RefillCommits.TIMESTAMPS));
        ask.accept(question(
                hearing, advance, _ -> ask.accept(question(hearing, take, start -> hearing.timestamp = start + 1))));
    }

    private static Question question(Hearing hearing, Request.Builder request, LongConsumer answered) {
        return new Question(request.build(), answer -> {
            if (answer.getCode() == Response.Code.OK) {
                answered.accept(answer.getTimestamp());
            } else {
                hearing.asking = false;
            }
        });
    }
}
