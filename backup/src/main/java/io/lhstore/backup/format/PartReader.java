package io.lhstore.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.ZstdFrames;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.NoticeLoan;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of keys in any format, and refuses it unless it is what the order names and what its writer wrote. A
 * file of another backup or range is refused before its first key.
 */
public final class PartReader implements Closeable {
    /** The CRC-32C of any bytes that end with their own, lowest byte first. */
    private static final long CRC_RESIDUE = 0x48674bc7;

    private static final int BUFFER_BYTES = 8 << 10;
    private static final int CHECK_BUFFER_BYTES = 64 << 10;
    private static final int KEYS_PER_REPORT = 256;
    private static final String GARBLED = "is cut short or garbled";
    private static final ExtensionRegistryLite NONE = ExtensionRegistryLite.getEmptyRegistry();

    private final Archive archive;
    private final Errand.Read read;
    private final InputStream file;
    private final Consumer<ByteString> notices;
    private final List<KeyGap> gaps = new ArrayList<>();
    private final List<NoticeLoan> loans = new ArrayList<>();
    private final CRC32C crc = new CRC32C();
    private @Nullable CodedInputStream fields;

    /** The file's, while {@link #fields} are those of a block. */
    private @Nullable CodedInputStream aroundBlock;

    private @Nullable MappingIterator<Map<String, String>> lines;

    /** The entry whose key has been read. */
    private final Response.Entry.Builder begun = Response.Entry.newBuilder();

    private int outerLimit;
    private long keys;
    private long ownNotices;
    private long keysWritten = -1;

    private PartReader(Archive archive, Errand.Read read, InputStream file, Consumer<ByteString> notices) {
        this.archive = archive;
        this.read = read;
        this.file = file;
        this.notices = notices;
    }

    /**
     * It gives nothing from damaged bytes, so the caller may act at once. The price is a second reading of the file.
     *
     * @param notices gets the pending notifications, after the last entry
     */
    static PartReader verified(Archive archive, Errand.Read read, Tally tally, Consumer<ByteString> notices)
            throws IOException {
        return new PartReader(
                archive, read, new VerifiedStream(archive, read.getFile(), read.getSha256(), tally), notices);
    }

    /** Reads it for nothing but the errand's result: the file's name, checksum, keys, bytes, notices and gaps. */
    public static void check(Archive archive, Errand.Read read, Tally tally) throws IOException {
        var _ = check(archive, read, tally, _ -> {});
    }

    /** Returns its loans. Its own notices are given before they are verified, so they count only once this has returned. */
    static List<NoticeLoan> check(Archive archive, Errand.Read read, Tally tally, Consumer<ByteString> notices)
            throws IOException {
        MessageDigest digest = Digests.of("SHA-256");
        try (PartReader reader = new PartReader(
                archive,
                read,
                new BufferedInputStream(
                        new DigestInputStream(archive.read(read.getFile()), digest), CHECK_BUFFER_BYTES),
                notices)) {
            DamagedBackupException flaw = null;
            try {
                reader.count(tally);
            } catch (DamagedBackupException e) {
                flaw = e;
            }
            reader.file.transferTo(OutputStream.nullOutputStream());
            String sum = HexFormat.of().formatHex(digest.digest());
            if (!read.getSha256().isEmpty() && !sum.equalsIgnoreCase(read.getSha256())) {
                throw reader.damaged("does not match " + Contents.SUMS);
            } else if (flaw != null) {
                throw flaw;
            }
            long pending = reader.ownNotices + Loans.count(reader.loans);
            tally.update(state -> state.setFile(read.getFile())
                    .setSha256(sum)
                    .setNotices(pending)
                    .addAllGaps(reader.gaps));
            return reader.loans;
        }
    }

    private void count(Tally tally) throws IOException {
        long bytes = 0;
        for (Response.Entry entry; (entry = next()) != null; ) {
            bytes += PartFile.bytesOf(entry);
            if (keys % KEYS_PER_REPORT == 0) {
                tally.add(KEYS_PER_REPORT, bytes);
                bytes = 0;
            }
        }
        tally.add(keys % KEYS_PER_REPORT, bytes);
    }

    /** The entries are in key order, with values as nodes store them. Null at the end. */
    Response.@Nullable Entry next() throws IOException {
        return nextKey() == null ? null : rest();
    }

