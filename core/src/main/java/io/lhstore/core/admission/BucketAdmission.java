package io.lhstore.core.admission;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Whether a bucket's replicas have room for what a request would have its leader log. It lasts for one tenure. */
public final class BucketAdmission {
    /** More than the oracle's leader logs in a tick by itself, which must not keep loads out for good. */
    private static final int IDLE_BACKLOG_BYTES = 2048;

    private final Admission node;
    private final Tenure tenure;
    private final Context context;
    private final LongSupplier unappliedBytes;
    private final MarkerShare markers;
    private final long backlogLimit;

    /** @param unappliedBytes of what the leader has decided, and its group has yet to commit */
    public BucketAdmission(Admission node, Tenure tenure, LongSupplier unappliedBytes) {
        this.node = node;
        this.tenure = tenure;
        this.unappliedBytes = unappliedBytes;
        context = tenure.context();
        markers = new MarkerShare(context);
        backlogLimit = context.settings.get(Setting.BACKLOG_BYTES);
    }

    /** The prewrite to go on with, whose answer frees any room that it had asked for. Null if it has been answered. */
    public @Nullable Call admitPrewrite(Call prewrite) {
        Call call = node.values.freeing(prewrite);
        return refuses(call, judgeLock(call.request())) ? null : call;
    }

    /** If so, {@link #admitPrewrite} would pass any as it is. */
    public boolean admitsAnyLock() {
        return !isBehind(backlogLimit / 2) && !isAnyVoterShort() && node.values.hasGrantedNone();
    }

    private boolean isAnyVoterShort() {
        return isAnyDiskFull() || node.locks.isShortAnywhere();
    }

    /** Answers once there is room for the value, or at once with what would refuse its prewrite. */
    public void askRoom(Call call) {
        if (!refuses(call, judgeLock(call.request()))) {
            node.values.serve(call);
        }
    }

    /** The transaction will send no value for that key. */
    public void withdraw(Request rollback) {
        node.values.free(rollback);
    }

    /** Of a restore's page. If true, the call has been answered. */
    public boolean refusesLoad(Call call) {
        return refuses(call, judgeLoad());
    }

    /** For a standby's page. */
    public boolean admitsLoad() {
        return judgeLoad() == null;
    }

    public boolean lacksRoomForLoad() {
        return context.disk.isFull() || !tenure.hasRoom();
    }

    /**
     * Whether this node and a majority can keep so much more room for a job. All nodes may be promising the same room
     * just now, so each takes only its share.
     *
     * @param isIndivisible it may then exceed that share if it comes alone, or it might never fit
     */
    public boolean canPromise(long bytes, boolean isIndivisible) {
        long unobserved = node.reserve.unobservedPromises();
        long sharers = isIndivisible && unobserved == 0
                ? 1
                : context.layout.members().stream()
                        .filter(member -> context.layout.bucketsOn(member.getId()) > 0)
                        .count();
        long needed = (bytes + unobserved) * (Plants.isOn("standby-leaders-share-no-room") ? 1 : Math.max(1, sharers));
        return needed <= node.reserve.spareBytes()
                && tenure.areMajority(
                        voter -> voter == context.self() || needed <= context.peers.spareBytes(voter, context.now()));
    }

    public void promise(long bytes) {
        node.reserve.promise(bytes);
    }

    /** For a page whose room has been kept. It leaves what clean-up and the control group need. */
    public boolean admitsOwed() {
        return node.reserve.hasRoomForNextPart()
                && tenure.areMajority(
                        voter -> voter == context.self() || !context.peers.isAtFloor(voter, context.now()));
    }

    /** Of a check that would decide a transaction which has no lock here. If true, the call has been answered. */
    public boolean refusesMarker(Call call) {
        return needsFullNode() && refuses(call, markers.take(call.request()));
    }

    /** Of a rollback that neither ends a lock nor decides. One follows every put that a full disk refuses. */
    public boolean admitsSpareMarker() {
        return !needsFullNode();
    }

    /** Whether what is proposed now must be written to a full disk. */
    private boolean needsFullNode() {
        return isAnyDiskFull() && !tenure.hasRoom() && tenure.voters().stream().anyMatch(context.fitness::isFull);
    }

    private boolean isAnyDiskFull() {
        return context.peers.anyFull() || context.disk.isFull();
    }

    private boolean refuses(Call call, @Nullable Refusal refusal) {
        if (refusal != null) {
            call.reply(context.refuse(refusal));
        }
        return refusal != null;
    }

    private @Nullable Refusal judgeLock(Request request) {
        if (isBehind(backlogLimit / 2)) {
            return lagging();
        }
        return isAnyVoterShort() ? judgeVoters(request) : null;
    }

    /** A deletion may use a share of a disk's reserve, since that is how room is made. */
    private @Nullable Refusal judgeVoters(Request request) {
        boolean isLarge = request.hasAskRoom();
        boolean isPut = isLarge || request.getPrewrite().hasValue();
        boolean needsFullNode = !tenure.hasRoom();
        long start = request.getTimestamp();
        boolean isSmall = false;
        for (int voter : tenure.voters()) {
            if (needsFullNode && isPut && context.fitness.isFull(voter)) {
                return new Refusal(
                        Reason.DISK_SPACE,
                        "the disk of " + Loops.name(voter, context.layout) + " is full: free space or add nodes");
            }
            if (needsFullNode && node.reserve.holdsDeletionsBack(voter) && tenure.isKeepingUp(voter)) {
                return new Refusal(
                        Reason.DISK_RESERVE,
                        "the disk of " + Loops.name(voter, context.layout)
                                + " is full: earlier deletions are being freed");
            }
            LockRule rule = node.locks.ruleOf(voter);
            if (!rule.admits(start) && tenure.isKeepingUp(voter)) {
                isSmall = !isLarge && rule.admitsSmall(start) && (isSmall || node.locks.takeSmall(request));
                if (!isSmall) {
                    return new Refusal(
                            Reason.LOCK_MEMORY,
                            rule.turnsBack(start) ? Code.CONFLICT : Code.OVERLOADED,
                            Loops.name(voter, context.layout) + " has no memory for more locks");
                }
            }
        }
        return null;
    }

    /** It leaves most of the backlog to transactions, and all of a disk's reserve. */
    private @Nullable Refusal judgeLoad() {
        if (context.backlogBytes() > Math.max(backlogLimit / 4, IDLE_BACKLOG_BYTES)) {
            return new Refusal(Reason.BACKLOG, Loops.name(context.self(), context.layout) + " is busy writing");
        } else if (isBehind(backlogLimit / 4)) {
            return lagging();
        }
        return lacksRoomForLoad() ? new Refusal(Reason.DISK_SPACE, "a disk is full: free space or add nodes") : null;
    }

    private boolean isBehind(long limit) {
        return unappliedBytes.getAsLong() > limit || tenure.isOutrunningReplica();
    }

    private static Refusal lagging() {
        return new Refusal(Reason.REPLICATION, "the bucket's replicas are not keeping up");
    }
}
