package io.lhstore.core.control;

import io.lhstore.core.control.members.Roster;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds an order's acknowledgement back until the nodes have its table on their disks. A lost control group is rebuilt
 * from those, and would otherwise forget it.
 */
final class OrderAnswers {
    private static final int MOST_REMEMBERED = 1024;

    /** An answer that is due once the nodes have that version. */
    private record Due(long version, Response answer) {}

    private record Held(Call call, Due due) {}

    private final Roster roster;
    private final Consumer<Runnable> confirm;
    private final List<Held> held = new ArrayList<>();

    /** What each order's first try waited for. The table may change faster than it spreads, so its next try keeps that. */
    private final SequencedMap<AdminRequest, Due> unanswered = new LinkedHashMap<>();

    private long observersVersion = -1;

    /** A version of the table that has the observers as they are now. */
    private long observersKnownIn;

    /** @param confirm runs an action once this node is sure that it still leads */
    OrderAnswers(Roster roster, Consumer<Runnable> confirm) {
        this.confirm = confirm;
        this.roster = roster;
    }

    /** Whether it says what an operator wants, and not how far a job or a feed's reader has come. */
    static boolean isAwaited(AdminRequest order) {
        return switch (order.getJob().getActionCase()) {
            case SUBMIT, JOIN, ABANDON, PROMOTE, DROP_RULE -> true;
            case PROGRESS, FINISH, TROUBLE, FAIL, START_OVER, REPORTED -> false;
            case ACTION_NOT_SET -> !order.hasFeed() || FeedStates.defines(order.getFeed());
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
    void add(Call call, long version, Response answer) {
        AdminRequest order = call.request().getAdmin();
        Due due = order.hasDefineObserver()
                ? new Due(observersKnownIn, answer)
                : unanswered.computeIfAbsent(order, _ -> new Due(version, answer));
        long first = due.version;
        if (unanswered.size() > MOST_REMEMBERED) {
            unanswered.pollFirstEntry();
        }
        // An order without a stamp is carried out at each try.
        held.add(new Held(call, order.hasStamp() ? due : new Due(first, answer)));
        call.heldUpBy(() -> roster.barrier.stored() >= first
                ? null
                : "the order is recorded, but not yet on the disks of " + roster.nameLacking(first));
    }

    boolean isAnyHeld() {
        return !held.isEmpty();
    }

    void release() {
        held.removeIf(order -> order.call.isAnswered());
        Predicate<Held> isStored = order -> order.due.version <= roster.barrier.stored();
        List<Held> ready = held.stream().filter(isStored).toList();
        held.removeIf(isStored);
        ready.forEach(order -> confirm.accept(() -> answer(order)));
    }

    /** The try's time may have run out during the confirmation, and then the next one needs what this one knew. */
    private void answer(Held order) {
        if (!order.call.isAnswered()) {
            unanswered.remove(order.call.request().getAdmin());
            order.call.reply(order.due.answer.toBuilder());
        }
    }
}
