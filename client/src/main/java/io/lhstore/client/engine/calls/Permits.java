package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.waiting.Gates;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a new transaction until a node that rations this client has given it a permit. The client measures nothing itself,
 * so its own pauses, its distance and its calls to other nodes hold nothing back. Permits are advice: if the node fails,
 * the transactions go on.
 */
public final class Permits {
    /** A node's word counts for this long. */
    private static final int MEMORY_MILLIS = 2000;

    /**
     * For this long a permit serves one transaction after another. So it bounds what is under way, whatever the slowest
     * part of the cluster is, and nobody need give it back.
     */
    private static final int LIFE_MILLIS = 400;

    /** The rank of a node that is asked although it has not said that it rations. */
    private static final int CALM = 1;

    private static final long NOT_ASKING = Long.MAX_VALUE;
    private static final int CHECK_MILLIS = 10;
    private static final int PATIENCE_MILLIS = Limits.PERMIT_WAIT_MILLIS + 3000;

    /** So a node's line is no longer in a large cluster than in a small one. */
    private static final int MOST_NODES_ASKED = 16;

    /** A client asks for twice as many as it last got, and this many more, so no backlog is let loose at once. */
    private static final int FIRST_WISH = 2;

    /** One that has a snapshot goes first, since each moment makes a conflict likelier. */
    private static final Comparator<Waiter> ORDER =
            Comparator.comparing(Waiter::isNew).thenComparingLong(Waiter::number);

    /** If the nodes that ration have a copy of one key in so many, most transactions of a few keys need one of them. */
    private static final int WIDESPREAD_ONE_IN = 3;

    private record Permit(Backlog from, long until) {}

    private record Waiter(
            Ticket ticket,
            Collection<ByteString> keys,
            boolean isNew,
            long number,
            long since,
            long givesUpAt,
            CompletableFuture<Void> passed) {}

    /** The permit of one transaction, or those of a snapshot's reads. */
    public final class Ticket {
        private final boolean forEachRead;
        private @Nullable Queue<Permit> held;
        private boolean begun;

        public Ticket(boolean forEachRead) {
            this.forEachRead = forEachRead;
        }

        /** Completes when requests for these keys may be sent. */
        public CompletableFuture<Void> pass(Collection<ByteString> keys, long deadline) {
            boolean isNew = !begun || forEachRead;
            begun |= !keys.isEmpty();
            return waitAt(mayNeedOne() ? busiest(keys, isNew) : null, keys, isNew, deadline);
        }

        /**
         * For a transaction that takes its snapshot before it names a key. If it waited only then, its snapshot would age, and
         * it would mostly conflict. So it waits now, if most transactions have to.
         */
        public CompletableFuture<Void> passUnseen(long deadline) {
            boolean waits = mayNeedOne() && !forEachRead && !Plants.isOn("begin-waits-with-snapshot");
            return waitAt(waits ? busiestForMost() : null, List.of(), true, deadline);
        }

        private boolean mayNeedOne() {
            return (held == null || forEachRead) && !closed && areAnyNeeded();
        }

        private CompletableFuture<Void> waitAt(
                @Nullable Peer node, Collection<ByteString> keys, boolean isNew, long deadline) {
            if (node == null) {
                return Gates.OPEN;
            }
            held = held != null ? held : new ArrayDeque<>(1);
            long now = timers.now();
            // It leaves a quarter of the time for the work itself.
            Waiter waiter = new Waiter(
                    this, keys, isNew, ++arrivals, now, deadline - (deadline - now) / 4, new CompletableFuture<>());
            backlogs.computeIfAbsent(node, Backlog::new).waiters.add(waiter);
            waiting++;
            firstGivesUpAt = Math.min(firstGivesUpAt, waiter.givesUpAt);
            checker.wakeBy(firstGivesUpAt);
            return waiter.passed;
        }

        /** A wait costs least before the snapshot, so it is then that nodes which will only copy the writes count. */
        private @Nullable Peer busiest(Collection<ByteString> keys, boolean isNew) {
            return router.highest(keys, isNew && !forEachRead, Permits.this::rank);
        }

        /** The transaction's first attempt, or a read, has ended. */
        public void giveBack() {
            Permit permit = held == null ? null : held.poll();
            if (permit != null) {
                permit.from.free.add(permit);
            }
        }

        public void endRead() {
            if (forEachRead) {
                giveBack();
            }
        }
    }

