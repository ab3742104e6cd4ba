package io.lhstore.storage.os;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** The real disk, with syncs that can be made to fail once, and ways to spoil files. */
public final class FaultyDisk extends Disk {
    public final AtomicBoolean failNextSync = new AtomicBoolean();
    public final AtomicBoolean failNextSyncOfNames = new AtomicBoolean();
    public final AtomicInteger syncs = new AtomicInteger();

    /** For each file, a byte that is bad on the disk, and shows once the cached pages are dropped. */
    public final Map<Path, Long> badBelowCache = new ConcurrentHashMap<>();

    public FaultyDisk(Path folder) throws IOException {
        super(folder);
    }

    @Override
    public void syncData(FileChannel file) throws IOException {
        if (failNextSync.getAndSet(false)) {
            throw new IOException("Input/output error");
        }
        syncs.incrementAndGet();
        super.syncData(file);
    }

    @Override
    public void syncNames(Path folder) throws IOException {
        if (failNextSyncOfNames.getAndSet(false)) {
            throw new IOException("Input/output error");
        }
        super.syncNames(folder);
    }

    @Override
    public void dropCached(Path file) {
        Long offset = badBelowCache.remove(file);
        try {
            if (offset != null) {
                flipBit(file, offset, 0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void flipBit(Path file, long offset, int bit) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer one = Disk.read(channel, offset, ByteBuffer.allocate(1));
            Disk.write(channel, offset, one.put(0, (byte) (one.get(0) ^ 1 << bit)));
        }
    }

    public static void overwrite(Path file, long offset, byte[] bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            Disk.write(channel, offset, ByteBuffer.wrap(bytes));
        }
    }

    public static void truncate(Path file, long size) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.truncate(size);
        }
    }
}
