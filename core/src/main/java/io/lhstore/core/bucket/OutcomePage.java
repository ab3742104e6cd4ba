package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Timestamps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The commits of some transactions that started at about the same time, in about 17 bytes each. In the rows it is one commit
 * marker, whose key has the entries: markers are moved, mended and cleaned up already, and no scan sees them.
 */
public final class OutcomePage {
    /** Markers go by their starts, so a page's is this much above those of its transactions. */
    public static final long KEPT = Timestamps.ofMillis(Limits.OUTCOME_MILLIS);

    /** So a search need read only the pages whose highest starts are this close to the one sought. */
    private static final long WIDTH = Timestamps.ofMillis(4000);

    private static final int MOST_ENTRIES = 48;
    private static final int LONGS_EACH = 3;
    private static final int MOST_BYTES_EACH = 28;

    private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(() -> {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    });

    /** A start, a commit and a name for each. */
    private final LongArrayList entries = new LongArrayList(0);

    private long lowest = Long.MAX_VALUE;
    private long highest;

    /** Stands for a primary. Any client may use any start, so none must be able to find another key with the same. */
    public static long nameOf(ByteString primary) {
        return ByteBuffer.wrap(SHA.get().digest(primary.toByteArray())).getLong();
    }

    /** Where the pages at that position are that may have the start. */
    public static Span around(long position, long start) {
        return new Span(Notices.outcomes(position, start), Notices.outcomes(position, start + WIDTH + 1));
    }

    public static OutcomePage of(CommitMarker marker) {
        return decode(marker.key().substring(Notices.outcomes(0, 0).size()));
    }

    static OutcomePage decode(ByteString bytes) {
        OutcomePage page = new OutcomePage();
        CodedInputStream in = bytes.newCodedInput();
        try {
            for (long start = 0; !in.isAtEnd(); ) {
                start += in.readSInt64();
                page.add(start, start + in.readUInt64(), in.readFixed64());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return page;
    }

    ByteString encode() {
        byte[] bytes = new byte[entries.size() / LONGS_EACH * MOST_BYTES_EACH];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            for (int at = 0; at < entries.size(); at += LONGS_EACH) {
                long start = entries.getLong(at);
                out.writeSInt64NoTag(at == 0 ? start : start - entries.getLong(at - LONGS_EACH));
                out.writeUInt64NoTag(entries.getLong(at + 1) - start);
                out.writeFixed64NoTag(entries.getLong(at + 2));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(bytes, 0, out.getTotalBytesWritten());
    }

    CommitMarker asMarker(long position) {
        return new CommitMarker(Notices.outcomes(position, highest).concat(encode()), highest + KEPT, highest);
    }

    long highest() {
        return highest;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasRoomFor(long start) {
        return entries.size() < MOST_ENTRIES * LONGS_EACH
                && Math.max(highest, start) - Math.min(lowest, start) <= WIDTH;
    }

    void add(long start, long commit, long name) {
        entries.add(start);
        entries.add(commit);
        entries.add(name);
        lowest = Math.min(lowest, start);
        highest = Math.max(highest, start);
    }

    /** The commit timestamp, or {@link Rows#NO_OUTCOME}. */
    public long find(long start, long name) {
        for (int at = 0; at < entries.size(); at += LONGS_EACH) {
            if (entries.getLong(at) == start && entries.getLong(at + 2) == name) {
                return entries.getLong(at + 1);
            }
        }
        return Rows.NO_OUTCOME;
    }
}