    /** The transactions that wait for one node, and its permits. */
    private final class Backlog implements Call.Caller {
        final Queue<Waiter> waiters = new PriorityQueue<>(ORDER);
        final Queue<Permit> free = new ArrayDeque<>();
        final Peer node;

        @Nullable
        Call asking;

        int wish = FIRST_WISH;
        long askingSince = NOT_ASKING;
        long permitsUntil;

        Backlog(Peer node) {
            this.node = node;
            permitsUntil = timers.now();
        }

        /** A permit serves the oldest transaction that needs no busier node. */
        void lend() {
            giveUpOnSilence();
            if (free.isEmpty()) {
                return;
            }
            int rank = Math.max(CALM, rank(node));
            free.removeIf(permit -> permit.until <= timers.now() && !Plants.isOn("permits-never-expire"));
            for (Backlog oldest; !free.isEmpty() && (oldest = oldestUpTo(rank)) != null; ) {
                Waiter next = oldest.waiters.element();
                Peer busiest = next.ticket.busiest(next.keys, next.isNew);
                if (busiest != null && rank(busiest) > rank) {
                    backlogs.computeIfAbsent(busiest, Backlog::new).waiters.add(oldest.waiters.remove());
                } else if (mayStart.getAsBoolean()) {
                    Objects.requireNonNull(next.ticket.held).add(free.remove());
                    end(oldest.waiters.remove()).complete(null);
                } else {
                    return;
                }
            }
        }

        void ask() {
            if (!free.isEmpty() || waiters.isEmpty() || asking != null || asked >= MOST_NODES_ASKED) {
                return;
            }
            askingSince = Math.min(askingSince, timers.now());
            Request.Builder request = Request.newBuilder().setClient(client);
            request.getAskPermitsBuilder()
                    .setCount(Math.min(wish, waiters.size()))
                    .setWaitedMillis((int) (timers.now() - askingSince))
                    .setBacklogMillis((int) (timers.now() - waiters.element().since));
            asking = new Call(request, timers.now() + PATIENCE_MILLIS, this);
            asking.addressee = node;
            asked++;
            // The other nodes come first next time.
            backlogs.remove(node);
            backlogs.put(node, this);
            calls.start(asking);
            if (isOutOfService(node)) {
                checker.wake();
            }
        }

        @Override
        public void answered(Call call, Response response) {
            take(Math.min(wish, response.getPermits()));
        }

        @Override
        public void failed(StoreException failure) {
            node.rationsUntil = Long.MIN_VALUE;
            take(waiters.size());
        }

        private void take(int count) {
            asking = null;
            asked--;
            if (count > 0) {
                askingSince = NOT_ASKING;
                wish = 2 * count + FIRST_WISH;
                permitsUntil = timers.now() + LIFE_MILLIS;
                free.addAll(Collections.nCopies(count, new Permit(this, permitsUntil)));
            }
        }

        void giveUpOnSilence() {
            if (asking != null && isOutOfService(node)) {
                calls.fail(asking, Calls.timedOut(asking));
            }
        }

        void expire() {
            List<Waiter> late = new ArrayList<>();
            waiters.removeIf(waiter -> waiter.givesUpAt <= timers.now() && late.add(waiter));
            waiters.forEach(waiter -> firstGivesUpAt = Math.min(firstGivesUpAt, waiter.givesUpAt));
            for (Waiter waiter : late) {
                end(waiter)
                        .completeExceptionally(new UnavailableException(
                                "overloaded: " + node.address + " has no permits for so many new transactions",
                                Refusal.Reason.PERMITS.label()));
            }
        }

        boolean isUnused() {
            return waiters.isEmpty() && asking == null && permitsUntil <= timers.now();
        }
    }

    private final Timers timers;
    private final Calls calls;
    private final Router router;
    private final Tally tally;
    private final ByteString client;
    private final long mark;
    private final BooleanSupplier mayStart;
    private final Timers.Chore checker;
    private final Map<Peer, Backlog> backlogs = new LinkedHashMap<>();

    /** Also some whose word no longer counts. */
    private final Set<Peer> rationers = new LinkedHashSet<>();

    private long neededUntil = Long.MIN_VALUE;
    private long overloadedUntil = Long.MIN_VALUE;
    private long firstGivesUpAt = Long.MAX_VALUE;
    private long arrivals;
    private int waiting;
    private int asked;
    private boolean closed;

