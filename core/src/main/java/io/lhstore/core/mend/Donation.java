package io.lhstore.core.mend;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.MendAnswer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page for a mend: the beginning of a span, up to where it is full or this replica is damaged too. Runs on a worker. */
final class Donation {
    /**
     * A mend replaces a key's versions in one step, so they travel in one frame. Of a longer history, the oldest stay a
     * hole, which ends when the safe point has passed them.
     */
    private static final int KEY_BYTES = Limits.FRAME_BYTES / 3;

    private static final int MARKER_BYTES = Limits.FRAME_BYTES / 8;
    private static final int ROW_OVERHEAD_BYTES = 32;

    private final int pageBytes;
    private final List<RowChange> rows = new ArrayList<>();

    /** Those of the last key, which are not in {@link #rows} yet. */
    private final Deque<Version> history = new ArrayDeque<>();

    private Span span;
    private long bytes;
    private long historyBytes;
    private long markerBytes;
    private @Nullable Hole leftOut;
    private @Nullable Hole firstHole;

    Donation(Span span, int pageBytes) {
        this.span = span;
        this.pageBytes = pageBytes;
    }

    /** @param through that of the asker's hole */
    MendAnswer.Builder read(Rows.Export export, long through) {
        for (List<RowChange> chunk = export.next(pageBytes); !chunk.isEmpty(); chunk = export.next(pageBytes)) {
            chunk.forEach(this::add);
            export.endAt(span.to());
        }
        endHistory();
        Hole useless = leftOut != null && leftOut.through() >= through ? leftOut : null;
        for (Hole hole : new Hole[] {firstHole, useless}) {
            if (hole != null && hole.span().contains(span.from())) {
                return MendAnswer.newBuilder()
                        .setVerdict(MendAnswer.Verdict.DAMAGED)
                        .setTo(hole.span().to());
            }
            span = hole == null ? span : span.endingAt(hole.span().from());
        }
        rows.removeIf(row -> !RowChunks.isIn(span, row));
        if (leftOut != null && leftOut.span().overlaps(span)) {
            rows.add(leftOut);
        }
        return markerBytes > 2L * MARKER_BYTES
                ? MendAnswer.newBuilder().setVerdict(MendAnswer.Verdict.UNABLE)
                : MendAnswer.newBuilder()
                        .setVerdict(MendAnswer.Verdict.SOUND)
                        .setTo(span.to())
                        .setRows(RowChunks.of(rows).toByteString());
    }

    private void add(RowChange row) {
        if (row instanceof Hole hole) {
            firstHole = firstHole == null ? hole : firstHole;
        } else if (row instanceof Version version) {
            addVersion(version);
        } else if (RowChunks.isIn(span, row) && markerBytes <= 2L * MARKER_BYTES) {
            ByteString key = RowChunks.keyOf(row);
            if (markerBytes > MARKER_BYTES && !key.equals(span.from())) {
                span = span.endingAt(key);
            } else {
                markerBytes += key.size() + ROW_OVERHEAD_BYTES;
                rows.add(row);
            }
        }
    }

    private void addVersion(Version version) {
        if (!history.isEmpty() && !history.getLast().key().equals(version.key())) {
            endHistory();
            span = bytes >= pageBytes || leftOut != null ? span.endingAt(version.key()) : span;
        }
        if (span.contains(version.key())) {
            history.add(version);
            historyBytes += bytesOf(version);
        }
        while (historyBytes > KEY_BYTES) {
            Version oldest = history.removeFirst();
            historyBytes -= bytesOf(oldest);
            leftOut = new Hole(Span.of(oldest.key()), oldest.commit());
        }
    }

    private void endHistory() {
        rows.addAll(history);
        bytes += historyBytes;
        history.clear();
        historyBytes = 0;
    }

    private static long bytesOf(Version version) {
        return version.bytes() + ROW_OVERHEAD_BYTES;
    }
}
