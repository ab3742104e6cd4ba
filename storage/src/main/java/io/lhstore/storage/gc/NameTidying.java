package io.lhstore.storage.gc;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.storage.names.NameIndex;
import io.lhstore.storage.names.NameKeys;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.RowSearch;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.Staging;
import io.lhstore.storage.salvage.HoleLedger;
import io.lhstore.storage.salvage.LostNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * Keeps the {@link NameIndex} close to the rows. It removes the names of doubted rows that have no key, erases them from
 * the files, and rebuilds an index that damage has reached. Each call does a bounded amount of that.
 */
public final class NameTidying {
    /** Each takes a search of the rows. */
    private static final int ROWS_PER_CALL = 2048;

    /** Those that are passed in order. */
    private static final int KEYS_PER_CALL = 64 * ROWS_PER_CALL;

    private static final int RANGES_PER_PASS = 4096;

    /** Scans pass removed names until a compaction, so one is due once they are this much, and a quarter of the index. */
    private static final long REMOVED_BYTES = 1 << 20;

    private final Database database;
    private final NameIndex names;
    private final RowSearch rows;
    private final RowWriter writer;
    private final HoleLedger ledger;
    private final LostNames lost;
    private final Compactor compactor;

    /** The index's count of doubts when the last round began, or -1 if another is due anyway. */
    private long doubtsSeen = -1;

    // A round first turns doubted ranges into doubted rows, and then judges those. Both are null between rounds.
    private byte @Nullable [] nextName;
    private byte @Nullable [] nextDoubt;
    private List<byte[]> ranges = List.of();

    private long rebuildingFrom;
    private ByteString nextKey = ByteString.EMPTY;

    private long nowMillis;
    private long removedBytes;
    private volatile long unerasedSinceMillis;
    private volatile long roundBeganMillis = Long.MAX_VALUE;
    private @Nullable CompletableFuture<Boolean> compaction;

    public NameTidying(
            NameIndex names, RowSearch rows, RowWriter writer, HoleLedger ledger, LostNames lost, Compactor compactor)
            throws RocksDBException {
        this.names = names;
        this.rows = rows;
        this.writer = writer;
        this.ledger = ledger;
        this.lost = lost;
        this.compactor = compactor;
        database = rows.database();
        byte[] saved = database.salvaging(() -> {
            byte[] value = database.pointReads.note(NameKeys.UNERASED.first());
            return value == null ? new byte[0] : value;
        });
        unerasedSinceMillis =
                saved.length == 0 ? Long.MAX_VALUE : ByteBuffer.wrap(saved).getLong();
    }

    /** A compaction is due within half of the time that erasure may take, which leaves the rest for RocksDB's manifest. */
    public void advance(long now, long withinMillis) throws RocksDBException {
        nowMillis = now;
        if (!LostNames.isWhole(lost.state())) {
            rebuild();
        } else if (compaction != null) {
            finishCompaction(compaction);
        } else if (unerasedSinceMillis != Long.MAX_VALUE
                && (Math.abs(now - unerasedSinceMillis) >= withinMillis / 2 || areManyRemoved())) {
            writer.flush();
            compaction = compactor.eraseNotes(NameKeys.start(), NameKeys.end());
        } else if (names.isInUse()) {
            tidy();
        }
    }

    /** The Unix time since which the files may have a name that was removed or doubted, or else one in the far future. */
    public long unerasedSinceMillis() {
        return Math.min(unerasedSinceMillis, roundBeganMillis);
    }

    private boolean areManyRemoved() {
        if (removedBytes < REMOVED_BYTES) {
            return false;
        }
        try (Slice start = new Slice(NameKeys.start());
                Slice end = new Slice(NameKeys.end())) {
            List<org.rocksdb.Range> all = List.of(new org.rocksdb.Range(start, end));
            return removedBytes
                    > database.rocks.getApproximateSizes(database.notes, all, SizeApproximationFlag.INCLUDE_FILES)[0]
                            / 4;
        }
    }

    /** No name is removed while it runs, so it erases all that were. */
    private void finishCompaction(CompletableFuture<Boolean> running) throws RocksDBException {
        if (running.isDone()) {
            compaction = null;
            if (Staging.join(running)) {
                names.change(List.of(), List.of(NameKeys.UNERASED.first()));
                unerasedSinceMillis = Long.MAX_VALUE;
                removedBytes = 0;
            }
        }
    }

