package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.FeedLease;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The batches of one feed that have not been closed. One whose rows another reader takes is <em>lost</em>: its reader may
 * still write older values over the other's, and die before it says so. So the feed goes back to where a lost batch was
 * taken, once its reader has ended. Only the control group's leader knows them, and a new one learns of them by renewals.
 */
final class OpenBatches {
    /** Nothing tells a dead reader from a paused one. The longer the wait, the more changes come again after each death. */
    private static final long UNHEARD_MILLIS = 60_000;

    private static final int MOST = 4 * FeedParts.MOST;
    private static final long NEVER = Long.MAX_VALUE;

    private record Id(long reader, long batch) {}

    /**
     * @param since at or below its snapshot
     * @param dueAt when it is to be delivered again, or {@link #NEVER} unless it is lost
     */
    private record Batch(Range rows, long since, long heardAt, long dueAt) {
        boolean isLost() {
            return dueAt != NEVER;
        }

        Batch due(long millis) {
            return new Batch(rows, since, heardAt, millis);
        }
    }

    private final Map<Id, Batch> batches = new LinkedHashMap<>();

    /**
     * Follows a step that {@link FeedLeases} has answered. Times are from the start of the tenure.
     *
     * @param earliest no snapshot that is taken from now on is below it
     */
    void hear(FeedReading reading, Range rows, FeedLease.Standing standing, long earliest, long now) {
        Id id = new Id(reading.getReader(), reading.getBatch());
        Batch known = batches.get(id);
        if (reading.getStep() == FeedReading.Step.CLOSE) {
            batches.computeIfPresent(id, (_, batch) -> batch.isLost() ? batch.due(now) : null);
            return;
        }
        boolean refused = standing == FeedLease.Standing.REFUSED;
        boolean wasLost = known != null && known.isLost();
        // A snapshot that was taken after the loss may be newer than that of the other reader, who may write last.
        long since = known == null
                ? Math.max(reading.getSnapshot(), reading.getStep() == FeedReading.Step.OPEN ? earliest : 0)
                : wasLost ? known.since : Math.max(known.since, reading.getSnapshot());
        if (since != 0) {
            batches.put(id, new Batch(rows, since, now, refused || wasLost ? now + FeedStates.LEASE_MILLIS : NEVER));
        }
        if (!refused) {
            take(rows, reading.getReader(), now);
        }
    }

    private void take(Range rows, long reader, long now) {
        // Its reader has kept the rows, and gone on to later batches.
        batches.entrySet()
                .removeIf(of -> of.getKey().reader == reader
                        && !of.getValue().isLost()
                        && now - of.getValue().heardAt > FeedStates.LEASE_MILLIS);
        batches.replaceAll((id, batch) -> id.reader != reader && !batch.isLost() && batch.rows.overlaps(rows)
                ? batch.due(now + UNHEARD_MILLIS)
                : batch);
    }

    /** Forgets those that are to be delivered again now, and gives their rows and where they go back to. */
    List<FeedPart> takeDue(long now) {
        List<FeedPart> due = new ArrayList<>();
        int excess = batches.size() - MOST;
        for (var all = batches.values().iterator(); all.hasNext(); ) {
            Batch batch = all.next();
            if (batch.dueAt <= now || due.size() < excess) {
                all.remove();
                due.add(FeedPart.newBuilder()
                        .setFirst(batch.rows.first())
                        .setLast(batch.rows.last())
                        .setTimestamp(batch.since)
                        .build());
            }
        }
        return due;
    }
}
