package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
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
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a limited client from ending a combiner's additions to rows that it may not write: by replacing or deleting their
 * record, or by a run that takes their notification.
 */
final class QueueRights implements LockHook {
    private static final int PAGE_RECORDS = 5000;
    private static final int PAGE_BYTES = 1 << 20;

    /** A long queue takes many folds, and each must not read all of it. A record beyond these can still not be deleted. */
    private static final int MOST_PAGES = 8;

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
        cells.readPinned(
                cell, prewrite, rows -> isRun ? others.areUnder(first, rows) : others.areAt(first, rows), found -> {
                    if (found) {
                        refuse(prewrite);
                    } else {
                        again.run();
                    }
                });
        return false;
    }

    private static void refuse(Call prewrite) {
        prewrite.reply(
                Code.INVALID,
                "forbidden: the combiner's queue has additions to rows that this certificate may not write");
    }

    /** For additions that are in the snapshot, or may yet be, and are to other rows than those with these prefixes. */
    private record Search(List<ByteString> own, long snapshot) {
        boolean areIn(Cell record) {
            Command lock = record.lock;
            Cell.Outcome version = record.versionBelow(snapshot);
            return (lock != null && lock.getStart() < snapshot && lock.hasValue() && areInValue(lock.getValue()))
                    || (version != null && areInValue(version.value));
        }

        boolean areAt(ByteString key, Rows rows) {
            Version version = rows.read(key, snapshot);
            return version != null && areInValue(version.value());
        }

        boolean areUnder(ByteString prefix, Rows rows) {
            ByteString from = prefix;
            for (int pages = 0; from != null && pages < MOST_PAGES; pages++) {
                Rows.Page page = rows.scan(from, prefix, Keys.position(prefix), snapshot, PAGE_RECORDS, PAGE_BYTES);
                if (page.versions().stream().anyMatch(version -> areInValue(version.value()))) {
                    return true;
                }
                from = page.resume();
            }
            return false;
        }

        private boolean areInValue(@Nullable ByteString stored) {
            return stored != null && !CombinerQueues.addsOnlyTo(stored, key -> Rights.covers(own, key));
        }
    }
}
