package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.DoubtMark;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Shows a sweep the writes that a recovery has kept aside, as if they had committed as late as they can have. So the sweep
 * takes such a key only if that is right whether or not its transaction committed. It runs on a worker.
 */
final class DoubtfulSweeps {
    private DoubtfulSweeps() {}

    /** No stored value is empty, so a rewind finds each of these keys changed. */
    static Rows.Page withUndecided(Rows.Page page, Rows.Query query, DoubtCheck check) {
        if (check.marks().isEmpty()) {
            return page;
        }
        NavigableMap<ByteString, Version> versions = new TreeMap<>(Keys.ORDER);
        page.versions().forEach(version -> versions.put(version.key(), version));
        ByteString resume = page.resume();
        for (DoubtMark mark : check.marks().tailMap(query.from(), true).values()) {
            ByteString key = mark.getKey();
            if ((resume != null && Keys.ORDER.compare(key, resume) >= 0)
                    || Long.compareUnsigned(Keys.position(key), query.lastPosition()) > 0) {
                break;
            }
            long commit = query.wanted().test(key) ? check.latestCommit(mark, query.before()) : 0;
            if (commit == 0) {
                continue;
            }
            if (versions.headMap(key).size() >= query.limit()) {
                resume = key;
                break;
            } else if (mark.getTransaction() >= query.since() && query.takes(commit, false)) {
                versions.put(key, new Version(key, mark.getTransaction(), commit, ByteString.EMPTY));
            } else if (mark.hasWrite() || query.since() != 0) {
                // An undecided deletion is no reason to spare a key from being deleted.
                versions.remove(key);
            }
        }
        return new Rows.Page(List.copyOf((resume == null ? versions : versions.headMap(resume)).values()), resume);
    }
}
