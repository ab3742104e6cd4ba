package io.lhstore.core.standby;

import io.lhstore.core.admission.BucketAdmission;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's leader on a standby, for one tenure. Each page is logged with the progress that it makes, and only the tenure
 * that fetched it can log it. So no page comes twice, late or out of order.
 */
public final class Copier {
    static final long REST_MILLIS = 250;
    static final String DAMAGED = "some of its rows are damaged";

    private static final String FULL =
            "a disk is full, but for the room that a promotion would need: free space or add nodes";
    /** The changes of a longer time may well fill their pages. */
    private static final long LONG_ROUND = Timestamps.ofMillis(10_000);

    /** A page that found no room is not fetched again for so long, unless the room has come. A split may shrink it. */
    private static final long REFUSAL_MILLIS = 60_000;

    private final Bucket bucket;
    private final Tenure tenure;
    private final Context context;
    private final CopySlots slots;
    private final CopySlots.Taker taker;
    private final BucketAdmission admission;
    /** The last snapshot that the rows show all of. */
    private long written;

    private boolean busy;
    private long restUntil = Long.MIN_VALUE;
    private long refusedBytes;
    private long refusedUntil = Long.MIN_VALUE;

    public Copier(Bucket bucket, Tenure tenure, CopySlots slots, BucketAdmission admission) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.slots = slots;
        this.admission = admission;
        taker = tenure::isOver;
        context = tenure.context();
    }

    /** Whether this is a read that the closed bucket can answer from a whole snapshot. */
    public boolean shows(Request request) {
        StandbyPlan plan = plan();
        return plan != null && isRead(request) && has(plan, request.getTimestamp()) && has(plan, earliest(request));
    }

    private boolean has(StandbyPlan plan, long timestamp) {
        return written != 0
                && (timestamp == written || (timestamp < written && StandbySnapshots.has(plan, timestamp)))
                && !StandbySnapshots.hasSkipped(progress(), timestamp);
    }

    /** Changes lie between two snapshots. */
    private static long earliest(Request request) {
        long since = request.getChanges().getSince();
        return since == 0 ? request.getTimestamp() : Math.min(since, request.getTimestamp());
    }

    /** Of a call that it does not {@linkplain #shows show} anything. If true, that has been answered. */
    public boolean refuses(Call call) {
        StandbyPlan plan = plan();
        if (plan == null) {
            return false;
        } else if ((call.request().hasPrewrite() || call.request().hasRecheck()) && !plan.getPromoting()) {
            call.reply(Response.Code.INVALID, StandbyPlans.NO_WRITES);
            return true;
        }
        return isRead(call.request())
                && (refuses(call, plan, call.request().getTimestamp())
                        || refuses(call, plan, earliest(call.request())));
    }

    /** A timestamp beyond this node's table may yet turn out to be a snapshot's. */
    private boolean refuses(Call call, StandbyPlan plan, long timestamp) {
        if (timestamp < plan.getWhole().getTimestamp() && !StandbySnapshots.has(plan, timestamp)) {
            context.count(Counter.TOO_OLD);
            call.reply(Response.Code.TOO_OLD, StandbySnapshots.lack(plan, timestamp));
            return true;
        } else if (((timestamp > copied() && isSetBack(plan)) || StandbySnapshots.hasSkipped(progress(), timestamp))
                && !plan.getPromoting()) {
            long last = StandbySnapshots.lastIn(progress(), timestamp);
            call.reply(
                    Response.Code.INVALID,
                    Groups.name(bucket.number()) + " lacks that snapshot, since a recovery has left it with "
                            + (last == 0 ? "none" : "the one at " + last) + ": see `lhstore standby status`");
            return true;
        }
        return false;
    }

    private CopyProgress progress() {
        return bucket.availability().step().getCopy();
    }

    private long copied() {
        return progress().getWhole();
    }

    /** It then copies only a snapshot that was begun after a recovery, and logs that it lacks those between. */
    private boolean isSetBack(StandbyPlan plan) {
        return bucket.doubt() != 0 && copied() < plan.getWhole().getTimestamp();
    }

    private static boolean isRead(Request request) {
        return request.hasGet() || request.hasScan() || request.hasChanges();
    }

    public boolean isIdle() {
        return plan() == null;
    }

    /** Null unless the bucket is closed for the standby that this node's table has. */
    private @Nullable StandbyPlan plan() {
        RestoreStep step = bucket.availability().step();
        ClusterJob job = step.getKind() == RestoreStep.Kind.CLOSED ? StandbyPlans.running(context.layout.jobs()) : null;
        return job != null
                        && job.getRound() == step.getRound()
                        && job.getRestore().getPhase() != RestorePlan.Phase.UNDOING
                        && bucket.availability().unloading() == null
                ? job.getRestore().getStandby()
                : null;
    }

    public void tick() {
        StandbyPlan plan = plan();
        if (plan == null || busy || context.now() < restUntil) {
            return;
        }
        CopyProgress at = progress();
        long next = plan.getNext().getTimestamp();
        if (written != at.getWhole()) {
            busy = true;
            afterWritten(tenure, this::noteWritten);
        } else if (at.getStageValue() > Stage.COPIED_VALUE
                || next == 0
                || (isSetBack(plan) && plan.getNext().getRecovery() == 0)) {
            return;
        } else if (!admission.admitsLoad()) {
            if (admission.lacksRoomForLoad()) {
                slots.noteTrouble(FULL, context.now());
            }
        } else if (context.now() < refusedUntil && !admission.canPromise(refusedBytes, true)) {
            slots.noteTrouble(FULL, context.now());
        } else if (next > at.getNext()) {
            CopyProgress.Builder begun = at.toBuilder()
                    .clearStage()
                    .clearResume()
                    .clearExpired()
                    .setNext(next)
                    .setOwed(TakeBack.owed(at, plan.getWhole().getTimestamp()));
            if (isSetBack(plan)) {
                begun.setLacksAfter(at.getWhole()).setLacksBefore(next);
            }
            fetch(plan, begun.build());
        } else if (next == at.getNext() && at.getStage() != Stage.COPIED) {
            fetch(plan, at);
        }
    }

    private void fetch(StandbyPlan plan, CopyProgress at) {
        busy = true;
        Pass pass = new Pass(at, bucket.range(), StandbyPlans.commitOf(at.getNext()));
        slots.take(
                taker,
                at.getNext() - at.getWhole() > LONG_ROUND,
                new SourcePages(
                        tenure,
                        plan,
                        pass,
                        bucket.doubt() != 0,
                        page -> reckon(pass, page.build(), plan.getWhole().getTimestamp()),
                        this::rest)::fetch);
    }

    private void reckon(Pass pass, CopyPage page, long whole) {
        if (whole == 0 || page.getWritesCount() == 0) {
            log(tenure, List.of(), page, this::noteWritten);
            return;
        }
        context.rows.read(
                null,
                (Rows rows) -> TakeBack.added(page, rows, whole),
                owed -> (long) Long.BYTES * owed.length,
                tenure.whileLasting((long[] owed) -> logWhatFits(pass, page, owed)),
                tenure.whileLasting(_ -> rest(DAMAGED)));
    }

    /** A small page of deletions may stand for gigabytes, so it is halved until it fits. */
    private void logWhatFits(Pass pass, CopyPage page, long[] owed) {
        int writes = page.getWritesCount();
        long bytes = Arrays.stream(owed, 0, writes).sum();
        // The page itself goes to the log and the rows.
        long needed = bytes + 2L * page.getSerializedSize();
        boolean isIndivisible = writes == 1 || pass.at().getStage() != Stage.KEYS;
        if (admission.canPromise(needed, isIndivisible)) {
            refusedUntil = Long.MIN_VALUE;
            admission.promise(needed);
            CopyPage.Builder owing = page.toBuilder();
            owing.getProgressBuilder().setOwed(page.getProgress().getOwed() + bytes);
            log(tenure, List.of(), owing.build(), this::noteWritten);
        } else if (isIndivisible) {
            refusedBytes = needed;
            refusedUntil = context.now() + REFUSAL_MILLIS;
            rest(FULL);
        } else {
            CopyPage.Builder half = pass.page(page.getWrites(writes / 2).getKey(), Stage.KEYS)
                    .addAllWrites(page.getWritesList().subList(0, writes / 2));
            logWhatFits(pass, Reminders.charge(half).build(), owed);
        }
    }

    /** Logs the page in one entry with those commands, and runs the action once the rows have it. */
    static void log(Tenure tenure, List<BucketCommand> first, CopyPage page, Runnable then) {
        Commands entry = Commands.newBuilder()
                .addAllCommands(first.stream().map(BucketCommand::encode).toList())
                .addCommands(new BucketCommand.Copy(page).encode())
                .build();
        tenure.propose(entry.toByteString(), () -> afterWritten(tenure, then));
    }

    static void afterWritten(Tenure tenure, Runnable then) {
        tenure.afterWritten(then);
        tenure.context().rows.writeSoon();
    }

    private void noteWritten() {
        written = copied();
        endTurn();
        tick();
    }

    private void rest(String trouble) {
        slots.noteTrouble(trouble, context.now());
        restUntil = context.now() + REST_MILLIS;
        endTurn();
    }

    private void endTurn() {
        busy = false;
        slots.free(taker);
    }
}
