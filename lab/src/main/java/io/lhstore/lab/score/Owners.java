package io.lhstore.lab.score;

import io.lhstore.bench.workload.Target;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Transactions that hold their locks for long, or die in their commits. Each must leave all of its keys or none. */
public final class Owners {
    private static final List<Crashes.Stage> STAGES = List.of(Crashes.Stage.values());
    private static final int KEYS_OF_THE_DYING = 20;

    private final Scorecard score;
    private final Map<KeyGroup, Boolean> outcomes = new ConcurrentHashMap<>();
    private final AtomicInteger failures = new AtomicInteger();

    public Owners(Scorecard score) {
        this.score = score;
    }

    /** Returns once the keys are locked, with the end of the commit that follows their release. */
    public CompletableFuture<Void> hold(Store store, KeyGroup group, CompletableFuture<Void> release) {
        var locked = new CompletableFuture<Void>();
        Runnable owner = () -> {
            try (Transaction transaction = group.written(store, new SplittableRandom())) {
                Crashes.stallAtLocks(transaction, () -> {
                    locked.complete(null);
                    release.join();
                    return true;
                });
                outcomes.put(group, true);
            } catch (ConflictException e) {
                outcomes.put(group, false);
                failed("a holder of locks was rolled back", e);
            }
        };
        var ended = CompletableFuture.runAsync(owner, Thread::startVirtualThread);
        CompletableFuture.anyOf(locked, ended).join();
        return ended;
    }

    /** A new client dies at a stage of its commit that follows from the number. */
    public void die(Store.Builder client, int number) {
        Crashes.Stage stage = STAGES.get(number % STAGES.size());
        KeyGroup group = KeyGroup.named("dying/" + number, KEYS_OF_THE_DYING);
        try (Store victim = client.connect()) {
            Crashes.dieAt(group.written(victim, new SplittableRandom()), stage);
            outcomes.put(group, stage == Crashes.Stage.PRIMARY_COMMITTED);
        } catch (StoreException e) {
            failed("a worker failed before its death", e);
        }
    }

    /** Holders that were rolled back, and workers that failed before their deaths. */
    public int failures() {
        return failures.get();
    }

    public void audit(Target reader) {
        score.report("owners that held locks or died", outcomes.size());
        outcomes.forEach((group, committed) -> group.expect(reader, score, committed));
    }

    private void failed(String what, StoreException cause) {
        failures.incrementAndGet();
        score.note(what + ": " + cause.getMessage());
    }
}
