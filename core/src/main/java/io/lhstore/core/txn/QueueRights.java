package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a limited client from ending a combiner's additions to rows that it may not write: by replacing or deleting their
 * record, or by a run that takes their notification.
 */
final class QueueRights implements LockHook {
    private static final int PAGE_RECORDS = 5000;
    private static final int PAGE_BYTES = 1 << 20;

    private record Found(boolean any, @Nullable ByteString resume) {}

    private final Cells cells;

    QueueRights(Cells cells) {
        this.cells = cells;
    }

    @Override
    public boolean permits(Call prewrite, Cell cell, boolean hasRead, Runnable again) {
        List<ByteString> own = prewrite.request().getPrewrite().getRowsList();
        if (own.isEmpty() || !CombinerQueues.holdsAdditions(cell.key)) {
            return true;
        }
        boolean isRun = KeyKind.of(cell.key) == KeyKind.NOTICE;
        ByteString first = isRun ? Notices.subject(cell.key) : cell.key;
        Search others = new Search(own, prewrite.request().getTimestamp());
        if (cells.within(new RowSpan(first, isRun ? ByteString.EMPTY : null)).stream()
                .anyMatch(record -> record.key.startsWith(first) && others.areIn(record))) {
            refuse(prewrite);
            return false;
        } else if (hasRead) {
            return true;
        }
        search(
                prewrite,
                cell,
                rows -> isRun ? others.under(first, first, rows) : others.at(first, rows),
                others,
                again);
        return false;
    }

    /** Reads a page at a time, so that a long queue holds up no other reads. */
    private void search(Call prewrite, Cell cell, Function<Rows, Found> read, Search others, Runnable again) {
        cells.readPinned(cell, prewrite, read, found -> {
            ByteString resume = found.resume();
            if (found.any()) {
                refuse(prewrite);
            } else if (resume == null
                    || cell.isWrittenSince(others.snapshot)
                    || cell.outcomeOf(others.snapshot) != null) {
                // A conflict ends it early, since the next read's pin would not keep that in memory.
                again.run();
            } else {
                ByteString slot = Notices.subject(cell.key);
                search(prewrite, cell, rows -> others.under(slot, resume, rows), others, again);
            }
        });
    }

    private static void refuse(Call prewrite) {
        prewrite.reply(
                Code.INVALID,
                "forbidden: the combiner's queue has additions to rows that this certificate may not write");
    }

    /** For additions that are in the snapshot, or may yet be, and are to other rows than those with these prefixes. */
    private record Search(List<ByteString> own, long snapshot) {
        boolean areIn(Cell record) {
            HeldLock lock = record.lock;
            Cell.Outcome version = record.versionBelow(snapshot);
            return (lock != null && lock.start() < snapshot && areInValue(lock.value()))
                    || (version != null && areInValue(version.asVersion().value()));
        }

        Found at(ByteString key, Rows rows) {
            Version version = rows.read(key, snapshot);
            return new Found(version != null && areInValue(version.value()), null);
        }

        Found under(ByteString prefix, ByteString from, Rows rows) {
            Rows.Page page = rows.scan(from, prefix, Keys.position(prefix), snapshot, PAGE_RECORDS, PAGE_BYTES);
            return new Found(page.versions().stream().anyMatch(version -> areInValue(version.value())), page.resume());
        }

        private boolean areInValue(@Nullable ByteString stored) {
            return stored != null && !CombinerQueues.addsOnlyTo(stored, key -> Rights.covers(own, key));
        }
    }
}
