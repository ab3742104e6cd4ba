package io.lhstore.core.admission;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Network;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's budgets. It keeps its queues short by {@link Shares}, and refuses work where that is
 * not enough to bound its memory and its disk.
 */
public final class Admission {
    /** Reads wait for a disk even when it has time to spare. */
    private static final int DISK_PATIENCE = 2;

    public final Reserve reserve;
    public final BulkQueue bulk;
    public final LockIntake intake;
    public final Shares shares;
    public final ThinPermits thin;
    final LockMemory locks;
    final ValueRoom values;

    private final Context context;
    private final RequestRoom requests;

    private final Network network;
    private final long requestLimit;
    private final long backlogLimit;
    private final long tickMillis;
    private long tickedAt;
    private long ranMillis;
    private boolean isStandby;

    public Admission(Context context, Replicas replicas, Environment environment) {
        this.context = context;
        network = environment.network();
        requestLimit = context.settings.get(Setting.REQUEST_LIMIT);
        backlogLimit = context.settings.get(Setting.BACKLOG_BYTES);
        tickMillis = context.settings.get(Setting.TICK_MILLIS);
        shares = new Shares(context.settings, context.counters, context::now, this::nodesPerRation);
        thin = new ThinPermits(context, shares);
        requests = new RequestRoom(context, shares);
        reserve = new Reserve(context, environment.rows());
        bulk = new BulkQueue(context, shares);
        values = new ValueRoom(context);
        intake = new LockIntake(context, replicas, reserve);
        locks = new LockMemory(context, replicas, intake, reserve);
    }

    private double nodesPerRation(long mark) {
        return thin.nodesPerRation(mark);
    }

    /** Counts the call as in progress until it leaves. If it may not go on, answers it and returns false. */
    public boolean enter(Claim call) {
        Refusal refusal = requests.take(call);
        if (refusal != null) {
            call.reply(context.refuse(refusal));
        }
        return refusal == null;
    }

    /** Serves a client's request for permits. */
    public void givePermits(long connection, Request request) {
        givePermits(request, answer -> context.outbox.reply(connection, answer, answer, () -> {}));
    }

    /** The same for a coordinator, which asks for a thin client. */
    public void givePeerPermits(int node, Request request) {
        givePermits(request, answer -> context.outbox.send(node, answer, answer, () -> {}));
    }

    private void givePermits(Request request, Consumer<Response> reply) {
        Request.AskPermits wish = request.getAskPermits();
        int patience = wish.getPatienceMillis() > 0
                ? Math.min(wish.getPatienceMillis(), Limits.PERMIT_WAIT_MILLIS)
                : Limits.PERMIT_WAIT_MILLIS;
        shares.ask(
                request,
                Math.max(1, wish.getCount()),
                wish.getWaitedMillis(),
                patience,
                granted -> reply.accept(Response.newBuilder()
                        .setId(request.getId())
                        .setPermits(granted)
                        .build()));
    }

    public void leave(Claim call) {
        requests.giveBack(call);
    }

    /** Reads wait for locks, so they must leave room for the commits that end those. */
    public @Nullable Refusal judge(Coordinate order, Coordinator coordinator) {
        return hasRoom(coordinator, order.hasRead() || order.hasPage() || order.hasAskRoom() ? 2 : 1)
                ? null
                : new Refusal(Reason.COORDINATOR, "the node has no room to coordinate more");
    }

    private boolean hasRoom(Coordinator coordinator, int parts) {
        return coordinator.heldKeys() * parts <= requestLimit && coordinator.heldBytes() * parts <= backlogLimit;
    }

    /** After each turn. The commits that the node coordinates share the room of its locks. */
    public void review(@Nullable Coordinator coordinator) {
        if (locks.isDue()) {
            long free = locks.review(coordinator == null ? 0 : coordinator.heldBytes());
            network.admitCommits(coordinator == null || hasRoom(coordinator, 1) ? free : 0);
        }
    }

    /** A tick waits for the loop as long as a frame in a socket's buffer does. */
    public void tick() {
        long millis = context.clock.monotonic() - tickedAt;
        tickedAt += millis;
        long ranBefore = ranMillis;
        ranMillis = context.surroundings.runningMicros() / 1000;
        long elsewhere =
                Math.max(context.disk.readQueueMillis() / DISK_PATIENCE, context.surroundings.socketQueueMillis());
        shares.tick(Math.max(0, millis), ranMillis - ranBefore, Math.max(millis - tickMillis, elsewhere));
        thin.tick();
        bulk.tick();
        values.tick();
        isStandby = StandbyPlans.running(context.layout.jobs()) != null;
    }

    /** Tells peers and clients what this node has room for. */
    public Frame.Builder sign(Frame.Builder frame) {
        LockRule rule = locks.ruleOf(context.self());
        if (isStandby) {
            frame.setSpareBytes(reserve.spareBytes());
        }
        return frame.setDiskFull(context.disk.isFull())
                .setDeletionsWait(reserve.holdsDeletionsBack(context.self()))
                .setDiskAtFloor(reserve.isAtFloor())
                .setLockFavoured(rule.favoured())
                .setLockCutoff(rule.cutoff())
                .setRationed(shares.rationed())
                .setPressure(shares.pressure());
    }

    public void heard(Frame peers) {
        thin.heard(peers);
        locks.note(peers.getFrom(), new LockRule(peers.getLockFavoured(), peers.getLockCutoff()));
    }

    /** Whether half of the room for requests is taken. Every step is then judged as a call. */
    public boolean isCrowded() {
        return requests.isCrowded();
    }

    /** If true, the step counts as in progress until it leaves. Otherwise it must be judged as a call. */
    public boolean enter(Step step) {
        return !shares.mayHold(step.client) && requests.take(step);
    }

    /** A step that was not served will come again as a call. */
    public void leave(Step step, boolean served) {
        requests.giveBack(step);
        if (served) {
            shares.served(step);
        }
    }

    /** For a call that is too far on to be refused. */
    public void count(Claim call) {
        var _ = requests.take(call);
    }
}
