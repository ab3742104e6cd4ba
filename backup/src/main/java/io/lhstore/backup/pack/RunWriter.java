package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** Writes a {@link RunFile}. */
final class RunWriter implements SortedKeys.Taker {
    private static final int SAMPLES = 64;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final int blockBytes;
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList offsets = new LongArrayList();
    private OutputStream out = OutputStream.nullOutputStream();
    private ByteBuffer block;
    private long bytes;
    private int indexCrc;

    private RunWriter(int blockBytes) {
        this.blockBytes = blockBytes;
        block = ByteBuffer.allocate(2 * blockBytes);
    }

    /** Each attempt has a name of its own, so no file is ever replaced. */
    static RunFile write(Workplace place, String folder, Range range, SortedKeys keys) throws IOException {
        String name = "%016x.run".formatted(ThreadLocalRandom.current().nextLong());
        RunWriter writer = new RunWriter(place.terms().sizes().blockBytes());
        Archive within = place.folder(folder);
        within.write(name, out -> {
            writer.out = out;
            keys.giveTo(writer);
            writer.finish();
        });
        return new RunFile(folder, name, range, writer.bytes, writer.offsets.size(), writer.indexCrc, writer.samples());
    }

    @Override
    public void take(ByteString key, ByteString value) throws IOException {
        if (block.position() == 0) {
            positions.add(Keys.position(key));
            offsets.add(bytes);
        }
        int needed = RunFile.RECORD_HEADER_BYTES + key.size() + value.size() + TRAILER_BYTES;
        if (block.remaining() < needed) {
            block = ByteBuffer.allocate(blockBytes + needed).put(block.flip());
        }
        key.copyTo(block.putInt(key.size()).putInt(value.size()));
        value.copyTo(block);
        if (block.position() >= blockBytes) {
            endBlock();
        }
    }

    private void endBlock() throws IOException {
        block.putInt(crcOf(block.putInt(0)));
        out.write(block.array(), block.arrayOffset(), block.position());
        bytes += block.position();
        block.clear();
    }

    private void finish() throws IOException {
        if (block.position() > 0) {
            endBlock();
        }
        ByteBuffer index = ByteBuffer.allocate(offsets.size() * RunFile.INDEX_ENTRY_BYTES);
        for (int i = 0; i < offsets.size(); i++) {
            index.putLong(positions.getLong(i)).putLong(offsets.getLong(i));
        }
        indexCrc = crcOf(index);
        out.write(index.array());
    }

    private static int crcOf(ByteBuffer written) {
        CRC32C crc = new CRC32C();
        crc.update(written.slice(0, written.position()));
        return (int) crc.getValue();
    }

    /** They begin at a random offset, or those of all files of hashed keys would lie at the same few positions. */
    private List<Long> samples() {
        List<Long> samples = new ArrayList<>();
        long step = Math.ceilDiv(bytes, SAMPLES);
        long at = ThreadLocalRandom.current().nextLong(Math.max(1, step));
        for (int holder = 0; at < bytes; at += step) {
            while (holder + 1 < offsets.size() && offsets.getLong(holder + 1) <= at) {
                holder++;
            }
            samples.add(positions.getLong(holder));
        }
        return samples;
    }
}
