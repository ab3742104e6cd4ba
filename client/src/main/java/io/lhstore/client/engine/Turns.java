package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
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
 * all, in key order, which rules out deadlock.
 */
final class Turns {
    /** A transaction that conflicts on more keys than this can't take their turns before the first expires. */
    private static final int MOST_KEYS = 16;

    private final Engine engine;
    private final NavigableSet<ByteString> wanted = new TreeSet<>(Keys.ORDER);

    /** With the grant of each. */
    private final Map<ByteString, Long> held = new LinkedHashMap<>();
    /** The start of the first attempt: the oldest goes first, so nobody starves. */
    private long ticket;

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
        return wanted.size() < MOST_KEYS && wanted.add(key);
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

    /** A commit ends its turns by itself. */
    void used() {
        held.clear();
    }

    void releaseAll() {
        held.keySet().forEach(this::release);
        held.clear();
    }

    private void release(ByteString key) {
        engine.calls.post(request(key, true), true);
    }

    private Request.Builder request(ByteString key, boolean release) {
        return Engine.request(key, ticket).setTurn(Request.Turn.newBuilder().setRelease(release));
    }
}
