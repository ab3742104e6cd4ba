package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.FeedLease;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Who is reading which rows of one feed. Only the control group's leader knows, so a new one first waits out the leases
 * that it can't know of. A lease keeps readers apart, but can't stop one that was paused: {@link FeedParts} and
 * {@link OpenBatches} mend that.
 */
final class FeedLeases {
    /** @param firstBatch from this one on, the reader's batches have had the rows without a break */
    private record Lease(Range rows, long firstBatch, long lastBatch, long endMillis) {}

    private final Map<Long, Lease> byReader = new LinkedHashMap<>();
    private final long unknownUntil;

    /** Times are from the start of the tenure. */
    FeedLeases(boolean inherited) {
        unknownUntil = inherited ? FeedStates.LEASE_MILLIS : 0;
    }

    boolean isHeld(long now) {
        byReader.values().removeIf(lease -> lease.endMillis <= now);
        return !byReader.isEmpty();
    }

    boolean isIdle(long now) {
        return !isHeld(now) && now >= unknownUntil;
    }

    /** @param parts the feed's, within those rows */
    FeedLease.Standing serve(FeedReading reading, Range rows, List<FeedPart> parts, long now) {
        boolean overtaken = parts.stream().anyMatch(part -> FeedParts.overlaps(part, reading));
        boolean hasRival = overtaken && parts.stream().anyMatch(part -> FeedStates.hasRival(part, reading));
        boolean taken = !isIdle(now) && isTaken(rows, reading.getReader());
        Lease own = byReader.get(reading.getReader());
        long batch = reading.getBatch();
        boolean unbroken = own != null && own.firstBatch <= batch;
        FeedLease.Standing standing = unbroken && !overtaken ? FeedLease.Standing.UNBROKEN : FeedLease.Standing.BROKEN;
        if (reading.getStep() == FeedReading.Step.CLOSE) {
            if (own != null && own.lastBatch <= batch) {
                byReader.remove(reading.getReader());
            }
            return standing;
        }
        boolean opens = reading.getStep() == FeedReading.Step.OPEN;
        boolean full = own == null && byReader.size() >= FeedParts.MOST;
        if (taken || full || (opens ? own == null && now < unknownUntil : hasRival && !unbroken)) {
            return FeedLease.Standing.REFUSED;
        }
        long first = own != null ? own.firstBatch : opens ? batch : batch + 1;
        long last = Math.max(batch, own == null ? 0 : own.lastBatch);
        byReader.put(reading.getReader(), new Lease(rows, first, last, now + FeedStates.LEASE_MILLIS));
        return opens ? FeedLease.Standing.UNBROKEN : standing;
    }

    private boolean isTaken(Range rows, long reader) {
        return byReader.entrySet().stream()
                .anyMatch(
                        held -> held.getKey() != reader && held.getValue().rows.overlaps(rows));
    }
}