    private void tidy() throws RocksDBException {
        if (nextDoubt == null && doubtsSeen != names.doubts()) {
            beginRound();
        }
        for (int passed = 0; nextName != null && passed < KEYS_PER_CALL; passed += ROWS_PER_CALL) {
            nextName = doubtRowsInRanges(nextName);
        }
        if (nextName == null && nextDoubt != null) {
            nextDoubt = judge(nextDoubt);
        }
        roundBeganMillis = nextDoubt == null ? Long.MAX_VALUE : Math.min(roundBeganMillis, nowMillis);
    }

    private void beginRound() throws RocksDBException {
        long doubts = names.doubts();
        names.write();
        ranges = names.stored(NameKeys.DOUBTED_RANGE.first(), NameKeys.DOUBTED_RANGE.beyond(), RANGES_PER_PASS);
        if (!ranges.isEmpty()) {
            // RocksDB shows the keys of a clear that is only staged.
            writer.drain();
            nextName = NameKeys.NAME.first();
        }
        nextDoubt = NameKeys.DOUBTED_ROW.first();
        doubtsSeen = ranges.size() == RANGES_PER_PASS ? -1 : doubts;
    }

    private byte @Nullable [] doubtRowsInRanges(byte[] from) throws RocksDBException {
        RangeSet doubted = new RangeSet();
        ranges.forEach(range -> doubted.add(NameKeys.range(range)));
        List<byte[]> some = names.stored(from, NameKeys.NAME.beyond(), ROWS_PER_CALL);
        byte[] next = after(some);
        names.change(
                some.stream()
                        .map(NameKeys::keyOfName)
                        .filter(row -> doubted.contains(Keys.position(row)))
                        .map(NameKeys.DOUBTED_ROW::of)
                        .toList(),
                next == null ? ranges : List.of());
        return next;
    }

    private static byte @Nullable [] after(List<byte[]> some) {
        return some.size() < ROWS_PER_CALL ? null : Arrays.copyOf(some.getLast(), some.getLast().length + 1);
    }

    /** A row that is staged or damaged stays doubted until the next round. */
    private byte @Nullable [] judge(byte[] from) throws RocksDBException {
        List<byte[]> some = names.stored(from, NameKeys.DOUBTED_ROW.beyond(), ROWS_PER_CALL);
        if (some.isEmpty()) {
            return null;
        }
        List<ByteString> doubted = some.stream().map(NameKeys::body).toList();
        names.watch(doubted, writer::stamp);
        names.write();
        HoleLedger.Moment began = ledger.now();
        List<ByteString> judged = new ArrayList<>();
        Set<ByteString> empty = new HashSet<>();
        for (ByteString row : doubted) {
            if (!rows.isStaged(row)) {
                judged.add(row);
                if (!rows.isStored(row)) {
                    empty.add(row);
                }
            }
        }
        Holes holes = ledger.since(began);
        judged.removeIf(row -> !holes.within(Span.of(Range.ALL).withPrefix(row)).isEmpty());
        doubtsSeen = judged.size() < doubted.size() ? -1 : doubtsSeen;
        if (judged.stream().anyMatch(empty::contains)) {
            noteUnerased();
        }
        removedBytes += names.settle(judged, empty);
        return after(some);
    }

    private void noteUnerased() throws RocksDBException {
        if (unerasedSinceMillis == Long.MAX_VALUE) {
            byte[] key = NameKeys.UNERASED.first();
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(
                        database.notes,
                        key,
                        ByteBuffer.allocate(Long.BYTES).putLong(nowMillis).array());
                database.writeNotes(batch, key.length);
            }
            unerasedSinceMillis = nowMillis;
        }
    }

    /** The damage may also have taken doubts, or the removals of names, so every name is doubted afterwards. */
    private void rebuild() throws RocksDBException {
        long state = lost.state();
        if (rebuildingFrom != state) {
            names.distrust();
            writer.drain();
            rebuildingFrom = state;
            nextKey = Keys.startOf(0);
        }
        ByteString next = rows.pass(nextKey, KEYS_PER_CALL, names::add);
        if (next != null) {
            nextKey = next;
            return;
        }
        names.doubt(Range.ALL, writer.skipStamp());
        noteUnerased();
        names.write();
        // No flush has this stamp without the names.
        long stamp = writer.skipStamp();
        writer.flush();
        lost.rebuilt(state, stamp);
    }
}
