package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Coordinator.Asker;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** A client's request in the hands of the {@link ShortCoordinator}. Answers only change its state: it acts when it is resumed. */
abstract sealed class Order implements Step.Sender permits ReadOrder, CommitOrder {
    static final int MOST_KEYS = 64;

    /** The objects that a key and its value need here. */
    private static final int KEY_OVERHEAD_BYTES = 256;

    final ShortCoordinator coordinator;
    final Request request;
    final Step[] steps;
    final long began;
    long number;

    private final Asker asker;

    /** A bit for each step whose key has answered. */
    private long answered;

    private long heldBytes;
    private boolean isGivenUp;
    private boolean hasEnded;

    Order(ShortCoordinator coordinator, Request request, int keys, Asker asker) {
        this.coordinator = coordinator;
        this.request = request;
        this.asker = asker;
        steps = new Step[keys];
        began = coordinator.context.now();
    }

    static boolean isPlain(ByteString key) {
        return KeyKind.of(key) == KeyKind.USER;
    }

    abstract void begin();

    /** Takes the next steps, if all that they wait for has come. */
    abstract void proceed();

    /** It means nothing unless the same is then issued. */
    void previewed(long timestamp) {}

    abstract void issued(long timestamp);

    void leaveToGeneral(Request rest, Asker asker) {
        coordinator.general.serve(rest, asker);
    }

    final int heldKeys() {
        return 1 + steps.length;
    }

    final boolean isOver() {
        return isGivenUp || hasEnded;
    }

    final void hold(long bytes) {
        heldBytes += bytes;
        coordinator.heldBytes += bytes;
    }

    final Step step(Step.Kind kind, int index, ByteString key, long timestamp) {
        Step step = new Step(kind, key, timestamp, request.getClient());
        step.sender = this;
        step.index = index;
        return step;
    }

    final void holdKey(long bytes) {
        hold(KEY_OVERHEAD_BYTES + bytes);
    }

    @Override
    public void refused(Step step, Response refusal) {
        giveUp();
    }

    final void giveUp() {
        if (!isOver()) {
            isGivenUp = true;
            coordinator.resume(this);
        }
    }

    /** In each tick, once it has become slow. */
    void review(long now) {
        if (hasTimeout() && millisLeft(now) <= 0) {
            giveUp();
        }
        int first = Long.numberOfTrailingZeros(~answered);
        if (!isOver() && first < steps.length && steps[first] != null) {
            asker.waits(new Coordinator.Wait(steps[first].key, false, heldKeys(), heldBytes, abandonment()));
        }
    }

    /** See {@link Coordinator.Wait#abandon}. */
    @Nullable
    Runnable abandonment() {
        return null;
    }

    final void noteAnswer(Step step) {
        answered |= 1L << step.index;
    }

    final void expectAnswer(Step step) {
        answered &= ~(1L << step.index);
    }

    private boolean hasTimeout() {
        return request.getCoordinate().getTimeoutMillis() > 0;
    }

    private long millisLeft(long now) {
        return began + request.getCoordinate().getTimeoutMillis() - now;
    }

    final void resume() {
        if (hasEnded) {
            return;
        } else if (!isGivenUp) {
            proceed();
            return;
        }
        end();
        coordinator.context.count(Counter.SHORT_ORDERS_GIVEN_UP);
        Request.Builder rest = request.toBuilder();
        if (hasTimeout()) {
            rest.getCoordinateBuilder().setTimeoutMillis((int) Math.max(1, millisLeft(coordinator.context.now())));
        }
        leaveToGeneral(rest.build(), asker);
    }

    final void succeed(Response.Builder response) {
        end();
        asker.answer(response);
    }

    final void end() {
        hasEnded = true;
        asker.proceeds();
        hold(-heldBytes);
        coordinator.ended(this);
    }
}
