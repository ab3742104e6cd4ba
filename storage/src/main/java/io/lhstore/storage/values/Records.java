package io.lhstore.storage.values;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a value file from its start, and checks every record. It has the file salvaged if one fails. */
public final class Records {
    private static final int READ_BYTES = 256 << 10;

    public final ValueFile file;
    private final ValueLog values;
    private final ByteBuffer window = ByteBuffer.allocate(READ_BYTES);
    private final LongConsumer lostPage;
    private int offset;
    private boolean hasSkipped;
    private boolean hasMissedValues;

    public Records(ValueLog values, ValueFile file) {
        this(values, file, _ -> {});
    }

    Records(ValueLog values, ValueFile file, LongConsumer lostPage) {
        this.lostPage = lostPage;
        this.values = values;
        this.file = file;
    }

    /** How far the file has been read. */
    public int offset() {
        return offset;
    }

    /** Whether it has passed over anything that could not be read. */
    public boolean hasSkipped() {
        return hasSkipped;
    }

    /** Whether it has passed over values that are needed, and that could not be read. */
    public boolean hasMissedValues() {
        return hasMissedValues;
    }

    /** Goes on, or back, to the record at this offset. */
    public void seek(int offset) {
        this.offset = offset;
    }

    /** The next few that end by {@code end}, less the erased ones. Their bytes last until the next call. */
    public List<ValueFile.Entry> next(int end) throws IOException {
        List<ValueFile.Entry> records = nextUnlessJoined(end);
        if (records == null) {
            values.salvage(file);
            records = nextUnlessJoined(end);
        }
        if (records == null) {
            throw new IOException(values.path(file.id) + " does not keep what is written at byte " + offset);
        }
        return records;
    }

    /** Since the last call, a punch or a salvage may have made one erased record of those on both sides of the offset. */
    private @Nullable List<ValueFile.Entry> nextUnlessJoined(int end) throws IOException {
        List<ValueFile.Entry> records = nextUnlessSpared(end);
        if (records != null || Plants.isOn("reader-lost-in-joined-record")) {
            return records;
        }
        Records fromStart = new Records(values, file);
        while (fromStart.offset < offset) {
            if (fromStart.nextUnlessSpared(offset) == null) {
                return null;
            }
        }
        if (fromStart.offset == offset) {
            return null;
        }
        offset = fromStart.offset;
        return List.of();
    }

    private @Nullable List<ValueFile.Entry> nextUnlessSpared(int end) throws IOException {
        List<ValueFile.Entry> records = nextIfSound(end);
        ValueFile.Spared spared = file.spared;
        if (records != null || spared == null || !spared.stretches().contain(file.address(offset))) {
            return records;
        }
        hasSkipped = true;
        hasMissedValues |= spared.isNeeded();
        offset = Math.min(end, spared.stretches().endOfThatAt(offset));
        return List.of();
    }

    /** Null if the very next record is damaged. */
    public @Nullable List<ValueFile.Entry> nextIfSound(int end) throws IOException {
        ByteBuffer bytes = file.read(
                offset, window.clear().limit(Math.clamp(end - offset, ValueFile.HEADER_BYTES, READ_BYTES)), lostPage);
        if (bytes.limit() < ValueFile.HEADER_BYTES
                || ValueFile.lengthAt(bytes, 0) > Math.min(file.length - offset, 2 * Limits.VALUE_BYTES)) {
            return null;
        }
        if (ValueFile.lengthAt(bytes, 0) > bytes.limit()) {
            bytes = file.read(offset, ByteBuffer.allocate((int) ValueFile.lengthAt(bytes, 0)), lostPage);
        }
        List<ValueFile.Entry> records = new ArrayList<>();
        int at = 0;
        do {
            int length = (int) Math.min(ValueFile.lengthAt(bytes, at), bytes.limit() - at);
            ValueFile.Entry record = ValueFile.decode(file.address(offset), bytes.slice(at, length));
            if (record == null) {
                return at == 0 ? null : records;
            }
            if (!record.isErased()) {
                records.add(record);
            }
            at += length;
            offset += length;
        } while (at + ValueFile.HEADER_BYTES <= bytes.limit() && at + ValueFile.lengthAt(bytes, at) <= bytes.limit());
        return records;
    }
}
