package io.lhstore.client.driver;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds the transactions that one network thread starts in a turn, for all of its engines. Those under way take a turn
 * for each of their steps. So without a bound, a thread that falls behind has ever longer turns, and its transactions hold
 * their snapshots and locks for seconds. No node can see that queue.
 */
final class Starts {
    static final int PER_TURN = 64;

    /** The steps of the engines that were refused, in that order. */
    private final Set<Runnable> refused = new LinkedHashSet<>();

    private int left = PER_TURN;

    /** If this refuses, a later turn runs the step. */
    boolean take(Runnable step) {
        if (left == 0) {
            refused.add(step);
            return false;
        }
        left--;
        return true;
    }

    void beginTurn(Consumer<Runnable> runner) {
        left = PER_TURN;
        while (left > 0 && !refused.isEmpty()) {
            Runnable step = refused.iterator().next();
            refused.remove(step);
            runner.accept(step);
        }
    }

    boolean areWanted() {
        return !refused.isEmpty();
    }
}
