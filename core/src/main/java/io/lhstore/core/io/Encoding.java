package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bytes that are made only as they are written out, on any thread, so that the heap needs no room for them. */
public final class Encoding {
    private interface Writer {
        void writeTo(CodedOutputStream output) throws IOException;
    }

    /**
     * A write of more than this comes from a field of the message, and not from the encoder's buffer, which is used
     * again. Protobuf does not promise that, so {@code EncodingTest} checks it.
     */
    private static final int BUFFER_BYTES = 16 << 10;

    /** A lock without its value fits. */
    private static final int SHARING_BUFFER_BYTES = 160;

    private final int size;
    private final Writer writer;

    private Encoding(int size, Writer writer) {
        this.size = size;
        this.writer = writer;
    }

    public static Encoding of(MessageLite message) {
        return new Encoding(message.getSerializedSize(), message::writeTo);
    }

    public static Encoding of(byte[] bytes) {
        return new Encoding(bytes.length, output -> output.writeRawBytes(bytes));
    }

    /** This message, with these as the values of one more field, whose type is {@code bytes} or a message. */
    public Encoding with(int field, List<Encoding> values) {
        int total = size;
        for (Encoding value : values) {
            int header = CodedOutputStream.computeUInt32Size(field, value.size);
            total = Math.addExact(total, header + value.size);
        }
        return new Encoding(total, output -> {
            writer.writeTo(output);
            for (Encoding value : values) {
                output.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                output.writeUInt32NoTag(value.size);
                value.writer.writeTo(output);
            }
        });
    }

    public int size() {
        return size;
    }

    /** The result shares its large byte strings with the message. */
    public ByteString toByteString() {
        return toByteString(BUFFER_BYTES);
    }

    /** It shares those of a few hundred bytes too, at the price of more pieces. */
    public ByteString toSharingByteString() {
        return toByteString(SHARING_BUFFER_BYTES);
    }

    private ByteString toByteString(int bufferBytes) {
        List<ByteString> pieces = new ArrayList<>();
        OutputStream collector = new OutputStream() {
            @Override
            public void write(int single) {
                pieces.add(ByteString.copyFrom(new byte[] {(byte) single}));
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                pieces.add(
                        length > bufferBytes
                                ? UnsafeByteOperations.unsafeWrap(bytes, offset, length)
                                : ByteString.copyFrom(bytes, offset, length));
            }
        };
        try {
            writeTo(collector, bufferBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(pieces);
    }

    public void writeTo(OutputStream stream) throws IOException {
        writeTo(stream, BUFFER_BYTES);
    }

    private void writeTo(OutputStream stream, int bufferBytes) throws IOException {
        CodedOutputStream output = CodedOutputStream.newInstance(stream, Math.min(bufferBytes, size));
        writer.writeTo(output);
        output.flush();
    }

    /** Fills the buffer, which has exactly {@link #size} bytes, and returns it ready to be read. */
    public ByteBuffer fill(ByteBuffer buffer) {
        CodedOutputStream output = CodedOutputStream.newInstance(buffer.duplicate());
        try {
            writer.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.checkNoSpaceLeft();
        return buffer;
    }
}
