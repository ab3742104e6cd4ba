package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows.Page;
import io.lhstore.core.io.Rows.Query;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Pages of keys in order. A listing merges its row's staged keys in, and a wider scan has the stages drained first. A
 * read of changes merges the staged ones with the rows that the {@link ChangeIndex} names.
 */
public final class Scans {
    private static final int KEYS_PER_PAGE = 10_000;

    /** A key with several versions above the snapshot takes a search of its history, with up to dozens of lookups. */
    private static final int SEARCHES_PER_PAGE = 1000;

    /** More would make the reads of transactions queue behind them. */
    private static final int KEYS_READ_TOGETHER = 64;

    private final Database database;
    private final Staging staging;
    private final Clears clears;
    private final VersionReader reader;
    private final RowWriter writer;

    public Scans(Database database, Staging staging, Clears clears, VersionReader reader, RowWriter writer) {
        this.database = database;
        this.staging = staging;
        this.clears = clears;
        this.reader = reader;
        this.writer = writer;
    }

    public Page scan(Query query) throws RocksDBException {
        ByteString prefix = query.prefix();
        ByteString start = Keys.ORDER.compare(query.from(), prefix) < 0 ? prefix : query.from();
        byte[] end = endOf(prefix, query.lastPosition());
        if (!RowSpan.isBelow(UnsafeByteOperations.unsafeWrap(end), query.end())) {
            end = query.end().toByteArray();
        }
        ByteString endKey = UnsafeByteOperations.unsafeWrap(end);
        if (Keys.ORDER.compare(start, endKey) >= 0) {
            return new Page(List.of(), null);
        }
        if (query.since() == 0 && prefix.size() > Keys.POSITION_BYTES) {
            return list(start, end, query);
        } else if (query.since() == 0
                // To pass one row costs less than to search the changes of all rows over a long time.
                || (prefix.size() > Keys.POSITION_BYTES && !ScanFilters.isRecent(query.since(), query.before()))) {
            return page(start, end, stagedKeys(prefix, query.before()), null, query);
        }
        Range range = new Range(Keys.position(start.concat(Keys.startOf(0))), lastPositionBefore(end));
        Staging.Changed staged = clears.since(writer.drainedStamp()).anyMatch(range::overlaps)
                ? null
                : staging.changedKeys(range, query.since(), query.before());
        if (staged == null) {
            writer.drainCommitsBefore(query.before());
            staged = new Staging.Changed(new TreeSet<>(Keys.ORDER), false);
        }
        List<byte[]> changed =
                staged.keys().stream().map(ByteString::toByteArray).toList().reversed();
        ChangeIndex.Found found = staged.all()
                ? new ChangeIndex.Found(new LongArrayList(), range.last())
                : staging.changeIndex.find(range, query.since(), query.limit());
        if (found == null || found.last() == range.last()) {
            return page(start, end, changed, found == null ? null : found.slots(), query);
        }
        Page page = page(start, Database.after(found.last()), changed, found.slots(), query);
        return page.resume() != null ? page : new Page(page.versions(), Keys.startOf(found.last() + 1));
    }

    private Page list(ByteString start, byte[] end, Query query) throws RocksDBException {
        DeadSpans.Jumps jumps = reader.deadSpans.jumps(Keys.position(start), query.before());
        DeadRun run =
                new DeadRun(query.backwards() ? UnsafeByteOperations.unsafeWrap(end) : start, query.backwards(), jumps);
        List<byte[]> staged = stagedKeys(query.prefix(), query.before());
        Page page;
        try (StoredKeys stored = new StoredKeys(database, end, null, jumps)) {
            page = page(stored, start, end, staged, query, run);
        }
        DeadRun.Found found = run.longest(page.resume());
        DeadSpans.Span claim = found == null ? null : reader.deadSpans.claim(found.from(), found.to(), found.seen());
        if (claim != null) {
            OptionalLong deleted = OptionalLong.empty();
            try {
                deleted = lastDeletion(claim.from(), claim.to());
            } finally {
                reader.deadSpans.settle(claim, deleted);
            }
        }
        return page;
    }

    /** Its commit, or nothing if one of the keys has a value. */
    private OptionalLong lastDeletion(ByteString from, ByteString to) throws RocksDBException {
        // This waits for a write that began too early to see the claim.
        writer.stamp();
        DeadSpans.Jumps jumps = reader.deadSpans.jumps(Keys.position(from), Long.MAX_VALUE);
        long last = 0;
        StagedKeys staged = new StagedKeys(stagedKeys(from, Long.MAX_VALUE), from, to.toByteArray(), false, jumps);
        for (ByteString key; (key = staged.key()) != null; staged.next()) {
            last = Math.max(last, liveUntil(reader.newest(key)));
        }
        try (StoredKeys stored = new StoredKeys(database, to.toByteArray(), null, jumps)) {
            stored.seek(from);
            for (ByteString key; last != Long.MAX_VALUE && (key = stored.key()) != null; stored.next()) {
                long until = liveUntil(new Stored(key, stored.value()));
                // Its deletion may still be staged.
                last = Math.max(last, until == Long.MAX_VALUE ? liveUntil(reader.newest(key)) : until);
            }
        }
        return last == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(Math.max(last, jumps.deleted()));
    }

