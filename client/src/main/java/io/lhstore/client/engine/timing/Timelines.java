package io.lhstore.client.engine.timing;

import io.lhstore.client.SlowTransaction;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.SlowCall;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times an engine's transactions. A request shows whose it is by its timestamp, so no step need know of this. */
public final class Timelines implements Calls.Watcher {
    private static final int MOST_STEPS = 1000;

    private record Kind(String name, int attempt, String node) {}

    private record Span(Kind kind, long from, long to) {}

    private final Timers timers;
    private final Options.SlowListener listener;
    private final Map<Long, Timeline> byStart = new HashMap<>();

    /** The latest. A first read's comes before its start is known, so a slow transaction looks for its own as it ends. */
    private final Deque<SlowCall> slowCalls = new ArrayDeque<>();

    /** The last request that may have brought a start. */
    private @Nullable Span opening;

    public Timelines(Timers timers, Options.SlowListener listener) {
        this.timers = timers;
        this.listener = listener;
    }

    @Override
    public void ended(Operation operation, long timestamp, String node, long sentAt) {
        String name = operation.name().toLowerCase(Locale.ROOT);
        Timeline timeline = byStart.get(timestamp);
        if (timeline != null && operation != Operation.RENEW && operation != Operation.RENEW_TURN) {
            timeline.add(name, node, sentAt);
        }
        opening = timestamp == 0 ? new Span(new Kind(name, 0, node), sentAt, timers.now()) : null;
    }

    @Override
    public void heldUp(List<SlowCall> calls) {
        slowCalls.addAll(calls);
        while (slowCalls.size() > MOST_STEPS) {
            slowCalls.removeFirst();
        }
    }

    /** Of all attempts at one transaction. Any thread may make it. */
    public final class Timeline {
        private final List<Span> spans = new ArrayList<>();
        private final Map<Kind, Integer> latest = new HashMap<>();
        private final List<Long> starts = new ArrayList<>();
        private long beganAt;
        private int attempts;
        private boolean ended;

        public void begin() {
            if (attempts == 0) {
                beganAt = timers.now();
                attempts = 1;
            }
        }

        public void admitted() {
            if (attempts == 1 && timers.now() > beganAt) {
                add("queue", "", beganAt);
            }
        }

        public void rerun() {
            attempts++;
        }

        /** An attempt has got this start, or a preview of it. */
        public void startsAt(long start) {
            if (!ended && byStart.put(start, this) == null) {
                starts.add(start);
            }
        }

        /** The request that has just ended was its own. */
        public void askedForStart() {
            if (opening != null && opening.to == timers.now()) {
                add(opening.kind.name, opening.kind.node, opening.from);
            }
        }

        private void add(String name, String node, long from) {
            Kind kind = new Kind(name, attempts, node);
            Integer last = latest.get(kind);
            if (last != null && from <= spans.get(last).to) {
                spans.set(last, new Span(kind, Math.min(from, spans.get(last).from), timers.now()));
            } else if (spans.size() < MOST_STEPS) {
                latest.put(kind, spans.size());
                spans.add(new Span(kind, from, timers.now()));
            }
        }

        public void end(boolean committed) {
            if (ended) {
                return;
            }
            ended = true;
            starts.forEach(byStart::remove);
            long millis = timers.now() - beganAt;
            if (attempts == 0 || millis < listener.millis()) {
                return;
            }
            if (spans.isEmpty()) {
                admitted();
            }
            Instant start = listener.clock().get().minusMillis(millis);
            List<SlowTransaction.Step> steps = spans.stream()
                    .sorted(Comparator.comparingLong(Span::from))
                    .map(span -> new SlowTransaction.Step(
                            span.kind.name,
                            span.kind.attempt,
                            span.kind.node,
                            start.plusMillis(span.from - beganAt),
                            Duration.ofMillis(span.to - span.from)))
                    .toList();
            List<SlowTransaction.Holdup> holdups = SlowTransaction.Holdup.of(slowCalls.stream()
                    .filter(call -> starts.contains(call.getStart()))
                    .toList());
            listener.told()
                    .accept(new SlowTransaction(start, Duration.ofMillis(millis), attempts, committed, steps, holdups));
        }
    }
}
