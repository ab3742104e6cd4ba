package io.lhstore.storage.log;

import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.BadSectors;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one segment file, trusting none of its bytes. */
final class SegmentReader implements AutoCloseable {
    /** A longer one is read off the heap. */
    private static final int LONG_BATCH_BYTES = 16 << 20;

    private final Path file;
    private final FileChannel channel;
    private final long salt;
    private final LongConsumer lostPage;

    SegmentReader(Path file, long salt) throws IOException {
        this(file, salt, _ -> {});
    }

    /** @param unreadable gets the file whenever zeros stand for a lost page of it */
    SegmentReader(Path file, long salt, Consumer<Path> unreadable) throws IOException {
        lostPage = _ -> unreadable.accept(file);
        this.file = file;
        this.channel = FileChannel.open(file);
        this.salt = salt;
    }

    @Nullable
    LogFrame frameAt(long offset) throws IOException {
        LogFrame first = LogFrame.parse(read(offset, LogFrame.HEADER_BYTES), salt);
        LogFrame second =
                LogFrame.parse(read(offset + LogFrame.BLOCK, LogFrame.HEADER_BYTES), LogFrame.secondSalt(salt));
        // A block whose write was lost may have a header from the segment's last use.
        return first == null || (second != null && second.sequence() > first.sequence()) ? second : first;
    }

    @Nullable
    LogBatch batchAt(long offset, LogFrame frame) throws IOException {
        LogBatch batch = decode(offset, frame);
        if (batch != null && batch.getSequence() != frame.sequence()) {
            throw new DamagedException(
                    file.toString(), "has a batch " + frame.sequence() + " that calls itself " + batch.getSequence());
        }
        return batch;
    }

    private @Nullable LogBatch decode(long at, LogFrame frame) throws IOException {
        if (frame.length() <= LONG_BATCH_BYTES) {
            return frame.decode(read(at, frame.bytes()));
        }
        try (Arena arena = Arena.ofConfined()) {
            long length = Math.clamp(channel.size() - at, 0, frame.bytes());
            return frame.decode(
                    BadSectors.read(file, channel, at, arena.allocate(length).asByteBuffer(), lostPage));
        }
    }

    /** Null unless the frame there is readable and has this sequence. */
    @Nullable
    LogBatch batchAt(long offset, long sequence) throws IOException {
        LogFrame frame = frameAt(offset);
        return frame == null || frame.sequence() != sequence ? null : batchAt(offset, frame);
    }

    /** Where the first header with this sequence is. */
    OptionalLong find(long sequence) throws IOException {
        for (long at = 0, size = channel.size(); at < size; at += LogFrame.BLOCK) {
            LogFrame frame = frameAt(at);
            if (frame != null && frame.sequence() == sequence) {
                return OptionalLong.of(at);
            }
        }
        return OptionalLong.empty();
    }

    /** The highest sequence in any intact header from this offset on, or 0. */
    long highestSequenceFrom(long offset) throws IOException {
        LongAccumulator highest = new LongAccumulator(Math::max, 0);
        forEachHeaderFrom(offset, (frame, _) -> highest.accumulate(frame.sequence()));
        return highest.get();
    }

    /** Gives each intact one with its offset. */
    void forEachHeaderFrom(long offset, ObjLongConsumer<LogFrame> reader) throws IOException {
        for (long at = offset, size = channel.size(); at < size; at += LogFrame.BLOCK) {
            LogFrame frame = frameAt(at);
            if (frame != null) {
                reader.accept(frame, at);
            }
        }
    }

    /** Shorter than asked at the end of the file. */
    private ByteBuffer read(long offset, int length) throws IOException {
        return BadSectors.read(
                file, channel, offset, ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length)), lostPage);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
