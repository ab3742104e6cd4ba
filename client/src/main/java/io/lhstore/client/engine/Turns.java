package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Operation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One transaction's turns on the keys where it has met others, over all its attempts. Turns are advisory: they decide
 * who tries next, never who commits.
 *
 * <p>With only one turn, a transaction with two hot keys would be refused at each in turn for ever. So it takes them
 * all, in key order, which rules out deadlock. It renews them as it does its locks, so only a dead or hung holder
 * loses one.
 */
final class Turns {
    /** With more keys than this, the first turn would expire before the last was taken. */
    private static final int MOST_KEYS_UNRENEWED = 16;

    private final Engine engine;
    private final NavigableSet<ByteString> wanted = new TreeSet<>(Keys.ORDER);

    /** With the grant of each. */
    private final Map<ByteString, Long> held = new LinkedHashMap<>();
    /** The start of the first attempt: the oldest goes first, so nobody starves. */
    private long ticket;

    private long keptUntil;
    private boolean renewing;

    Turns(Engine engine) {
        this.engine = engine;
    }

    /** Those that a thin client has taken, perhaps through another node. */
    static Turns held(Engine engine, long ticket, List<ByteString> keys) {
        Turns turns = new Turns(engine);
        turns.ticket = ticket;
        keys.forEach(key -> turns.held.put(key, 0L));
        return turns;
    }

    /** Returns false if the key has been met before, or there is no room for it: then turns alone won't help. */
    boolean want(ByteString key, long start) {
        if (ticket == 0) {
            ticket = start;
        }
        return wanted.size() < mostKeys() && wanted.add(key);
    }

    /** For one that can't afford to find its hot keys one attempt at a time. Returns whether any is new. */
    boolean wantAll(Collection<ByteString> keys, long start) {
        boolean any = false;
        if (keys.size() <= mostKeys()) {
            for (ByteString key : keys) {
                any |= !Notices.isInternal(key) && want(key, start);
            }
        }
        return any;
    }

    private int mostKeys() {
        return engine.maySend(Operation.RENEW_TURN) ? Limits.TURNS : MOST_KEYS_UNRENEWED;
    }

    /** What a prewrite of this key shows. */
    long ticketFor(ByteString key) {
        return held.containsKey(key) ? ticket : 0;
    }

    /** How the key's leader names this turn, or 0. */
    long grantFor(ByteString key) {
        return held.getOrDefault(key, 0L);
    }

    /** Gives the start timestamp that came with the last turn, or 0. One from an earlier turn would be too old. */
    CompletableFuture<Long> acquire(long deadline) {
        CompletableFuture<Long> all = CompletableFuture.completedFuture(0L);
        Runnable waited = engine.restraint.waiting();
        keepUntil(deadline);
        for (ByteString key : wanted) {
            all = all.thenCompose(previous -> await(key, deadline)).thenApply(granted -> {
                engine.tally.turns++;
                held.put(key, granted.getGrant());
                return granted.getCode() == Response.Code.OK ? granted.getTimestamp() : 0;
            });
        }
        return all.whenComplete((start, failure) -> waited.run());
    }

    /** The leader may hold the request a while longer, and would grant the oldest ticket a turn that nobody takes. */
    private CompletableFuture<Response> await(ByteString key, long deadline) {
        return engine.call(request(key, false), deadline).whenComplete((granted, failure) -> {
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

    void renewAll() {
        if (engine.maySend(Operation.RENEW_TURN)) {
            Request.Renew renew = Request.Renew.newBuilder().setTurn(true).build();
            held.keySet()
                    .forEach(
                            key -> engine.calls.post(Engine.request(key, ticket).setRenew(renew), true));
        }
    }

    /** Gives up the keys that this attempt turns out not to write. */
    void keepOnly(Writes writes) {
        wanted.removeIf(key -> !writes.view().containsKey(key));
        for (ByteString key : List.copyOf(held.keySet())) {
            if (!wanted.contains(key)) {
                held.remove(key);
                release(key);
            }
        }
    }

    /** A commit ends its turns by itself, and a thin client looks after those that were taken for it. */
    void used() {
        held.clear();
        keptUntil = Long.MIN_VALUE;
    }

    void releaseAll() {
        held.keySet().forEach(this::release);
        used();
    }

    private void release(ByteString key) {
        engine.calls.post(request(key, true), true);
    }

    private Request.Builder request(ByteString key, boolean release) {
        return Engine.request(key, ticket).setTurn(Request.Turn.newBuilder().setRelease(release));
    }
}
