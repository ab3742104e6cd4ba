package io.lhstore.storage.values;

import io.lhstore.protocol.Limits;
import io.lhstore.storage.os.BadSectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The parts of a value file that are no sound records. */
public final class DamagedStretches {
    private static final int WINDOW_BYTES = 256 << 10;

    private final ValueFile file;
    private final int end;

    /** From where each begins to where it ends. */
    private final NavigableMap<Integer, Integer> stretches = new TreeMap<>();

    /** The offsets of those that could not be read, and were taken for zeros. */
    final NavigableSet<Long> lostPages = new TreeSet<>();

    /** Reads all that the file has by now. */
    public DamagedStretches(ValueLog values, ValueFile file) throws IOException {
        this.file = file;
        end = file.length;
        Records records = new Records(values, file, lostPages::add);
        while (records.offset() < end) {
            if (records.nextIfSound(end) == null) {
                int next = nextSoundAfter(records.offset());
                stretches.put(records.offset(), next);
                records.seek(next);
            }
        }
    }

    public boolean isEmpty() {
        return stretches.isEmpty();
    }

    public boolean contain(long address) {
        Map.Entry<Integer, Integer> stretch = stretches.floorEntry((int) address);
        return ValueFile.idOf(address) == file.id && stretch != null && (int) address < stretch.getValue();
    }

    int endOfThatAt(int offset) {
        return stretches.floorEntry(offset).getValue();
    }

    public boolean haveLostPages() {
        return !lostPages.isEmpty();
    }

    /** Whether a part of the record of so many bytes could not be read. */
    public boolean isInLostPage(long address, int bytes) {
        Long page = lostPages.lower((long) (int) address + bytes);
        return ValueFile.idOf(address) == file.id && page != null && page + BadSectors.PAGE_BYTES > (int) address;
    }

    /** Erased records to put in their place. */
    public Blanks blanks() {
        Blanks blanks = new Blanks(file.id);
        stretches.forEach(blanks::addStretch);
        return blanks;
    }

    @Override
    public String toString() {
        long bytes = stretches.entrySet().stream()
                .mapToLong(stretch -> stretch.getValue() - stretch.getKey())
                .sum();
        return bytes + " bytes from " + stretches.firstKey() + " on";
    }

    private ByteBuffer read(int offset, ByteBuffer into) throws IOException {
        return file.read(offset, into, lostPages::add);
    }

    /** A checksum includes its record's address, so no value that holds a record passes for one. */
    private int nextSoundAfter(int damaged) throws IOException {
        ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES + ValueFile.HEADER_BYTES);
        if (read(damaged, window).limit() >= ValueFile.HEADER_BYTES) {
            // Most of a record is its value, so its lengths are nearly always right.
            long claimed = damaged + ValueFile.lengthAt(window, 0);
            if (claimed < end && isSound((int) claimed, read((int) claimed, window.clear()), 0)) {
                return (int) claimed;
            }
        }
        for (int from = damaged + ValueFile.HEADER_BYTES; from < end; from += WINDOW_BYTES) {
            read(from, window.clear());
            for (int at = 0; at < WINDOW_BYTES && at < window.limit(); at++) {
                if (isSound(from + at, window, at)) {
                    return from + at;
                }
            }
        }
        return end;
    }

    /** Of the record at that offset, whose header is at that index. */
    private boolean isSound(int offset, ByteBuffer window, int at) throws IOException {
        if (at + ValueFile.HEADER_BYTES > window.limit()) {
            return false;
        }
        long length = ValueFile.lengthAt(window, at);
        return length > ValueFile.HEADER_BYTES
                && length <= Math.min(end - offset, 2 * Limits.VALUE_BYTES)
                && Integer.compareUnsigned(window.getInt(at + Integer.BYTES), Short.MAX_VALUE) <= 0
                && ValueFile.decode(file.address(offset), read(offset, ByteBuffer.allocate((int) length))) != null;
    }
}
