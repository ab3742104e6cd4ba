package io.lhstore.core.control;

import io.lhstore.core.oracle.Ages;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Ceiling.Mark;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;

/** The control group's copy of the oracle's {@link Ages}. It is fetched only for the calls that need it, which share it. */
final class KnownAges {
    /** A copy makes timestamps seem younger by its own age. */
    private static final long FRESH_MILLIS = 1000;

    private record Waiter(Call call, Runnable action) {}

    private final Layout layout;
    private final Tenure tenure;
    private List<Waiter> waiters = new ArrayList<>();
    private List<Mark> marks = List.of();
    private long freshUntil = Long.MIN_VALUE;
    private long nextAskAt = Long.MIN_VALUE;

    KnownAges(Layout layout, Tenure tenure) {
        this.layout = layout;
        this.tenure = tenure;
    }

    long leastAge(long timestamp) {
        return Plants.isOn("feed-lag-goes-by-timestamp") ? 0 : Ages.leastAge(timestamp, marks);
    }

    /** Runs the action once the copy is fresh, or has the call sent again. */
    void whenKnown(Call call, Runnable action) {
        long now = tenure.context().clock.monotonic();
        if (now < freshUntil || layout.featureLevel() < Ages.FEATURE_LEVEL) {
            action.run();
            return;
        }
        waiters.removeIf(waiter -> waiter.call.isAnswered());
        waiters.add(new Waiter(call, action));
        if (now >= nextAskAt) {
            nextAskAt = now + FRESH_MILLIS;
            Request.Builder question = Request.newBuilder();
            question.getTellTimeBuilder().setAges(true);
            tenure.context().questions.add(new PeerContext.Question(question.build(), tenure.whileLasting(this::hear)));
        }
    }

    private void hear(Response.Builder answer) {
        boolean isKnown = answer.getCode() == Response.Code.OK;
        nextAskAt = Long.MIN_VALUE;
        if (isKnown) {
            marks = answer.getAgesList();
            freshUntil = tenure.context().clock.monotonic() + FRESH_MILLIS;
        }
        List<Waiter> served = waiters;
        waiters = new ArrayList<>();
        served.removeIf(waiter -> waiter.call.isAnswered());
        for (Waiter waiter : served) {
            if (isKnown) {
                waiter.action.run();
            } else {
                waiter.call.reply(Response.Code.RETRY, "a feed's lag needs the oracle: " + answer.getDetail());
            }
        }
    }
}
