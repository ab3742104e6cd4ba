package io.lhstore.backup.archive;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One piece of an upload, which may have to be sent again. What does not fit in memory waits in a temporary file. */
final class Piece implements Closeable {
    private final int memoryBytes;
    private final MessageDigest md5 = Digests.of("MD5");
    private byte[] head = new byte[0];
    private @Nullable FileChannel rest;
    private int size;

    Piece(int memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    int size() {
        return size;
    }

    void add(byte[] bytes, int offset, int length) throws IOException {
        md5.update(bytes, offset, length);
        int kept = Math.clamp(memoryBytes - size, 0, length);
        if (kept > 0) {
            if (size + kept > head.length) {
                head = Arrays.copyOf(head, (int) Math.min(memoryBytes, 4L * (size + kept)));
            }
            System.arraycopy(bytes, offset, head, size, kept);
        }
        for (ByteBuffer left = ByteBuffer.wrap(bytes, offset + kept, length - kept); left.hasRemaining(); ) {
            if (rest == null) {
                // It loses its name at once, so a process that is killed leaves nothing behind.
                rest = FileChannel.open(Files.createTempFile("lhstore-piece", null), READ, WRITE, DELETE_ON_CLOSE);
            }
            rest.write(left);
        }
        size += length;
    }

    /** Gives its MD5, once. */
    byte[] finish() {
        return md5.digest();
    }

    /** Each stream has a position of its own. */
    InputStream read() {
        InputStream first = new ByteArrayInputStream(head, 0, Math.min(size, memoryBytes));
        return rest == null ? first : new SequenceInputStream(first, new Rest(rest));
    }

    void clear() throws IOException {
        size = 0;
        if (rest != null) {
            rest.truncate(0);
        }
    }

    @Override
    public void close() throws IOException {
        if (rest != null) {
            rest.close();
        }
    }

    private static final class Rest extends InputStream {
        private final FileChannel file;
        private long position;

        Rest(FileChannel file) {
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public int read(byte[] bytes, int at, int length) throws IOException {
            int count = file.read(ByteBuffer.wrap(bytes, at, length), position);
            position += Math.max(count, 0);
            return count;
        }
    }
}
