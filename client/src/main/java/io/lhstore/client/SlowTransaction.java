package io.lhstore.client;

import io.lhstore.protocol.wire.SlowCall;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a transaction's time went, for {@link Store.Builder#onSlow}. It fits a tracing span with a child for each step.
 * Steps may overlap, and the time between them is the function's own.
 *
 * @param start of its first call to the store
 * @param attempts 1, and one more for each rerun
 * @param committed false also if that is unknown
 * @param steps in order, up to a thousand
 * @param holdups its requests that took 100 ms or more in a node, the longest first
 */
public record SlowTransaction(
        Instant start, Duration duration, int attempts, boolean committed, List<Step> steps, List<Holdup> holdups) {
    /**
     * A wait, or the requests of one kind that one node had at the same time.
     *
     * @param name {@code queue} for the wait to start, or the kind: {@code timestamps}, {@code get}, {@code scan}, {@code
     *     turn}, {@code prewrite}, {@code commit}, {@code coordinate}, {@code coordinate_commit} and a few more
     * @param attempt from 1
     * @param node the address that was asked last, or empty
     */
    public record Step(String name, int attempt, String node, Instant start, Duration duration) {}

    /**
     * A wait for one key.
     *
     * @param step as {@link Step#name}
     * @param cause for people: whose lock or turn, or what else, was in the way. Empty if the node can't tell, as when its
     *     disk or its replicas are slow
     */
    public record Holdup(String step, Key key, Duration duration, String cause) {
        /** For tools that speak the wire protocol: one transaction's. A long wait is many requests, which this adds up. */
        public static List<Holdup> of(List<SlowCall> calls) {
            Map<List<Object>, Holdup> waits = new LinkedHashMap<>();
            for (SlowCall call : calls) {
                waits.merge(
                        List.of(call.getStep(), call.getKey()),
                        new Holdup(
                                call.getStep(),
                                Key.decode(call.getKey()),
                                Duration.ofMillis(call.getMillis()),
                                call.getCause()),
                        (one, other) -> new Holdup(
                                one.step,
                                one.key,
                                one.duration.plus(other.duration),
                                one.cause.isEmpty() ? other.cause : one.cause));
            }
            return waits.values().stream()
                    .sorted(Comparator.comparing(Holdup::duration).reversed())
                    .toList();
        }
    }
}
