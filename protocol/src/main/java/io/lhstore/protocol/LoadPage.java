package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Goes through a page of a restore: each key and then its value, both after their length as a varint. The page stays
 * one string of bytes from the loader to every replica's log, and what is read from it shares its memory.
 */
public final class LoadPage {
    private final CodedInputStream in;
    private ByteString key = ByteString.EMPTY;
    private ByteString value = ByteString.EMPTY;

    public LoadPage(ByteString page) {
        in = page.newCodedInput();
        in.enableAliasing(true);
    }

    /** @param entries in key order, and at least one */
    public static Request.Builder request(List<Response.Entry> entries, long round) {
        int size = 0;
        for (Response.Entry entry : entries) {
            size += CodedOutputStream.computeBytesSizeNoTag(entry.getKey())
                    + CodedOutputStream.computeBytesSizeNoTag(entry.getValue());
        }
        byte[] page = new byte[size];
        CodedOutputStream out = CodedOutputStream.newInstance(page);
        try {
            for (Response.Entry entry : entries) {
                out.writeBytesNoTag(entry.getKey());
                out.writeBytesNoTag(entry.getValue());
            }
        } catch (IOException e) {
            throw new AssertionError("the array has the page's size", e);
        }
        return Request.newBuilder()
                .setKey(entries.get(0).getKey())
                .setLoad(Request.Load.newBuilder().setRound(round).setPage(UnsafeByteOperations.unsafeWrap(page)));
    }

    /**
     * Moves to the next entry, and returns false if there is none.
     *
     * @throws UncheckedIOException if the page is garbled
     */
    public boolean next() {
        try {
            if (in.isAtEnd()) {
                key = ByteString.EMPTY;
                return false;
            }
            key = in.readBytes();
            value = in.readBytes();
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Moves to the first key that fails the test, or to the end, and returns how many bytes lie before that. */
    public int skipWhile(Predicate<ByteString> test) {
        int offset = in.getTotalBytesRead();
        while (next() && test.test(key)) {
            offset = in.getTotalBytesRead();
        }
        return offset;
    }

    /** Empty at the end. */
    public ByteString key() {
        return key;
    }

    /** Empty for a pending notification. */
    public ByteString value() {
        return value;
    }
}
