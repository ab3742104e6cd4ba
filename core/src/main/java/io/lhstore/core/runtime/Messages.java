package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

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

    private static <T> T parse(Parser<T> parser, CodedInputStream input) {
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            // Its checksum held, so this is no damage to the disk, and the node must keep its data.
            throw new UncheckedIOException("This lhstore cannot decode an intact record. The data was kept.", e);
        }
    }
}
