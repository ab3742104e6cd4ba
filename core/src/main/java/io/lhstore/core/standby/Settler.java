package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.BucketAdmission;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A promoted bucket's leader, for one tenure. The bucket serves while this takes back what it has of later snapshots, and
 * makes its notifications pending. A call has its own keys settled first, so no other part of the bucket knows of this.
 */
public final class Settler {
    private static final int CALLS_PER_PAGE = 256;
    private static final String TAKING_BACK = "the promotion is still taking back a part of a later snapshot";
    private static final String FULL = "a disk is full: free space or add nodes";

    /** A call that waits for one key or, with a prefix, for all from there on that have it. */
    private static final class Wish {
        final Call call;
        final Runnable again;
        final ByteString prefix;

        /** Null once all is done. */
        @Nullable
        ByteString from;

        Wish(Call call, Runnable again) {
            this.call = call;
            this.again = again;
            prefix = call.request().getScan().getPrefix();
            from = call.request().getKey();
        }
    }

    private final Bucket bucket;
    private final Tenure tenure;
    private final Context context;
    private final CopySlots slots;
    private final CopySlots.Taker taker;
    private final BucketAdmission admission;
    private final int bytes;
    private final Queue<Wish> wishes = new ArrayDeque<>(0);
    private @Nullable Call passing;

    /** As far as the rows show it. */
    private CopyProgress at;

    /** One page at a time, from its reading until the rows have it. */
    private boolean busy;

    private boolean wantsSlot;
    private PromotionPage.@Nullable Found found;
    private long restUntil = Long.MIN_VALUE;

    public Settler(Bucket bucket, Tenure tenure, CopySlots slots, BucketAdmission admission) {
        this.admission = admission;
        this.bucket = bucket;
        this.tenure = tenure;
        this.slots = slots;
        at = bucket.availability().step().getCopy();
        taker = tenure::isOver;
        context = tenure.context();
        bytes = context.settings.getInt(Setting.BATCH_BYTES);
    }

    public boolean isIdle() {
        return !bucket.availability().isSettling();
    }

    /** Unless it is idle. If true, the call has been answered, or will be served again. */
    public boolean putsOff(Call call, Runnable again) {
        Request request = call.request();
        if (call.equals(passing) || !mustWait(request)) {
            return false;
        } else if (!staysStale()
                && (isForOneKey(request) || request.getScan().getPrefix().size() > Keys.POSITION_BYTES)) {
            wishes.add(new Wish(call, again));
            proceed();
        } else {
            call.reply(Response.Code.RETRY, TAKING_BACK);
        }
        return true;
    }

    private static boolean isForOneKey(Request request) {
        return request.hasGet() || request.hasTurn() || request.hasPrewrite();
    }

    private boolean mustWait(Request request) {
        if (isForOneKey(request)) {
            return !isSettled(request.getKey());
        } else if (request.hasAskBacklog()) {
            return request.getAskBacklog().getList();
        }
        Operation.Stage stage = Operation.of(request).stage();
        return at.getStage() == Stage.TAKING_BACK
                && (stage == Operation.Stage.READ || stage == Operation.Stage.LOCK)
                && !request.hasAskRoom()
                && !request.hasRecheck()
                && request.getChanges().getSince() == 0;
    }

    private boolean isSettled(ByteString key) {
        Stage own = KeyKind.of(key) == KeyKind.NOTICE ? Stage.NOTIFYING : Stage.TAKING_BACK;
        ByteString last = own == Stage.NOTIFYING ? Notices.reminder(key) : key;
        return isIdle()
                || at.getStageValue() > own.getNumber()
                || (at.getStage() == own && Keys.ORDER.compare(last, at.getResume()) < 0);
    }

    public void tick() {
        if (isIdle()) {
            return;
        }
        wishes.removeIf(wish -> wish.call.isAnswered());
        if (!wantsSlot && context.now() >= restUntil) {
            wantsSlot = true;
            slots.take(taker, true, this::findNext);
        }
    }

    private void proceed() {
        if (busy || (found == null && wishes.isEmpty())) {
            return;
        }
        busy = true;
        if (found != null) {
            settle(found, pass());
        } else {
            settleWishes(pass());
        }
    }

