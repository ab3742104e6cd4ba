package io.lhstore.core.routing;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Step;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.SweepStep;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes small reads and commits through {@link Step}s for as long as each of those succeeds. All else is left to the general
 * coordinator, and so is an order that meets anything else, as one more copy. So this one never decides a failure.
 */
final class ShortCoordinator implements Coordinator {
    final Basics context;
    final Coordinator.General general;
    final long roomBytes;
    long heldBytes;

    private final Router router;
    private final Runnable wake;

    /** By number, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Order> orders = new Long2ObjectLinkedOpenHashMap<>();

    private final Queue<Order> ready = new ArrayDeque<>();
    private List<Order> unstamped = new ArrayList<>();
    private long lastNumber;
    private long heldKeys;

    private boolean isStandby;

    /** @param wake has {@link #exchange} called in this turn */
    ShortCoordinator(Basics context, Router router, Coordinator.General general, long roomBytes, Runnable wake) {
        this.context = context;
        this.router = router;
        this.general = general;
        this.roomBytes = roomBytes;
        this.wake = wake;
    }

    @Override
    public void serve(Request request, Asker asker) {
        Order order = orderOf(request, asker);
        if (order == null) {
            general.serve(request, asker);
            return;
        }
        order.number = ++lastNumber;
        orders.put(order.number, order);
        heldKeys += order.heldKeys();
        order.hold(request.getSerializedSize());
        order.begin();
    }

    private @Nullable Order orderOf(Request request, Asker asker) {
        Coordinate asked = request.getCoordinate();
        int millis = asked.getTimeoutMillis();
        if (asked.getTicket() != 0
                || (millis != 0 && millis <= STALLED_MILLIS)
                || isStandby
                || unstamped.size() >= Limits.TIMESTAMP_BATCH / 2) {
            return null;
        }
        return asked.hasCommit()
                ? CommitOrder.of(this, request, asker)
                : asked.hasRead() ? ReadOrder.of(this, request, asker) : null;
    }

    void send(Step step, boolean mayLinger) {
        router.steps.send(step, mayLinger);
    }

    /** The order will hear of a timestamp that is issued after this call. */
    void stamp(Order order) {
        unstamped.add(order);
    }

    /** The order will go on in this turn, once whoever has answered it has returned. */
    void resume(Order order) {
        ready.add(order);
        wake.run();
    }

    void ended(Order order) {
        orders.remove(order.number);
        heldKeys -= order.heldKeys();
    }

    @Override
    public void exchange(List<Answer> answers) {
        for (Order order = ready.poll(); order != null; order = ready.poll()) {
            order.resume();
        }
        if (!unstamped.isEmpty()) {
            askOracle(unstamped);
            unstamped = new ArrayList<>();
        }
        general.exchange(answers);
    }

    private void askOracle(List<Order> batch) {
        boolean preview = false;
        for (Order order : batch) {
            preview |= order instanceof ReadOrder;
        }
        Request request = Request.newBuilder()
                .setId(1)
                .setTimestamps(
                        Request.Timestamps.newBuilder().setCount(batch.size()).setPreview(preview))
                .build();
        router.fromCoordinator(request, answer -> share(batch, answer.response()));
    }

    private void share(List<Order> batch, Response answer) {
        long next = answer.getTimestamp();
        for (Order order : batch) {
            if (answer.getCode() == Response.Code.PREVIEW) {
                order.previewed(next++);
            } else if (answer.getCode() == Response.Code.OK && answer.getShown() == 0 && !answer.getFirstCopy()) {
                order.issued(next++);
            } else {
                order.giveUp();
            }
        }
    }

    @Override
    public void tick(long nowMillis) {
        general.tick(nowMillis);
        isStandby = StandbyPlans.running(context.layout.jobs()) != null;
        // A review may end any order.
        List<Order> slow = new ArrayList<>(0);
        for (Order order : orders.values()) {
            if (nowMillis - order.began < STALLED_MILLIS) {
                break;
            }
            slow.add(order);
        }
        slow.forEach(order -> order.review(nowMillis));
    }

    @Override
    public long heldBytes() {
        return heldBytes + general.heldBytes();
    }

    @Override
    public long heldKeys() {
        return heldKeys + general.heldKeys();
    }

    @Override
    public void sweep(SweepStep step) {
        general.sweep(step);
    }
}
