package io.lhstore.storage.values;

import java.nio.ByteBuffer;

/**
 * A file that is being appended to, and the records that follow its length. Its writes end at multiples of
 * a <em>piece</em> where they can: the kernel then caches, syncs and frees each as one large page. So the start of
 * the first record here may be in the file already, beyond its length.
 */
final class Head {
    static final int LEAST_PIECE_BYTES = 32 << 10;
    private static final int MOST_PIECE_BYTES = 128 << 10;

    /** Larger pieces cost less to write, but each shard keeps one on the heap. */
    private static final int BYTES_OF_ALL_PIECES = 4 << 20;

    /** A read of what is still here needs another thread, so that must be a small part of all values. */
    private static final int PIECE_BYTES_PER_SHARD = 8 << 10;

    final ValueFile file;

    /** A piece, and the parts of the records that stick out at both ends. */
    final ByteBuffer buffer;

    private final int pieceBytes;

    /** How much of the buffer is in the file. */
    private int written;

    Head(ValueFile file, int shards) {
        this.file = file;
        long wanted = Math.min(BYTES_OF_ALL_PIECES / shards, (long) PIECE_BYTES_PER_SHARD * shards);
        pieceBytes = Math.clamp(Long.highestOneBit(wanted), LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        buffer = ByteBuffer.allocate(pieceBytes + LEAST_PIECE_BYTES / 4);
    }

    int end() {
        return file.length + buffer.position();
    }

    /** How much of the buffer should be in the file before a record of this size is added, which does not fit yet. */
    int cutFor(int bytes) {
        int cut = buffer.position() - end() % pieceBytes;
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
