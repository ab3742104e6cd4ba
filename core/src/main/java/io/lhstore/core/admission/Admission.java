package io.lhstore.core.admission;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Network;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A node's budgets. It keeps its queues short by {@link Permits} and by asking clients for a {@link StartDelay}, and refuses work where that is
 * not enough to bound its memory and its disk.
 */
public final class Admission {
    /** Permits aim at this part of the queue at which the start delay begins. */
    private static final double PERMITS_SHARE = 0.3;

    public final Reserve reserve;
    public final BulkQueue bulk;
    public final LockIntake intake;
    public final Permits permits;
    final LockMemory locks;
    final ValueRoom values;

    private final Context context;
    private final RequestRoom requests;
    private final StartDelay startDelay;
    private final Network network;
    private final long requestLimit;
    private final long backlogLimit;
    private final long tickMillis;
    private long tickedAt;

    public Admission(Context context, Replicas replicas, Environment environment) {
        this.context = context;
        network = environment.network();
        requestLimit = context.settings.get(Setting.REQUEST_LIMIT);
        backlogLimit = context.settings.get(Setting.BACKLOG_BYTES);
        tickMillis = context.settings.get(Setting.TICK_MILLIS);
        startDelay = new StartDelay(context.settings.get(Setting.QUEUE_MILLIS));
        permits = new Permits(
                PERMITS_SHARE * context.settings.get(Setting.QUEUE_MILLIS),
                context.settings.get(Setting.LEAST_PERMITS),
                backlogLimit / 2);
        requests = new RequestRoom(context);
        reserve = new Reserve(context, environment.rows());
        bulk = new BulkQueue(context);
        values = new ValueRoom(context);
        intake = new LockIntake(context, replicas, reserve);
        locks = new LockMemory(context, replicas, intake, reserve);
    }

    /** Counts the call as in progress until it leaves. If it may not go on, answers it and returns false. */
    public boolean enter(Claim call) {
        if (call.priority == Priority.READ || call.priority == Priority.LOCK) {
            startDelay.countRequest();
        }
        Refusal refusal = requests.take(call);
        if (refusal != null) {
            call.reply(context.refuse(refusal));
        }
        return refusal == null;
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
        long monotonicMillis = context.clock.monotonic();
        long late = Math.max(0, monotonicMillis - tickedAt - tickMillis);
        tickedAt = monotonicMillis;
        long elsewhere = Math.max(context.disk.readQueueMillis(), context.surroundings.socketQueueMillis());
        permits.sample(context.now(), Math.max(late, elsewhere));
        startDelay.sample(
                tickedAt,
                Math.max(late, elsewhere),
                startDelay.millis() == 0 || !context.peers.manyAskForDelay(context.now()));
        if (startDelay.millis() > 0) {
            context.count(Counter.START_DELAY_TICKS);
        }
        bulk.tick();
        values.tick();
    }

    /** Tells peers and clients what this node has room for. */
    public Frame.Builder sign(Frame.Builder frame) {
        LockRule rule = locks.ruleOf(context.self());
        return frame.setDiskFull(context.disk.isFull())
                .setDeletionsWait(reserve.holdsDeletionsBack(context.self()))
                .setDiskAtFloor(reserve.isAtFloor())
                .setLockFavoured(rule.favoured())
                .setLockCutoff(rule.cutoff())
                .setPermitWaitMillis(permitWaitMillis())
                .setQueueMicros(permits.queueMicros())
                .setStartDelayMillis(startDelay.millis());
    }

    public void heard(Frame peers) {
        locks.note(peers.getFrom(), new LockRule(peers.getLockFavoured(), peers.getLockCutoff()));
        if (peers.getQueueMicros() != 0) {
            permits.heard(context.now(), peers.getQueueMicros());
        }
    }

    public int permitWaitMillis() {
        return permits.waitMillis(context.now());
    }

    public int permitLimit() {
        return permits.limit();
    }

    public int startDelayMillis() {
        return startDelay.millis();
    }

    public int queueMillis() {
        return startDelay.standingMillis();
    }
}
