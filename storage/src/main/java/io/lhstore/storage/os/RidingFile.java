package io.lhstore.storage.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * A file whose writes go to the disk beside those of another, and become durable with that one's sync. On ext4 and XFS,
 * blocks that have been written and synced before are overwritten in place, and each sync empties the whole disk's cache.
 * Anywhere else the file gets a sync of its own. See journal/log-end.md.
 */
public final class RidingFile implements AutoCloseable {
    private static final Set<String> IN_PLACE = Set.of("ext4", "xfs");
    private static final int START = 2;
    private static final int START_AND_WAIT = 7;
    private static final MethodHandle WRITE_OUT =
            Libc.function("sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private final Disk disk;
    private final FileChannel channel;

    /** -1 if it needs its own syncs. */
    private int descriptor;

    /** @param carriers the folder of the files whose syncs it rides with */
    public RidingFile(Path file, Path carriers, Disk disk) throws IOException {
        this.disk = disk;
        FileStore store = Files.getFileStore(file);
        boolean rides = IN_PLACE.contains(store.type()) && store.equals(Files.getFileStore(carriers));
        channel = FileChannel.open(file, WRITE);
        descriptor = rides ? CachedPages.open(file) : -1;
    }

    /** Does not wait for the disk. */
    public void begin(long offset, ByteBuffer bytes) throws IOException {
        leave(offset, bytes);
        var _ = writeOut(START);
    }

    /** The kernel has it at once, and the disk with the next write that is begun. */
    public void leave(long offset, ByteBuffer bytes) throws IOException {
        Disk.write(channel, offset, bytes);
    }

    /** Afterwards the next sync of a carrier makes the write durable, if it is not yet. */
    public void finish() throws IOException {
        // Linux reports a failed write once to each descriptor, so this sync fails too, and says why.
        if (!writeOut(START_AND_WAIT)) {
            disk.syncData(channel);
        }
    }

    private boolean writeOut(int how) {
        try {
            return descriptor >= 0 && (int) WRITE_OUT.invokeExact(descriptor, 0L, 0L, how) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sync_file_range", e);
        }
    }

    @Override
    public void close() throws IOException {
        CachedPages.close(descriptor);
        descriptor = -1;
        channel.close();
    }
}
