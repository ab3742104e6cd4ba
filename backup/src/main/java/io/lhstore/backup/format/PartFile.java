package io.lhstore.backup.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.ZstdFrames;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.NoticeLoan;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The names and the writing of the files that hold keys. A file is a stream of protobuf fields, in the order of the
 * numbers below. Format 2 lacks the label, the count and the CRC, and format 1 is gzipped JSON Lines.
 */
public final class PartFile {
    static final int LABEL = 1;
    static final int ENTRY = 9;
    static final int NOTICE = 6;
    static final int LOAN = 240;
    static final int GAP = 41;
    static final int COUNT = 2;

    /** A zstd frame that stands for a run of entries and notices. */
    static final int BLOCK = 130;

    /** Of a block's fields. A restore has hundreds of files open, and keeps a block of each. */
    static final int BLOCK_BYTES = 32 << 10;

    private static final int BLOCK_LEVEL = 1;

    /** A shorter run, between two large values, gains too little for a call of zstd. */
    private static final int LEAST_BLOCK_BYTES = 512;

    /** The CRC-32C of every byte before its own four. It shows damage to a file whose SHA-256 was never recorded. */
    static final int CRC = 3;

    private static final int BUFFER_BYTES = 256 << 10;

    private static final String STEM = "\\p{XDigit}{16}-\\p{XDigit}{16}\\.\\d+";
    public static final String ANY_NAME = "part-\\d+\\.jsonl\\.gz|" + STEM + "\\.\\p{XDigit}+\\.keys";
    private static final Pattern NAME = Pattern.compile(STEM + "\\.(\\p{XDigit}{16})\\p{XDigit}{8}\\.keys");

    private final CRC32C crc = new CRC32C();
    private final CodedOutputStream out;
    private final boolean labelled;
    private final byte[] block;
    private final ByteBuffer frame;
    private CodedOutputStream run;
    private long keys;

    /** @param label null for format 2 */
    public PartFile(OutputStream file, @Nullable PartLabel label, boolean zstd) throws IOException {
        block = new byte[zstd ? BLOCK_BYTES : 0];
        frame = ByteBuffer.allocate(block.length);
        run = CodedOutputStream.newInstance(block);
        out = CodedOutputStream.newInstance(new CheckedOutputStream(file, crc), BUFFER_BYTES);
        labelled = label != null;
        if (label != null) {
            out.writeMessage(LABEL, label);
        }
    }

    public static PartLabel label(long cluster, long backup, long since, long timestamp, Range range) {
        return PartLabel.newBuilder()
                .setCluster(cluster)
                .setBackup(backup)
                .setSince(since)
                .setTimestamp(timestamp)
                .setFirst(range.first())
                .setLast(range.last())
                .build();
    }

    /** Each attempt has a name of its own, so a node that was given up on can't replace what another has written. */
    public static String name(PartLabel label, int attempt) {
        return stem(new Range(label.getFirst(), label.getLast()), label.getTimestamp())
                + ".%016x%08x.keys".formatted(label.getBackup(), attempt);
    }

    static String stem(Range range, long timestamp) {
        return "%016x-%016x.".formatted(range.first(), range.last()) + timestamp;
    }

    /** The id of the backup, if it is the name of a part in format 3. */
    public static OptionalLong backup(String name) {
        Matcher match = NAME.matcher(name);
        return match.matches() ? OptionalLong.of(HexFormat.fromHexDigitsToLong(match.group(1))) : OptionalLong.empty();
    }

    public static Range range(String name) {
        return isFormat1(name)
                ? Range.ALL
                : new Range(HexFormat.fromHexDigitsToLong(name, 0, 16), HexFormat.fromHexDigitsToLong(name, 17, 33));
    }

    static boolean isFormat1(String name) {
        return name.endsWith(".jsonl.gz");
    }

    /** What progress counts. */
    public static long bytesOf(Response.Entry entry) {
        return entry.getKey().size() + (long) entry.getValue().size();
    }

    public void write(Response.Entry entry) throws IOException {
        // A larger value has been through zstd.
        boolean small = entry.getValue().size() < ValueCodec.SMALLEST_ZSTD;
        streamFor(small ? CodedOutputStream.computeMessageSize(ENTRY, entry) : Integer.MAX_VALUE)
                .writeMessage(ENTRY, entry);
        keys++;
    }

    public void writeNotice(ByteString notice) throws IOException {
        streamFor(CodedOutputStream.computeBytesSize(NOTICE, notice)).writeBytes(NOTICE, notice);
    }

    public void writeLoan(NoticeLoan loan) throws IOException {
        endRun();
        out.writeMessage(LOAN, loan);
    }

    /** A field that no block can hold goes straight to the file. */
    private CodedOutputStream streamFor(int fieldBytes) throws IOException {
        if (fieldBytes > run.spaceLeft()) {
            endRun();
        }
        return fieldBytes > run.spaceLeft() ? out : run;
    }

    private void endRun() throws IOException {
        int size = run.getTotalBytesWritten();
        if (size == 0) {
            return;
        }
        ByteString fields = UnsafeByteOperations.unsafeWrap(block, 0, size);
        if (size >= LEAST_BLOCK_BYTES
                && ZstdFrames.compress(fields, BLOCK_LEVEL, frame.clear().limit(size - size / 16))) {
            out.writeByteArray(BLOCK, frame.array(), 0, frame.position());
        } else {
            out.writeRawBytes(block, 0, size);
        }
        run = CodedOutputStream.newInstance(block);
    }

    public void finish(List<KeyGap> gaps) throws IOException {
        endRun();
        for (KeyGap gap : gaps) {
            out.writeMessage(GAP, gap);
        }
        if (labelled) {
            out.writeUInt64(COUNT, keys);
            out.writeTag(CRC, WireFormat.WIRETYPE_FIXED32);
            out.flush();
            out.writeFixed32NoTag((int) crc.getValue());
        }
        out.flush();
    }
}
