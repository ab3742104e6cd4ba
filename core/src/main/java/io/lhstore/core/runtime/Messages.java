package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import io.lhstore.protocol.Fields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Decodes what nodes wrote for each other and for themselves. */
public final class Messages {
    private Messages() {}

    /** The result shares its byte strings with the input, so a value is not copied. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        return parse(parser, input);
    }

    /** For a large input, which the smallest part that was shared would keep alive. */
    public static <T> T parseCopy(Parser<T> parser, ByteString bytes) {
        return parse(parser, bytes.newCodedInput());
    }

    /** Leaves the values of that field where they lie, and adds them to the list. */
    public static <T> T parseWithout(Parser<T> parser, ByteBuffer bytes, int field, List<ByteBuffer> values) {
        return decode(() -> parser.parseFrom(Fields.without(bytes, field, values::add)));
    }

    private static <T> T parse(Parser<T> parser, CodedInputStream input) {
        return decode(() -> parser.parseFrom(input));
    }

    public interface Decoder<T> {
        T decode() throws IOException;
    }

    public static <T> T decode(Decoder<T> decoder) {
        try {
            return decoder.decode();
        } catch (IOException e) {
            throw undecodable(e);
        }
    }

    /** The record's checksum held, so this is no damage to the disk, and the node must keep its data. */
    public static UncheckedIOException undecodable(IOException cause) {
        return new UncheckedIOException("This lhstore cannot decode an intact record. The data was kept.", cause);
    }
}
