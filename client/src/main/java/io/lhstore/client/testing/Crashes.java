package io.lhstore.client.testing;

import io.lhstore.client.Transaction;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.engine.CommitStage;
import java.util.function.BooleanSupplier;

/** Makes a transaction die or stall in the middle of its commit, as a killed or slow process would. */
public final class Crashes {
    /** How far the commit gets. */
    public enum Stage {
        /** Half of the keys are locked, and at least one. It will be rolled back. */
        SOME_LOCKS,
        /** Every key is locked. It will be rolled back. */
        ALL_LOCKS,
        /** It has committed, and every key but the primary is still locked. It will be rolled forward. */
        PRIMARY_COMMITTED
    }

    private Crashes() {}

    /**
     * Commits as far as the stage, and then acts dead: no clean-up and no renewal, not even on {@code close}. A failure
     * before the stage is handled and thrown as in any commit.
     *
     * @param transaction with at least one write
     * @return a handle for {@link io.lhstore.client.Store#outcome}
     */
    public static String dieAt(Transaction transaction, Stage stage) {
        return ((BlockingTransaction) transaction).dieAt(CommitStage.valueOf(stage.name()));
    }

    /**
     * A slow owner that is alive: locks every key, calls {@code stall} on this thread, and renews the locks for as long
     * as that takes. Then it commits, or rolls back if {@code stall} returned false or threw.
     *
     * @return the commit timestamp, or 0 after the rollback
     */
    public static long stallAtLocks(Transaction transaction, BooleanSupplier stall) {
        return ((BlockingTransaction) transaction).stallAtLocks(stall);
    }
}
