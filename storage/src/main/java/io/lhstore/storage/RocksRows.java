package io.lhstore.storage;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ScrubProgress;
import io.lhstore.storage.erase.Eraser;
import io.lhstore.storage.gc.Census;
import io.lhstore.storage.gc.Collector;
import io.lhstore.storage.gc.Compactor;
import io.lhstore.storage.gc.NameTidying;
import io.lhstore.storage.gc.ValueCleaner;
import io.lhstore.storage.kept.KeptFiles;
import io.lhstore.storage.memory.KeyFilter;
import io.lhstore.storage.memory.NewestCache;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ReopenException;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.BlankSearch;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.rocks.VitalFiles;
import io.lhstore.storage.rows.CheckpointFiles;
import io.lhstore.storage.rows.Clears;
import io.lhstore.storage.rows.DeadRanges;
import io.lhstore.storage.rows.FarCommits;
import io.lhstore.storage.rows.LongBurials;
import io.lhstore.storage.rows.RangeExport;
import io.lhstore.storage.rows.RowSearch;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.Scans;
import io.lhstore.storage.rows.Staging;
import io.lhstore.storage.rows.ValueSalvage;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.salvage.HoleLedger;
import io.lhstore.storage.salvage.LostNames;
import io.lhstore.storage.salvage.OldBlanks;
import io.lhstore.storage.salvage.SavedHoles;
import io.lhstore.storage.salvage.TableSalvage;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The rows. A write goes to a {@code Stage} in memory and from there into RocksDB, with any large value in the
 * {@link ValueLog}. RocksDB's own log is off, and its column families are flushed together.
 */
final class RocksRows implements Rows, AutoCloseable {
    static final String INDEX = "rows";
    static final String VALUES = "values";
    static final String CHECKPOINTS = "checkpoints";

    private static final Duration LONGEST_WRITE = Duration.ofSeconds(60);

    /** A {@link Rescue} may find only the tables sound, and a hold stops the flushes that the safe point asks for. */
    private static final long LONGEST_UNFLUSHED_MILLIS = 60_000;

    private final Disk disk;
    private final Database database;
    private final SizeSample sample;
    private final HoleLedger ledger;
    private final TableSalvage tables;
    private final KeptFiles kept;
    private final ValueLog values;
    private final Staging staging;
    private final NewestCache cache;
    private final KeyFilter filter;
    private final VersionReader reader;
    private final RowWriter writer;
    private final Scans scans;
    private final Collector collector;
    private final Census census;
    private final ValueCleaner cleaner;
    private final Compactor compactor;
    private final LongBurials burials;
    private final FarCommits farCommits;
    private final Eraser eraser;
    private final NameTidying nameTidying;
    private final DeadRanges dead = new DeadRanges();
    private final List<RangeExport> exports = new CopyOnWriteArrayList<>();

    /** Guarded by {@link #exports}. */
    private long safePoint;

    private long floor;

    // What was durable at the last look, and since when it has been just that.
    private long flushedStamp;
    private long flushedMillis;

    private volatile boolean isCleaning;
    private volatile long commitsFrom;
    private volatile long deletionsFrom = Long.MAX_VALUE;

