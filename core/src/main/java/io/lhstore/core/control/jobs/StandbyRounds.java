package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the snapshots that a standby copies, one after another, and has the source keep what that takes: a feed, the
 * snapshot that is being copied, and a hold for one that may take long.
 */
final class StandbyRounds {
    /** How often the source is asked while a snapshot is being copied, or after a failure. */
    private static final long ASK_MILLIS = 1000;
    /** For so long the sites may be apart before a snapshot with a hold is given up. */
    private static final long HOLD_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private static final int MOST_GAPS = 64;

    private final Layout layout;
    private final Context context;
    /** Each may change the job, and so waits for a review. */
    private final Queue<Runnable> answers = new ArrayDeque<>();

    private final ClusterJob.Builder job;
    private final StandbyProgress progress;
    private boolean asking;
    private long askAt = Long.MIN_VALUE;
    private long observersVersion = -1;
    private long acknowledged;
    private boolean lostFirst;
    private boolean isStuck;
    /** The Unix time of the source's last timestamp. */
    private long heardMillis;
    /** The source's last table, while the next snapshot may begin without waiting for another. */
    private @Nullable Table recent;

    /** As of the source's last table. */
    private List<SweepPlan> backfills = List.of();

    StandbyRounds(Layout layout, Context context, ClusterJob.Builder job, StandbyProgress progress) {
        this.progress = progress;
        this.layout = layout;
        this.context = context;
        this.job = job;
    }

    private StandbyPlan.Builder plan() {
        return job.getRestoreBuilder().getStandbyBuilder();
    }

    /** Every bucket has the next snapshot. */
    void complete() {
        StandbyPlan.Builder plan = plan();
        long next = plan.getNext().getTimestamp();
        if (!plan.hasWhole()) {
            plan.setOldest(next);
        } else if (plan.getTorn() && plan.getListedFrom() == 0) {
            plan.addGapsBuilder()
                    .setFrom(plan.getWhole().getTimestamp() + StandbyPlans.SPAN)
                    .setTo(next);
        }
        while (plan.getGapsCount() > MOST_GAPS
                || (plan.getGapsCount() > 0 && plan.getGaps(0).getTo() <= layout.safePoint())) {
            plan.setOldest(plan.getGaps(0).getTo()).removeGaps(0);
        }
        plan.setWhole(plan.getNext()).clearNext().clearTorn();
        StandbySnapshots.addWhole(plan, layout.deletionsFrom(), this::isInUse);
        askAt = Long.MIN_VALUE;
    }

    /** The fence stands at the oldest open snapshot. */
    private boolean isInUse(long snapshot) {
        return snapshot == layout.fence() || layout.holds().stream().anyMatch(hold -> hold.getTimestamp() == snapshot);
    }

    /** Returns why the job must start over, or null. */
    @Nullable
    String review() {
        while (!answers.isEmpty()) {
            answers.remove().run();
        }
        ClusterJob durable = StandbyPlans.running(layout.jobs());
        if (!asking
                && !lostFirst
                && plan().getStopped().isEmpty()
                && context.now() >= askAt
                && durable != null
                && durable.getRound() == job.getRound()
                && durable.getRestore().getPhase() == RestorePlan.Phase.LOADING) {
            askAt = context.now() + ASK_MILLIS;
            acknowledge(StandbyPlans.whole(durable));
            Request.Builder now = Request.newBuilder();
            now.getTimestampsBuilder()
                    .setCount(1)
                    .setOldestOpen(isStuck ? 0 : plan().getNext().getTimestamp());
            long askedMillis = context.clock.timeOfDay();
            ask(now, time -> {
                // The source's clocks may be wrong, so they only say when it was between the question and the answer.
                heardMillis = Math.min(Math.max(askedMillis, time.getMillis()), context.clock.timeOfDay());
                heard(time.getTimestamp());
            });
        }
        return lostFirst ? "the source no longer has the snapshot of the first copy" : null;
    }

    private void heard(long timestamp) {
        Table earlier = recent;
        recent = null;
        if (earlier != null && !plan().hasNext() && !needsHold() && isLateEnough(timestamp)) {
            begin(snapshot(timestamp, earlier)
                    .setPresumed(earlier.getObservers().getVersion()));
        } else {
            ask(StandbyPlans.HEADER.toBuilder(), table -> consider(timestamp, table.getTable()));
        }
    }

    private boolean isLateEnough(long timestamp) {
        return timestamp
                > StandbyPlans.endOf(Math.max(
                        plan().getNewest(),
                        Math.max(layout.fence(), job.getRestore().getTimestamp())));
    }

