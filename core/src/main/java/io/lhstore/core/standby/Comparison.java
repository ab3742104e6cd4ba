package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Works out a page of changes that the source can't list, from a page of all its keys. A bucket that a recovery has set back
 * needs that once the source has forgotten the deletions since its snapshot.
 */
final class Comparison {
    private static final int KEYS = 10_000;

    private Comparison() {}

    /** On a worker. The result ends where the first of the two listings does. */
    static Response changes(Response all, ByteString from, Pass pass, Rows rows, LostSpans lost, int bytes) {
        Rows.Query query = new Rows.Query(
                        0,
                        0,
                        pass.commit(),
                        from,
                        ByteString.EMPTY,
                        pass.range().last(),
                        all.getEntriesCount() + KEYS,
                        all.getSerializedSize() + bytes,
                        true,
                        key -> !KeyKind.of(key).isInternal())
                .endingAt(all.getResume());
        Rows.Page own = lost.readAround(query, rows.holes(), rows::changes, _ -> {});
        ByteString end = earlier(all.getResume(), Objects.requireNonNullElse(own.resume(), ByteString.EMPTY));

        NavigableMap<ByteString, Response.Entry> changes = new TreeMap<>(Keys.ORDER);
        for (Version version : own.versions()) {
            if (version.value() != null) {
                changes.put(
                        version.key(),
                        Response.Entry.newBuilder()
                                .setKey(version.key())
                                .setDeleted(true)
                                .build());
            }
        }
        for (Response.Entry entry : all.getEntriesList()) {
            if (entry.getCommit() < pass.at().getWhole()) {
                changes.remove(entry.getKey());
            } else {
                changes.put(entry.getKey(), entry);
            }
        }
        return Response.newBuilder()
                .addAllEntries(List.copyOf((end.isEmpty() ? changes : changes.headMap(end)).values()))
                .setResume(end)
                .build();
    }

    /** An empty one is the bucket's end. */
    private static ByteString earlier(ByteString one, ByteString other) {
        return one.isEmpty() || (!other.isEmpty() && Keys.ORDER.compare(other, one) < 0) ? other : one;
    }
}
