package io.lhstore.protocol;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bytes that are too many to be on the heap twice, for one reader. Protobuf copies any other input into one array before
 * it parses, and this lets go of each piece as soon as it is read.
 */
public final class Pieces extends InputStream {
    private final Deque<ByteBuffer> unread = new ArrayDeque<>();
    private int bytes;

    /** The piece is shared, and its position stays. */
    public Pieces add(ByteBuffer piece) {
        if (piece.hasRemaining()) {
            unread.add(piece.slice());
            bytes = Math.addExact(bytes, piece.remaining());
        }
        return this;
    }

    @Override
    public int available() {
        return bytes;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int most) {
        ByteBuffer first = unread.peek();
        if (first == null) {
            return most == 0 ? 0 : -1;
        }
        int length = Math.min(most, first.remaining());
        first.get(first.position(), into, offset, length);
        return (int) skip(length);
    }

    @Override
    public long skip(long most) {
        ByteBuffer first = unread.peek();
        if (first == null || most <= 0) {
            return 0;
        }
        int length = (int) Math.min(most, first.remaining());
        bytes -= length;
        if (!first.position(first.position() + length).hasRemaining()) {
            unread.remove();
        }
        return length;
    }
}
