package io.lhstore.core.control;

import io.lhstore.core.control.members.Roster;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds an order's acknowledgement back until the nodes have its table on their disks. A lost control group is rebuilt
 * from those, and would otherwise forget it.
 */
final class OrderAnswers {
    private static final int MOST_REMEMBERED = 1024;

    private record Held(Call call, long version, Runnable answer) {}

    private final Roster roster;
    private final List<Held> held = new ArrayList<>();

    /** What each order's first try waited for. The table may change faster than it spreads, so its next try keeps that. */
    private final SequencedMap<AdminRequest, Long> unanswered = new LinkedHashMap<>();

    private long observersVersion = -1;

    /** A version of the table that has the observers as they are now. */
    private long observersKnownIn;

    OrderAnswers(Roster roster) {
        this.roster = roster;
    }

    /** Whether it says what an operator wants, and not how far a job or a feed's reader has come. */
    static boolean isAwaited(AdminRequest order) {
        return switch (order.getJob().getActionCase()) {
            case SUBMIT, ABANDON, PROMOTE, DROP_RULE -> true;
            case JOIN, PROGRESS, FINISH, TROUBLE, FAIL, START_OVER, REPORTED -> false;
            case ACTION_NOT_SET -> !order.getFeed().hasAcknowledge();
        };
    }

    /** Call this after each change of the table. */
    void follow(Layout table) {
        if (table.observers().getVersion() != observersVersion) {
            observersVersion = table.observers().getVersion();
            observersKnownIn = table.version();
        }
    }

    /** The table of that version has the order. Each worker repeats a definition, which the nodes have long had. */
    void add(Call call, long version, Runnable answer) {
        AdminRequest order = call.request().getAdmin();
        long first = order.hasDefineObserver() ? observersKnownIn : unanswered.computeIfAbsent(order, _ -> version);
        if (unanswered.size() > MOST_REMEMBERED) {
            unanswered.pollFirstEntry();
        }
        held.add(new Held(call, first, answer));
        call.heldUpBy(() -> roster.barrier.stored() >= first
                ? null
                : "the order is recorded, but not yet on the disks of " + roster.nameLacking(first));
    }

    boolean isAnyHeld() {
        return !held.isEmpty();
    }

    void release() {
        held.removeIf(order -> order.call.isAnswered());
        List<Held> due = held.stream()
                .filter(order -> order.version <= roster.barrier.stored())
                .toList();
        held.removeIf(order -> order.version <= roster.barrier.stored());
        due.forEach(order -> order.answer.run());
    }

    /** Only now, since its time may run out while the leader confirms that it leads. */
    void noteAnswer(Call call) {
        if (!call.isAnswered()) {
            unanswered.remove(call.request().getAdmin());
        }
    }
}
