package io.lhstore.core.observe;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.bucket.Shelf;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverLoad;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ShelfState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says what is pending in a bucket, in figures. */
final class BacklogReport {
    private static final int FAILING_NAMED = 5;

    private BacklogReport() {}

    /** Returns the listing that is to answer, if the call is not answered at once. */
    static @Nullable Listing answer(
            Call call, Bucket bucket, Map<String, JobQueue> queues, List<String> searching, Tenure tenure) {
        Pending pending = bucket.pending();
        Shelf shelf = pending.shelf();
        long snapshot = call.request().getTimestamp();
        boolean lists = call.request().getAskBacklog().getList();
        boolean dropped = lists && shelf.history().hasDropAfter(snapshot);
        List<HeldLock> locks = bucket.locks()
                .filter(lock -> dropped || pending.concerns(lock.key()))
                .toList();
        boolean locked = lists && locks.stream().anyMatch(lock -> lock.start() < snapshot);
        // A snapshot that follows the return of a drop must be above its stamp.
        if (shelf.history().unstamped() != 0
                || locked
                || (lists && (pending.isParking() || pending.bytes() > Limits.VALUE_BYTES))) {
            call.reply(Response.Code.RETRY, "the notifications of bucket " + bucket.number() + " are not settled");
            return null;
        }
        boolean estimated = shelf.isEstimated() || pending.isParking();
        boolean unsure = !searching.isEmpty()
                || bucket.availability().isClosed()
                || bucket.availability().isSettling()
                || estimated;
        ClusterJob standby = StandbyPlans.running(tenure.context().layout.jobs());
        boolean promoting = bucket.availability().isClosed()
                ? standby != null && standby.getRestore().getStandby().getPromoting()
                : bucket.availability().isSettling();
        BucketBacklog.Builder backlog = BucketBacklog.newBuilder()
                .setLastPosition(bucket.range().last())
                .setVersion(pending.observers().getVersion())
                .setEstimated(promoting || (estimated && !bucket.availability().isClosed()))
                .setPromoting(promoting)
                .setLocks(locks.size() + (unsure ? 1 : 0));
        List<ObserverDefinition> definitions = pending.observers().getObserversList();
        for (ObserverDefinition definition : definitions) {
            BucketBacklog.Observer.Builder part =
                    of(definition, pending, queues).setSearching(searching.contains(definition.getName()));
            backlog.addObservers(
                    Parked.isName(definition.getName())
                            ? part.setParked(part.getPending()).clearPending()
                            : part);
        }
        if (lists) {
            return new Listing(call, bucket, tenure, backlog);
        } else if (snapshot != 0) {
            List<ObserverDefinition> then = shelf.history().definitionsAt(snapshot, definitions);
            if (then == null) {
                call.reply(Response.Code.TOO_OLD, "too many observers were defined or dropped since " + snapshot);
                return null;
            }
            backlog.getInSnapshotBuilder()
                    .setVersion(pending.observers().getVersion())
                    .addAllObservers(then)
                    .putAllBirths(pending.observers().getBirthsMap());
            then.stream()
                    .map(ObserverDefinition::getName)
                    .filter(name -> shelf.history().hasDropBefore(snapshot, name))
                    .forEach(backlog::addRedefined);
            for (ShelfState.Change change : shelf.history().firstChangesSince(snapshot)) {
                if (change.getDropped()) {
                    backlog.addDroppedSince(change.getDefinition().getName());
                    backlog.getInSnapshotBuilder()
                            .putBirths(change.getDefinition().getName(), change.getBirth());
                } else {
                    backlog.addDefinedSince(change.getDefinition().getName());
                }
            }
        }
        call.reply(Response.newBuilder().setBacklog(backlog));
        return null;
    }

    static List<ObserverLoad> loads(List<BucketJobs> buckets, ObserverSet observers) {
        List<ObserverLoad> loads = new ArrayList<>();
        for (ObserverDefinition observer : observers.getObserversList()) {
            ObserverLoad.Builder load = ObserverLoad.newBuilder().setName(observer.getName());
            for (BucketJobs bucket : buckets) {
                var part = bucket.isOver() ? null : bucket.backlog(observer);
                if (part != null && part.getPending() > 0) {
                    load.setBacklog(load.getBacklog() + part.getPending())
                            .setFailing(load.getFailing() + part.getFailing())
                            .setAgeMillis(Math.max(load.getAgeMillis(), bucket.oracle.ageMillis(part.getOldest())));
                }
            }
            loads.add(load.build());
        }
        return loads;
    }

    static BucketBacklog.Observer.Builder of(
            ObserverDefinition definition, Pending pending, Map<String, JobQueue> queues) {
        BucketBacklog.Observer.Builder observer = count(pending, definition);
        JobQueue queue = queues.get(definition.getName());
        return queue == null ? observer : withFailures(observer, queue);
    }

    private static BucketBacklog.Observer.Builder count(Pending pending, ObserverDefinition definition) {
        long count = pending.shelf().count(definition.getName());
        long oldest = pending.shelf().oldest(definition.getName());
        for (Notification notification : pending.all()) {
            if (notification.observer().equals(definition.getName())) {
                count += notification.count();
                oldest = Math.min(oldest, notification.since());
            }
        }
        return BucketBacklog.Observer.newBuilder()
                .setDefinition(definition)
                .setPending(count)
                .setOldest(count == 0 ? 0 : oldest)
                .setRuns(pending.runs(definition.getName()));
    }

    private static BucketBacklog.Observer.Builder withFailures(
            BucketBacklog.Observer.Builder observer, JobQueue queue) {
        queue.failing.stream()
                .filter(job -> !job.notification.isPage())
                .limit(FAILING_NAMED)
                .forEach(job -> observer.addExamples(BucketBacklog.Failing.newBuilder()
                        .setNotice(job.notification.notice())
                        .setFailures(job.failures)
                        .setMessage(job.lastFailure)));
        return observer.setFailing(queue.failing.size());
    }
}
