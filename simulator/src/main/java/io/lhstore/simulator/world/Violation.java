package io.lhstore.simulator.world;

import java.util.function.Supplier;

/** The simulated system broke a promise or an invariant. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message);
    }

    public static void unless(boolean holds, Supplier<String> message) {
        if (!holds) {
            throw new Violation(message.get());
        }
    }
}
