package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.backup.archive.Archive;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Range;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Reads one range of a {@link RunFile}. A block is verified only at its end, so what it has given counts only once
 * {@link #next} has returned false. A value stays in the file until its turn, since each file of a merge may have a large one.
 */
final class RunReader implements Closeable {
    private static final int BUFFER_BYTES = 32 << 10;

    private final Archive folder;
    private final RunFile file;
    private final Range range;
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).flip();
    private final byte[] number = new byte[Integer.BYTES];
    private InputStream in = InputStream.nullInputStream();
    private int blocksLeft;
    private ByteString key = ByteString.EMPTY;
    private long position;
    private int valueBytes;

    RunReader(Workplace place, RunFile file, Range range) throws IOException {
        folder = place.folder(file.folder());
        this.file = file;
        this.range = range;
        try {
            if (file.blocks() > 0) {
                seek();
            }
        } catch (EOFException e) {
            throw damaged();
        }
    }

    private void seek() throws IOException {
        ByteBuffer index;
        try (InputStream end = folder.read(file.name(), file.bytes())) {
            index = ByteBuffer.wrap(end.readNBytes(file.blocks() * RunFile.INDEX_ENTRY_BYTES));
        }
        crc.update(index.array());
        verify(file.indexCrc(), (int) crc.getValue());
        long offset = 0;
        for (int block = 0; index.hasRemaining(); block++) {
            long first = index.getLong();
            long at = index.getLong();
            if (block == 0 || Long.compareUnsigned(first, range.first()) < 0) {
                offset = at;
                blocksLeft = file.blocks() - block;
            }
        }
        in = folder.read(file.name(), offset);
    }

    /** Moves to the next key of the range. The value of the one before must have been taken. */
    boolean next() throws IOException {
        while (blocksLeft > 0) {
            int keyBytes = readInt();
            if (keyBytes == 0) {
                int expected = (int) crc.getValue();
                verify(expected, readInt());
                blocksLeft = Long.compareUnsigned(position, range.last()) > 0 ? 0 : blocksLeft - 1;
                continue;
            } else if (keyBytes < Keys.HEADER_BYTES) {
                throw damaged();
            }
            valueBytes = readInt();
            key = read(keyBytes);
            position = Keys.position(key);
            if (range.contains(position)) {
                return true;
            }
            takeValue();
        }
        return false;
    }

    ByteString key() {
        return key;
    }

    long position() {
        return position;
    }

    ByteString takeValue() throws IOException {
        return read(valueBytes);
    }

    private int readInt() throws IOException {
        return ByteBuffer.wrap(fill(number)).getInt();
    }

    private ByteString read(int length) throws IOException {
        if (length < 0 || length > Limits.STORED_VALUE_BYTES) {
            throw damaged();
        }
        return UnsafeByteOperations.unsafeWrap(fill(new byte[length]));
    }

    private byte[] fill(byte[] bytes) throws IOException {
        for (int at = 0; at < bytes.length; ) {
            if (!buffer.hasRemaining()) {
                int count = in.read(buffer.array());
                if (count < 0) {
                    throw damaged();
                }
                buffer.clear().limit(count);
            }
            int count = Math.min(bytes.length - at, buffer.remaining());
            buffer.get(bytes, at, count);
            at += count;
        }
        crc.update(bytes);
        return bytes;
    }

    private void verify(int one, int other) {
        if (one != other) {
            throw damaged();
        }
        crc.reset();
    }

    private IllegalArgumentException damaged() {
        return Workplace.damaged(folder, file.name());
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
