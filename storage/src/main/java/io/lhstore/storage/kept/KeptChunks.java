package io.lhstore.storage.kept;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.RowChunk;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a span from a file of {@link KeptFiles}. Each chunk names its positions, so that its damage costs only those. */
public final class KeptChunks implements Rows.Export {
    private static final int CHECKED_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
    private static final int HEADER_BYTES = CHECKED_BYTES + Integer.BYTES;

    private final Path path;
    private final List<Hole> holes = new ArrayList<>();
    private Span span;
    private long offset;
    private boolean isOver;

    public KeptChunks(Path path, Span span) {
        this.path = path;
        this.span = span;
    }

    static ByteBuffer frame(List<RowChange> chunk) {
        Range range = chunk.stream()
                .map(row -> row instanceof Hole hole ? hole.span() : Span.of(RowChunks.keyOf(row)))
                .reduce(Span::joined)
                .map(Span::positions)
                .orElse(Range.ALL);
        byte[] rows = RowChunks.of(chunk).toByteArray();
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + rows.length)
                .putLong(range.first())
                .putLong(range.last())
                .putInt(rows.length)
                .putInt(Parity.checksum(ByteBuffer.wrap(rows)));
        return frame.putInt(Parity.checksum(frame.slice(0, CHECKED_BYTES)))
                .put(rows)
                .flip();
    }

    @Override
    public List<RowChange> next(int bytes) {
        List<RowChange> rows = new ArrayList<>();
        try (FileChannel file = FileChannel.open(path)) {
            while (rows.isEmpty() && !isOver) {
                readChunk(file, rows);
            }
        } catch (IOException e) {
            if (!isOver) {
                holes.add(new Hole(span, Long.MAX_VALUE));
                isOver = true;
            }
        }
        if (rows.isEmpty()) {
            holes.stream()
                    .filter(hole -> hole.span().overlaps(span))
                    .forEach(hole -> rows.add(new Hole(hole.span().within(span), hole.through())));
            holes.clear();
        }
        return rows;
    }

    private void readChunk(FileChannel file, List<RowChange> rows) throws IOException {
        ByteBuffer header = Disk.read(file, offset, ByteBuffer.allocate(HEADER_BYTES));
        if (header.limit() < HEADER_BYTES
                || header.getInt(CHECKED_BYTES) != Parity.checksum(header.slice(0, CHECKED_BYTES))) {
            throw new IOException(path + " is cut short or damaged");
        }
        Span covered = Span.of(new Range(header.getLong(), header.getLong()));
        int length = header.getInt();
        offset += HEADER_BYTES + length;
        isOver = length == 0;
        if (!covered.overlaps(span)) {
            return;
        }
        ByteBuffer chunk = Disk.read(file, offset - length, ByteBuffer.allocate(length));
        if (Parity.checksum(chunk) != header.getInt()) {
            holes.add(new Hole(covered, Long.MAX_VALUE));
            return;
        }
        for (RowChange row : RowChunks.changes(RowChunk.parseFrom(chunk))) {
            if (row instanceof Hole hole) {
                holes.add(hole);
            } else if (RowChunks.isIn(span, row)) {
                rows.add(row);
            }
        }
    }

    @Override
    public void endAt(ByteString key) {
        span = span.endingAt(key);
    }

    @Override
    public void close() {}
}
