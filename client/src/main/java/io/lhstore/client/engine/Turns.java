package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's turns on the keys where it has met others, over all its attempts. Turns are advisory: they decide
 * who tries next, never who commits.
 *
 * <p>With only one turn, a transaction with two hot keys would be refused at each in turn for ever. So it takes them
 * all: it queues for one while it holds none, and then asks for the rest at once. If an older ticket is in the way, it
 * lets go of all and queues there instead. That rules out deadlock, and the oldest always gets through. It renews its
 * turns as it does its locks, so only a dead or hung holder loses one.
 */
public final class Turns {

    /** How long it first keeps others waiting while it waits for a younger holder. It doubles, lest it starve. */
    private static final int PATIENCE_MILLIS = 1000;

    /** Every renewal sends each key again, so it first takes turns that it may not need on only so many bytes. */
    private static final int FIRST_ALLOWANCE_BYTES = 64 << 10;

    private static final int MOST_WRITTEN = 1024;

    /** The rows of four of the largest indexes. */
    private static final int MOST_READ = 4096;

    private final Engine engine;
    private final NavigableSet<ByteString> wanted = new TreeSet<>(Keys.ORDER);

    /** Those of them where it only reads. Readers don't wait for each other. */
    private final Set<ByteString> shared = new HashSet<>();

    /** With the grant of each. */
    private final Map<ByteString, Long> held = new LinkedHashMap<>();
    /** The start of the first attempt: the oldest goes first, so nobody starves. */
    private long ticket;

    /** It grows fourfold with each conflict for which it was too small, lest the transaction starve. */
    private long allowanceBytes = FIRST_ALLOWANCE_BYTES;

    private long keptUntil;
    private boolean renewing;

    /** Others queue for a turn that it holds. */
    private boolean awaited;
    /** For a coordinator: whose turns these are. */
    public ByteString client = ByteString.EMPTY;

    /** For a coordinator: hears of each key for which it is about to queue. */
    public Consumer<ByteString> onQueue = key -> {};

    /** Fails the calls that it is waiting for. */
    private Consumer<StoreException> interrupt = failure -> {};

    private @Nullable StoreException abandoned;

    public Turns(Engine engine) {
        this.engine = engine;
    }

    /** Those that a thin client has taken, perhaps through another node. */
    public static Turns held(Engine engine, long ticket, List<ByteString> keys) {
        Turns turns = new Turns(engine);
        turns.ticket = ticket;
        turns.awaited = !keys.isEmpty();
        keys.forEach(key -> turns.held.put(key, 0L));
        return turns;
    }

    /** Returns false if the key has been met before, or there is no room for it: then turns alone won't help. */
    public boolean want(ByteString key, long start) {
        if (ticket == 0) {
            ticket = start;
        }
        return wanted.size() < Limits.TURNS && wanted.add(key);
    }

    /** For one that can't afford to find its hot keys one attempt at a time. Returns whether any is new. */
    boolean wantAllWritten(Collection<ByteString> keys, long start) {
        return keys.size() <= MOST_WRITTEN && wantAll(keys, start);
    }

    boolean wantAllRead(List<RowSpan> reads, long start) {
        List<ByteString> keys = reads.stream().map(RowSpan::turn).distinct().toList();
        return keys.size() <= MOST_READ && wantAll(keys, start);
    }

    private boolean wantAll(Collection<ByteString> keys, long start) {
        List<ByteString> own =
                keys.stream().filter(key -> !KeyKind.of(key).isInternal()).toList();
        if (own.stream().mapToLong(ByteString::size).sum() > allowanceBytes) {
            allowanceBytes *= 4;
            return false;
        }
        boolean any = false;
        for (ByteString key : own) {
            any |= want(key, start);
        }
        return any;
    }

    public void share(ByteString key) {
        shared.add(key);
    }

    /** By what the last attempt wrote. */
    void shareUnwritten(Writes writes) {
        shared.clear();
        wanted.stream().filter(key -> !isWritten(key, writes)).forEach(this::share);
    }

    /** Whether one of them is of the turn's key or row. */
    static boolean isWritten(ByteString turn, Writes writes) {
        ByteString row = RowSpan.isRowTurn(turn) ? RowSpan.rowOf(turn) : null;
        ByteString next = writes.view().ceilingKey(row == null ? turn : row);
        return next != null && (row == null ? next.equals(turn) : next.startsWith(row));
    }

