package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one page of a snapshot from the source.
 *
 * @param wasRebuilt the bucket may be further behind than the source's feed allows for
 */
record SourcePages(
        Tenure tenure,
        StandbyPlan plan,
        Pass pass,
        boolean wasRebuilt,
        Consumer<CopyPage.Builder> done,
        Consumer<String> failed) {
    void fetch() {
        ByteString from = pass.from();
        if (from == null) {
            done.accept(pass.page(null, following()));
        } else if (pass.at().getStage() == Stage.KEYS) {
            fetchKeys(from);
        } else if (plan.getNext().getObserversCount() == 0) {
            listed(from, pass.page(null, following()));
        } else if (pass.at().getWhole() == 0) {
            requireNoLedger(from);
        } else {
            fetchNotices(from);
        }
    }

    private Stage following() {
        return pass.at().getStage() == Stage.KEYS
                        && (plan.getNext().getObserversCount() > 0 || pass.at().hasReminding())
                ? Stage.NOTICES
                : Stage.COPIED;
    }

    /** They include all that the bucket has of a snapshot that was given up. */
    private void fetchKeys(ByteString from) {
        long since = pass.at().getWhole();
        if (wasRebuilt && since == 0) {
            compare(from);
        } else if (wasRebuilt || plan.getNext().getRecovery() != 0) {
            // Nodes that the recovery gave up may have moved the feed past any bucket.
            ask(changes(from, since), this::changed, () -> compare(from));
        } else {
            ask(changes(from, since), this::changed);
        }
    }

    private Request.Builder changes(ByteString from, long since) {
        Request.Scan.Builder changes = Request.Scan.newBuilder().setSince(since);
        changes.getFilterBuilder().setLast(pass.range().last()).setAllTables(true);
        return Request.newBuilder().setKey(from).setChanges(changes);
    }

    private void changed(Response answer) {
        CopyPage.Builder page = pass.page(answer.getResume(), following());
        for (Response.Entry entry : answer.getEntriesList()) {
            CopyPage.Write.Builder write = CopyPage.Write.newBuilder().setKey(entry.getKey());
            page.addWrites(entry.getDeleted() ? write : write.setValue(entry.getValue()));
        }
        done.accept(Reminders.charge(page));
    }

    private void compare(ByteString from) {
        Context context = tenure.context();
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        LostSpans lost = new LostSpans(context.rows.mending().lostIn(Span.of(pass.range())));
        // An earlier leader's last page may not be in the rows yet.
        ask(
                changes(from, 0),
                all -> Copier.afterWritten(
                        tenure,
                        () -> context.rows.inBulk(
                                (Rows rows) -> Comparison.changes(all, from, pass, rows, lost, bytes),
                                tenure.whileLasting((Response found) -> changed(found)),
                                tenure.whileLasting(_ -> failed.accept(Copier.DAMAGED)))));
    }

    /** Folders of format 3 have such pages at a bucket's first position, for any of its keys. No new ones are made. */
    private void requireNoLedger(ByteString from) {
        ByteString ledger = Notices.ledger(Keys.position(from));
        scanLedger(
                Request.newBuilder()
                        .setKey(ledger)
                        .setScan(Request.Scan.newBuilder().setPrefix(ledger).setLimit(1)),
                from);
    }

    private void scanLedger(Request.Builder scan, ByteString from) {
        ask(scan, answer -> {
            if (answer.getEntriesCount() > 0) {
                failed.accept(
                        "the source has notifications from before release 0.4.0. Let its workers finish those, and then abandon the standby and start it again");
            } else if (answer.getResume().isEmpty()) {
                fetchNotices(from);
            } else {
                scanLedger(scan.setKey(answer.getResume()), from);
            }
        });
    }

    private void fetchNotices(ByteString from) {
        Request.Builder request = Request.newBuilder().setKey(from);
        request.getAskBacklogBuilder().setList(true).setPaged(true);
        ask(request, answer -> {
            BucketBacklog backlog = answer.getBacklog();
            boolean nextBucket = backlog.getResume().isEmpty() && backlog.getLastPosition() != Range.ALL.last();
            CopyPage.Builder page = pass.page(
                    nextBucket ? Keys.startOf(backlog.getLastPosition() + 1) : backlog.getResume(), following());
            backlog.getNoticesList().stream()
                    .filter(pass::owns)
                    .forEach(
                            notice -> page.addWrites(CopyPage.Write.newBuilder().setKey(notice)));
            listed(from, page);
        });
    }

    private void listed(ByteString from, CopyPage.Builder page) {
        new Reminders(tenure, pass, page, done, () -> failed.accept(Copier.DAMAGED)).compare(from);
    }

    private void ask(Request.Builder request, Consumer<Response> answered) {
        ask(request, answered, null);
    }

    /** @param ifTooOld another way to the same answer */
    private void ask(Request.Builder request, Consumer<Response> answered, @Nullable Runnable ifTooOld) {
        request.setTimestamp(pass.at().getNext());
        tenure.context().source.ask(StandbyPlans.source(plan), request.build(), tenure.whileLasting(answer -> {
            if (answer.getCode() == Response.Code.TOO_OLD && ifTooOld != null) {
                ifTooOld.run();
            } else if (answer.getCode() == Response.Code.TOO_OLD && !pass.at().getExpired()) {
                done.accept(CopyPage.newBuilder()
                        .setProgress(pass.at().toBuilder().setExpired(true))
                        .setCommit(pass.commit()));
            } else if (answer.getCode() != Response.Code.OK) {
                failed.accept("at the source, " + answer.getDetail());
            } else if (answer.getGeneration() != plan.getGeneration()) {
                failed.accept("the source was recovered, or is another cluster");
            } else {
                answered.accept(answer);
            }
        }));
    }
}