    public Permits(Calls calls, Router router, Tally tally, ByteString client, BooleanSupplier mayStart) {
        this.timers = calls.timers;
        this.calls = calls;
        this.router = router;
        this.tally = tally;
        this.client = client;
        this.mayStart = mayStart;
        mark = ClientTag.markOf(client);
        checker = timers.chore(CHECK_MILLIS, this::check);
    }

    /** Every frame says whom its sender rations. */
    public void heard(Peer node, long rationed, int pressure) {
        node.pressure = pressure;
        long until = timers.now() + MEMORY_MILLIS;
        node.rationsUntil = (rationed & mark) != 0 ? until : Long.MIN_VALUE;
        node.overloadedUntil = (rationed & ~ClientTag.BATCH_MARK) != 0 ? until : Long.MIN_VALUE;
        if (node.rationsUntil == until) {
            rationers.add(node);
        }
        neededUntil = Math.max(neededUntil, node.rationsUntil);
        overloadedUntil = Math.max(overloadedUntil, node.overloadedUntil);
    }

    private boolean areAnyNeeded() {
        return timers.now() < neededUntil || !backlogs.isEmpty() || mark == ClientTag.BATCH_MARK;
    }

    /** Null unless so many nodes ration that any transaction is likely to need one. Equally busy ones take turns. */
    private @Nullable Peer busiestForMost() {
        rationers.removeIf(node -> rank(node) <= CALM);
        long copies = (long) rationers.size() * Math.max(1, router.layout().replicaCount());
        if (rationers.isEmpty() || copies * WIDESPREAD_ONE_IN < router.storageNodes()) {
            return null;
        }
        Peer busiest = Collections.max(rationers, Comparator.comparingInt(this::rank));
        rationers.remove(busiest);
        rationers.add(busiest);
        return busiest;
    }

    /** Nothing need wait for a node whose work has gone to others. */
    private static boolean isOutOfService(Peer node) {
        return node.suspect || node.down || node.impaired;
    }

    /** How busy the node is, or 0 if it is not to be asked. */
    private int rank(Peer node) {
        if (isOutOfService(node)) {
            return 0;
        } else if (timers.now() < node.rationsUntil) {
            return CALM + 1 + node.pressure;
        }
        // Batch work is rationed more often than not, so it asks unless it has just heard that it need not.
        boolean unheard = mark == ClientTag.BATCH_MARK && node.heardAt < timers.now() - MEMORY_MILLIS;
        Backlog backlog = backlogs.get(node);
        return unheard || (backlog != null && backlog.waiters.size() > backlog.wish) ? CALM : 0;
    }

    public boolean isAnyOverloaded() {
        return timers.now() < overloadedUntil;
    }

    public int waiting() {
        return waiting;
    }

    /** Lets those go on that have a permit, and asks for more. */
    public void admit() {
        if (!backlogs.isEmpty()) {
            List<Backlog> all = new ArrayList<>(backlogs.values());
            all.forEach(Backlog::lend);
            all.forEach(Backlog::ask);
            backlogs.values().removeIf(Backlog::isUnused);
        }
    }

    private @Nullable Backlog oldestUpTo(int rank) {
        Backlog oldest = null;
        for (Backlog backlog : backlogs.values()) {
            if (!backlog.waiters.isEmpty()
                    && rank(backlog.node) <= rank
                    && (oldest == null || ORDER.compare(backlog.waiters.element(), oldest.waiters.element()) < 0)) {
                oldest = backlog;
            }
        }
        return oldest;
    }

    /** Those that wait go on, to find the store closed. */
    public void close() {
        closed = true;
        for (Backlog backlog : backlogs.values()) {
            while (!backlog.waiters.isEmpty()) {
                end(backlog.waiters.remove()).complete(null);
            }
        }
    }

    private CompletableFuture<Void> end(Waiter waiter) {
        waiting--;
        tally.delayedMillis += timers.now() - waiter.since;
        return waiter.passed;
    }

    private boolean check() {
        if (firstGivesUpAt <= timers.now()) {
            firstGivesUpAt = Long.MAX_VALUE;
            List.copyOf(backlogs.values()).forEach(Backlog::expire);
        }
        if (waiting > 0) {
            checker.wakeBy(Math.max(firstGivesUpAt, timers.now() + CHECK_MILLIS));
        }
        return false;
    }
}