    private RocksRows(Database database, Path folder, Disk disk) throws RocksDBException {
        this.disk = disk;
        this.database = database;
        Clears clears = new Clears(State.CLEARS.read(database));
        sample = new SizeSample(State.SAMPLE.read(database), State.DELETED.read(database), database.tuning.memoryBytes);
        floor = NativeLibrary.historyFloor(database.rocks, database.versions);
        ledger = new HoleLedger(
                State.HOLES.read(database), State.HOLES_SINCE.read(database), State.PROGRESS.read(database));
        CheckpointFiles checkpoints;
        try {
            if (SavedHoles.areForgotten(folder, State.PROGRESS.read(database))) {
                throw new DamagedException(
                        folder.resolve(INDEX).toString(), "has gone back to before some keys were mended");
            }
            tables = new TableSalvage(folder.resolve(INDEX), disk, ledger);
            kept = new KeptFiles(folder.resolve("kept"));
            checkpoints = new CheckpointFiles(folder.resolve(CHECKPOINTS), database, disk);
            values = new ValueLog(
                    folder.resolve(VALUES),
                    State.VALUES.read(database),
                    State.VALUE_RANGES.read(database),
                    floor,
                    disk);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        database.salvageWith((table, report) -> tables.salvage(database, table, report));
        staging = new Staging(database, values, checkpoints);
        cache = new NewestCache(database.tuning.newestCacheBytes);
        filter = new KeyFilter(database);
        reader = new VersionReader(database, staging, clears, values, cache, filter, ledger);
        writer = new RowWriter(database, staging, values, reader, clears, sample, dead, ledger);
        values.salvageWith(new ValueSalvage(database, values, reader, writer, ledger)::salvage);
        scans = new Scans(database, staging, clears, reader, writer);
        collector = new Collector(database, writer, reader, sample, dead, disk);
        census = new Census(values, sample);
        cleaner = new ValueCleaner(database, values, reader, writer, sample, census, disk, this::isExported);
        compactor = new Compactor(database, writer::drain, dead);
        burials = new LongBurials(database, reader, writer, disk);
        farCommits = new FarCommits(database, values, reader, writer);
        nameTidying = new NameTidying(
                staging.names, new RowSearch(database, staging, reader), writer, ledger, tables.names, compactor);
        eraser = new Eraser(
                database,
                values,
                reader,
                writer,
                burials,
                compactor,
                this::isExported,
                table -> tables.check(database, table));
    }

    static void create(Path folder, long memoryBytes, Disk disk) throws IOException {
        Disk.createFolder(folder.resolve(VALUES));
        new Database(folder.resolve(INDEX), memoryBytes, disk, true).close(() -> {});
    }

    static RocksRows open(Path folder, long memoryBytes, Disk disk) throws IOException {
        if (!Disk.exists(folder.resolve(VALUES))) {
            throw new DamagedException(folder.resolve(VALUES).toString(), "is missing");
        }
        Path tables = folder.resolve(INDEX);
        while (true) {
            OldBlanks.renewIfDue(tables, disk);
            try {
                return open(openDatabase(tables, memoryBytes, disk), folder, disk);
            } catch (ReopenException e) {
                if (!new BlankSearch(tables, disk).isDue()) {
                    throw e;
                }
            }
        }
    }

    /** A read can go wrong while the file is sound, so only a refusal that repeats is acted on. */
    private static Database openDatabase(Path folder, long memoryBytes, Disk disk) throws IOException {
        for (boolean isSecond = false; ; isSecond = !isSecond) {
            try {
                return new Database(folder, memoryBytes, disk, false);
            } catch (DamagedException refusal) {
                if (!isSecond) {
                    for (Path file : Disk.exists(folder) ? Disk.list(folder) : List.<Path>of()) {
                        disk.dropCached(file);
                    }
                } else if (!TableSalvage.beforeOpening(folder, disk, refusal)) {
                    throw refusal;
                }
            }
        }
    }

    static RocksRows open(Database database, Path folder, Disk disk) {
        try {
            return database.call(() -> new RocksRows(database, folder, disk));
        } catch (RuntimeException e) {
            database.close(() -> {});
            throw e;
        }
    }

    @Override
    public void write(long sequence, List<RowChange> changes) {
        database.run(() -> writer.write(sequence, changes));
    }

    @Override
    public void expectCopy(Range range) {
        writer.expectCopy(range);
    }

    @Override
    public void flush() {
        database.run(writer::flush);
    }

    @Override
    public boolean skippedCheckpoint() {
        return staging.checkpoints.skipped();
    }

    @Override
    public ByteString checkpoint() {
        try (Arena arena = Arena.ofConfined()) {
            return ByteString.copyFrom(database.call(() -> staging.checkpoints.read(database, arena)));
        }
    }

    @Override
    public void readCheckpoint(Consumer<ByteBuffer> reader) {
        try (Arena arena = Arena.ofConfined()) {
            reader.accept(database.call(() -> staging.checkpoints.read(database, arena)));
        }
    }

    @Override
    public KeptFiles kept() {
        return kept;
    }

    @Override
    public long sequence() {
        return writer.sequence();
    }

    @Override
    public @Nullable Version read(ByteString key, long before) {
        HoleLedger.Moment began = ledger.now();
        Version version = database.call(() -> Optional.ofNullable(reader.read(reader.newest(key), before)))
                .orElse(null);
        ledger.since(began).checkRead(key, before, version);
        return version;
    }

    /** It reads no large value. */
    @Override
    public int newestBytes(ByteString key, long before) {
        return database.call(() -> {
            Stored newest = reader.peek(key);
            return newest == null || newest.commit() >= before ? 0 : newest.valueBytes();
        });
    }

    @Override
    public void prepareReads(List<ByteString> keys) {
        database.run(() -> reader.prepare(keys));
    }

    @Override
    public @Nullable Answer readAtOnce(ByteString key, long before) {
        HoleLedger.Moment began = ledger.now();
        Answer answer = database.call(() -> Optional.ofNullable(reader.readAtOnce(key, before)))
                .orElse(null);
        return ledger.isSoundSince(began, key) ? answer : null;
    }

    @Override
    public long outcome(ByteString key, long start) {
        HoleLedger.Moment began = ledger.now();
        long outcome = database.call(() -> {
            // No other version of a key commits between a version's start and its commit.
            Stored next = reader.around(reader.newest(key), start + 1).after();
            if (next != null && next.start() == start) {
                return next.commit();
            }
            return reader.markedOutcome(key, start);
        });
        if (outcome <= NO_OUTCOME) {
            ledger.since(began).check(key, start);
        }
        return outcome;
    }

    @Override
    public boolean conflicts(ByteString key, long start) {
        HoleLedger.Moment began = ledger.now();
        boolean conflicts = database.call(() -> {
            Stored newest = reader.newest(key);
            return (newest != null && newest.commit() > start) || reader.hasMarker(key, start);
        });
        if (!conflicts) {
            ledger.since(began).check(key, start);
        }
        return conflicts;
    }

    @Override
    public Page changes(Query query) {
        HoleLedger.Moment began = ledger.now();
        Page page = database.call(() -> database.salvaging(() -> scans.scan(query)));
        ledger.since(began)
                .check(
                        query,
                        page,
                        key -> database.call(() -> {
                            Stored version = reader.around(reader.peek(key), query.before())
                                    .before();
                            return version == null ? 0 : version.commit();
                        }));
        return page;
    }

    @Override
    public @Nullable List<ByteString> names(long table, ByteString from, @Nullable ByteString to, int limit) {
        long state = tables.names.state();
        List<ByteString> names =
                database.call(() -> database.salvaging(() -> staging.names.read(table, from, to, limit)));
        return LostNames.isWhole(state) && tables.names.state() == state ? names : null;
    }

    @Override
    public boolean hasLostNames() {
        return !LostNames.isWhole(tables.names.state());
    }

    @Override
    public Holes holes() {
        return ledger.holes();
    }

    @Override
    public boolean mayRegain(Span span) {
        return ledger.hasUnreadableIn(span);
    }

    @Override
    public Export export(Span span) {
        return export(span, RangeExport.Contents.ALL);
    }

    /** RocksDB has a cache of its own, so the tables are checked beside it. */
    @Override
    public List<Runnable> bypassCaches(Range range) {
        Stream<Runnable> checks =
                database.call(() -> Table.list(database.rocks, Path.of(database.rocks.getName()))).stream()
                        .filter(table -> table.mayHold(range))
                        .map(table -> () -> database.run(() -> tables.check(database, table)));
        Stream<Runnable> drops = values.files().stream()
                .filter(file -> file.range.overlaps(range))
                .map(file -> () -> disk.dropCached(values.path(file.id)));
        return Stream.concat(checks, drops).toList();
    }

    @Override
    public Export commits(Range range) {
        return export(Span.of(range), RangeExport.Contents.COMMITS);
    }

    @Override
    public Export history(Range range) {
        return export(Span.of(range), RangeExport.Contents.HISTORY);
    }

    @Override
    public void keepCommitsFrom(long start) {
        commitsFrom = start;
    }

    @Override
    public void keepDeletionsFrom(long commit) {
        deletionsFrom = commit;
    }

    private Export export(Span span, RangeExport.Contents contents) {
        return database.call(() -> {
            synchronized (exports) {
                RangeExport export = new RangeExport(
                        database, reader, values, span, writer.pin(), safePoint, contents, exports::remove);
                exports.add(export);
                return export;
            }
        });
    }

    @Override
    public synchronized void collect(long safePoint) {
        tend(() -> {
            tables.handOver(() -> {
                long stamp = writer.skipStamp();
                writer.flush();
                return stamp;
            });
            values.salvageSuspects();
            burials.finish();
            raiseFloor(safePoint);
            staging.changeIndex.forgetBelow(Math.min(safePoint, deletionsFrom));
            cleaner.clean(floor, writer.stamp());
            compactor.consider(floor);

            filter.buildSome();
            if (writer.flushedStamp() < Math.min(safePoint, writer.stamp())) {
                writer.flush();
                raiseFloor(safePoint);
            }
            forgetOutlivedHoles();
            collector.sweepNotes(safePoint, commitsFrom, Math.min(Math.min(floor + 1, safePoint), deletionsFrom));
            isCleaning = cleaner.isAtWork();
        });
    }

    /** For work that may be repeated. What it misses in a hole, the mend writes again. */
    private void tend(Database.Action work) {
        database.run(() -> database.salvaging(() -> {
            work.run();
            return true;
        }));
    }

    /** A key that has been written since its damage is whole again once no read can reach what came before. */
    private void forgetOutlivedHoles() throws RocksDBException {
        for (Hole hole : ledger.holes().list()) {
            Stored oldest = hole.span().isOneKey()
                    ? reader.around(reader.peek(hole.span().from()), floor + 1).before()
                    : null;
            if (oldest != null && oldest.commit() > hole.through() && oldest.stamp() <= floor) {
                ledger.forget(hole);
            }
        }
    }

    @Override
    public boolean isFreeingSpace() {
        return collector.hasDeletionsAhead() || dead.isShrinking() || isCleaning;
    }

    private void raiseFloor(long newSafePoint) {
        long allowed;
        synchronized (exports) {
            safePoint = Math.max(safePoint, newSafePoint);
            // A read at the safe point looks at the stamp just below it. Later stamps must not fall below the
            // floor, not even after a crash.
            allowed = Math.min(Math.max(safePoint - 1, farCommits.floorLimit()), writer.flushedStamp() + 1);
            for (RangeExport export : exports) {
                allowed = Math.min(allowed, export.floorLimit());
            }
        }
        floor = collector.raiseFloor(allowed);
    }

    @Override
    public synchronized void erase(long nowMillis, long withinMillis) {
        // A step flushes, which must not be what takes the last of the room.
        boolean hasRoom = disk.freeBytes() > database.tuning.stageBytes;
        tend(() -> {
            if (hasRoom) {
                flushIfOld(nowMillis);
                farCommits.advance(nowMillis, withinMillis);
                nameTidying.advance(nowMillis, withinMillis);
            }
            eraser.erase(floor, nowMillis, withinMillis, hasRoom);
        });
    }

    private void flushIfOld(long nowMillis) throws RocksDBException {
        if (writer.flushedStamp() == flushedStamp
                && writer.stamp() > flushedStamp
                && Math.abs(nowMillis - flushedMillis) >= LONGEST_UNFLUSHED_MILLIS) {
            writer.flush();
        }
        if (writer.flushedStamp() != flushedStamp) {
            flushedStamp = writer.flushedStamp();
            flushedMillis = nowMillis;
        }
    }

    @Override
    public void caughtUpAt(long millis) {
        eraser.caughtUpAt(millis);
    }

    @Override
    public boolean observeOracle(long issued) {
        return farCommits.observeOracle(issued);
    }

    @Override
    public boolean isErasureLate(long nowMillis, long withinMillis) {
        return eraser.isLate(nowMillis, withinMillis)
                || Eraser.isPastDeadline(nameTidying.unerasedSinceMillis(), nowMillis, withinMillis)
                || farCommits.wasLateSince(eraser.oldestMillis(), nowMillis, withinMillis);
    }

    @Override
    public ScrubProgress scrub(long nowMillis, long withinMillis) {
        return eraser.scrub(nowMillis, withinMillis);
    }

    @Override
    public void yieldToTransactions(boolean areRunning) {
        eraser.yieldToTransactions(areRunning);
    }

    @Override
    public void leaveRoom(long bytes) {
        cleaner.leaveRoom(bytes);
    }

    private boolean isExported(long position) {
        synchronized (exports) {
            return exports.stream().anyMatch(export -> export.mayReadValuesAt(position));
        }
    }

    @Override
    public long[] sizes(List<Range> ranges) {
        // A young node is not asked to collect, and may grow fast.
        census.refresh();
        return sample.sizes(ranges);
    }

    @Override
    public @Nullable String holdup() {
        if (disk.isFull()) {
            return "the disk is full";
        }
        boolean isLate = staging.drainAge().compareTo(LONGEST_WRITE) > 0
                || database.flushAge().compareTo(LONGEST_WRITE) > 0;
        return isLate ? "RocksDB has not finished a write for a minute" : null;
    }

    void coverTables() throws IOException {
        tables.cover(database);
    }

    /** Those that a start needs, and that hold nothing which a peer could supply. */
    List<Path> vitalFiles() {
        return database.call(() -> Stream.concat(VitalFiles.of(database).stream(), staging.checkpoints.paths().stream())
                .toList());
    }

    Map<String, Long> metrics() {
        Map<String, Long> metrics = database.call(database::metrics);
        metrics.put("rows_stuck", holdup() == null ? 0L : 1L);
        metrics.put("rows_live_bytes", sample.total());
        metrics.put("rows_write_stall_millis_total", staging.stallNanos() / 1_000_000);
        metrics.put("rows_value_file_bytes", values.bytes());
        metrics.put("rows_value_punched_bytes", values.bytesPunched());
        metrics.put("rows_value_written_bytes_total", values.bytesWritten());
        metrics.put("rows_value_moved_bytes_total", cleaner.bytesMoved());
        metrics.put("rows_value_excess_bytes", cleaner.excessGarbageBytes());
        metrics.put("rows_value_reads_untried_total", values.untriedReads());
        metrics.put("rows_value_erased_bytes_total", values.bytesErased());
        metrics.put("rows_names_rebuilding", hasLostNames() ? 1L : 0L);
        metrics.put("erasure_running", eraser.isAtWork() ? 1L : 0L);
        metrics.put("erasure_compacting", eraser.isCompacting() ? 1L : 0L);
        metrics.put("erasure_pace_bytes", eraser.bytesPerCall());
        metrics.put("erasure_age_seconds", eraser.ageMillis() / 1000);
        return metrics;
    }

    @Override
    public void close() {
        database.close(() -> {
            compactor.close();
            staging.close();
            exports.forEach(RangeExport::release);
            reader.close();
            cache.close();
            values.close();
        });
    }
}
