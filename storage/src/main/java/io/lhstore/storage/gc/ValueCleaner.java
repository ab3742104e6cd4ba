package io.lhstore.storage.gc;

import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Keeps the value log near three times its live size, plus the history that the safe point keeps. It goes through the
 * oldest file, moves the values that are still their key's newest, and retires the file. The others are needed only
 * until the safe point passes the versions that replaced them, and the file is freed then. Where the cache does not
 * know the keys, a {@link Sweep} of many files at once is cheaper than the lookups.
 */
public final class ValueCleaner {
    private static final int BYTES_PER_CALL = 128 << 20;
    private static final int READ_BYTES = 256 << 10;
    private static final long SLACK_BYTES = 1 << 20;

    /** A lookup in RocksDB costs about as much as a sweep does for this many keys. */
    private static final int KEYS_PER_LOOKUP = 128;

    private static final int LOOKUPS_TO_JUDGE_BY = 500;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final SizeSample sample;
    private final Disk disk;
    private final ByteBuffer window = ByteBuffer.allocate(READ_BYTES);

    /** How far the oldest file that is not retired has been gone through. */
    private int offset;

    private final LongAdder bytesMoved = new LongAdder();
    private final LongAdder sweeps = new LongAdder();

    /** The value log's bytes that were not moves, at the last call. */
    private long lastIntake;

    private @Nullable Sweep sweep;

    // Since a sweep was last considered.
    private long passedBytes;
    private long uncachedLookups;

    public ValueCleaner(
            Database database, ValueLog values, VersionReader reader, RowWriter writer, SizeSample sample, Disk disk) {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.sample = sample;
        this.disk = disk;
    }

    public long bytesMoved() {
        return bytesMoved.sum();
    }

    public long sweeps() {
        return sweeps.sum();
    }

    public void clean(long floor) throws RocksDBException {
        try {
            long free = disk.freeBytes();
            values.free(floor, free);
            List<ValueFile> files = values.files().stream()
                    .filter(file -> file.retiredAt == 0)
                    .sorted(Comparator.comparingInt(file -> file.id))
                    .toList();
            long live = sample.largeBytesAtMost();
            // Garbage that may stay saves moves: under even overwrites, 20% are moved at 1 times the live size, 6% at
            // 2.
            long garbage = Math.clamp(free / 4, live / 5, 2 * live) + SLACK_BYTES;
            long excess = files.stream().mapToLong(file -> file.length).sum() - offset - live - garbage;
            // The excess leaps when the free space does, and working it off at once would take a core from the
            // commits. So the pace follows what is written.
            long fresh = takeFreshBytes();
            if (sweep == null && excess > 0 && uncachedLookups >= LOOKUPS_TO_JUDGE_BY) {
                considerSweep(files, Math.min(Math.max(excess, garbage / 2), free / 4));
            }
            if (sweep != null) {
                advance(sweep, fresh * 5 / 4 + Math.max(0, excess - sweep.bytes) / 128 + READ_BYTES, free);
                return;
            }
            long budget = Math.min(excess, Math.min(3 * fresh + excess / 128 + READ_BYTES, BYTES_PER_CALL));
            for (int i = 0; i < files.size() && budget > 0; i++) {
                budget = clean(files.get(i), budget);
            }
        } catch (IOException e) {
            throw values.failure(e);
        }
    }

    private long takeFreshBytes() {
        long intake = values.bytesWritten() - bytesMoved();
        long fresh = Math.max(0, intake - lastIntake);
        lastIntake = intake;
        return fresh;
    }

    private void considerSweep(List<ValueFile> files, long maxBytes) throws RocksDBException {
        int count = 0;
        long bytes = 0;
        while (count + 1 < files.size() && bytes + files.get(count).length <= maxBytes) {
            bytes += files.get(count++).length;
        }
        double lookups = (double) uncachedLookups * bytes / Math.max(1, passedBytes);
        if (lookups * KEYS_PER_LOOKUP > database.estimateKeys()) {
            sweep = new Sweep(database, values, reader, writer, files.subList(0, count));
        }
        uncachedLookups = 0;
        passedBytes = 0;
    }

    /** On a disk that is nearly full it gives up, since going file by file frees space sooner. */
    private void advance(Sweep running, long budget, long free) throws RocksDBException {
        if (free < running.bytes) {
            sweep = null;
            return;
        }
        bytesMoved.add(running.advance(budget, Math.min(BYTES_PER_CALL, free / 2)));
        if (running.isDone()) {
            running.files.forEach(writer::retire);
            sweeps.increment();
            offset = 0;
            sweep = null;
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
            passedBytes += length;
        } while (at + ValueFile.HEADER_BYTES <= bytes.limit() && at + ValueFile.lengthAt(bytes, at) <= bytes.limit());
        return true;
    }

    private boolean clean(long address, ValueFile.Entry entry, boolean mayMove) throws RocksDBException {
        uncachedLookups += reader.isCached(entry.key()) ? 0 : 1;
        long drains = reader.drains();
        Stored newest = reader.peek(entry.key());
        if (newest == null || !newest.isLarge() || newest.address() != address) {
            return true;
        }
        if (mayMove) {
            Version version = new Version(entry.key(), newest.start(), newest.commit(), entry.value());
            bytesMoved.add(writer.move(version, newest.stamp(), drains));
        }
        return mayMove;
    }
}
