package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress.Reminding;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Turns a page that lists the source's notices into one that has only its differences from the bucket's {@linkplain
 * KeyKind#REMINDER reminders}. Those are found among the changes since the oldest of them. To keep that search short, all
 * are <em>renewed</em> once as many other keys have been written, and before clean-up takes them out of the index of changes.
 */
final class Reminders {
    private static final int KEYS = 10_000;
    private static final ByteString PRESENT = ByteString.copyFrom(new byte[1]);

    private final Tenure tenure;
    private final Pass pass;
    private final CopyPage.Builder page;
    private final Consumer<CopyPage.Builder> done;
    private final Runnable damaged;
    private final Reminding.Builder state;
    private final int bytes;

    /** Empty at the bucket's end. */
    private final ByteString end;

    private final NavigableSet<ByteString> toWrite = new TreeSet<>(Keys.ORDER);
    private long deletedBytes;

    Reminders(Tenure tenure, Pass pass, CopyPage.Builder listed, Consumer<CopyPage.Builder> done, Runnable damaged) {
        this.tenure = tenure;
        this.pass = pass;
        this.done = done;
        this.damaged = damaged;
        listed.getWritesList().forEach(notice -> toWrite.add(Notices.reminder(notice.getKey())));
        page = listed.clearWrites();
        end = Notices.amongReminders(page.getProgress().getResume());
        state = pass.at().getReminding().toBuilder();
        bytes = tenure.context().settings.getInt(Setting.BATCH_BYTES);
    }

    /** Counts a page of the stage {@code KEYS}. */
    static CopyPage.Builder charge(CopyPage.Builder page) {
        if (page.getProgress().hasReminding()) {
            Reminding.Builder state = page.getProgressBuilder().getRemindingBuilder();
            state.setCredit(state.getCredit() - page.getWritesCount());
        }
        return page;
    }

    /** @param from where the listing began */
    void compare(ByteString from) {
        if (state.getSince() == 0) {
            state.setSince(pass.commit()).setRenewed(pass.commit());
        } else if (pass.at().getResume().isEmpty() && isRenewalDue()) {
            state.setRenewed(pass.commit()).clearCredit();
        }
        if (state.getSince() == pass.commit()) {
            finish();
        } else {
            // An earlier leader's last page may not be in the rows yet.
            Copier.afterWritten(tenure, () -> read(Notices.amongReminders(from)));
        }
    }

    private boolean isRenewalDue() {
        long ahead = state.getSince() - tenure.context().safePoint();
        return state.getCredit() <= 0 || ahead < (pass.commit() - state.getSince()) / 8;
    }

    private boolean renews() {
        return state.getRenewed() == pass.commit();
    }

    private void read(ByteString from) {
        Rows.Query query = new Rows.Query(
                        state.getSince(),
                        0,
                        pass.commit(),
                        from,
                        ByteString.EMPTY,
                        pass.range().last(),
                        KEYS,
                        bytes,
                        true,
                        key -> KeyKind.of(key) == KeyKind.REMINDER)
                .endingAt(end);
        LostSpans lost = new LostSpans(tenure.context().rows.mending().lostIn(Span.of(pass.range())));
        tenure.context()
                .rows
                .inBulk(
                        (Rows rows) -> lost.readAround(query, rows.holes(), rows::changes, _ -> {}),
                        tenure.whileLasting(this::found),
                        tenure.whileLasting(_ -> damaged.run()));
    }

    private void found(Rows.Page own) {
        for (Version reminder : own.versions()) {
            ByteString key = reminder.key();
            if (reminder.value() == null) {
                continue;
            }
            if (deletedBytes > bytes) {
                toWrite.tailSet(key).clear();
                page.setProgress(
                        pass.page(Notices.amongShelved(key), Stage.COPIED).getProgress());
                finish();
                return;
            } else if (!toWrite.contains(key)) {
                page.addWritesBuilder().setKey(key);
                deletedBytes += key.size();
            } else if (!renews()) {
                toWrite.remove(key);
            }
        }
        ByteString resume = own.resume();
        if (resume != null && (end.isEmpty() || Keys.ORDER.compare(resume, end) < 0)) {
            read(resume);
        } else {
            finish();
        }
    }

    private void finish() {
        toWrite.forEach(key -> page.addWritesBuilder().setKey(key).setValue(PRESENT));
        state.setCredit(state.getCredit() + (renews() ? toWrite.size() : -page.getWritesCount()));
        if (!renews() || page.getProgress().getStage() != Stage.COPIED) {
            page.getProgressBuilder().setReminding(state);
        } else if (state.getCredit() > 0) {
            page.getProgressBuilder().setReminding(state.setSince(pass.commit()));
        } else {
            page.getProgressBuilder().clearReminding();
        }
        done.accept(page);
    }
}
