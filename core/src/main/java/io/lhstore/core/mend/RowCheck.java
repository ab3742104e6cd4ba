package io.lhstore.core.mend;

import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Reads a bucket's rows from the disk, so that damage which nobody has met yet becomes a hole. A replica gives its own rows up
 * when it accepts a snapshot, and the snapshot's reading would find too late that they were the last sound ones.
 */
final class RowCheck {
    /** In election periods. An offer that is refused again and again must not cost a reading each time. */
    private static final int PERIODS_VALID = 60;

    private final Context context;
    private final Map<Range, Long> validUntil = new HashMap<>();
    private boolean isReading;
    private Runnable afterReading = () -> {};

    RowCheck(Context context) {
        this.context = context;
    }

    /**
     * Whether these rows were read a short while ago. If not, that begins, unless others are being read.
     *
     * @param then runs at the end of a reading that this call has begun
     */
    boolean isRecent(Range range, Runnable then) {
        validUntil.values().removeIf(until -> until <= context.now());
        if (validUntil.containsKey(range)) {
            return true;
        }
        if (!isReading) {
            isReading = true;
            afterReading = then;
            context.rows.inBulk(
                    rows -> rows.bypassCaches(range), (List<Runnable> steps) -> prepare(range, steps.iterator()));
        }
        return false;
    }

    private void prepare(Range range, Iterator<Runnable> steps) {
        if (steps.hasNext()) {
            Runnable step = steps.next();
            context.rows.inBulk(_ -> step.run(), () -> prepare(range, steps));
        } else {
            context.rows.export(Span.of(range), export -> read(range, export));
        }
    }

    private void read(Range range, Rows.Export export) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        context.rows.inBulk(_ -> export.next(bytes).isEmpty(), (Boolean isOver) -> {
            if (isOver) {
                context.rows.inBulk(_ -> export.close(), () -> finish(range));
            } else {
                read(range, export);
            }
        });
    }

    private void finish(Range range) {
        isReading = false;
        validUntil.put(range, context.now() + PERIODS_VALID * context.settings.get(Setting.ELECTION_MILLIS));
        afterReading.run();
    }
}
