package io.lhstore.lab.fleet;

import io.lhstore.client.SlowTransaction;
import io.lhstore.client.SlowTransaction.Step;
import io.lhstore.lab.floor.Leg;
import io.lhstore.lab.floor.Trace;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Splits into legs the transactions that some clients tell of. Their steps are timed in whole milliseconds. Thread-safe. */
final class Tracer implements Consumer<SlowTransaction> {
    private record Begun(Instant at, Trace trace) {}

    private final ToIntFunction<String> machines;
    private final Queue<Begun> traces = new ConcurrentLinkedQueue<>();

    Tracer(ToIntFunction<String> machineOfAddress) {
        machines = machineOfAddress;
    }

    /** Those of the transactions that began in it. */
    List<Trace> traces(Window window) {
        return traces.stream()
                .filter(begun -> window.contains(begun.at))
                .map(Begun::trace)
                .toList();
    }

    @Override
    public void accept(SlowTransaction transaction) {
        if (transaction.committed()) {
            traces.add(new Begun(transaction.start(), new Cutter(transaction).cut()));
        }
    }

    /** Gives each moment to one leg, so that the legs add up to the whole. */
    private final class Cutter {
        private final SlowTransaction whole;
        private final Trace trace = Trace.empty();
        private Instant at;

        Cutter(SlowTransaction whole) {
            this.whole = whole;
            at = whole.start();
        }

        Trace cut() {
            take(Leg.QUEUE, Leg.QUEUE, Set.of("queue"));
            take(whole.attempts() > 1 ? Leg.RERUNS : Leg.START, Leg.READ, Set.of("get", "coordinate"));
            take(Leg.FUNCTION, Leg.LOCK, Set.of("prewrite", "coordinate_commit"));
            take(Leg.STAMP, Leg.DECISION, Set.of("commit"));
            until(whole.start().plus(whole.duration()), Leg.DECISION, trace.lastAnswer(Leg.DECISION));
            return trace;
        }

        /** Gives the last attempt's steps with these names to one leg, and the time before them to another. */
        private void take(Leg before, Leg leg, Set<String> names) {
            List<Step> steps = whole.steps().stream()
                    .filter(step -> step.attempt() == whole.attempts() && names.contains(step.name()))
                    .toList();
            steps.stream().max(Comparator.comparing(Cutter::end)).ifPresent(last -> {
                until(steps.getFirst().start(), before, Trace.NOBODY);
                until(end(last), leg, machines.applyAsInt(last.node()));
            });
        }

        private static Instant end(Step step) {
            return step.start().plus(step.duration());
        }

        private void until(Instant time, Leg leg, int lastAnswer) {
            if (time.isAfter(at)) {
                trace.add(leg, Duration.between(at, time).toNanos(), lastAnswer);
                at = time;
            }
        }
    }
}