    /** No snapshot above this finds a value for the key. */
    private static long liveUntil(@Nullable Stored newest) {
        return newest == null ? 0 : newest.isDeletion() ? newest.commit() : Long.MAX_VALUE;
    }

    private static long lastPositionBefore(byte[] end) {
        long position = ByteBuffer.wrap(Arrays.copyOf(end, Keys.POSITION_BYTES)).getLong();
        return end.length > Keys.POSITION_BYTES ? position : position - 1;
    }

    /** On return, each version that the scan needs is in RocksDB, or its key is in the result. */
    private List<byte[]> stagedKeys(ByteString prefix, long before) {
        List<byte[]> keys = null;
        if (prefix.size() >= Keys.POSITION_BYTES && clears.stampAt(Keys.position(prefix)) <= writer.drainedStamp()) {
            keys = staging.keysAt(Keys.position(prefix));
        }
        if (keys != null) {
            return keys;
        }
        writer.drainCommitsBefore(before);
        return List.of();
    }

    private static byte[] endOf(ByteString prefix, long lastPosition) {
        byte[] end = Database.after(lastPosition);
        for (int i = prefix.size() - 1; i >= 0; i--) {
            if (prefix.byteAt(i) != (byte) 0xff) {
                byte[] afterPrefix = prefix.substring(0, i + 1).toByteArray();
                afterPrefix[i]++;
                return Arrays.compareUnsigned(afterPrefix, end) < 0 ? afterPrefix : end;
            }
        }
        return end;
    }

    /** Of the keys in RocksDB it looks only at those in the slots, or at all if that is null. */
    private Page page(ByteString start, byte[] end, List<byte[]> staged, @Nullable LongList slots, Query query)
            throws RocksDBException {
        boolean passesRow = query.prefix().size() > Keys.POSITION_BYTES && (slots == null || !slots.isEmpty());
        // What was dead before the changes began, and still is, has none.
        DeadSpans.Jumps jumps = passesRow ? reader.deadSpans.jumps(Keys.position(start), query.since()) : null;
        try (StoredKeys stored = new StoredKeys(database, end, passesRow ? null : slots, jumps)) {
            return page(stored, start, end, staged, query, null);
        }
    }

    private Page page(
            StoredKeys stored, ByteString start, byte[] end, List<byte[]> allStaged, Query query, @Nullable DeadRun run)
            throws RocksDBException {
        StagedKeys staged = new StagedKeys(allStaged, start, end, query.backwards(), stored.skipped);
        Comparator<ByteString> order = Keys.ORDER;
        if (query.backwards()) {
            stored.seekLast(start);
            order = order.reversed();
        } else {
            stored.seek(start);
        }
        List<Stored> versions = new ArrayList<>();
        long size = 0;
        int searches = 0;
        boolean isSkipFree = false;
        for (int seen = 0; ; seen++) {
            ByteString storedKey = stored.key();
            ByteString stagedKey = staged.key();
            boolean isStaged = stagedKey != null && (storedKey == null || order.compare(stagedKey, storedKey) <= 0);
            ByteString key = isStaged ? stagedKey : storedKey;
            ByteString beyond = key == null ? null : query.skipFrom(key);
            seen -= beyond != null && isSkipFree ? 1 : 0;
            isSkipFree = beyond == null;
            boolean isFull = versions.size() >= query.limit() || size >= query.bytes();
            if (key == null || (seen > 0 && isFull) || seen >= KEYS_PER_PAGE || searches >= SEARCHES_PER_PAGE) {
                return new Page(load(versions, query), key != null && query.backwards() ? RowSpan.after(key) : key);
            }
            if (beyond != null) {
                stored.skipTo(beyond);
                for (ByteString next; (next = staged.key()) != null && order.compare(next, beyond) < 0; ) {
                    staged.next();
                }
                continue;
            }
            boolean wanted = query.wanted().test(key);
            Stored newest = !wanted ? null : isStaged ? reader.newest(key) : new Stored(key, stored.value());
            VersionReader.Around around = reader.around(newest, query.before());
            Stored version = around.before();
            Stored next = around.after();
            searches += newest != null && next != null && next.commit() < newest.commit() ? 1 : 0;
            if (run != null) {
                run.pass(key, wanted && liveUntil(newest) < query.before());
            }
            if (version != null && query.takes(version.commit(), version.isDeletion())) {
                versions.add(version);
                size += key.size() + (query.keysOnly() ? 0 : version.valueBytes());
            }
            if (isStaged) {
                staged.next();
            }
            if (key.equals(storedKey)) {
                stored.next();
            }
        }
    }

    /** Each large value lies elsewhere, so the disk is given many at once. */
    private List<Version> load(List<Stored> found, Query query) throws RocksDBException {
        if (query.keysOnly()) {
            return found.stream().map(Stored::withoutValue).toList();
        }
        List<Version> versions = new ArrayList<>(found.size());
        for (int i = 0; i < found.size(); i++) {
            if (i % KEYS_READ_TOGETHER == 0) {
                found.subList(i, Math.min(found.size(), i + KEYS_READ_TOGETHER)).forEach(reader::willRead);
            }
            Version version = reader.read(found.get(i), query.before());
            if (version != null) {
                versions.add(version);
            }
        }
        return versions;
    }
}
