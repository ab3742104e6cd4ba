package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.CachedPages;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Opens value files as they are used, and closes the earliest once there are too many. One that is in use stays open. So
 * does one that waits for a sync, since the kernel may forget that a write has failed once nothing has the file open.
 */
final class OpenFiles {
    static final int MOST = 2048;

    /** So that an opening takes little time while most files must stay open. */
    private static final int MOST_TRIES = 64;

    interface Use<T> {
        T of(FileChannel channel) throws IOException;
    }

    private final Queue<Handle> open = new LinkedBlockingQueue<>();

    private void opened(Handle handle) throws IOException {
        open.add(handle);
        for (int tries = 0; tries < MOST_TRIES && open.size() > MOST; tries++) {
            Handle earliest = open.poll();
            if (earliest != null && !earliest.closeIfIdle()) {
                open.add(earliest);
            }
        }
    }

    /** A file, open or not. One that has been deleted from outside is opened as an empty one, which reads as damage. */
    final class Handle {
        final Path path;
        private @Nullable FileChannel channel;
        private volatile int descriptor = -1;
        private int users;
        private volatile boolean isUnsynced;
        private boolean isClosedForGood;

        Handle(Path path) {
            this.path = path;
        }

        /** For {@link CachedPages}, or -1. Outside a {@link Use}, it may be another file's by the time it is used. */
        int descriptor() {
            return descriptor;
        }

        <T> T read(Use<T> use) throws IOException {
            boolean opens;
            FileChannel held;
            synchronized (this) {
                opens = channel == null;
                held = channel == null ? open() : channel;
                users++;
            }
            try {
                if (opens) {
                    opened(this);
                }
                return use.of(held);
            } finally {
                synchronized (this) {
                    users--;
                }
            }
        }

        <T> T write(Use<T> use) throws IOException {
            return read(held -> {
                try {
                    return use.of(held);
                } finally {
                    isUnsynced = true;
                }
            });
        }

        void sync(Disk disk) throws IOException {
            read(held -> {
                isUnsynced = false;
                disk.syncData(held);
                return true;
            });
        }

        private FileChannel open() throws IOException {
            if (isClosedForGood) {
                throw new ClosedChannelException();
            }
            channel = FileChannel.open(path, CREATE, READ, WRITE);
            descriptor = CachedPages.open(path);
            return channel;
        }

        private synchronized boolean closeIfIdle() throws IOException {
            if (users == 0 && !isUnsynced) {
                close();
            }
            return channel == null;
        }

        synchronized void closeForGood() throws IOException {
            isClosedForGood = true;
            close();
        }

        private void close() throws IOException {
            FileChannel closing = channel;
            if (closing != null) {
                int closed = descriptor;
                descriptor = -1;
                channel = null;
                CachedPages.close(closed);
                closing.close();
            }
        }
    }
}
