package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.wire.ObserverLoad;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.TakeWork;
import io.lhstore.protocol.wire.WorkItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches the jobs of all buckets that this node leads with the workers that wait here. A ticket only keeps workers out of
 * each other's way: that one run of a notification commits is settled when it takes its lock.
 */
public final class Dispatcher {
    /** Below the time after which a client takes a request for lost. */
    private static final long WAIT_MILLIS = 2000;

    private static final long TICKET_MILLIS = 5L * Limits.WORK_RENEWAL_MILLIS;
    private static final long FIRST_REST_MILLIS = 100;
    private static final long LONGEST_REST_MILLIS = 30_000;
    private static final long RECOUNT_MILLIS = 1000;
    private static final int FAILURE_CHARS = 300;

    /** So small that it is never held back for lack of room, unless one key is very long. */
    private static final int ANSWER_BYTES = 32 << 10;

    /** How many of other workers' jobs one look passes over. */
    private static final int MOST_PASSED = 1024;

    /** @param rows the prefixes of those whose work it takes, or none for all */
    private record Waiter(long id, Consumer<Response.Builder> answer, int limit, long until, List<ByteString> rows) {}

    /** One observer's work on this node. Buckets take turns, and so do workers. */
    private static final class Market {
        final SequencedSet<JobQueue> queues = new LinkedHashSet<>();
        final SequencedMap<Long, Waiter> waiters = new LinkedHashMap<>();

        /** The rows for which a look has found only others' jobs since the last review. */
        final Set<List<ByteString>> fruitless = new HashSet<>();

        /** A worker has been heard from, and counts as present until then. */
        long servedUntil;

        Map.@Nullable Entry<Long, Waiter> nextWaiter() {
            for (Map.Entry<Long, Waiter> waiter : waiters.entrySet()) {
                if (!fruitless.contains(waiter.getValue().rows)) {
                    return waiter;
                }
            }
            return null;
        }
    }

    final ShelfReaders readers = new ShelfReaders();
    private final PeerContext context;
    private final Period review;
    private final WorkRelay relay;
    private final SiblingWork siblingWork;
    private final List<BucketJobs> buckets = new ArrayList<>();
    private final Map<String, Market> markets = new TreeMap<>();
    private final Map<Long, Job> tickets = new LinkedHashMap<>();
    private final long memoryBytes;
    private final MemoryShares shares;
    private final int batchBytes;
    private boolean overBudget;
    private long lastTicket;
    private List<ObserverLoad> loads = List.of();
    private long recountAt;

    public Dispatcher(PeerContext context) {
        this.context = context;
        relay = new WorkRelay(context, WAIT_MILLIS + WAIT_MILLIS / 5);
        siblingWork = new SiblingWork(context, this::serveOrPass);
        review = context.every(Setting.HEARTBEAT_MILLIS);
        memoryBytes = context.settings.get(Setting.NOTIFICATION_BYTES);
        batchBytes = context.settings.getInt(Setting.BATCH_BYTES);
        shares = new MemoryShares(context.layout, context.settings);
    }

    /** With {@code forAny}, the worker takes this process for one node */
    public void serve(long connection, Request request, boolean forAny) {
        Consumer<Response.Builder> answer = response -> answer(0, connection, request.getId(), response);
        if (!isValid(request, answer)) {
            return;
        }
        if (forAny
                && request.getTakeWork().getNode() == 0
                && !context.siblings.ids().isEmpty()) {
            siblingWork.serve(request, answer);
        } else {
            serveOrPass(request, answer);
        }
    }

    public void servePeer(int peer, Request request) {
        Consumer<Response.Builder> answer = response -> answer(peer, 0, request.getId(), response);
        if (isValid(request, answer)) {
            serveHere(request, answer);
        }
    }

    private static boolean isValid(Request request, Consumer<Response.Builder> refusal) {
        String problem = Operation.TAKE_WORK.problem(request);
        if (problem != null) {
            refusal.accept(Response.newBuilder().setCode(Response.Code.INVALID).setDetail(problem));
        }
        return problem == null;
    }

    /** Is given every answer from another node. */
    public void answered(Response response) {
        relay.answered(response);
    }

    private void serveOrPass(Request request, Consumer<Response.Builder> answer) {
        int node = request.getTakeWork().getNode();
        if (node == 0 || node == context.self()) {
            serveHere(request, answer);
        } else {
            relay.pass(request, answer);
        }
    }

