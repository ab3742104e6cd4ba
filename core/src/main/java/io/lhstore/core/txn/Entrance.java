package io.lhstore.core.txn;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.standby.Copier;
import io.lhstore.core.standby.Settler;
import io.lhstore.core.txn.view.Gate;
import io.lhstore.core.txn.view.SafePoint;
import io.lhstore.core.txn.view.Waiters;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Lets calls in to a bucket's leader, by the bucket's mode. A call that had to wait is judged anew. */
final class Entrance {
    /** The first that applies. */
    enum Mode {
        /** The leader is entering the locks. Only renewals pass, since the owners' time is running. */
        TAKING_OVER,
        /** It shows the snapshots that it has copied whole, and is otherwise closed. */
        STANDBY,
        /** It is being restored, or has lost its data. Only what ends a transaction passes. */
        CLOSED,
        /** It has been promoted. A key is served once it has none of a later snapshot than the one that is kept. */
        SETTLING,
        SERVING
    }

    private final Tenure tenure;
    private final Context context;
    private final Gate gate;
    private final Copier copier;
    private final Settler settler;
    private final LongPredicate isNoted;
    private final Consumer<Call> inside;
    private final Waiters untilTakenOver = new Waiters();
    private final Waiters untilNoted = new Waiters();
    private boolean isTakenOver;

    /** @param isNoted whether a recovery would know of a snapshot. If not, it will after the log's next sync. */
    Entrance(Tenure tenure, Gate gate, Copier copier, Settler settler, LongPredicate isNoted, Consumer<Call> inside) {
        this.tenure = tenure;
        this.gate = gate;
        this.copier = copier;
        this.settler = settler;
        this.isNoted = isNoted;
        this.inside = inside;
        context = tenure.context();
    }

    Mode mode() {
        if (!isTakenOver) {
            return Mode.TAKING_OVER;
        } else if (gate.isClosed()) {
            return copier.isIdle() ? Mode.CLOSED : Mode.STANDBY;
        }
        return settler.isIdle() ? Mode.SERVING : Mode.SETTLING;
    }

    void takenOver() {
        isTakenOver = true;
        untilTakenOver.release();
    }

    void enter(Call call) {
        if (!keepsOut(call)) {
            inside.accept(call);
        }
    }

    /** If true, the call has been answered, or will enter later. */
    boolean keepsOut(Call call) {
        return switch (mode()) {
            case SERVING -> gate.refusesSnapshot(call) || holdsRead(call);
            case SETTLING -> gate.refusesSnapshot(call) || holdsRead(call) || settler.putsOff(call, () -> enter(call));
            case CLOSED -> gate.refuses(call) || holdsRead(call);
            case STANDBY ->
                (!copier.shows(call.request()) && (copier.refuses(call) || gate.refuses(call))) || holdsRead(call);
            case TAKING_OVER -> call.request().hasRenew() ? gate.refuses(call) : awaitsTakeOver(call);
        };
    }

    /** Whether it would go straight in. The safe point is for those inside to see to. */
    boolean isOpenTo(Step step) {
        return mode() == Mode.SERVING
                && (step.kind != Step.Kind.GET || (gate.isOpenAt(step.timestamp) && isNoted.test(step.timestamp)));
    }

    private boolean awaitsTakeOver(Call call) {
        if (Plants.isOn("take-over-serves-early")) {
            return false;
        }
        untilTakenOver.add(call, () -> enter(call));
        return true;
    }

    /** Refuses one that is too old, and has one wait whose snapshot a recovery would not know of. */
    private boolean holdsRead(Call call) {
        Request request = call.request();
        if (Operation.of(request).stage() != Operation.Stage.READ) {
            return false;
        } else if ((request.hasGet() || request.hasScan() || request.hasChanges())
                && SafePoint.refuses(call, context.safePoint(), context)) {
            return true;
        } else if (isNoted.test(request.getTimestamp())) {
            return false;
        }
        if (untilNoted.isEmpty()) {
            context.log.afterSync(() -> {
                if (!tenure.isOver()) {
                    untilNoted.release();
                }
            });
        }
        untilNoted.add(call, () -> enter(call));
        return true;
    }
}
