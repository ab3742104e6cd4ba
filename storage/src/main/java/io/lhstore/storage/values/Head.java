package io.lhstore.storage.values;

import java.nio.ByteBuffer;

/**
 * A file that is being appended to, and the records that follow its length. Its writes end at multiples of
 * {@link #PIECE_BYTES} where they can: the kernel then caches, syncs and frees each as one large page. So the start of
 * the first record here may be in the file already, beyond its length.
 */
final class Head {
    static final int PIECE_BYTES = 32 << 10;

    final ValueFile file;

    /** A piece, and the parts of the records that stick out at both ends. */
    final ByteBuffer buffer = ByteBuffer.allocate(PIECE_BYTES + PIECE_BYTES / 4);

    /** How much of the buffer is in the file. */
    private int written;

    Head(ValueFile file) {
        this.file = file;
    }

    int end() {
        return file.length + buffer.position();
    }

    /** How much of the buffer should be in the file before a record of this size is added, which does not fit yet. */
    int cutFor(int bytes) {
        int cut = buffer.position() - end() % PIECE_BYTES;
        int freed = recordsWithin(cut);
        return bytes <= buffer.remaining() + freed ? cut : buffer.position();
    }

    /** Where {@link #unwritten} belongs. */
    int offset() {
        return file.length + written;
    }

    ByteBuffer unwritten(int cut) {
        return buffer.slice(written, cut - written);
    }

    /** The records that are whole in the file now count as part of it. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer at a time.
    void wrote(int cut) {
        int whole = recordsWithin(cut);
        file.length += whole;
        buffer.flip().position(whole).compact();
        written = cut - whole;
    }

    /** The bytes of the records that end by the cut. */
    private int recordsWithin(int cut) {
        int end = 0;
        while (end < cut && end + ValueFile.lengthAt(buffer, end) <= cut) {
            end += (int) ValueFile.lengthAt(buffer, end);
        }
        return end;
    }
}
