package io.lhstore.core.control;

import io.lhstore.core.control.retention.Holds;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.ImportHolds;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Lets a deletion by prefix begin only if no {@linkplain ImportHolds import} can have written into its table since the
 * deletion's sender took its timestamp. It would spare those keys.
 */
@NullMarked
final class ImportGate {
    private static final long NOT_ENDED = Long.MAX_VALUE;

    /** Of the only table that 0.6.0 knows. Its orders name no version, so their timestamps have to tell. */
    private static final String DEFAULT_PREFIX = ImportHolds.prefix(TableIds.DEFAULT);

    private final Layout layout;
    private final Holds holds;
    private final Reconfiguration record;
    private final Tenure tenure;

    /** Any earlier version of the layout may have had an import's hold. */
    private final long firstVersion;

    /** The last version of the layout that had an import's hold, by {@link ImportHolds#prefix}. */
    private final Map<String, Long> sightings = new HashMap<>();

    private boolean asking;

    ImportGate(Layout layout, Holds holds, Reconfiguration record, Tenure tenure) {
        this.layout = layout;
        this.holds = holds;
        this.record = record;
        this.tenure = tenure;
        firstVersion = layout.version();
    }

    /** To be called before each change of the layout is drafted, so that the one with an import's hold records it too. */
    void tick() {
        watch();
        if (hasDefaultImport(holds.all()) || hasDefaultImport(layout.holds())) {
            record.setImportedBefore(NOT_ENDED);
        } else if (record.parameters().getImportedBefore() == NOT_ENDED && !asking) {
            dateEnd();
        }
    }

    private static boolean hasDefaultImport(List<NamedHold> holds) {
        return holds.stream().anyMatch(hold -> hold.getName().startsWith(DEFAULT_PREFIX));
    }

    /** An import commits only at a timestamp that was chosen while it had its hold. */
    private void dateEnd() {
        asking = true;
        long askedIn = layout.version();
        Request.Builder one = Request.newBuilder();
        one.getTimestampsBuilder().setCount(1);
        tenure.context().questions.add(new PeerContext.Question(one.build(), tenure.whileLasting(answer -> {
            asking = false;
            watch();
            if (answer.getCode() == Response.Code.OK && sightings.getOrDefault(DEFAULT_PREFIX, 0L) < askedIn) {
                record.setImportedBefore(answer.getTimestamp());
            }
        })));
    }

    private void watch() {
        for (NamedHold hold : layout.holds()) {
            String prefix = ImportHolds.prefixOf(hold.getName());
            if (prefix != null) {
                sightings.put(prefix, layout.version());
            }
        }
    }

    /** The answer in place of carrying the order out, or null. After an OK, its sender finds no job and orders anew. */
    Response.@Nullable Builder stop(JobOrder order) {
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
        watch();
        if (order.getMadeAfter() == 0) {
            long ordered = order.getSubmit().getSweep().getWrittenBefore();
            return prefix.equals(DEFAULT_PREFIX)
                            && Timestamps.isValid(ordered)
                            && ordered < record.parameters().getImportedBefore()
                    ? Receipts.answer("nothing was deleted, since an import into that table had only just ended, or had"
                            + " yet to, when this was ordered. Repeat it")
                    : null;
        }
        Long last = sightings.get(prefix);
        return order.getMadeAfter() < (last == null ? firstVersion : last + 1) ? Response.newBuilder() : null;
    }
}
