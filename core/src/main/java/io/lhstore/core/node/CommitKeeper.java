package io.lhstore.core.node;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Excused;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Excusal;
import java.util.List;

/**
 * When a bucket is {@linkplain Excused excused}, any recent commit may have left a lock there. So before this node
 * removes more versions, it goes through its rows once and leaves a marker for each. Later commits get one as they are
 * applied, if they need it.
 */
final class CommitKeeper {
    private final Context context;

    /** The excusal that the rows have durable markers for. A restart goes through them again. */
    private long keptVersion;

    private boolean passing;

    CommitKeeper(Context context) {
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
        if (isDue() && !passing) {
            passing = true;
            Excusal excusal = excusal();
            context.rows.commits(Range.ALL, commits -> read(commits, excusal));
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
        context.rows.inBulk(_ -> commits.next(bytes), (List<RowChange> rows) -> {
            if (excusal().getVersion() != excusal.getVersion()) {
                context.rows.inBulk(_ -> commits.close(), () -> passing = false);
            } else if (rows.isEmpty()) {
                context.rows.inBulk(_ -> commits.close(), () -> context.rows.inBulk(Rows::flush, () -> end(excusal)));
            } else {
                for (RowChange row : rows) {
                    if (row instanceof RowChange.CommitMarker marker && marker.start() >= excusal.getSince()) {
                        context.rows.change(marker);
                    }
                }
                context.rows.afterWritten(() -> read(commits, excusal));
                context.rows.writeSoon();
            }
        });
    }

    private void end(Excusal excusal) {
        keptVersion = excusal.getVersion();
        passing = false;
    }
}