    /** Only if a recovery has set the bucket back after the promotion's end, and it came here since. What it has then stays. */
    private boolean lacksKeptSnapshot() {
        return at.getKept() <= context.cleanUpLimit();
    }

    /** It has keys of a later snapshot, and can't take them back. Nothing is served until their refusal is logged. */
    private boolean staysStale() {
        return lacksKeptSnapshot() && at.getStage() == Stage.TAKING_BACK && at.getNext() > at.getKept();
    }

    private Pass pass() {
        return Pass.ofPromotion(at, bucket.range());
    }

    private LostSpans lost() {
        return new LostSpans(context.rows.mending().lostIn(Span.of(bucket.range())));
    }

    private void findNext() {
        Pass pass = pass();
        LostSpans lost = lost();
        context.rows.inBulk(
                rows -> new PromotionPage(rows, pass, lost, bytes).findNext(),
                tenure.whileLasting((PromotionPage.Found keys) -> {
                    found = keys;
                    proceed();
                }),
                tenure.whileLasting(_ -> rest(Copier.DAMAGED)));
    }

    private void settle(PromotionPage.Found keys, Pass pass) {
        boolean givesUp = lacksKeptSnapshot();
        List<BucketCommand> refusal = staysStale() ? StaleKeys.refusal(bucket, context.layout) : List.of();
        LostSpans lost = lost();
        context.rows.read(
                null,
                rows -> givesUp
                        ? pass.page(null, Stage.SETTLED).build()
                        : new PromotionPage(rows, pass, lost, bytes).advance(keys),
                CopyPage::getSerializedSize,
                tenure.whileLasting((CopyPage page) -> {
                    if (fits(page)) {
                        Copier.log(tenure, refusal, page, this::endTurn);
                    } else {
                        rest(FULL);
                    }
                }),
                tenure.whileLasting(_ -> rest(Copier.DAMAGED)));
    }

    /** Room has been kept for it, unless another program has taken that. */
    private boolean fits(CopyPage page) {
        return page.getWritesCount() == 0 || admission.admitsOwed();
    }

    private void rest(String trouble) {
        slots.noteTrouble(trouble, context.now());
        restUntil = context.now() + Copier.REST_MILLIS;
        endTurn();
    }

    private void endTurn() {
        at = bucket.availability().step().getCopy();
        busy &= found == null;
        found = null;
        wantsSlot = false;
        slots.free(taker);
        proceed();
        tick();
    }

    private void settleWishes(Pass pass) {
        List<Wish> batch = new ArrayList<>();
        while (!wishes.isEmpty() && batch.size() < CALLS_PER_PAGE) {
            Wish wish = wishes.remove();
            if (staysStale()) {
                wish.call.reply(Response.Code.RETRY, TAKING_BACK);
            }
            boolean isDue = !isIdle() && !lacksKeptSnapshot() && mustWait(wish.call.request());
            wish.from = isDue ? wish.from : null;
            batch.add(wish);
        }
        LostSpans lost = lost();
        context.rows.read(
                null,
                rows -> {
                    PromotionPage page = new PromotionPage(rows, pass, lost, bytes);
                    batch.forEach(wish -> wish.from = wish.from == null ? null : page.add(wish.from, wish.prefix));
                    return page.build();
                },
                CopyPage::getSerializedSize,
                tenure.whileLasting((CopyPage page) -> {
                    if (page.getWritesCount() + page.getLostCount() == 0) {
                        release(batch);
                    } else if (!fits(page)) {
                        refuse(batch, FULL);
                    } else {
                        Copier.log(tenure, List.of(), page, () -> release(batch));
                    }
                }),
                tenure.whileLasting(_ -> refuse(batch, Copier.DAMAGED)));
    }

    private void refuse(List<Wish> batch, String trouble) {
        batch.forEach(wish -> wish.call.reply(Response.Code.RETRY, "the promotion is held up, since " + trouble));
        release(batch);
    }

    private void release(List<Wish> batch) {
        at = bucket.availability().step().getCopy();
        for (Wish wish : batch) {
            if (wish.call.isAnswered() || tenure.isOver()) {
                continue;
            }
            if (wish.from != null) {
                wishes.add(wish);
            } else {
                passing = wish.call;
                wish.again.run();
            }
        }
        passing = null;
        busy = false;
        proceed();
    }
}
