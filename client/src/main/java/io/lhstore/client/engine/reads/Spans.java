package io.lhstore.client.engine.reads;

import com.google.protobuf.ByteString;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import java.util.List;

/** A {@link RowSpan} on the wire. */
public final class Spans {
    private Spans() {}

    public static Request.Builder recheck(RowSpan span, long start, long commit) {
        Request.Recheck.Builder recheck = Request.Recheck.newBuilder().setStart(start);
        return Calls.request(span.from(), commit).setRecheck(span.end() == null ? recheck : recheck.setEnd(span.end()));
    }

    public static Coordinate.Seen.Builder seen(RowSpan span) {
        Coordinate.Seen.Builder seen =
                Coordinate.Seen.newBuilder().setKey(KeyName.newBuilder().setEncoded(span.from()));
        ByteString end = span.end();
        return end == null ? seen : seen.setToColumn(end.isEmpty() ? end : ByteString.copyFrom(Keys.column(end)));
    }

    public static List<RowSpan> readBy(Coordinate.Commit commit) {
        return commit.getReadsCount() == 0
                ? List.of()
                : commit.getReadsList().stream().map(Spans::of).toList();
    }

    private static RowSpan of(Coordinate.Seen seen) {
        ByteString from = Coordinator.keyOf(seen.getKey());
        return new RowSpan(from, seen.hasToColumn() ? RowSpan.endAt(from, seen.getToColumn()) : null);
    }

    /** For a client that may not hash. */
    public static KeyName.Builder name(ByteString key) {
        return KeyName.newBuilder()
                .setTable(Keys.table(key))
                .setRow(ByteString.copyFrom(Keys.row(key)))
                .setColumn(ByteString.copyFrom(Keys.column(key)));
    }

    public static ConflictException conflictOn(RowSpan span) {
        return new ConflictException("conflict with another transaction on what this one has "
                + (span.end() == null ? "read: " : "listed from ") + Key.decode(span.from()));
    }
}
