package io.lhstore.core.mend;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.MendRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * One page for a mend: the beginning of a span, up to where it is full or this replica is damaged too. It has all that
 * its keys have, in as many parts as that takes. Runs on a worker.
 */
@NullMarked
final class Donation {
    private static final int ROW_OVERHEAD_BYTES = 32;

    /** A frame has room for this, one more chunk, and the largest value. */
    private static final int MOST_PART_BYTES = Limits.FRAME_BYTES / 8 * 3;

    private final Rows.Export export;
    private final MendRequest request;
    private final int pageBytes;
    private final int partBytes;
    private Span span;
    private ByteString lastKey = ByteString.EMPTY;
    private long versionBytes;
    private long markerBytes;
    private @Nullable Hole firstHole;

    /** The version with which the asker's hole ends. Its checksum vouches for it, whatever else is missing here. */
    private @Nullable Version lastValue;

    Donation(Rows.Export export, Span span, MendRequest request, int pageBytes) {
        this.export = export;
        this.span = span;
        this.request = request;
        this.pageBytes = pageBytes;
        partBytes = takesParts() ? Math.min(2 * pageBytes, MOST_PART_BYTES) : MOST_PART_BYTES;
    }

    private boolean takesParts() {
        return request.getPatienceMillis() != 0;
    }

    /** Whether rows with that hole are of no use to the asker. */
    private boolean isSpoiledBy(Hole hole) {
        return !request.getTakesEarlierHole() || hole.through() >= request.getThrough();
    }

    static MendAnswer.Builder damaged(Hole hole) {
        return MendAnswer.newBuilder()
                .setVerdict(Verdict.DAMAGED)
                .setTo(hole.span().to())
                .setThrough(Math.max(1, hole.through()));
    }

    /**
     * The next part. It has that {@code rest}, or else it is the last, and this is closed.
     *
     * @param known the rows' holes, which the export would give only after all the parts
     */
    MendAnswer.Builder read(long rest, Holes known) {
        List<RowChange> rows = new ArrayList<>();
        for (long full = versionBytes + markerBytes + partBytes; versionBytes + markerBytes < full; ) {
            List<RowChange> chunk = export.next(pageBytes);
            if (chunk.isEmpty()) {
                close();
                return verdict(rows);
            }
            chunk.forEach(row -> add(row, rows));
            export.endAt(span.to());
        }
        Hole hole = known.at(span.from());
        if (hole != null && isSpoiledBy(hole)) {
            readOnForLastValue();
            close();
            return damagedIn(new Hole(span.within(hole.span()), hole.through()));
        } else if (takesParts()) {
            return with(rows).setTo(span.to()).setRest(rest);
        }
        close();
        return MendAnswer.newBuilder().setVerdict(Verdict.UNABLE);
    }

    private boolean wantsLastValue() {
        return request.getTakesEarlierHole() && span.isOneKey() && lastValue == null;
    }

    private void noteIfLastValue(RowChange row) {
        if (row instanceof Version version && version.commit() == request.getThrough() && wantsLastValue()) {
            lastValue = version;
        }
    }

    private void readOnForLastValue() {
        while (wantsLastValue()) {
            List<RowChange> chunk = export.next(pageBytes);
            if (chunk.isEmpty()) {
                return;
            }
            chunk.forEach(this::noteIfLastValue);
        }
    }

    private MendAnswer.Builder damagedIn(Hole hole) {
        return damaged(hole)
                .setRows(
                        with(lastValue == null ? List.of() : List.of(lastValue)).getRows());
    }

    private void add(RowChange row, List<RowChange> rows) {
        if (row instanceof Hole hole && firstHole == null) {
            firstHole = hole;
        }
        noteIfLastValue(row);
        ByteString key = RowChunks.keyOf(row);
        if (!span.contains(key)) {
            return;
        }
        boolean isBeyondPage = row instanceof Version
                ? versionBytes >= pageBytes && !key.equals(lastKey)
                : markerBytes >= pageBytes && !key.equals(span.from());
        if (isBeyondPage) {
            span = span.endingAt(key);
            return;
        }
        rows.add(row);
        if (row instanceof Version version) {
            lastKey = key;
            versionBytes += version.bytes() + ROW_OVERHEAD_BYTES;
        } else {
            markerBytes += key.size() + ROW_OVERHEAD_BYTES;
        }
    }

    private MendAnswer.Builder verdict(List<RowChange> rows) {
        Hole hole = firstHole;
        boolean isInHole = hole != null && hole.span().contains(span.from());
        if (hole != null && isInHole && isSpoiledBy(hole)) {
            return damagedIn(hole);
        } else if (hole != null) {
            span = span.endingAt(isInHole ? hole.span().to() : hole.span().from());
        }
        rows.removeIf(row -> !RowChunks.isIn(span, row));
        if (hole != null && isInHole) {
            rows.add(new Hole(span, hole.through()));
        }
        return with(rows).setVerdict(Verdict.SOUND).setTo(span.to());
    }

    private static MendAnswer.Builder with(List<RowChange> rows) {
        return MendAnswer.newBuilder().setRows(RowChunks.of(rows).toByteString());
    }

    void close() {
        export.close();
    }
}
