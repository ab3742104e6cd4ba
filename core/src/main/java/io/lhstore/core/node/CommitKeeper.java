package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Excused;
import io.lhstore.protocol.wire.Excusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a bucket is {@linkplain Excused excused}, any recent commit may have left a lock there. So before this node
 * removes more versions, it goes through its rows once and leaves a marker for each. Later commits get one as they are
 * applied, if they need it. On a full disk the pass takes its share of the reserve, and then waits for room.
 */
final class CommitKeeper {
    /** Beside its key. */
    private static final int MARKER_BYTES = 32;

    private static final long LONGEST_REST_MILLIS = 5000;

    private final Context context;
    private final Reserve reserve;

    /** The excusal that the rows have durable markers for. A restart goes through them again. */
    private long keptVersion;

    private long begunVersion;
    private boolean passing;

    /** The key from which the pass goes on, if it has stopped for lack of room. */
    private @Nullable ByteString stoppedAt;

    /** By markers, since the disk last had room. */
    private long takenBytes;

    CommitKeeper(Context context, Reserve reserve) {
        this.reserve = reserve;
        this.context = context;
    }

    /** Not {@link Context#safePoint}, which a snapshot may raise before this node knows what was excused. */
    long collectable() {
        return isDue() ? excusal().getSince() : context.layout.safePoint();
    }

    /** The markers of transactions that started earlier may go. */
    long keptFrom() {
        return context.layout.excused().isInForce() ? excusal().getSince() : context.layout.safePoint();
    }

    void tick() {
        if (!isDue() || passing) {
            return;
        }
        Excusal excusal = excusal();
        if (begunVersion != excusal.getVersion()) {
            begunVersion = excusal.getVersion();
            stoppedAt = null;
        }
        if (stoppedAt == null || hasRoomFor(stoppedAt)) {
            passing = true;
            Range rest = new Range(stoppedAt == null ? 0 : Keys.position(stoppedAt), Range.ALL.last());
            context.rows.commits(rest, commits -> read(commits, excusal));
        }
    }

    private Excusal excusal() {
        return context.layout.excused().excusal();
    }

    private boolean isDue() {
        return context.layout.excused().isInForce() && keptVersion != excusal().getVersion();
    }

    private void read(Rows.Export commits, Excusal excusal) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        long began = context.now();
        context.rows.inBulk(_ -> commits.next(bytes), (List<RowChange> rows) -> {
            if (excusal().getVersion() == excusal.getVersion() && rows.isEmpty()) {
                context.rows.inBulk(_ -> commits.close(), () -> context.rows.inBulk(Rows::flush, () -> end(excusal)));
            } else if (excusal().getVersion() == excusal.getVersion() && mark(rows, excusal)) {
                context.rows.afterWritten(() -> rest(context.now() - began, () -> read(commits, excusal)));
                context.rows.writeSoon();
            } else {
                context.rows.inBulk(_ -> commits.close(), () -> passing = false);
            }
        });
    }

    /** All loops pass at the same time, and together they should take only one core from the commits. */
    private void rest(long workedMillis, Runnable goOn) {
        long millis = Math.min(workedMillis * context.siblings.ids().size(), LONGEST_REST_MILLIS);
        context.disk.after(TimeUnit.MILLISECONDS.toMicros(millis), goOn);
    }

    /** Returns false if it has stopped for lack of room. */
    private boolean mark(List<RowChange> rows, Excusal excusal) {
        for (RowChange row : rows) {
            if (row instanceof RowChange.CommitMarker marker
                    && marker.start() >= excusal.getSince()
                    && (stoppedAt == null || Keys.ORDER.compare(marker.key(), stoppedAt) >= 0)) {
                if (!hasRoomFor(marker.key())) {
                    stoppedAt = marker.key();
                    return false;
                }
                takenBytes += bytesOf(marker.key());
                context.rows.change(marker);
            }
        }
        return true;
    }

    private boolean hasRoomFor(ByteString key) {
        if (!context.disk.isFull()) {
            takenBytes = 0;
        }
        return reserve.hasRoomForMarkers(takenBytes + bytesOf(key));
    }

    private static long bytesOf(ByteString key) {
        return (long) key.size() + MARKER_BYTES;
    }

    private void end(Excusal excusal) {
        keptVersion = excusal.getVersion();
        passing = false;
    }
}