    private void serveHere(Request request, Consumer<Response.Builder> answer) {
        TakeWork asked = request.getTakeWork();
        asked.getHoldingList().stream().filter(ticket -> mayHold(asked, ticket)).forEach(this::renew);
        asked.getReleasedList().stream()
                .filter(ticket -> mayHold(asked, ticket))
                .forEach(this::release);
        asked.getFailedList().stream()
                .filter(failure -> mayHold(asked, failure.getTicket()))
                .forEach(this::fail);
        Waiter waiter =
                new Waiter(request.getId(), answer, asked.getLimit(), context.now() + WAIT_MILLIS, asked.getRowsList());
        Market market = market(asked.getObserver());
        market.servedUntil = context.now() + 2 * WAIT_MILLIS;
        Waiter earlier = asked.getStop() || asked.getLimit() > 0 ? market.waiters.remove(asked.getWorker()) : null;
        if (earlier != null && earlier.id != waiter.id) {
            answer(earlier, Response.newBuilder());
        }
        if (asked.getLimit() == 0) {
            answer(waiter, Response.newBuilder());
        } else if (market.waiters.size() >= context.settings.get(Setting.REQUEST_LIMIT)) {
            answer(waiter, context.refuse(WorkRelay.CROWDED));
        } else {
            market.waiters.put(asked.getWorker(), waiter);
        }
    }

    /** At the end of a pass of the loop, so that what became ready together goes out together. */
    public void flush() {
        for (Market market : markets.values()) {
            while (!market.queues.isEmpty()) {
                Map.Entry<Long, Waiter> next = market.nextWaiter();
                if (next == null) {
                    break;
                }
                Response.Builder work = take(market, next.getValue());
                if (work.getWorkCount() > 0) {
                    Waiter waiter = next.getValue();
                    market.waiters.remove(next.getKey());
                    answer(waiter, work);
                } else if (!market.queues.isEmpty()) {
                    market.fruitless.add(next.getValue().rows);
                }
            }
        }
        readers.admit();
    }

    public void tick() {
        if (!review.isDue()) {
            return;
        }
        relay.tick();
        siblingWork.tick();
        List<BucketJobs> ended = buckets.stream().filter(BucketJobs::isOver).toList();
        ended.forEach(BucketJobs::close);
        buckets.removeIf(BucketJobs::isOver);
        overBudget = buckets.stream().mapToLong(BucketJobs::bytes).sum() > 2 * memoryBytes / replicas();
        for (Job job : tickets.values().stream()
                .filter(job -> job.dueAt <= context.now())
                .toList()) {
            if (!job.resting) {
                context.count(Counter.OBSERVER_TICKETS_EXPIRED);
            }
            release(job.ticket);
        }
        for (Market market : markets.values()) {
            market.fruitless.clear();
            market.queues.removeIf(queue -> queue.bucket.isOver() || queue.ready.isEmpty());
            while (!market.waiters.isEmpty() && market.waiters.firstEntry().getValue().until <= context.now()) {
                answer(market.waiters.pollFirstEntry().getValue(), Response.newBuilder());
            }
        }
        markets.values()
                .removeIf(market ->
                        market.queues.isEmpty() && market.waiters.isEmpty() && market.servedUntil <= context.now());
    }

    /** For every observer. Counting visits each notification in memory, so an answer is used again for a moment. */
    public List<ObserverLoad> loads() {
        if (context.now() >= recountAt) {
            recountAt = context.now() + RECOUNT_MILLIS;
            loads = BacklogReport.loads(buckets, context.layout.observers());
        }
        return loads;
    }

    void open(BucketJobs bucket) {
        buckets.add(bucket);
    }

    void hasWork(JobQueue queue) {
        market(queue.observer).queues.add(queue);
    }

    void putFirst(JobQueue queue) {
        Market market = market(queue.observer);
        market.queues.addFirst(queue);
        market.fruitless.clear();
    }

    void revoke(Job job) {
        tickets.remove(job.ticket);
        job.ticket = 0;
        job.resting = false;
    }

    long bytesPerBucket(int bucket) {
        return shares.bytesFor(bucket, buckets.size());
    }

    /** What a bucket may bring back beyond an observer's share, for workers that have nothing to do. */
    long spareBytes() {
        return Math.max(1, batchBytes / 32);
    }

    int pageBytes() {
        return batchBytes / 4;
    }

