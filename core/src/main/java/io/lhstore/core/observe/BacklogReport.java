package io.lhstore.core.observe;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Map;

/** Says what is pending in a bucket: in figures, and for a backup one by one. */
final class BacklogReport {
    private static final int FAILING_NAMED = 5;

    private BacklogReport() {}

    static void answer(Call call, Bucket bucket, Map<String, JobQueue> queues, Tenure tenure) {
        Pending pending = bucket.pending();
        List<Command> locks = bucket.locks().stream()
                .filter(lock -> pending.concerns(lock.getKey()))
                .toList();
        BucketBacklog.Builder backlog = BucketBacklog.newBuilder()
                .setLastPosition(bucket.range().last())
                .setLocks(locks.size());
        for (ObserverDefinition definition : pending.observers().getObserversList()) {
            BucketBacklog.Observer.Builder observer = count(pending, definition);
            JobQueue queue = queues.get(definition.getName());
            backlog.addObservers(queue == null ? observer : withFailures(observer, queue));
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
