package io.lhstore.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Where a transaction's time went, for {@link Store.Builder#onSlow}. It fits a tracing span with a child for each step.
 * Steps may overlap, and the time between them is the function's own.
 *
 * @param start of its first call to the store
 * @param attempts 1, and one more for each rerun
 * @param committed false also if that is unknown
 * @param steps in order, up to a thousand
 */
public record SlowTransaction(Instant start, Duration duration, int attempts, boolean committed, List<Step> steps) {
    /**
     * A wait, or the requests of one kind that one node had at the same time.
     *
     * @param name {@code queue} for the wait to start, or the kind: {@code timestamps}, {@code get}, {@code scan}, {@code
     *     turn}, {@code prewrite}, {@code commit}, {@code coordinate}, {@code coordinate_commit} and a few more
     * @param attempt from 1
     * @param node the address that was asked last, or empty
     */
    public record Step(String name, int attempt, String node, Instant start, Duration duration) {}
}