    /** Reads the next entry as far as its key. {@link #rest} must follow, unless this gives null. */
    @Nullable
    ByteString nextKey() throws IOException {
        try {
            if (!(PartFile.isFormat1(read.getFile()) ? nextLine() : nextField())) {
                return null;
            }
            keys++;
            return begun.getKey();
        } catch (InvalidProtocolBufferException | JsonProcessingException | ZipException | EOFException e) {
            throw damaged(GARBLED);
        }
    }

    Response.Entry rest() throws IOException {
        CodedInputStream in = fields;
        if (in != null) {
            try {
                begun.mergeFrom(in, NONE);
            } catch (InvalidProtocolBufferException e) {
                throw damaged(GARBLED);
            }
            if (in.getBytesUntilLimit() != 0) {
                throw damaged(GARBLED);
            }
            in.popLimit(outerLimit);
        }
        Response.Entry entry = begun.build();
        begun.clear();
        return entry;
    }

    /** Once it is at its end. */
    List<NoticeLoan> loans() {
        return loans;
    }

    private boolean nextField() throws IOException {
        CodedInputStream in = fields;
        if (in == null) {
            in = CodedInputStream.newInstance(new CheckedInputStream(file, crc), BUFFER_BYTES);
            fields = in;
            if (read.hasLabel()
                    && (WireFormat.getTagFieldNumber(in.readTag()) != PartFile.LABEL
                            || !in.readMessage(PartLabel.parser(), NONE).equals(read.getLabel()))) {
                throw damaged("is empty, or of another backup or hash range");
            }
        }
        for (int tag; (tag = in.readTag()) != 0 || aroundBlock != null; fields = in) {
            if (tag == 0) {
                in = Objects.requireNonNull(aroundBlock);
                aroundBlock = null;
                continue;
            } else if (aroundBlock == null) {
                in.resetSizeCounter();
            }
            switch (WireFormat.getTagFieldNumber(tag)) {
                case PartFile.BLOCK -> in = enterBlock(in);
                case PartFile.ENTRY -> {
                    outerLimit = in.pushLimit(in.readRawVarint32());
                    if (WireFormat.getTagFieldNumber(in.readTag()) != Response.Entry.KEY_FIELD_NUMBER) {
                        throw damaged(GARBLED);
                    }
                    begun.setKey(in.readBytes());
                    return true;
                }
                case PartFile.NOTICE -> {
                    ownNotices++;
                    notices.accept(in.readBytes());
                }
                case PartFile.LOAN -> loans.add(in.readMessage(NoticeLoan.parser(), NONE));
                case PartFile.GAP -> gaps.add(in.readMessage(KeyGap.parser(), NONE));
                case PartFile.COUNT -> keysWritten = in.readUInt64();
                case PartFile.CRC -> in.skipField(tag);
                default -> throw damaged("has a field that this version does not know");
            }
        }
        if (read.hasLabel() && (keysWritten != keys || crc.getValue() != CRC_RESIDUE)) {
            throw damaged("is not as it was written");
        }
        return false;
    }

    private CodedInputStream enterBlock(CodedInputStream in) throws IOException {
        if (aroundBlock != null) {
            throw damaged(GARBLED);
        }
        aroundBlock = in;
        try {
            return CodedInputStream.newInstance(ZstdFrames.expand(in.readBytes(), PartFile.BLOCK_BYTES));
        } catch (DataFormatException e) {
            throw damaged(GARBLED);
        }
    }

    private boolean nextLine() throws IOException {
        if (lines == null) {
            lines = Contents.JSON.readerForMapOf(String.class).readValues(new GZIPInputStream(file, BUFFER_BYTES));
        }
        if (!lines.hasNextValue()) {
            return false;
        }
        Map<String, String> line = lines.nextValue();
        try {
            begun.setKey(Keys.encode(field(line, "row"), field(line, "column")))
                    .setValue(ValueCodec.pack(ByteString.copyFrom(field(line, "value"))));
            return true;
        } catch (IllegalArgumentException e) {
            throw damaged("has a line that is not a key");
        }
    }

    private static byte[] field(Map<String, String> line, String name) {
        String text = line.get(name);
        return text != null ? text.getBytes(UTF_8) : Base64.getDecoder().decode(line.getOrDefault(name + "Base64", ""));
    }

    private DamagedBackupException damaged(String flaw) {
        return new DamagedBackupException(archive, read.getFile(), flaw);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
