package io.lhstore.core.observe;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverLoad;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Says what is pending in a bucket: in figures, and for a backup one by one. */
final class BacklogReport {
    private static final int FAILING_NAMED = 5;

    private BacklogReport() {}

    static void answer(Call call, Bucket bucket, Map<String, JobQueue> queues, List<String> searching, Tenure tenure) {
        Pending pending = bucket.pending();
        List<Command> locks = bucket.locks().stream()
                .filter(lock -> pending.concerns(lock.getKey()))
                .toList();
        BucketBacklog.Builder backlog = BucketBacklog.newBuilder()
                .setLastPosition(bucket.range().last())
                .setLocks(locks.size()
                        + (!searching.isEmpty() || bucket.availability().isClosed() ? 1 : 0));
        for (ObserverDefinition definition : pending.observers().getObserversList()) {
            backlog.addObservers(
                    of(definition, pending, queues).setSearching(searching.contains(definition.getName())));
        }
        if (!call.request().getAskBacklog().getList()) {
            call.reply(Response.newBuilder().setBacklog(backlog));
            return;
        }
        long snapshot = call.request().getTimestamp();
        if (pending.bytes() > Limits.VALUE_BYTES || locks.stream().anyMatch(lock -> lock.getStart() < snapshot)) {
            call.reply(Response.Code.RETRY, "the notifications of bucket " + bucket.number() + " are not settled");
            return;
        }
        pending.all().stream()
                .filter(notification -> !notification.isPage() && notification.since() < snapshot)
                .forEach(notification -> backlog.addNotices(notification.notice()));
        // The caller reads the ledger next, and must find there whatever has left the memory by now.
        tenure.afterWritten(() -> call.reply(Response.newBuilder().setBacklog(backlog)));
        tenure.context().rows.writeSoon();
    }

    static List<ObserverLoad> loads(List<BucketJobs> buckets, ObserverSet observers, long wallMillis) {
        List<ObserverLoad> loads = new ArrayList<>();
        for (ObserverDefinition observer : observers.getObserversList()) {
            ObserverLoad.Builder load = ObserverLoad.newBuilder().setName(observer.getName());
            buckets.stream()
                    .filter(bucket -> !bucket.isOver())
                    .map(bucket -> bucket.backlog(observer))
                    .filter(part -> part.getPending() > 0)
                    .forEach(part -> load.setBacklog(load.getBacklog() + part.getPending())
                            .setFailing(load.getFailing() + part.getFailing())
                            .setAgeMillis(
                                    Math.max(load.getAgeMillis(), wallMillis - Timestamps.millis(part.getOldest()))));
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
        long count = 0;
        long oldest = Long.MAX_VALUE;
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
