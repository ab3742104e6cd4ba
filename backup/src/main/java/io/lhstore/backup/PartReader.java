package io.lhstore.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads one file of keys in any format, and refuses it unless it is what the order names and what its writer wrote. */
final class PartReader {
    /** Takes the entries in key order, with values as nodes store them, and then the pending notifications. */
    interface Sink {
        void entry(Response.Entry entry);

        default void notice(ByteString notice) {}
    }

    /** The CRC-32C of any bytes that end with their own, lowest byte first. */
    private static final long CRC_RESIDUE = 0x48674bc7;

    private static final ExtensionRegistryLite NONE = ExtensionRegistryLite.getEmptyRegistry();

    private final Errand.Read read;
    private final Sink sink;
    private final ErrandState.Builder found = ErrandState.newBuilder();
    private long keys;
    private long bytes;

    private PartReader(Errand.Read read, Sink sink) {
        this.read = read;
        this.sink = sink;
    }

    /**
     * A file of another backup or range is refused before its first key, and other damage only at the end.
     *
     * @return the file's name, checksum, keys, bytes and gaps
     */
    static ErrandState read(Archive archive, Errand.Read read, Sink sink) throws IOException {
        return new PartReader(read, sink).readFrom(archive, archive.read(read.getFile()));
    }

    /** The sink gets nothing from damaged bytes, so it may act at once. The price is a second reading of the file. */
    static void readVerified(Archive archive, Errand.Read read, Tally tally, Sink sink) throws IOException {
        new PartReader(read, sink)
                .readFrom(archive, new VerifiedStream(archive, read.getFile(), read.getSha256(), tally));
    }

    /** Reads it for nothing but the errand's result. */
    static void check(Archive archive, Errand.Read read, Tally tally) throws IOException {
        ErrandState found = read(archive, read, entry -> tally.add(1, PartFile.bytesOf(entry)));
        tally.update(state -> state.mergeFrom(found));
    }

    private ErrandState readFrom(Archive archive, InputStream file) throws IOException {
        MessageDigest digest = Contents.digest("SHA-256");
        String flaw;
        try (InputStream in = new DigestInputStream(file, digest)) {
            try {
                flaw = PartFile.isFormat1(read.getFile()) ? readLines(in) : readFields(in);
            } catch (InvalidProtocolBufferException | JsonProcessingException | ZipException | EOFException e) {
                flaw = "is cut short or garbled";
            }
            in.transferTo(OutputStream.nullOutputStream());
        }
        String sum = HexFormat.of().formatHex(digest.digest());
        if (!read.getSha256().isEmpty() && !sum.equalsIgnoreCase(read.getSha256())) {
            flaw = "does not match " + Contents.SUMS;
        }
        if (flaw != null) {
            throw new DamagedBackupException(archive, read.getFile(), flaw);
        }
        return found.setFile(read.getFile())
                .setSha256(sum)
                .setKeys(keys)
                .setBytes(bytes)
                .build();
    }

    /** Returns what is wrong with the file. */
    private @Nullable String readFields(InputStream file) throws IOException {
        CRC32C crc = new CRC32C();
        CodedInputStream in = CodedInputStream.newInstance(new CheckedInputStream(file, crc), PartFile.BUFFER_BYTES);
        if (read.hasLabel()
                && (WireFormat.getTagFieldNumber(in.readTag()) != PartFile.LABEL
                        || !in.readMessage(PartLabel.parser(), NONE).equals(read.getLabel()))) {
            return "is empty, or of another backup or hash range";
        }
        long written = -1;
        for (int tag; (tag = in.readTag()) != 0; in.resetSizeCounter()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case PartFile.ENTRY -> take(in.readMessage(Response.Entry.parser(), NONE));
                case PartFile.NOTICE -> sink.notice(in.readBytes());
                case PartFile.GAP -> found.addGaps(in.readMessage(KeyGap.parser(), NONE));
                case PartFile.COUNT -> written = in.readUInt64();
                case PartFile.CRC -> in.skipField(tag);
                default -> {
                    return "has a field that this version does not know";
                }
            }
        }
        return read.hasLabel() && (written != keys || crc.getValue() != CRC_RESIDUE)
                ? "is not as it was written"
                : null;
    }

    private @Nullable String readLines(InputStream file) throws IOException {
        try (MappingIterator<Map<String, String>> lines = Contents.JSON
                .readerForMapOf(String.class)
                .readValues(new GZIPInputStream(file, PartFile.BUFFER_BYTES))) {
            while (lines.hasNextValue()) {
                Map<String, String> line = lines.nextValue();
                Response.Entry entry;
                try {
                    entry = Response.Entry.newBuilder()
                            .setKey(Keys.encode(field(line, "row"), field(line, "column")))
                            .setValue(ValueCodec.pack(ByteString.copyFrom(field(line, "value"))))
                            .build();
                } catch (IllegalArgumentException e) {
                    return "has a line that is not a key";
                }
                take(entry);
            }
        }
        return null;
    }

    private static byte[] field(Map<String, String> line, String name) {
        String text = line.get(name);
        return text != null ? text.getBytes(UTF_8) : Base64.getDecoder().decode(line.getOrDefault(name + "Base64", ""));
    }

    private void take(Response.Entry entry) {
        keys++;
        bytes += PartFile.bytesOf(entry);
        sink.entry(entry);
    }
}
