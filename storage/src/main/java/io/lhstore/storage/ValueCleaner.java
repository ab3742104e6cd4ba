package io.lhstore.storage;

import io.lhstore.core.io.RowChange.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;

/**
 * Keeps the value log within three times its live size, plus the history that the safe point keeps. It goes through the
 * oldest file, moves the values that are still their key's newest, and retires the file. The others are needed only
 * until the safe point passes the versions that replaced them, and the file is freed then.
 */
final class ValueCleaner {
    private static final int BYTES_PER_CALL = 128 << 20;
    private static final int READ_BYTES = 256 << 10;
    private static final long SLACK_BYTES = 1 << 20;

    /** A lookup in RocksDB costs about as much as a survey does for this many keys. */
    private static final int KEYS_PER_LOOKUP = 64;

    private final Database database;
    private final ValueLog values;
    private final History history;
    private final RowWriter writer;
    private final SizeSample sample;
    private final Disk disk;
    private final ByteBuffer window = ByteBuffer.allocate(READ_BYTES);

    /** How far the oldest file that is not retired has been gone through. */
    private int offset;

    private final LongAdder bytesMoved = new LongAdder();
    private final LongAdder surveysBegun = new LongAdder();

    /** The value log's bytes that were not moves, at the last call. */
    private long lastIntake;

    /** The last survey, and the one before it until the last is done. */
    private final Deque<Survey> surveys = new ArrayDeque<>();

    /** Lookups in RocksDB that found a value written over, since the last survey. */
    private long wastedLookups;

    ValueCleaner(Database database, ValueLog values, History history, RowWriter writer, SizeSample sample, Disk disk) {
        this.database = database;
        this.values = values;
        this.history = history;
        this.writer = writer;
        this.sample = sample;
        this.disk = disk;
    }

    long bytesMoved() {
        return bytesMoved.sum();
    }

    long surveysBegun() {
        return surveysBegun.sum();
    }

    void clean(long floor) throws RocksDBException {
        try {
            long free = disk.freeBytes();
            values.free(floor, free > values.bytes() ? values.bytes() / 4 : 0);
            List<ValueFile> files = values.files().stream()
                    .filter(file -> file.retiredAt == 0)
                    .sorted(Comparator.comparingInt(file -> file.id))
                    .toList();
            long live = sample.largeBytesAtMost();
            // Garbage that may stay saves moves: under even overwrites, 20% are moved at 1 times the live size, 6% at
            // 2.
            long allowed = live + Math.clamp(free / 4, live / 5, 2 * live) + SLACK_BYTES;
            long excess = files.stream().mapToLong(file -> file.length).sum() - offset - allowed;
            long budget = Math.min(excess, pace(excess));
            survey(files);
            for (int i = 0; i < files.size() && budget > 0; i++) {
                budget = clean(files.get(i), budget);
            }
        } catch (IOException e) {
            throw values.failure(e);
        }
    }

    /** The excess leaps when the free space does, and working it off at once would take a core from the commits. */
    private long pace(long excess) {
        long intake = values.bytesWritten() - bytesMoved();
        long fresh = Math.max(0, intake - lastIntake);
        lastIntake = intake;
        return Math.min(3 * fresh + excess / 128 + READ_BYTES, BYTES_PER_CALL);
    }

    /** Starts a survey of the older files whenever the lookups that it could have saved have cost as much as one. */
    private void survey(List<ValueFile> files) throws RocksDBException {
        Survey last = surveys.peekLast();
        if (last != null && !last.isDone()) {
            last.advance();
            wastedLookups = 0;
        } else if (surveys.size() > 1) {
            surveys.removeFirst();
        } else if (files.size() > 1 && wastedLookups * KEYS_PER_LOOKUP > database.estimateKeys()) {
            // The drain waits for a write that has its value in one of the files and its version not yet staged.
            writer.drain();
            surveys.add(new Survey(database, files.subList(0, files.size() / 2)));
            surveysBegun.increment();
        }
    }

    /** Returns what is left of the budget. */
    private long clean(ValueFile file, long budget) throws IOException, RocksDBException {
        writer.seal(file);
        long end = offset + budget;
        boolean mayMove = disk.freeBytes() > 2 * Math.min(budget, file.length);
        while (offset < file.length) {
            if (offset >= end || !cleanSome(file, mayMove)) {
                return 0;
            }
        }
        writer.retire(file);
        offset = 0;
        return end - file.length;
    }

    /** Goes through at least one record. Returns false if it stopped at one that it may not move. */
    private boolean cleanSome(ValueFile file, boolean mayMove) throws IOException, RocksDBException {
        ByteBuffer bytes = file.read(offset, window.clear().limit(Math.min(READ_BYTES, file.length - offset)));
        if (bytes.limit() < ValueFile.HEADER_BYTES || ValueFile.lengthAt(bytes, 0) > file.length - offset) {
            throw values.damaged(file, offset);
        }
        if (ValueFile.lengthAt(bytes, 0) > bytes.limit()) {
            bytes = file.read(offset, ByteBuffer.allocate((int) ValueFile.lengthAt(bytes, 0)));
        }
        int at = 0;
        do {
            int length = (int) Math.min(ValueFile.lengthAt(bytes, at), bytes.limit() - at);
            ValueFile.Entry entry = ValueFile.decode(file.address(offset), bytes.slice(at, length));
            if (entry == null) {
                throw values.damaged(file, offset);
            }
            if (!clean(file.address(offset), entry, mayMove)) {
                return false;
            }
            at += length;
            offset += length;
        } while (at + ValueFile.HEADER_BYTES <= bytes.limit() && at + ValueFile.lengthAt(bytes, at) <= bytes.limit());
        return true;
    }

    private boolean clean(long address, ValueFile.Entry entry, boolean mayMove) throws RocksDBException {
        if (surveys.stream().anyMatch(survey -> survey.rulesOut(entry.key(), address))) {
            return true;
        }
        FlatKey key = new FlatKey(entry.key());
        int ticket = history.ticket(key);
        Stored newest = history.peek(entry.key());
        if (newest == null || !newest.isLarge() || newest.address() != address) {
            wastedLookups += history.isCached(key) ? 0 : 1;
            return true;
        }
        if (mayMove) {
            writer.move(
                    new Version(entry.key(), newest.start(), newest.commit(), entry.value()), newest.stamp(), ticket);
            bytesMoved.add(entry.value().size());
        }
        return mayMove;
    }
}
