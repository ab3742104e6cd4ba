package io.lhstore.storage.log;

import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that says how far the log has been acknowledged. The segments can't: a batch that was lost looks like one
 * whose write was torn. It has two blocks, which are written by turns, so that a torn write leaves the mark before.
 */
public final class LogEnd implements AutoCloseable {
    private static final int SLOTS = 2;

    private final long salt;
    private final Disk disk;
    private final FileChannel channel;
    private final MemorySegment block = Arena.ofAuto().allocate(LogFrame.BLOCK, LogFrame.BLOCK);
    private long sequence = -1;
    private int newestSlot;

    /** Durably marks that nothing is known to have been acknowledged. */
    public static void create(Path file, long salt) throws IOException {
        MemorySegment blocks = MemorySegment.ofArray(new byte[SLOTS * LogFrame.BLOCK]);
        for (int slot = 0; slot < SLOTS; slot++) {
            encode(0, salt, blocks.asSlice((long) slot * LogFrame.BLOCK));
        }
        Files.write(file, blocks.asByteBuffer().array());
        Disk.sync(file);
        Disk.sync(file.resolveSibling("."));
    }

    LogEnd(Path file, long salt, Disk disk) throws IOException {
        this.salt = salt;
        this.disk = disk;
        if (!Disk.exists(file) || Files.size(file) < SLOTS * LogFrame.BLOCK) {
            throw new DamagedException(file + " is missing or cut short", null);
        }
        // The last process may have died between a write and its sync.
        Disk.sync(file);
        try (SegmentReader in = new SegmentReader(file, salt)) {
            for (int slot = 0; slot < SLOTS; slot++) {
                LogFrame next = in.frameAt((long) slot * LogFrame.BLOCK);
                if (next != null && next.sequence() - 1 > sequence) {
                    sequence = next.sequence() - 1;
                    newestSlot = slot;
                }
            }
        }
        if (sequence < 0) {
            throw new DamagedException(file + " is unreadable", null);
        }
        channel = disk.openForBlocks(file);
    }

    long sequence() {
        return sequence;
    }

    /** The batch must be durable already, or a power loss could leave a mark beyond the log. */
    void advanceTo(long durable) throws IOException {
        if (durable > sequence) {
            int slot = (newestSlot + 1) % SLOTS;
            encode(durable, salt, block);
            disk.whenThereIsRoom(
                    LogFrame.BLOCK, () -> Disk.write(channel, (long) slot * LogFrame.BLOCK, block.asByteBuffer()));
            disk.syncData(channel);
            sequence = durable;
            newestSlot = slot;
        }
    }

    /** A mark is the frame of an empty batch with the next sequence, since no frame has the sequence 0. */
    private static void encode(long sequence, long salt, MemorySegment into) throws IOException {
        LogFrame.encode(LogBatch.newBuilder().setSequence(sequence + 1).build(), salt, into.asByteBuffer());
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