    /** What a prewrite of this key shows. */
    long ticketFor(ByteString key) {
        return holdsAny() && (held.containsKey(key) || held.containsKey(RowSpan.rowTurn(key))) ? ticket : 0;
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    /** How the key's leader names this turn, or 0. */
    long grantFor(ByteString key) {
        return held.getOrDefault(key, 0L);
    }

    /** Gives the start timestamp that came with the last turn, or 0. One from an earlier turn would be too old. */
    public CompletableFuture<Long> acquire(long deadline) {
        return acquire(deadline, deadline);
    }

    /** The same, with a deadline of its own for the first queue, where it holds nothing yet. */
    public CompletableFuture<Long> acquire(long firstDeadline, long deadline) {
        Runnable waited = engine.restraint.waiting();
        keepUntil(deadline);
        CompletableFuture<Long> all = wanted.size() > 1
                ? gather(wanted.first(), PATIENCE_MILLIS, firstDeadline, deadline)
                : takeOnly(firstDeadline);
        return all.whenComplete((start, failure) -> waited.run());
    }

    /** Makes {@link #acquire} fail, and leaves the queue. */
    public void abandon(StoreException failure) {
        abandoned = failure;
        interrupt.accept(failure);
    }

    private CompletableFuture<Long> takeOnly(long deadline) {
        if (wanted.isEmpty()) {
            return CompletableFuture.completedFuture(0L);
        }
        ByteString key = wanted.first();
        return await(key, deadline).thenApply(granted -> {
            hold(key, granted);
            return granted.getCode() == Response.Code.OK ? granted.getTimestamp() : 0;
        });
    }

    private CompletableFuture<Long> gather(ByteString first, long patience, long firstDeadline, long deadline) {
        return await(first, firstDeadline).thenCompose(granted -> {
            hold(first, granted);
            keepUntil(deadline);
            return new Rest(patience, deadline).ask();
        });
    }

    private void hold(ByteString key, Response granted) {
        engine.tally.turns++;
        held.put(key, granted.getGrant());
        awaited |= granted.getContended();
        if (awaited) {
            engine.calls.urgency.timestampWanted();
        }
    }

    /** Call before each step of an attempt, since others may be waiting for it. */
    void hurry(long start) {
        if (awaited) {
            engine.calls.urgency.holderAt(start);
            engine.calls.urgency.timestampWanted();
        }
    }

    /** One try for all the turns that are missing. */
    private final class Rest {
        private final NavigableSet<ByteString> missing = new TreeSet<>(wanted);
        private final List<Call> calls = new ArrayList<>();
        private final CompletableFuture<Long> result = new CompletableFuture<>();
        private final long patience;
        private final long deadline;
        private boolean ended;

        Rest(long patience, long deadline) {
            this.patience = patience;
            this.deadline = deadline;
            held.keySet().forEach(missing::remove);
        }

        CompletableFuture<Long> ask() {
            interrupt = this::fail;
            for (ByteString key : List.copyOf(missing)) {
                if (!ended) {
                    Request.Builder request = request(key, false);
                    request.getTurnBuilder().setYielding(true);
                    calls.add(engine.calls.start(request, deadline, answer -> answered(key, answer), this::fail));
                }
            }
            engine.timers.after(patience, () -> {
                if (!ended) {
                    queueFor(missing.first(), 2 * patience);
                }
            });
            return result;
        }

        private void answered(ByteString key, Response answer) {
            if (answer.getCode() == Response.Code.CONFLICT) {
                queueFor(key, patience);
                return;
            }
            hold(key, answer);
            missing.remove(key);
            if (missing.isEmpty()) {
                ended = true;
                result.complete(0L);
            }
        }

        private void queueFor(ByteString key, long nextPatience) {
            missing.remove(key);
            letGo();
            var unused = gather(key, nextPatience, deadline, deadline).whenComplete((start, failure) -> {
                if (failure == null) {
                    result.complete(start);
                } else {
                    result.completeExceptionally(failure);
                }
            });
        }

        private void fail(StoreException failure) {
            letGo();
            result.completeExceptionally(failure);
        }

        private void letGo() {
            ended = true;
            calls.forEach(engine.calls::cancel);
            missing.forEach(Turns.this::release);
            releaseAll();
        }
    }

    /** The leader may hold the request a while longer, and would grant the oldest ticket a turn that nobody takes. */
    private CompletableFuture<Response> await(ByteString key, long deadline) {
        interrupt = failure -> {};
        onQueue.accept(key);
        if (abandoned != null) {
            return CompletableFuture.failedFuture(abandoned);
        }
        CompletableFuture<Response> answer = new CompletableFuture<>();
        Call call = engine.calls.start(request(key, false), deadline, answer::complete, answer::completeExceptionally);
        interrupt = failure -> engine.calls.fail(call, failure);
        return answer.whenComplete((granted, failure) -> {
            if (failure != null) {
                release(key);
            }
        });
    }

    /** Renews the turns that it holds, now or later, until then. */
    void keepUntil(long time) {
        keptUntil = time;
        if (!renewing && !wanted.isEmpty()) {
            renewing = true;
            engine.timers.after(Limits.LOCK_RENEWAL_MILLIS, this::keep);
        }
    }

    private void keep() {
        renewing = false;
        if (engine.timers.now() < keptUntil) {
            renewAll();
            keepUntil(keptUntil);
        }
    }

    public void renewAll() {
        Request.Renew renew = Request.Renew.newBuilder().setTurn(true).build();
        held.keySet()
                .forEach(key -> engine.calls.post(Calls.request(key, ticket).setRenew(renew), true));
    }

    /** Gives up the keys that this attempt turns out neither to write nor to depend on. */
    void keepOnly(Writes writes, List<RowSpan> reads) {
        if (wanted.isEmpty() && held.isEmpty()) {
            return;
        }
        Set<ByteString> forReads = reads.stream().map(RowSpan::turn).collect(Collectors.toSet());
        wanted.removeIf(key -> !writes.view().containsKey(key) && !forReads.contains(key));
        for (ByteString key : List.copyOf(held.keySet())) {
            if (!wanted.contains(key)) {
                held.remove(key);
                release(key);
            }
        }
    }

    /** A commit ends by itself the turns on the keys that it writes. */
    void committed(WriteList writes) {
        for (int i = 0; i < writes.size() && holdsAny(); i++) {
            held.remove(writes.key(i));
        }
        releaseAll();
    }

    /** A thin client looks after those that were taken for it. */
    public void used() {
        held.clear();
        awaited = false;
        keptUntil = Long.MIN_VALUE;
    }

    public void releaseAll() {
        held.keySet().forEach(this::release);
        used();
    }

    private void release(ByteString key) {
        engine.calls.post(request(key, true), true);
    }

    private Request.Builder request(ByteString key, boolean release) {
        return Calls.request(key, ticket)
                .setUrgent(awaited)
                .setClient(client)
                .setTurn(Request.Turn.newBuilder().setRelease(release).setShared(shared.contains(key)));
    }
}
