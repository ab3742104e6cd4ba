package io.lhstore.simulator.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Log;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** A log in memory, whose next append can be made to fail half done. */
public final class MemoryLog implements Log {
    /** How much of a failed append reaches the disk. */
    public enum Failure {
        NOTHING,
        TORN,
        ALL
    }

    /** What a failed append throws, so that it can be told from a bug. */
    static final class FailedWrite extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        FailedWrite() {
            super(new IOException("simulated failure of a write"));
        }
    }

    /** As in a real log, a batch that was spoiled after its sync does not pass for a torn one. */
    private record Stored(LogBatch batch, boolean torn, boolean flipped) {}

    private final Deque<Stored> batches = new ArrayDeque<>();
    private final Deque<Failure> failures = new ArrayDeque<>();
    private Consumer<LogBatch> witness = batch -> {};
    private long dropped;
    private int blockBytes = 1;
    private long freeBytes = Long.MAX_VALUE;
    private boolean outOfRoom;

    MemoryLog copy() {
        MemoryLog copy = new MemoryLog();
        copy.batches.addAll(batches);
        copy.dropped = dropped;
        return copy;
    }

    /** Takes the records of that kind out of every batch, as if a release had written it that knew none. */
    public void strip(LogRecord.ChangeCase kind) {
        for (int i = batches.size(); i > 0; i--) {
            Stored stored = batches.removeFirst();
            LogBatch.Builder bare = stored.batch.toBuilder().clearRecords();
            stored.batch.getRecordsList().stream()
                    .filter(record -> record.getChangeCase() != kind)
                    .forEach(bare::addRecords);
            batches.add(new Stored(bare.build(), stored.torn, stored.flipped));
        }
    }

    /** It is told of each batch that reaches the disk whole. */
    void setWitness(Consumer<LogBatch> witness) {
        this.witness = witness;
    }

    public void failNextAppend(Failure failure) {
        failures.add(failure);
    }

    void cancelFailures() {
        failures.clear();
    }

    /** Makes the oldest batch unreadable. That goes unnoticed if a checkpoint covers it. */
    public void flipBit() {
        if (!batches.isEmpty()) {
            Stored oldest = batches.removeFirst();
            batches.addFirst(new Stored(oldest.batch, oldest.torn, true));
        }
    }

    public void setFull(boolean full) {
        setFreeBytes(full ? 1 << 20 : Long.MAX_VALUE);
    }

    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    /** It only says so. To make the writes wait, hang their lanes. */
    public void setOutOfRoom(boolean outOfRoom) {
        this.outOfRoom = outOfRoom;
    }

    @Override
    public boolean isOutOfRoom() {
        return outOfRoom;
    }

    /** Batches take whole blocks of this size. */
    public void setBlockBytes(int bytes) {
        blockBytes = bytes;
    }

    /** Whether a batch that has not been dropped has this text. */
    public boolean holds(String text) {
        return batches.stream().anyMatch(stored -> new String(stored.batch.toByteArray(), ISO_8859_1).contains(text));
    }

    /** What the batches take that have not been dropped. */
    public long bytes() {
        return batches.stream()
                .mapToLong(stored -> bytesFor(stored.batch.getSerializedSize()))
                .sum();
    }

    @Override
    public long bytesFor(long batchBytes) {
        return Math.ceilDiv(batchBytes, blockBytes) * blockBytes;
    }

    @Override
    public void replay(long sequence, Consumer<LogBatch> reader) {
        if (!batches.isEmpty() && batches.getLast().torn) {
            batches.removeLast();
        }
        if (sequence < dropped || sequence > last()) {
            throw new DamagedException(
                    place(),
                    "the log holds batches " + (dropped + 1) + " to " + last() + ", not those after " + sequence,
                    null);
        }
        for (Stored stored : batches) {
            if (stored.batch.getSequence() > sequence) {
                if (stored.flipped) {
                    throw new DamagedException(place(), "batch " + stored.batch.getSequence() + " is unreadable", null);
                }
                reader.accept(stored.batch);
            }
        }
    }

    @Override
    public void append(LogBatch batch) {
        if (batch.getSequence() != last() + 1) {
            throw new IllegalArgumentException("batch " + batch.getSequence() + " can't follow " + last());
        }
        Failure failure = failures.poll();
        if (failure != Failure.NOTHING) {
            batches.add(new Stored(batch, failure == Failure.TORN, false));
        }
        if (failure == null || failure == Failure.ALL) {
            witness.accept(batch);
        }
        if (failure != null) {
            throw new FailedWrite();
        }
    }

    @Override
    public void dropThrough(long sequence) {
        while (!batches.isEmpty() && dropped < sequence) {
            dropped = batches.removeFirst().batch.getSequence();
        }
    }

    /** It keeps nothing that was dropped. */
    @Override
    public void startAfresh() {}

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    public long last() {
        return dropped + batches.size();
    }
}
