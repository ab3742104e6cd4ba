package io.lhstore.client.engine.calls;

import io.lhstore.protocol.request.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that have not ended, by id and in order. Ids count up, so their low bits spread them evenly. */
final class Pending {
    private final Chain<Call> inOrder = new Chain<>();
    private @Nullable Call[] slots = new Call[8];
    private int asking;

    /** Whether there is any but requests for permits. */
    boolean hasWork() {
        return inOrder.size() > asking;
    }

    boolean isEmpty() {
        return inOrder.isEmpty();
    }

    void add(Call call) {
        if (inOrder.size() == slots.length) {
            slots = new Call[2 * slots.length];
            inOrder.toList().forEach(this::index);
        }
        inOrder.add(call);
        asking += call.operation == Operation.ASK_PERMITS ? 1 : 0;
        index(call);
    }

    private void index(Call call) {
        call.nextInSlot = slots[slot(call.id)];
        slots[slot(call.id)] = call;
    }

    @Nullable
    Call get(long id) {
        Call call = slots[slot(id)];
        while (call != null && call.id != id) {
            call = call.nextInSlot;
        }
        return call;
    }

    /** Returns whether it was here. */
    boolean remove(Call call) {
        if (!inOrder.remove(call)) {
            return false;
        }
        asking -= call.operation == Operation.ASK_PERMITS ? 1 : 0;
        Call before = null;
        for (Call other = slots[slot(call.id)]; other != null && other.id != call.id; other = other.nextInSlot) {
            before = other;
        }
        if (before == null) {
            slots[slot(call.id)] = call.nextInSlot;
        } else {
            before.nextInSlot = call.nextInSlot;
        }
        call.nextInSlot = null;
        return true;
    }

    /** A copy. */
    List<Call> toList() {
        return inOrder.toList();
    }

    private int slot(long id) {
        return (int) id & (slots.length - 1);
    }
}
