package io.lhstore.core.control;

import io.lhstore.core.control.retention.Holds;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.ImportHolds;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Lets a deletion by prefix begin only if no {@linkplain ImportHolds import} can have written into its table since the
 * deletion's sender took its timestamp. It would spare those keys.
 */
@NullMarked
final class ImportGate {
    /** An order of 0.6.0 doesn't say when it was made, so it is refused for this long after an import. */
    private static final long UNDATED_MILLIS = 60_000;

    private record Sighting(long version, long millis) {}

    private final Layout layout;
    private final Holds holds;

    /** Any earlier version of the layout may have had an import's hold. */
    private final long firstVersion;

    /** The last, by {@link ImportHolds#prefix}. */
    private final Map<String, Sighting> sightings = new HashMap<>();

    ImportGate(Layout layout, Holds holds) {
        this.layout = layout;
        this.holds = holds;
        firstVersion = layout.version();
    }

    /** To be called between any two changes of the layout. */
    void watch(long now) {
        for (NamedHold hold : layout.holds()) {
            String prefix = ImportHolds.prefixOf(hold.getName());
            if (prefix != null) {
                sightings.put(prefix, new Sighting(layout.version(), now));
            }
        }
    }

    /** The answer in place of carrying the order out, or null. After an OK, its sender finds no job and orders anew. */
    Response.@Nullable Builder stop(JobOrder order, long now) {
        if (!Deletions.does(order.getSubmit(), SweepTask.Action.DELETE)) {
            return null;
        }
        String prefix = ImportHolds.prefix(
                order.getSubmit().getSweep().getTask().getTable().getId());
        for (NamedHold hold : holds.all()) {
            if (hold.getName().startsWith(prefix)) {
                return Receipts.answer(
                        "nothing was deleted, since an import with --unless-changed-since is loading that"
                                + " table, and would bring keys back. Repeat this when it has ended. If it was killed, run"
                                + " `lhstore hold release " + hold.getName() + "` first");
            }
        }
        watch(now);
        Sighting last = sightings.get(prefix);
        if (order.getMadeAfter() == 0) {
            return last != null && now - last.millis < UNDATED_MILLIS
                    ? Receipts.answer("nothing was deleted, since an import into that table has only just ended."
                            + " Repeat this in a minute, or upgrade this program")
                    : null;
        }
        return order.getMadeAfter() < (last == null ? firstVersion : last.version + 1) ? Response.newBuilder() : null;
    }
}
