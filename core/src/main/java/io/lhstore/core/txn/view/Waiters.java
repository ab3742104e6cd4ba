package io.lhstore.core.txn.view;

import io.lhstore.core.runtime.Call;
import org.jspecify.annotations.Nullable;

/**
 * Calls that wait for one event. A call that waits long is sent back and comes again, so those that have their answers
 * are dropped: otherwise the list would grow for as long as the event keeps them waiting.
 */
public final class Waiters {
    private static final class Waiter {
        final Call call;
        final Runnable action;

        @Nullable
        Waiter next;

        Waiter(Call call, Runnable action) {
            this.call = call;
            this.action = action;
        }
    }

    private static final int FEW = 16;

    private @Nullable Waiter first;
    private @Nullable Waiter last;
    private int size;
    private int tidyAt = FEW;

    public void add(Call call, Runnable action) {
        if (size >= tidyAt) {
            dropAnswered();
        }
        append(new Waiter(call, action));
    }

    public void dropAnswered() {
        for (Waiter waiter = takeAll(), next; waiter != null; waiter = next) {
            next = waiter.next;
            waiter.next = null;
            if (!waiter.call.isAnswered()) {
                append(waiter);
            }
        }
        tidyAt = Math.max(FEW, 2 * size);
    }

    public boolean isEmpty() {
        return first == null;
    }

    /** The event has come. */
    public void release() {
        for (Waiter waiter = takeAll(); waiter != null; waiter = waiter.next) {
            if (!waiter.call.isAnswered()) {
                waiter.action.run();
            }
        }
    }

    private void append(Waiter waiter) {
        if (last == null) {
            first = waiter;
        } else {
            last.next = waiter;
        }
        last = waiter;
        size++;
    }

    private @Nullable Waiter takeAll() {
        Waiter all = first;
        first = null;
        last = null;
        size = 0;
        return all;
    }
}
