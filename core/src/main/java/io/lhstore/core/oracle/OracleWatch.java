package io.lhstore.core.oracle;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * How far the oracle has got, by its answers to this node's own questions. A client's timestamp is never taken for
 * one, since it could be from the future. All the buckets that a node leads share each question.
 */
public final class OracleWatch {
    /** Wants an answer that is above {@code above}, to a question from {@code question} on. */
    private record Waiter(Tenure tenure, long question, long above, LongConsumer action) {}

    /** A question is repeated this often, and not when it fails: one to a dead leader takes long to. */
    private static final long ASK_MILLIS = 20;

    private final PeerContext context;
    private List<Waiter> waiters = new ArrayList<>();
    private long questions;
    private long nextAskAt;
    private boolean wanted;
    private long newest;
    private long newestAt;

    public OracleWatch(PeerContext context) {
        this.context = context;
    }

    /** Every timestamp that is asked for from now on will be above this. */
    public long newest() {
        return newest;
    }

    /** How long ago that timestamp was issued, roughly. The oracle may be ahead of the time of day, and is then slower. */
    public long ageMillis(long timestamp) {
        refresh();
        long byOracle = Timestamps.millis(newest) + (context.now() - newestAt) * 7 / 8;
        return Math.max(byOracle, context.clock.timeOfDay()) - Timestamps.millis(timestamp);
    }

    /** Gives a timestamp that is asked for after this call. */
    public void fresh(Tenure tenure, LongConsumer action) {
        await(new Waiter(tenure, questions + 1, 0, action));
    }

    /** Gives a timestamp above the floor, which the oracle is asked to step past. */
    public void pass(Tenure tenure, long floor, LongConsumer action) {
        await(new Waiter(tenure, 0, floor, action));
    }

    private void await(Waiter waiter) {
        waiters.add(waiter);
        wanted = true;
    }

    /** Has {@link #newest} brought up to date, unless that was only just tried. */
    public void refresh() {
        wanted |= context.now() >= nextAskAt;
    }

    public void tick() {
        waiters.removeIf(waiter -> waiter.tenure.isOver());
        if (!waiters.isEmpty()) {
            refresh();
        }
    }

    public void flush() {
        if (!wanted) {
            return;
        }
        wanted = false;
        nextAskAt = context.now() + ASK_MILLIS;
        long question = ++questions;
        long above = waiters.stream().mapToLong(Waiter::above).max().orElse(0);
        Request request = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1).setAbove(above))
                .build();
        context.questions.add(new PeerContext.Question(request, answer -> {
            if (answer.getCode() == Response.Code.OK) {
                answered(question, answer.getTimestamp());
            }
        }));
    }

    private void answered(long question, long timestamp) {
        if (timestamp > newest) {
            newest = timestamp;
            newestAt = context.now();
        }
        List<Waiter> asked = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : asked) {
            if (question < waiter.question || timestamp <= waiter.above) {
                waiters.add(waiter);
            } else if (!waiter.tenure.isOver()) {
                waiter.action.accept(timestamp);
            }
        }
    }
}
