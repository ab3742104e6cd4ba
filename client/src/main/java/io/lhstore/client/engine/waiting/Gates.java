package io.lhstore.client.engine.waiting;

import java.util.concurrent.CompletableFuture;

/** A gate completes when work may go on. Nearly all are open from the first, and then cost no stage. */
public final class Gates {
    public static final CompletableFuture<Void> OPEN = CompletableFuture.completedFuture(null);

    private Gates() {}

    @SuppressWarnings("ReferenceEquality")
    public static boolean isOpen(CompletableFuture<Void> gate) {
        return gate == OPEN;
    }
}
