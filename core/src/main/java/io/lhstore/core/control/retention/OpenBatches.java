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
 * taken, once its reader has ended. Only the control group's leader knows them. The table has a bound of their snapshots, for the next.
 */
final class OpenBatches {
    /** Nothing tells a dead reader from a paused one. The longer the wait, the more changes come again after each death. */
    private static final long UNHEARD_MILLIS = 60_000;

    private static final long SILENCE_MILLIS = FeedStates.LEASE_MILLIS + UNHEARD_MILLIS;
    /** Every node hears of each change of the table, so the bound there rises only this often. */
    private static final long RISE_MILLIS = 10_000;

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

        /** Its reader writes no more, so there is no silence to wait out. */
        Batch closed(long now) {
            return new Batch(rows, since, now - SILENCE_MILLIS, now);
        }
    }

    private final Map<Id, Batch> batches = new LinkedHashMap<>();
    private long boundAt;

    /** For a new leader: any rows may have a batch from then on, whose reader is not heard again. */
    static OpenBatches inherited(long since) {
        OpenBatches open = new OpenBatches();
        open.batches.put(new Id(FeedStates.NO_CLIENT, 0), new Batch(Range.ALL, since, 0, SILENCE_MILLIS));
        return open;
    }

    /** What the table is to have in place of {@code recorded}: at or below all their snapshots, or 0 if there are none. */
    long bound(long recorded, long now) {
        long least = batches.values().stream().mapToLong(Batch::since).min().orElse(0);
        boolean holds = least == 0 || (recorded != 0 && recorded <= least);
        if (holds && now - boundAt < RISE_MILLIS) {
            return recorded;
        }
        boundAt = now;
        return least;
    }

    /**
     * Follows a step that {@link FeedLeases} has answered. Times are from the start of the tenure.
     *
     * @param earliest no snapshot that is taken from now on is below it
     */
    void hear(FeedReading reading, Range rows, FeedLease.Standing standing, long earliest, long now) {
        Id id = new Id(reading.getReader(), reading.getBatch());
        Batch known = batches.get(id);
        if (reading.getStep() == FeedReading.Step.CLOSE) {
            batches.computeIfPresent(id, (_, batch) -> batch.isLost() ? batch.closed(now) : null);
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

    /**
     * The rows of those that are to be delivered again now, and where they go back to. A reader that has only just fallen
     * silent may be paused once more, so its batch then comes a last time after the whole silence.
     */
    List<FeedPart> takeDue(long now) {
        List<FeedPart> due = new ArrayList<>();
        int excess = batches.size() - MOST;
        for (var all = batches.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Id, Batch> entry = all.next();
            Batch batch = entry.getValue();
            if (batch.dueAt <= now || due.size() < excess) {
                if (now < batch.heardAt + SILENCE_MILLIS && due.size() >= excess) {
                    entry.setValue(batch.due(batch.heardAt + SILENCE_MILLIS));
                } else {
                    all.remove();
                }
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
