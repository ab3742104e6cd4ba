package io.lhstore.storage.log;

import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the frames of one segment file, trusting none of its bytes. */
final class SegmentReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

    /** A longer one is read off the heap. */
    private static final int LONG_BATCH_BYTES = 16 << 20;

    private final Path file;
    private final FileChannel channel;
    private final long salt;
    private final LongConsumer lostPage;
    private final Set<Long> lost = new HashSet<>();

    SegmentReader(Path file, long salt) throws IOException {
        this(file, salt, _ -> {});
    }

    /** @param unreadable gets the file whenever zeros stand for a lost page of it */
    SegmentReader(Path file, long salt, Consumer<Path> unreadable) throws IOException {
        lostPage = page -> {
            lost.add(page);
            unreadable.accept(file);
        };
        this.file = file;
        this.channel = FileChannel.open(file);
        this.salt = salt;
    }

    @Nullable
    LogFrame frameAt(long offset) throws IOException {
        LogFrame first = LogFrame.parse(read(offset, LogFrame.HEADER_BYTES), salt);
        LogFrame second = LogFrame.parse(
                read(offset + LogFrame.BLOCK, LogFrame.HEADER_BYTES),
                Plants.isOn("log-block-unrepaired") ? salt + 77 : LogFrame.secondSalt(salt));
        // A block whose write was lost may have a header from the segment's last use.
        return first == null || (second != null && second.sequence() > first.sequence()) ? second : first;
    }

    @Nullable
    LogBatch batchAt(long offset, LogFrame frame) throws IOException {
        return batchAt(offset, frame, false);
    }

    /** Null unless the frame there is readable and has this sequence. */
    @Nullable
    LogBatch batchAt(long offset, long sequence) throws IOException {
        return batchAt(offset, sequence, false);
    }

    /** The same, and the frame's bad blocks are written anew, so that damage does not add up. */
    @Nullable
    LogBatch mendBatchAt(long offset, long sequence) throws IOException {
        return batchAt(offset, sequence, true);
    }

    private @Nullable LogBatch batchAt(long offset, long sequence, boolean mends) throws IOException {
        LogFrame frame = frameAt(offset);
        return frame == null || frame.sequence() != sequence ? null : batchAt(offset, frame, mends);
    }

    private @Nullable LogBatch batchAt(long offset, LogFrame frame, boolean mends) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int length = Math.clamp(channel.size() - offset, 0, frame.bytes());
            ByteBuffer bytes = frame.length() <= LONG_BATCH_BYTES
                    ? ByteBuffer.allocate(length)
                    : arena.allocate(length).asByteBuffer();
            BadSectors.read(file, channel, offset, bytes, lostPage);
            int[] found = checksumsOfBlocks(bytes);
            LogBatch batch = frame.decode(bytes);
            if (batch != null && batch.getSequence() != frame.sequence()) {
                throw new DamagedException(
                        file.toString(),
                        "has a batch " + frame.sequence() + " that calls itself " + batch.getSequence());
            }
            if (batch != null && mends && frame.layout() == LogFrame.Layout.BLOCK_PARITY) {
                frame.putHeadersAndParity(salt, bytes);
                writeBack(offset, bytes, found);
            }
            return batch;
        }
    }

    /** A write can tear, so no sound block is written, and the payload is whole before the parity is touched. */
    private void writeBack(long offset, ByteBuffer frame, int[] found) {
        int[] right = checksumsOfBlocks(frame);
        for (int i = right.length - 1; i >= 0; i--) {
            long at = offset + (long) i * LogFrame.BLOCK;
            if (right[i] != found[i] || lost.contains(at)) {
                try (FileChannel out = FileChannel.open(file, WRITE)) {
                    byte[] block = ByteBuffer.allocate(LogFrame.BLOCK)
                            .put(block(frame, i))
                            .array();
                    BadSectors.replace(file, out, at, block);
                    out.force(false);
                } catch (IOException e) {
                    LOG.warn("{} stays damaged after byte {}: {}", file, at, e.getMessage());
                    return;
                }
            }
        }
    }

    private static int[] checksumsOfBlocks(ByteBuffer frame) {
        return IntStream.range(0, Math.ceilDiv(frame.limit(), LogFrame.BLOCK))
                .map(i -> Parity.checksum(block(frame, i)))
                .toArray();
    }

    private static ByteBuffer block(ByteBuffer frame, int index) {
        int at = index * LogFrame.BLOCK;
        return frame.slice(at, Math.min(LogFrame.BLOCK, frame.limit() - at));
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
