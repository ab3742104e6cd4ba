package io.lhstore.core.txn.view;

import io.lhstore.core.runtime.Call;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls that wait for one event. A call that waits long is sent back and comes again, so those that have their answers
 * are dropped: otherwise the list would grow for as long as the event keeps them waiting.
 */
public final class Waiters {
    private record Waiter(Call call, Runnable action) {}

    private static final int FEW = 16;

    private List<Waiter> waiters = new ArrayList<>();
    private int tidyAt = FEW;

    public void add(Call call, Runnable action) {
        if (waiters.size() >= tidyAt) {
            dropAnswered();
        }
        waiters.add(new Waiter(call, action));
    }

    public void dropAnswered() {
        waiters.removeIf(waiter -> waiter.call.isAnswered());
        tidyAt = Math.max(FEW, 2 * waiters.size());
    }

    public boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** The event has come. */
    public void release() {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> released = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : released) {
            if (!waiter.call.isAnswered()) {
                waiter.action.run();
            }
        }
    }
}
