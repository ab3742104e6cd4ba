package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.txn.view.DoubtCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Turns a page of changes into the writes that would undo them. */
final class Undoing {
    private Undoing() {}

    /**
     * Leaves out the keys that are as they were, and those whose old values are lost or in doubt. The page ends early once
     * the old values have about so many bytes.
     */
    static Rows.Page of(
            Rows.Page changes,
            Rows rows,
            long since,
            int bytes,
            Predicate<Version> hidden,
            DoubtCheck doubts,
            Consumer<HoleException> lost,
            Consumer<ByteString> doubtful) {
        List<Version> writes = new ArrayList<>();
        long size = 0;
        for (Version now : changes.versions()) {
            if (size >= bytes) {
                return new Rows.Page(writes, now.key());
            }
            Version then;
            try {
                then = rows.read(now.key(), since);
            } catch (HoleException hole) {
                lost.accept(hole);
                continue;
            }
            ByteString old = then == null || hidden.test(then) ? null : then.value();
            if (Objects.equals(old, now.value())) {
                continue;
            }
            if (doubts.wasInDoubt(now.key(), then, since)) {
                doubtful.accept(now.key());
                size += now.key().size();
            } else {
                writes.add(new Version(now.key(), now.start(), now.commit(), old));
                size += writes.getLast().bytes();
            }
        }
        return new Rows.Page(writes, changes.resume());
    }
}
