package io.lhstore.lab.floor;

import io.lhstore.storage.os.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A ring on disk that has been written once, so that a sync changes no metadata. It fills one batch while another is synced. */
final class Log {
    private static final int BLOCK = 4096;
    private static final int RING = 32 << 20;

    private final FileChannel file;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("floor-log").daemon().factory());
    private ByteBuffer batch = aligned(1 << 20);
    private ByteBuffer syncing = aligned(1 << 20);
    private long offset;

    Log(Path folder) throws IOException {
        file = new Disk(folder).openForBlocks(Files.createTempFile(folder, "floor-", ".log"));
        while (file.position() < RING) {
            file.write(batch.clear());
        }
        file.force(true);
        batch.clear();
    }

    private static ByteBuffer aligned(int bytes) {
        return Arena.ofAuto().allocate(wholeBlocks(bytes), BLOCK).asByteBuffer();
    }

    private static int wholeBlocks(int bytes) {
        return Math.ceilDiv(bytes, BLOCK) * BLOCK;
    }

    void append(ByteBuf bytes, int at, int length) {
        if (batch.remaining() < length) {
            batch = aligned(2 * (batch.position() + length)).put(batch.flip());
        }
        batch.put(bytes.nioBuffer(at, length));
    }

    boolean hasUnsynced() {
        return batch.position() > 0;
    }

    /** Only one may be under way. It ends on the log's own thread. */
    void sync(Runnable done) {
        ByteBuffer full = batch;
        batch = syncing.clear();
        syncing = full;
        thread.execute(() -> {
            try {
                full.limit(wholeBlocks(full.position())).position(0);
                offset = offset + full.limit() > RING ? 0 : offset;
                offset += file.write(full, offset);
                file.force(false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            done.run();
        });
    }

    void close() {
        thread.close();
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
