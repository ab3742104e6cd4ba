package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A bucket leader's part in observers, for one tenure: it queues the notifications, admits runs, and spills. */
public final class BucketJobs implements Pending.Watcher {
    /** A page takes this share of the memory that a bucket may use. */
    private static final int PAGES_PER_LIMIT = 4;

    /** So many at the head of a queue are never spilled, or with little memory they could go to and fro for ever. */
    private static final int FEWEST_JOBS = 4;

    private final Bucket bucket;
    private final Pending pending;
    private final Tenure tenure;
    private final Dispatcher dispatcher;
    private final Consumer<BucketCommand> propose;
    private final QueueSearch search;
    private final Map<ByteString, Job> jobs = new HashMap<>();
    private final Map<String, JobQueue> queues = new TreeMap<>();

    /** In a spill that is proposed and not yet applied. */
    private final Set<ByteString> spilling = new LinkedHashSet<>();

    private int unappliedSpills;
    private long proposedVersion;

    /** @param propose puts a command in the log behind all locks that were taken so far */
    public BucketJobs(
            Bucket bucket, Tenure tenure, Dispatcher dispatcher, OracleWatch oracle, Consumer<BucketCommand> propose) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.dispatcher = dispatcher;
        this.propose = propose;
        pending = bucket.pending();
        proposedVersion = pending.observers().getVersion();
        search = new QueueSearch(bucket, tenure, oracle, propose);
        dispatcher.open(this);
        pending.watch(this);
        pending.all().forEach(this::needsRun);
        // A bucket that was rebuilt may lack a definition that everybody else relies on.
        followDefinitions();
    }

    private void followDefinitions() {
        ObserverSet observers = tenure.context().layout.observers();
        if (observers.getVersion() > proposedVersion) {
            proposedVersion = observers.getVersion();
            propose.accept(new BucketCommand.Observe(observers));
        }
    }

    public void tick() {
        followDefinitions();
        search.tick();
        queues.values().forEach(this::openPage);
        if (pending.bytes() > dispatcher.bytesPerBucket() && unappliedSpills == 0) {
            spill(dispatcher.bytesPerBucket());
        }
    }

    /**
     * The last check before a prewrite takes its lock. Answers the call, and returns true, if it must not. A run's lock
     * that is not yet applied is in the way like any other, and one that is applied stays so until its outcome is.
     */
    public boolean refuses(Call prewrite) {
        ByteString key = prewrite.request().getKey();
        if (!Notices.isInternal(key)) {
            return false;
        }
        if (Notices.isTrigger(key)) {
            if (!pending.isDefined(Notices.observer(key))) {
                prewrite.reply(Code.INVALID, "no observer is named " + Notices.observer(key) + ": define it first");
            }
        } else if (pending.isLocked(key)) {
            prewrite.reply(Code.CONFLICT);
        } else if (!pending.hasWorkFor(key, prewrite.request().getTimestamp()) || spilling.contains(key)) {
            tenure.context().count(Counter.OBSERVER_RUNS_REFUSED);
            prewrite.reply(Code.NOT_PENDING);
        }
        return prewrite.isAnswered();
    }

    public void serveBacklog(Call call) {
        tenure.confirm(() -> BacklogReport.answer(call, bucket, queues, search.due(), tenure));
    }

    @Override
    public void needsRun(Notification notification) {
        if (tenure.isOver()) {
            return;
        }
        removed(notification);
        JobQueue queue = queues.computeIfAbsent(notification.observer(), observer -> new JobQueue(observer, this));
        Job job = new Job(notification, queue);
        jobs.put(notification.notice(), job);
        if (notification.isPage()) {
            queue.pages.add(job);
        } else {
            offer(job);
        }
    }

    @Override
    public void removed(Notification notification) {
        Job job = jobs.remove(notification.notice());
        if (job == null || tenure.isOver()) {
            return;
        }
        JobQueue queue = job.queue;
        dispatcher.revoke(job);
        queue.ready.remove(job);
        queue.failing.remove(job);
        queue.pages.remove(job);
        if (job.equals(queue.openPage)) {
            queue.openPage = null;
        }
        openPage(queue);
    }

    @Override
    public void unlocked(ByteString notice) {
        Job job = jobs.get(notice);
        if (job != null) {
            offer(job);
        }
    }

    @Override
    public void spilled() {
        if (--unappliedSpills > 0) {
            return;
        }
        List<ByteString> chosen = List.copyOf(spilling);
        spilling.clear();
        chosen.forEach(this::unlocked);
    }

    /** Queues the job, unless somebody has it. One that is locked or being spilled is offered again after that. */
    void offer(Job job) {
        if (job.ticket == 0 && isCurrent(job) && !job.queue.pages.contains(job)) {
            job.queue.ready.add(job);
            dispatcher.hasWork(job.queue);
        }
    }

    boolean mayHandOut(Job job) {
        ByteString notice = job.notification.notice();
        return !pending.isLocked(notice) && !spilling.contains(notice);
    }

    public boolean isIdle() {
        return pending.bytes() == 0 && search.due().isEmpty();
    }

    BucketBacklog.Observer.Builder backlog(ObserverDefinition observer) {
        return BacklogReport.of(observer, pending, queues);
    }

    boolean isOver() {
        return tenure.isOver();
    }

    void close() {
        pending.unwatch(this);
        jobs.values().forEach(dispatcher::revoke);
    }

    private boolean isCurrent(Job job) {
        return !tenure.isOver() && job.equals(jobs.get(job.notification.notice()));
    }

    /** A page comes back once the queue is short enough not to spill it again. The worker reads it from the rows. */
    private void openPage(JobQueue queue) {
        if (queue.openPage == null
                && !queue.pages.isEmpty()
                && queue.ready.size() <= queue.pages.getFirst().notification.count()) {
            Job page = queue.pages.removeFirst();
            queue.openPage = page;
            tenure.afterWritten(() -> offer(page));
        }
    }

    /** The longest queue gives up those that would run last: the ones that rest after a failure, and then the newest. */
    private void spill(long limit) {
        JobQueue queue = Collections.max(
                queues.values(), Comparator.comparingInt(each -> each.ready.size() + each.failing.size()));
        Iterator<Job> idle = Stream.concat(
                        queue.failing.stream().filter(job -> job.resting),
                        queue.ready.reversed().stream().limit(Math.max(0, queue.ready.size() - FEWEST_JOBS)))
                .filter(job -> !job.notification.isPage())
                .iterator();
        for (long excess = pending.bytes() - limit; excess > 0 && idle.hasNext(); ) {
            List<ByteString> page = new ArrayList<>();
            long bytes = 0;
            while ((bytes < limit / PAGES_PER_LIMIT || page.size() < FEWEST_JOBS) && idle.hasNext()) {
                Notification notification = idle.next().notification;
                page.add(notification.notice());
                bytes += notification.bytes();
            }
            if (page.size() > 1) {
                excess -= bytes;
                spilling.addAll(page);
                unappliedSpills++;
                tenure.context().counters.add(Counter.NOTIFICATIONS_SPILLED, page.size());
                propose.accept(new BucketCommand.Spill(page));
            }
        }
    }
}
