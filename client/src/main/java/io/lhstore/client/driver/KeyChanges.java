package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Batch;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finds which of some keys have changed between two snapshots, with a request for each row. A page begins at the first
 * key that is still in question, so it settles at least that one, however many other columns the row has.
 */
final class KeyChanges {
    private KeyChanges() {}

    /** See {@code Snapshot.changedSince}. */
    static Map<ByteString, Long> find(Session session, long since, long timestamp, Collection<ByteString> keys) {
        Map<ByteString, NavigableSet<ByteString>> byRow = new HashMap<>();
        for (ByteString key : keys) {
            byRow.computeIfAbsent(RowSpan.rowOf(key), row -> new TreeSet<>(Keys.ORDER))
                    .add(key);
        }
        Map<ByteString, Long> commits = new HashMap<>();
        List<NavigableSet<ByteString>> rows = new ArrayList<>(byRow.values());
        while (!rows.isEmpty()) {
            session.awaitInTime(engine -> Batch.run(
                    engine.calls,
                    rows.size(),
                    engine.deadline(),
                    row -> request(rows.get(row), since, timestamp),
                    (row, page) -> {
                        if (page.getCode() != Response.Code.OK) {
                            return Engine.failure(page);
                        }
                        settle(rows.get(row), page, commits);
                        return null;
                    }));
            rows.removeIf(Collection::isEmpty);
        }
        return commits;
    }

    private static Request.Builder request(NavigableSet<ByteString> open, long since, long timestamp) {
        ByteString first = open.first();
        ByteString last = open.last();
        int common = RowSpan.rowOf(first).size();
        while (common < first.size() && first.byteAt(common) == last.byteAt(common)) {
            common++;
        }
        return Calls.request(first, timestamp)
                .setChanges(Request.Scan.newBuilder()
                        .setPrefix(first.substring(0, common))
                        .setSince(since)
                        .setKeysOnly(true)
                        .setLimit(open.size()));
    }

    private static void settle(NavigableSet<ByteString> open, Response page, Map<ByteString, Long> commits) {
        for (Response.Entry entry : page.getEntriesList()) {
            if (open.remove(entry.getKey()) && !(entry.getDeleted() && Plants.isOn("import-revives-deleted-keys"))) {
                commits.put(entry.getKey(), entry.getCommit());
            }
        }
        (page.getResume().isEmpty() ? open : open.headSet(page.getResume())).clear();
    }
}