    /** Whether the buckets have taken so much of their {@link #spareBytes} that they must give it up. */
    boolean isOverBudget() {
        return overBudget;
    }

    boolean hasWorkers(String observer) {
        Market market = markets.get(observer);
        return market != null && market.servedUntil > context.now();
    }

    /** Whether a worker waits here, and no bucket has anything for it. */
    boolean isStarved(String observer) {
        Market market = markets.get(observer);
        return market != null && !market.waiters.isEmpty() && market.queues.isEmpty();
    }

    /** The rows of the workers with limited rights that wait here, each set once. */
    List<List<ByteString>> waitingTeams(String observer) {
        Market market = markets.get(observer);
        return market == null
                ? List.of()
                : market.waiters.values().stream()
                        .map(Waiter::rows)
                        .filter(rows -> !rows.isEmpty())
                        .distinct()
                        .toList();
    }

    static long restMillis(int failedBefore) {
        return Math.min(FIRST_REST_MILLIS << Math.min(failedBefore, 20), LONGEST_REST_MILLIS);
    }

    private long replicas() {
        return Math.max(1, context.layout.replicaCount());
    }

    private Market market(String observer) {
        return markets.computeIfAbsent(observer, _ -> new Market());
    }

    private Response.Builder take(Market market, Waiter waiter) {
        Response.Builder work = Response.newBuilder();
        int bytes = 0;
        int passed = 0;
        while (work.getWorkCount() < waiter.limit
                && passed < MOST_PASSED
                && bytes < ANSWER_BYTES
                && !market.queues.isEmpty()) {
            JobQueue queue = market.queues.removeFirst();
            if (queue.bucket.isOver() || queue.ready.isEmpty()) {
                continue;
            }
            Job job = queue.ready.removeFirst();
            boolean isForOthers = !waiter.rows.isEmpty() && !Rights.covers(waiter.rows, job.notification.notice());
            if (isForOthers) {
                queue.ready.add(job);
                passed++;
            }
            if (!queue.ready.isEmpty()) {
                market.queues.add(queue);
            }
            if (!isForOthers && queue.bucket.mayHandOut(job)) {
                work.addWork(WorkItem.newBuilder().setTicket(issue(job)).setNotice(job.notification.notice()));
                bytes += job.notification.notice().size();
            }
        }
        context.counters.add(Counter.OBSERVER_TICKETS, work.getWorkCount());
        return work;
    }

    private long issue(Job job) {
        // A ticket of an earlier boot must match none of this one.
        lastTicket = lastTicket == 0 ? context.random.nextLong(1, Long.MAX_VALUE / 2) : lastTicket + 1;
        job.ticket = lastTicket;
        job.dueAt = context.now() + TICKET_MILLIS;
        tickets.put(job.ticket, job);
        return job.ticket;
    }

    /** Tickets are easy to guess. */
    private boolean mayHold(TakeWork worker, long ticket) {
        Job job = tickets.get(ticket);
        return job != null
                && (worker.getRowsCount() == 0 || Rights.covers(worker.getRowsList(), job.notification.notice()));
    }

    private void renew(long ticket) {
        Job job = tickets.get(ticket);
        if (job != null && !job.resting) {
            job.dueAt = context.now() + TICKET_MILLIS;
        }
    }

    private void release(long ticket) {
        Job job = tickets.get(ticket);
        if (job != null) {
            revoke(job);
            job.queue.bucket.offer(job);
        }
    }

    private void fail(TakeWork.Failure failure) {
        Job job = tickets.get(failure.getTicket());
        if (job != null && !job.resting) {
            context.count(Counter.OBSERVER_FAILURES);
            job.resting = true;
            job.dueAt = context.now() + restMillis(job.failures++);
            job.lastFailure = failure.getMessage()
                    .substring(0, Math.min(failure.getMessage().length(), FAILURE_CHARS));
            job.queue.failing.add(job);
        }
    }

    private static void answer(Waiter waiter, Response.Builder response) {
        waiter.answer.accept(response);
    }

    /** @param peer the node that passed the request on, or 0 if that came by the connection */
    private void answer(int peer, long connection, long id, Response.Builder response) {
        if (id != 0) {
            Response built = response.setId(id).build();
            Runnable again = () -> answer(peer, connection, id, response);
            if (peer == 0) {
                context.outbox.reply(connection, built, built, again);
            } else {
                context.outbox.send(peer, built, built, again);
            }
        }
    }
}
