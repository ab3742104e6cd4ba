package io.lhstore.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MappingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/**
 * The names and contents of the files that hold keys. In format 2 a file is one {@code Response} message, streamed:
 * the entries of one hash range, a {@code value} for the notice of each pending notification, and its gaps. In format 1 it is gzipped JSON Lines.
 */
final class PartFile {
    static final String ANY_NAME =
            "part-\\d+\\.jsonl\\.gz|\\p{XDigit}{16}-\\p{XDigit}{16}\\.\\d+\\.\\p{XDigit}+\\.keys";

    private static final int BUFFER_BYTES = 256 << 10;

    private final CodedOutputStream out;

    PartFile(OutputStream out) {
        this.out = CodedOutputStream.newInstance(out, BUFFER_BYTES);
    }

    /** Each attempt has a name of its own, so a node that was given up on can't replace what another has written. */
    static String name(Range range, long timestamp, int attempt) {
        return stem(range, timestamp) + ".%08x.keys".formatted(attempt);
    }

    static String stem(Range range, long timestamp) {
        return "%016x-%016x.%d".formatted(range.first(), range.last(), timestamp);
    }

    /** What all attempts at that part share. */
    static String stem(String name) {
        return name.replaceFirst("\\.\\p{XDigit}+\\.keys$", "");
    }

    static Range range(String name) {
        return isFormat1(name)
                ? Range.ALL
                : new Range(HexFormat.fromHexDigitsToLong(name, 0, 16), HexFormat.fromHexDigitsToLong(name, 17, 33));
    }

    void write(Response.Entry entry) throws IOException {
        out.writeMessage(Response.ENTRIES_FIELD_NUMBER, entry);
    }

    void writeNotice(ByteString notice) throws IOException {
        out.writeBytes(Response.VALUE_FIELD_NUMBER, notice);
    }

    void finish(List<KeyGap> gaps) throws IOException {
        for (KeyGap gap : gaps) {
            out.writeMessage(Response.GAPS_FIELD_NUMBER, gap);
        }
        out.flush();
    }

    /** The entries come in key order, with values as nodes store them. */
    static void read(
            String name,
            InputStream file,
            Consumer<Response.Entry> entries,
            Consumer<ByteString> notices,
            Consumer<KeyGap> gaps)
            throws IOException {
        if (isFormat1(name)) {
            readLines(file, entries);
            return;
        }
        CodedInputStream in = CodedInputStream.newInstance(file, BUFFER_BYTES);
        for (int tag; (tag = in.readTag()) != 0; in.resetSizeCounter()) {
            if (WireFormat.getTagFieldNumber(tag) == Response.ENTRIES_FIELD_NUMBER) {
                entries.accept(in.readMessage(Response.Entry.parser(), ExtensionRegistryLite.getEmptyRegistry()));
            } else if (WireFormat.getTagFieldNumber(tag) == Response.VALUE_FIELD_NUMBER) {
                notices.accept(in.readBytes());
            } else {
                gaps.accept(in.readMessage(KeyGap.parser(), ExtensionRegistryLite.getEmptyRegistry()));
            }
        }
    }

    private static boolean isFormat1(String name) {
        return name.endsWith(".jsonl.gz");
    }

    private static void readLines(InputStream file, Consumer<Response.Entry> entries) throws IOException {
        try (MappingIterator<Map<String, String>> lines =
                Contents.JSON.readerForMapOf(String.class).readValues(new GZIPInputStream(file, BUFFER_BYTES))) {
            while (lines.hasNextValue()) {
                Map<String, String> line = lines.nextValue();
                entries.accept(Response.Entry.newBuilder()
                        .setKey(Keys.encode(field(line, "row"), field(line, "column")))
                        .setValue(ValueCodec.pack(ByteString.copyFrom(field(line, "value"))))
                        .build());
            }
        }
    }

    private static byte[] field(Map<String, String> line, String name) {
        String text = line.get(name);
        return text != null ? text.getBytes(UTF_8) : Base64.getDecoder().decode(line.getOrDefault(name + "Base64", ""));
    }
}
