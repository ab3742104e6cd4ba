package io.lhstore.core.standby;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.SafePoint;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbyPlans;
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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's leader on a standby, for one tenure. Each page is logged with the progress that it makes, and only the tenure
 * that fetched it can log it. So no page comes twice, late or out of order.
 */
public final class Copier {
    private static final long REST_MILLIS = 250;
    /** The changes of a longer time may well fill their pages. */
    private static final long LONG_ROUND = Timestamps.ofMillis(10_000);

    private final Bucket bucket;
    private final Tenure tenure;
    private final Context context;
    private final CopySlots slots;
    private final CopySlots.Taker taker;
    private final BooleanSupplier hasRoom;
    /** The last snapshot that the rows show all of. */
    private long written;

    private boolean busy;
    private boolean fetching;
    private long restUntil = Long.MIN_VALUE;

    public Copier(Bucket bucket, Tenure tenure, CopySlots slots, BooleanSupplier hasRoom) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.slots = slots;
        this.hasRoom = hasRoom;
        taker = tenure::isOver;
        context = tenure.context();
    }

    /** Whether this is a read that the closed bucket can answer from a whole snapshot. */
    public boolean shows(Request request) {
        StandbyPlan plan = plan();
        long timestamp = request.getTimestamp();
        if (plan == null || !isRead(request) || written == 0 || timestamp >= written + StandbyPlans.SPAN) {
            return false;
        }
        return timestamp >= written
                || (timestamp >= plan.getOldest()
                        && timestamp < plan.getWhole().getTimestamp() + StandbyPlans.SPAN
                        && plan.hasWhole());
    }

    /** Of a call that it does not {@linkplain #shows show} anything. If true, that has been answered. */
    public boolean refuses(Call call) {
        StandbyPlan plan = plan();
        if (plan == null) {
            return false;
        } else if ((call.request().hasPrewrite() || call.request().hasPutPage()) && !plan.getPromoting()) {
            call.reply(
                    Response.Code.INVALID,
                    "this cluster is a standby, and takes no writes before `lhstore standby promote`");
            return true;
        }
        return isRead(call.request()) && SafePoint.refuses(call, plan.getOldest(), context);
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
        CopyProgress at = bucket.availability().step().getCopy();
        long next = plan.getNext().getTimestamp();
        if (written != at.getWhole()) {
            awaitRows();
        } else if (plan.getPromoting()) {
            settle(
                    plan,
                    isPromoted(at)
                            ? at
                            : at.toBuilder()
                                    .setStage(Stage.TAKING_BACK)
                                    .clearResume()
                                    .build());
        } else if (isPromoted(at) || next == 0 || !hasRoom.getAsBoolean()) {
            return;
        } else if (next > at.getNext()) {
            fetch(
                    plan,
                    CopyProgress.newBuilder()
                            .setWhole(at.getWhole())
                            .setNext(next)
                            .build());
        } else if (next == at.getNext() && at.getStage() != Stage.COPIED) {
            fetch(plan, at);
        }
    }

    private static boolean isPromoted(CopyProgress at) {
        return at.getStageValue() >= Stage.TAKING_BACK_VALUE;
    }

    private void fetch(StandbyPlan plan, CopyProgress at) {
        busy = true;
        fetching = true;
        Pass pass = new Pass(at, bucket.range(), StandbyPlans.commitOf(at.getNext()));
        slots.take(
                taker,
                at.getNext() - at.getWhole() > LONG_ROUND,
                new SourcePages(tenure, plan, pass, this::log, this::rest)::fetch);
    }

    private void settle(StandbyPlan plan, CopyProgress at) {
        // The change of the table that began the promotion has defined the observers.
        boolean defined = bucket.pending().observers().getVersion()
                >= context.layout.observers().getVersion();
        if (at.getStage() == Stage.SETTLED || at.getWhole() == 0 || (at.getStage() == Stage.NOTIFYING && !defined)) {
            return;
        }
        busy = true;
        long whole = plan.getWhole().getTimestamp();
        // Only a recovery leaves a bucket behind the others.
        long kept = at.getWhole() < whole && at.getWhole() > context.safePoint() ? at.getWhole() : whole;
        Pass pass = new Pass(at, bucket.range(), StandbyPlans.promotionAfter(at.getNext()));
        PromotionPages pages = new PromotionPages(pass, kept, context.settings.getInt(Setting.BATCH_BYTES));
        slots.take(
                taker,
                true,
                () -> context.rows.inBulk(
                        pages::read,
                        tenure.whileLasting(this::log),
                        tenure.whileLasting(_ -> rest("some of its rows are damaged"))));
    }

    private void log(CopyPage.Builder page) {
        Commands entry = Commands.newBuilder()
                .addCommands(new BucketCommand.Copy(page.build()).encode())
                .build();
        tenure.propose(entry.toByteString(), this::awaitRows);
    }

    private void awaitRows() {
        busy = true;
        long whole = bucket.availability().step().getCopy().getWhole();
        tenure.afterWritten(() -> {
            written = whole;
            endTurn();
            tick();
        });
        context.rows.writeSoon();
    }

    private void rest(String trouble) {
        slots.noteTrouble(trouble, context.now());
        restUntil = context.now() + REST_MILLIS;
        endTurn();
    }

    private void endTurn() {
        busy = false;
        fetching = false;
        slots.free(taker);
    }

    /** Whether it waits for a source that may be gone, and a promotion for it. The tenure must then end. */
    public boolean isOutdated() {
        StandbyPlan plan = plan();
        return fetching && plan != null && plan.getPromoting();
    }
}
