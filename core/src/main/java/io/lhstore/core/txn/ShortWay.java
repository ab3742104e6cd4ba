package io.lhstore.core.txn;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Proposals;
import io.lhstore.protocol.Plants;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves the steps that succeed with no wait but that for their own entries, behind which they queue here. It refuses none.
 * Any other is declined before it has had an effect, and comes again as a call.
 */
final class ShortWay {
    private static final int FEW_STEPS = 32;

    private final Context context;
    private final Proposals proposals;
    private final Gets gets;
    private final Prewrites prewrites;
    private final Primaries primaries;
    private final long patienceMillis;

    /** In the order of their batches. */
    private Queue<Step> waiting = new ArrayDeque<>(0);

    private boolean hasGrown;
    private Step.@Nullable Door door;

    ShortWay(Context context, Proposals proposals, Gets gets, Prewrites prewrites, Primaries primaries) {
        this.context = context;
        this.proposals = proposals;
        this.gets = gets;
        this.prewrites = prewrites;
        this.primaries = primaries;
        patienceMillis = context.settings.get(Setting.WAIT_MILLIS) / 2;
        proposals.onApplied(this::applied);
    }

    boolean get(Step step, Step.Door from) {
        boolean served = gets.serveAtOnce(step);
        if (served) {
            from.answered(step);
        }
        return served;
    }

    boolean lock(Step step, Step.Door from) {
        Batch batch = prewrites.lockAtOnce(step);
        if (batch != null && Plants.isOn("read-mark-taken-at-proposal")) {
            prewrites.answer(step);
        }
        return await(batch, step, from);
    }

    boolean decide(Step step, Step.Door from) {
        Batch batch = primaries.commitAtOnce(step);
        if (batch != null && Plants.isOn("outcome-before-commit")) {
            proposals.hurry();
            from.answered(step);
            return true;
        }
        return await(batch, step, from);
    }

    private boolean await(@Nullable Batch batch, Step step, Step.Door from) {
        if (batch != null) {
            door = from;
            step.mark = batch.number;
            waiting.add(step);
            hasGrown |= waiting.size() > FEW_STEPS;
            proposals.hurry();
        }
        return batch != null;
    }

    private void applied(Batch batch) {
        while (door != null && !waiting.isEmpty() && waiting.element().mark <= batch.number) {
            Step step = waiting.remove();
            if (step.kind == Step.Kind.LOCK && !Plants.isOn("read-mark-taken-at-proposal")) {
                prewrites.answer(step);
            }
            door.answered(step);
        }
    }

    /** The router knows what to tell those that have waited long. */
    void tick() {
        handBackThrough(context.now() - patienceMillis);
        if (hasGrown && waiting.isEmpty()) {
            // A node may lead thousands of buckets, and a queue never shrinks.
            waiting = new ArrayDeque<>(0);
            hasGrown = false;
        }
    }

    /** Their entries may or may not commit. */
    void end() {
        handBackThrough(Long.MAX_VALUE);
    }

    private void handBackThrough(long time) {
        while (door != null && !waiting.isEmpty() && waiting.element().since <= time) {
            door.handedBack(waiting.remove());
        }
    }
}
