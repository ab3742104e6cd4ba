package io.lhstore.client.engine;

import io.lhstore.client.ConflictException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** For tests and demonstrations: takes the steps of a {@link Commit} as a dying or a slow worker would. */
public final class Mishaps {
    private Mishaps() {}

    /** Commits as far as the stage, and then sends nothing more. Gives the commit timestamp, or 0 if there is none. */
    public static CompletableFuture<Long> dieAt(Txn txn, Writes writes, CommitStage stage) {
        return txn.commit(writes, commit -> switch (stage) {
            case SOME_LOCKS -> commit.lock(Math.max(1, commit.keys() / 2), () -> commit.succeed(0));
            case ALL_LOCKS -> commit.lock(commit.keys(), () -> commit.succeed(0));
            case PRIMARY_COMMITTED -> commit.lock(commit.keys(), commit::commitPrimary);
        });
    }

    /** Locks every key and calls {@code stall}, then keeps renewing until that says to commit or to roll back. */
    public static CompletableFuture<Long> stallAtLocks(
            Txn txn, Writes writes, Supplier<CompletableFuture<Boolean>> stall) {
        return txn.commit(
                writes,
                commit -> commit.runWith(() -> {
                    var unused = stall.get().thenAccept(proceed -> resume(commit, proceed));
                }));
    }

    private static void resume(Commit commit, boolean proceed) {
        commit.renewDeadline();
        if (proceed) {
            commit.takeTimestamp();
        } else {
            commit.abort(commit.keys(), new ConflictException("rolled back by its owner"));
        }
    }
}