    /** The source's table is from after the timestamp. */
    private void consider(long timestamp, Table source) {
        StandbyPlan.Builder plan = plan();
        FeedState feed = source.getFeedsList().stream()
                .filter(any -> any.getName().equals(name()))
                .findFirst()
                .orElse(null);
        boolean sameObservers = observersVersion == source.getObservers().getVersion();
        observersVersion = source.getObservers().getVersion();
        job.clearTrouble();
        if (Restorations.running(source.getJobsList()) != null) {
            job.setTrouble("the source is being restored, or is a standby itself");
        } else if (source.getTables().getEntriesCount() > 0 && layout.featureLevel() < TableIds.LEVEL) {
            job.setTrouble("the source has tables, and " + FeatureLevel.advice(TableIds.LEVEL));
        } else if (!Set.copyOf(layout.parameters().getRevokedList())
                .containsAll(source.getParameters().getRevokedList())) {
            // No snapshot is begun or confirmed until this is done, so the source can tell from the feed that it is.
            inherit(
                    "revocations",
                    AdminRequest.Configure.newBuilder()
                            .addAllRevoke(source.getParameters().getRevokedList()));
        } else if (compressesUnlike(source)) {
            inherit(
                    "compression",
                    AdminRequest.Configure.newBuilder()
                            .setZstd(source.getParameters().getZstd()));
        } else if (feed == null && plan.getNewest() == 0) {
            FeedOrder.Builder create = feedOrder();
            create.getCreateBuilder().setTimestamp(timestamp).setLimitMillis(FeedStates.DEFAULT_LIMIT.toMillis());
            ask(admin(AdminRequest.newBuilder().setFeed(create)), _ -> askAt = Long.MIN_VALUE);
        } else if (feed == null || hasPassed(feed)) {
            plan.setStopped("its feed at the source was dropped");
        } else if (!FeedStates.isLive(feed)) {
            plan.setStopped("its feed at the source has ended: " + feed.getEnded());
        } else if (plan.hasNext()) {
            keepNext(source);
        } else if (!isLateEnough(timestamp)) {
            job.setTrouble(plan.hasWhole() ? "" : "the source's timestamps have yet to pass this cluster's");
        } else if (sameObservers) {
            StandbyPlan.Snapshot.Builder next = snapshot(timestamp, source);
            confirm(next, source);
            begin(next);
        } else {
            askAt = Long.MIN_VALUE;
        }
        if (inheritsRules()) {
            job.getRestoreBuilder().clearRules().addAllRules(ExpiryRules.in(source.getJobsList()));
        }
        backfills = OwedBackfills.runningIn(source);
        source.getHoldsList().stream()
                .filter(hold -> hold.getName().startsWith(name() + "-") && hold.getTimestamp() < plan.getNewest())
                .forEach(hold -> tell(hold(hold.getTimestamp(), 0)));
    }

    /**
     * After a recovery that shows nothing: the control group may have forgotten the snapshots that it had acknowledged, and
     * nodes that were given up may still be acknowledging their own.
     */
    private boolean hasPassed(FeedState feed) {
        return plan().hasWhole()
                && feed.getKeptFrom() > plan().getWhole().getTimestamp()
                && RecoveryPlans.id(layout.recovery()) == 0;
    }

    private boolean inheritsRules() {
        return layout.featureLevel() >= ExpiryRules.PAUSE_LEVEL;
    }

    /** After a promotion, the source's programs must be able to read what is written here. */
    private boolean compressesUnlike(Table source) {
        return layout.featureLevel() >= FeatureLevel.ZSTD
                && layout.parameters().getZstd() != source.getParameters().getZstd()
                && !Plants.isOn("standby-keeps-own-compression");
    }

    private void inherit(String what, AdminRequest.Configure.Builder change) {
        Request.Builder order = admin(AdminRequest.newBuilder().setConfigure(change.setInherited(true)));
        context.questions.add(new PeerContext.Question(order.build(), whenReviewed(answer -> {
            if (answer.getCode() == Response.Code.OK) {
                askAt = Long.MIN_VALUE;
            } else {
                job.setTrouble("the source's " + what + " can't be taken over: " + answer.getDetail());
            }
        })));
    }

    private void keepNext(Table source) {
        StandbyPlan.Builder plan = plan();
        long next = plan.getNext().getTimestamp();
        boolean presumed = plan.getNext().hasPresumed();
        recent = source;
        isStuck = !presumed && progress.isStuckAtAnswer();
        if (isStuck) {
            letGo(next, source);
        } else if (next < source.getSafePoint() || (presumed && plan.getNext().getPresumed() != observersVersion)) {
            // The changes since an empty store have no deletions, so what was copied of a first snapshot must go.
            lostFirst = !plan.hasWhole();
            plan.clearNext().setTorn(true);
        } else if (presumed) {
            confirm(plan.getNextBuilder(), source);
        } else if (needsHold()) {
            tell(hold(next, HOLD_MILLIS));
        }
    }

    /**
     * The snapshot stays the next one, even once the source has cleaned it up: with new ones, the buckets that can copy
     * would fill their disks. A stuck one shows by its progress that it can go on. A first copy's hold is left to run out.
     */
    private void letGo(long next, Table source) {
        job.setTrouble("some buckets are not copying, and `lhstore status` shows why");
        if (plan().hasWhole() && source.getHoldsList().stream().anyMatch(hold -> hold.getTimestamp() == next)) {
            tell(hold(next, 0));
        }
    }

