package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.ShelfOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A bucket leader's part in observers, for one tenure: it queues the notifications, admits runs, and spills. */
public final class BucketJobs implements Pending.Watcher {

    /** A spill takes this share of the memory that a bucket may use. */
    private static final int PAGES_PER_LIMIT = 4;

    /** So many at the head of a queue are never spilled, or with little memory they could go to and fro for ever. */
    private static final int FEWEST_JOBS = 4;

    private final Bucket bucket;
    private final Pending pending;
    private final Tenure tenure;
    private final Dispatcher dispatcher;
    private final Consumer<BucketCommand> propose;
    final OracleWatch oracle;
    private final QueueSearch search;
    private final Shelver shelver;
    private final List<Listing> listings = new ArrayList<>();

    /** One for each order about the shelf that is not yet applied. */
    private final Queue<Runnable> afterOrders = new ArrayDeque<>(0);

    private final Map<ByteString, Job> jobs = new HashMap<>();
    private final Map<String, JobQueue> queues = new TreeMap<>();

    /** In a spill that is proposed and not yet applied. */
    private final Set<ByteString> spilling = new LinkedHashSet<>();

    private int unappliedSpills;
    private long proposedVersion;
    private long proposedLimit;
    private long stamping;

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
        this.oracle = oracle;
        shelver = new Shelver(
                bucket,
                tenure,
                dispatcher,
                this::order,
                this::putFirst,
                () -> pending.all().forEach(this::needsRun));
        proposedLimit = pending.shelf().limit();
        dispatcher.open(this);
        pending.watch(this);
        pending.all().forEach(this::needsRun);
        // A bucket that was rebuilt may lack a definition that everybody else relies on.
        followDefinitions();
        defined();
    }

    private void order(ShelfOrder.Builder order) {
        order(new BucketCommand.Shelve(order.build()), () -> {});
    }

    private void order(BucketCommand order, Runnable applied) {
        afterOrders.add(applied);
        propose.accept(order);
    }

    /** The limit is in the log, so that all replicas shelve the same. It follows the node's memory only roughly. */
    private void followLimit() {
        long limit = dispatcher.bytesPerBucket(bucket.number());
        if (4 * limit < 3 * proposedLimit || limit > 2 * proposedLimit) {
            proposedLimit = limit;
            order(ShelfOrder.newBuilder().setLimit(limit));
        }
    }

    private void followDefinitions() {
        ObserverSet observers = tenure.context().layout.observers();
        if (observers.getObserversCount() + pending.observers().getObserversCount() > 0) {
            followLimit();
        }
        if (observers.getVersion() > proposedVersion) {
            proposedVersion = observers.getVersion();
            propose.accept(new BucketCommand.Observe(observers));
        }
    }

    public void tick() {
        followDefinitions();
        search.tick();
        queues.values().forEach(this::openPage);
        if (unappliedSpills == 0) {
            queues.values().forEach(this::makeRoom);
        }
        listings.removeIf(Listing::isOver);
        shelver.proceed();
    }

    /**
     * The last check before a prewrite takes its lock. Answers the call, and returns true, if it must not. A run's lock
     * that is not yet applied is in the way like any other, and one that is applied stays so until its outcome is.
     */
    public boolean refuses(Call prewrite) {
        ByteString key = prewrite.request().getKey();
        KeyKind kind = KeyKind.of(key);
        if ((!kind.notifies() && !kind.isRun()) || Notices.isVoucher(key)) {
            return false;
        }
        if (kind.notifies()) {
            // It may be a backfill's, for an observer that is about to take the place of one of its name here.
            if (tenure.context().layout.observers().getBirthsOrDefault(Notices.observer(key), 0) > proposedVersion) {
                followDefinitions();
            }
            if (!pending.isDefined(Notices.observer(key)) && !CombinerQueues.isForWholeQueue(key)) {
                prewrite.reply(Code.INVALID, "no observer is named " + Notices.observer(key) + ": define it first");
            } else if (pending.isOfAnotherTable(Notices.observer(key), Notices.subject(key))) {
                prewrite.reply(Code.INVALID, "the observer " + Notices.observer(key) + " is defined for another table");
            }
        } else if (pending.isLocked(key)) {
            prewrite.reply(Code.CONFLICT);
        } else if (!pending.hasWorkFor(key, prewrite.request().getTimestamp()) || spilling.contains(key)) {
            tenure.context().count(Counter.OBSERVER_RUNS_REFUSED);
            prewrite.reply(Code.NOT_PENDING);
        }
        return prewrite.isAnswered();
    }

    /** Whether the lock's commit would change a backlog, or that of a dropped observer's successor. */
    public boolean concerns(HeldLock lock) {
        return pending.concerns(lock.key()) || pending.shelf().history().hasDropAfter(lock.start());
    }

    public void serveBacklog(Call call) {
        tenure.confirm(() -> {
            Listing listing = BacklogReport.answer(call, bucket, queues, search.due(), tenure);
            if (listing != null) {
                listings.removeIf(Listing::isOver);
                listings.add(listing);
                listing.start();
            }
        });
    }

    @Override
    public void defined() {
        long serial = pending.shelf().history().unstamped();
        if (serial > stamping && !tenure.isOver()) {
            stamping = serial;
            oracle.fresh(tenure, timestamp -> {
                ShelfOrder.Builder order = ShelfOrder.newBuilder();
                order.getStampBuilder()
                        .setSerial(serial)
                        .setTimestamp(timestamp)
                        .setSafePoint(tenure.context().layout.safePoint());
                order(order);
            });
        }
    }

    @Override
    public void ordered() {
        if (!tenure.isOver()) {
            afterOrders.remove().run();
        }
    }

    @Override
    public void shelved(int count) {
        tenure.context().counters.add(Counter.NOTIFICATIONS_SPILLED, count);
    }

    @Override
    public void merged(Notification notification) {
        listings.forEach(listing -> listing.add(notification));
    }

    @Override
    public void needsRun(Notification notification) {
        if (tenure.isOver()) {
            return;
        }
        merged(notification);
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
        shelver.proceed(queue.observer);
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

    /** It was brought back for a worker that waits, whose look would have to pass over all the others' jobs. */
    private void putFirst(ByteString notice) {
        Job job = jobs.get(notice);
        if (job != null && job.queue.ready.contains(job)) {
            job.queue.ready.addFirst(job);
            dispatcher.putFirst(job.queue);
        }
    }

    boolean mayHandOut(Job job) {
        ByteString notice = job.notification.notice();
        return !pending.isLocked(notice) && !spilling.contains(notice) && !pending.isParking();
    }

    public boolean isIdle() {
        return pending.bytes() == 0 && pending.shelf().isEmpty() && search.due().isEmpty() && !pending.isParking();
    }

    long bytes() {
        return pending.bytes();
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

    /**
     * A queue that is over its share gives up those that would run last: the ones that rest after a failure, and then
     * the newest. Many that fail also make way for those on the shelf.
     */
    private void makeRoom(JobQueue queue) {
        boolean shelves = pending.shelf().isInUse();
        long share = shelves
                ? pending.share()
                : dispatcher.bytesPerBucket(bucket.number())
                        / Math.max(1, pending.observers().getObserversCount());
        boolean working = !shelves || (dispatcher.hasWorkers(queue.observer) && !dispatcher.isOverBudget());
        long excess = pending.bytes(queue.observer) - share;
        Stream<Job> resting = queue.failing.stream().filter(job -> job.resting);
        if (excess > (working && shelves ? 2 * dispatcher.spareBytes() : 0)) {
            int newest = Math.max(0, queue.ready.size() - (working ? FEWEST_JOBS : 0));
            spill(Stream.concat(resting, queue.ready.reversed().stream().limit(newest)), excess);
        } else if (pending.shelf().has(queue.observer)
                && queue.failing.stream()
                                .mapToLong(job -> job.notification.bytes())
                                .sum()
                        > Math.max(share, dispatcher.spareBytes()) / 4) {
            spill(resting, Long.MAX_VALUE);
        }
    }

    private void spill(Stream<Job> candidates, long excess) {
        Iterator<Job> idle =
                candidates.filter(job -> !job.notification.isPage()).iterator();
        long pageBytes = dispatcher.bytesPerBucket(bucket.number()) / PAGES_PER_LIMIT;
        while (excess > 0 && idle.hasNext()) {
            List<ByteString> page = new ArrayList<>();
            long bytes = 0;
            while ((bytes < pageBytes || page.size() < FEWEST_JOBS) && idle.hasNext()) {
                Job job = idle.next();
                page.add(job.notification.notice());
                bytes += job.notification.bytes();
                if (job.failures > 0) {
                    shelver.failing(job.notification.notice());
                }
            }
            // A page of the ledger stays in memory, so one of a single notice would free nothing.
            if (page.size() > 1 || pending.shelf().isInUse()) {
                excess -= bytes;
                spilling.addAll(page);
                unappliedSpills++;
                shelved(page.size());
                propose.accept(new BucketCommand.Spill(page));
            }
        }
    }
}
