package io.lhstore.core.replica.chunks;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.wire.RowChunk;
import io.lhstore.protocol.wire.SnapshotPartOrBuilder;
import java.util.List;
import java.util.zip.CRC32C;

/** Rows as they travel in a snapshot or a log. */
public final class RowChunks {
    private RowChunks() {}

    static ByteString encode(List<RowChange> changes) {
        return of(changes).toByteString();
    }

    public static List<RowChange> decode(ByteString chunk) {
        return changes(Messages.parse(RowChunk.parser(), chunk));
    }

    public static RowChunk of(List<RowChange> changes) {
        RowChunk.Builder chunk = RowChunk.newBuilder();
        changes.forEach(change -> chunk.addRows(row(change)));
        return chunk.build();
    }

    /** Whether it is a version or a marker of a key in the span. */
    public static boolean isIn(Span span, RowChange change) {
        return span.contains(keyOf(change));
    }

    /** Empty unless it is a version or a marker. */
    public static ByteString keyOf(RowChange change) {
        return switch (change) {
            case RowChange.Version version -> version.key();
            case RowChange.RollbackMarker marker -> marker.key();
            case RowChange.CommitMarker marker -> marker.key();
            case RowChange.Clear _, RowChange.Hole _, RowChange.Mend _, RowChange.SaveCheckpoint _ -> ByteString.EMPTY;
        };
    }

    public static List<RowChange> changes(RowChunk chunk) {
        return chunk.getRowsList().stream().map(RowChunks::change).toList();
    }

    public static int checksum(SnapshotPartOrBuilder part) {
        CRC32C crc = new CRC32C();
        crc.update(part.getState().asReadOnlyByteBuffer());
        crc.update(part.getRows().asReadOnlyByteBuffer());
        return (int) crc.getValue();
    }

    private static RowChunk.Row.Builder row(RowChange change) {
        RowChunk.Row.Builder row = RowChunk.Row.newBuilder();
        return switch (change) {
            case RowChange.Version version -> {
                row.setKey(version.key())
                        .setStart(version.start())
                        .setCommit(version.commit())
                        .setFootprint(version.footprint());
                yield version.value() == null ? row : row.setValue(version.value());
            }
            case RowChange.RollbackMarker marker -> row.setKey(marker.key()).setStart(marker.start());
            case RowChange.CommitMarker marker ->
                row.setKey(marker.key())
                        .setStart(marker.start())
                        .setCommit(marker.commit())
                        .setFootprint(marker.footprint())
                        .setMarker(true);
            case RowChange.Hole hole ->
                row.setKey(hole.span().from())
                        .setHoleTo(hole.span().to())
                        .setStart(hole.since())
                        .setCommit(hole.through());
            case RowChange.Clear _, RowChange.Mend _, RowChange.SaveCheckpoint _ ->
                throw new IllegalArgumentException("not part of an export: " + change);
        };
    }

    private static RowChange change(RowChunk.Row row) {
        ByteString footprint = row.hasFootprint() ? row.getFootprint() : Footprints.ANYWHERE;
        if (!row.getHoleTo().isEmpty()) {
            return new RowChange.Hole(new Span(row.getKey(), row.getHoleTo()), row.getStart(), row.getCommit());
        } else if (row.getMarker()) {
            return new RowChange.CommitMarker(row.getKey(), row.getStart(), row.getCommit(), footprint);
        }
        return row.getCommit() == 0
                ? new RowChange.RollbackMarker(row.getKey(), row.getStart())
                : new RowChange.Version(
                        row.getKey(),
                        row.getStart(),
                        row.getCommit(),
                        row.hasValue() ? row.getValue() : null,
                        footprint);
    }
}