    private void confirm(StandbyPlan.Snapshot.Builder snapshot, Table later) {
        snapshot.clearPresumed().addAllTables(new Catalog(later.getTables()).at(snapshot.getTimestamp()));
        OwedBackfills.confirm(snapshot, later);
    }

    /** An open snapshot is kept only up to a limit, so one that takes longer would be given up again and again. */
    private boolean needsHold() {
        return !plan().hasWhole() || plan().getTorn();
    }

    private StandbyPlan.Snapshot.Builder snapshot(long timestamp, Table source) {
        StandbyPlan.Snapshot.Builder snapshot = StandbyPlan.Snapshot.newBuilder()
                .setTimestamp(timestamp)
                .addAllBackfills(backfills)
                .addAllObservers(source.getObservers().getObserversList());
        source.getJobsList().stream()
                .filter(SweepPlans::isRunning)
                .filter(sweep -> !OwedBackfills.isOne(sweep.getSweep()))
                .map(sweep -> sweep.getSweep().getTask())
                .filter(task -> !(inheritsRules() && SweepPlans.isRule(task)) && !task.getDropsTable())
                .forEach(task -> snapshot.addSweeps(
                        (task.getAction().name().toLowerCase(Locale.ROOT) + " " + task.getName()).strip()));
        return snapshot;
    }

    private void begin(StandbyPlan.Snapshot.Builder next) {
        long timestamp = next.getTimestamp();
        next.setMillis(heardMillis);
        if (layout.featureLevel() >= StandbyPlans.RECOPY_LEVEL) {
            next.setRecovery(RecoveryPlans.id(layout.recovery()));
        }
        Request.Builder advance = admin(AdminRequest.newBuilder().setAdvanceOracle(StandbyPlans.endOf(timestamp)));
        context.questions.add(new PeerContext.Question(advance.build(), whenReviewed(answer -> {
            if (answer.getCode() == Response.Code.OK) {
                plan().setNext(next).setNewest(timestamp);
                askAt = Long.MIN_VALUE;
            }
        })));
    }

    private void acknowledge(long whole) {
        if (whole != acknowledged) {
            acknowledged = whole;
            FeedPart.Builder all =
                    FeedPart.newBuilder().setLast(Range.ALL.last()).setTimestamp(whole);
            tell(admin(AdminRequest.newBuilder()
                    .setFeed(feedOrder().setAcknowledge(all).setHasRevocations(true))));
        }
    }

    /**
     * A promotion leaves the feed, with which the source can list what the standby never got. That ends at its limit, as
     * does whatever the source does not hear of.
     */
    void leave() {
        if (plan().getGeneration() != 0 && !plan().getPromoting()) {
            tell(admin(AdminRequest.newBuilder().setFeed(feedOrder().setDrop(true))));
        }
        releaseHold();
    }

    void releaseHold() {
        if (plan().getNewest() != 0) {
            tell(hold(plan().getNewest(), 0));
        }
    }

    private String name() {
        return StandbyFeeds.name(layout.parameters().getCluster(), job.getId());
    }

    private FeedOrder.Builder feedOrder() {
        return FeedOrder.newBuilder()
                .setName(name())
                .setGeneration(plan().getGeneration())
                .setCopiesTables(layout.featureLevel() >= TableIds.LEVEL);
    }

    private Request.Builder hold(long timestamp, long millis) {
        return admin(AdminRequest.newBuilder()
                .setHold(HoldOrder.newBuilder()
                        .setName(name() + "-" + timestamp)
                        .setTimestamp(millis == 0 ? 0 : timestamp)
                        .setMillis(millis)));
    }

    private static Request.Builder admin(AdminRequest.Builder order) {
        return Request.newBuilder().setAdmin(order);
    }

    private void tell(Request.Builder request) {
        context.source.ask(StandbyPlans.source(plan()), request.build(), _ -> {});
    }

    private void ask(Request.Builder request, Consumer<Response> answered) {
        context.source.ask(StandbyPlans.source(plan()), request.build(), whenReviewed(answer -> {
            StandbyPlan.Builder plan = plan();
            if (answer.getGeneration() != 0
                    && plan.getGeneration() != 0
                    && answer.getGeneration() != plan.getGeneration()) {
                plan.setStopped("the source was recovered");
            } else if (answer.getCode() != Response.Code.OK) {
                job.setTrouble("at the source, " + answer.getDetail());
            } else {
                plan.setGeneration(answer.getGeneration());
                answered.accept(answer);
            }
        }));
    }

    private <T> Consumer<T> whenReviewed(Consumer<T> action) {
        asking = true;
        return answer -> answers.add(() -> {
            asking = false;
            action.accept(answer);
        });
    }
}
