package io.lhstore.storage.salvage;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.names.NameKeys;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parities;
import io.lhstore.storage.rocks.BlankSearch;
import io.lhstore.storage.rocks.ClosedTables;
import io.lhstore.storage.rocks.Damage;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.rocks.ZeroedTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a damaged table usable again. Unless its parity repairs it, each bad block is {@linkplain BadBlock#blank blanked}, and the keys between its
 * neighbours become a hole. A table that does not even open is rewritten from what the running RocksDB has in memory of it,
 * or dropped at a start, which makes all its keys a hole. See journal/mending.md.
 */
public final class TableSalvage {
    private static final Logger LOG = LoggerFactory.getLogger(TableSalvage.class);

    public final LostNames names;

    private final Path folder;
    private final Disk disk;
    private final HoleLedger ledger;
    private final LostKeys file;
    private final Parities parities;

    /** RocksDB's count of changes to its list of tables, when all last had their parities. */
    private long coveredVersion = -1;

    /** What the file has. */
    private List<Span> unflushed;

    /** Gives the ledger what a crash may have kept from it. The folder is RocksDB's. */
    public TableSalvage(Path folder, Disk disk, HoleLedger ledger) throws IOException {
        this.ledger = ledger;
        this.folder = folder;
        this.disk = disk;
        file = new LostKeys(folder.resolveSibling(LostKeys.NAME), disk);
        names = new LostNames(folder.resolveSibling("."), disk);
        parities = Parities.ofTables(folder.resolveSibling("."));
        unflushed = file.read();
        unflushed.forEach(ledger::add);
    }

    /** For a RocksDB that has refused to open. Returns whether it is worth another try. */
    public static boolean beforeOpening(Path folder, Disk disk, DamagedException refusal) throws IOException {
        if (Damage.isFailedRead(refusal.getMessage())) {
            // The next try meets what has replaced the bad sectors.
            return true;
        }
        Path named = Damage.tableIn(refusal.getMessage(), folder);
        if (named == null && !Damage.isOfUnnamedTable(refusal.getMessage())) {
            return false;
        }
        try {
            Table table = ClosedTables.list(folder).stream()
                    .filter(any ->
                            named == null ? isUnreadable(any) : any.path().equals(named))
                    .findAny()
                    .orElse(null);
            if (table == null || table.hasState()) {
                return false;
            }
            Parities.clearBadSectors(table.path());
            TableSalvage salvage = new TableSalvage(
                    folder,
                    disk,
                    new HoleLedger(ByteBuffer.allocate(0), ByteBuffer.allocate(0), ByteBuffer.allocate(0)));
            if (!salvage.parities.repair(table.path())
                    && !salvage.blankBadBlocks(table, refusal.getMessage(), new ZeroedTables(folder, disk))) {
                LOG.warn("{} is damaged, and is given up: {}", table.path(), refusal.getMessage());
                salvage.willLoseKeysOf(table);
                salvage.file.write(salvage.unflushedAnd(keysOf(table)));
                ClosedTables.drop(folder, table);
            }
            return true;
        } catch (RocksDBException e) {
            refusal.addSuppressed(e);
            return false;
        }
    }

    private static boolean isUnreadable(Table table) {
        try (TableKeys _ = new TableKeys(table)) {
            return false;
        } catch (RocksDBException e) {
            return Damage.isProvenBy(e, table);
        }
    }

    /** Gives new tables their parities. One thread calls it, again and again. */
    public void cover(Database database) throws IOException {
        long version =
                database.call(() -> database.rocks.getAggregatedLongProperty("rocksdb.current-super-version-number"));
        if (version != coveredVersion) {
            List<Path> tables = database.call(() -> Table.list(database.rocks, folder)).stream()
                    .filter(table -> !table.hasState())
                    .map(Table::path)
                    .toList();
            coveredVersion = parities.cover(tables) ? version : coveredVersion;
        }
    }

    /** Reads a table of the open RocksDB from the disk, and salvages it if it is damaged. */
    public void check(Database database, Table table) {
        disk.dropCached(table.path());
        try (TableKeys keys = new TableKeys(table)) {
            keys.verify();
        } catch (RocksDBException e) {
            if (salvage(database, table.path(), e.getMessage()) && Damage.isFailedRead(e.getMessage())) {
                check(database, table);
            }
        }
    }

    /**
     * For a table of the open RocksDB, which may have been salvaged or compacted since it was found damaged.
     *
     * @param report RocksDB's message, if there is one
     * @return whether anything has changed
     * @throws DamagedException if it is a table of the node's own state
     */
    public synchronized boolean salvage(Database database, Path path, @Nullable String report) {
        Table table = Table.list(database.rocks, folder).stream()
                .filter(any -> any.path().equals(path))
                .findAny()
                .orElse(null);
        if (table == null) {
            return false;
        }
        try {
            boolean hasCleared = Parities.clearBadSectors(path);
            if (Damage.isFailedRead(report)) {
                return hasCleared;
            } else if (table.hasState()) {
                throw new DamagedException(path.toString(), "is damaged: " + report);
            }
            if (parities.repair(path)) {
                return true;
            }
            database.lookups.leaveToRocksDb(path);
            return blankBadBlocks(table, report, database.zeroed) || database.rewrite(table);
        } catch (RocksDBException e) {
            throw database.failure(e);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot salvage " + path + ": " + e.getMessage(), e);
        }
    }

    /**
     * Runs the flush if there are holes that only the file makes durable, and then deletes that.
     *
     * @param flush gives a stamp that no earlier flush has reached
     */
    public void handOver(Database.Call<Long> flush) throws RocksDBException {
        List<Span> before;
        synchronized (this) {
            before = unflushed;
        }
        if (!before.isEmpty()) {
            try {
                SavedHoles.mark(folder.resolveSibling("."), flush.call(), disk);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            synchronized (this) {
                write(unflushed.subList(before.size(), unflushed.size()));
            }
        }
    }

    /** Returns false if it found none that it could blank. */
    private boolean blankBadBlocks(Table table, @Nullable String report, ZeroedTables zeroed)
            throws RocksDBException, IOException {
        try (TableKeys keys = new TableKeys(table)) {
            Pass pass = new Pass(table, keys, zeroed);
            pass.run();
            BadBlock reported = BadBlock.in(report);
            // A block that is neither read for the keys nor listed by the table can only be a part of its filter.
            return pass.hasBlanked || (reported != null && keys.isSound() && reported.blankFilter());
        } catch (RocksDBException e) {
            new BlankSearch(folder, disk).reopenIfItMayCure(e);
            if (Damage.isProvenBy(e) || Damage.isLastingDoubt(e)) {
                return false;
            }
            throw e;
        }
    }

    private final class Pass {
        private final Table table;
        private final TableKeys keys;
        private final ZeroedTables zeroed;

        /** The last key that was read, or the table's first. A key's versions may lie on both sides of a bad block. */
        private ByteString last;

        private boolean isOver;
        boolean hasBlanked;

        Pass(Table table, TableKeys keys, ZeroedTables zeroed) {
            this.zeroed = zeroed;
            this.table = table;
            this.keys = keys;
            last = table.first();
        }

        void run() throws RocksDBException {
            while (!isOver) {
                try {
                    advance(keys.next());
                } catch (RocksDBException e) {
                    bridge(e);
                }
            }
        }

        private void advance(@Nullable ByteString key) {
            isOver = key == null;
            last = key == null ? table.last() : key;
        }

        /** Where the gap ends shows only once it is blank. So until then, the file has the whole rest of the table. */
        private void bridge(RocksDBException failure) throws RocksDBException {
            if (BadBlock.in(failure.getMessage()) == null) {
                throw failure;
            }
            willLoseKeysOf(table);
            ByteString before = last;
            List<Span> earlier = unflushed;
            write(unflushedAnd(spanOf(table, before, table.last())));
            ledger.lose(() -> {
                last = table.last();
                try {
                    advance(firstKeyAfter(before, failure));
                } finally {
                    ledger.add(spanOf(table, before, last));
                }
            });
            unflushed = earlier;
            write(unflushedAnd(spanOf(table, before, last)));
        }

        private @Nullable ByteString firstKeyAfter(ByteString before, RocksDBException failure)
                throws RocksDBException {
            while (true) {
                blank(failure);
                try {
                    ByteString key = keys.seek(before);
                    while (before.equals(key)) {
                        key = keys.next();
                    }
                    return key;
                } catch (RocksDBException e) {
                    failure = e;
                }
            }
        }

        private void blank(RocksDBException failure) throws RocksDBException {
            BadBlock block = BadBlock.in(failure.getMessage());
            try {
                if (block == null || !block.blank(zeroed)) {
                    throw failure;
                }
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot salvage " + table.path() + ": " + e.getMessage(), e);
            }
            LOG.warn("{} is damaged in the {} bytes at {}", table.path(), block.size(), block.offset());
            hasBlanked = true;
        }
    }

    private void willLoseKeysOf(Table table) {
        try {
            if (!table.hasVersions() && NameKeys.includes(table.last())) {
                names.mark();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot record that names are damaged: " + e.getMessage(), e);
        }
    }

    private static Span keysOf(Table table) {
        return spanOf(table, table.first(), table.last());
    }

    /** Notes are not quite in the order of their keys, but in that of their positions. Names are no row's keys. */
    private static Span spanOf(Table table, ByteString first, ByteString last) {
        if (NameKeys.includes(first)) {
            return new Span(first, first);
        }
        return table.hasVersions()
                ? Span.closed(first, last)
                : Span.of(new Range(Keys.position(first), Keys.position(last)));
    }

    private List<Span> unflushedAnd(Span span) {
        return Stream.concat(unflushed.stream(), Stream.of(span)).toList();
    }

    private void write(List<Span> spans) {
        try {
            file.write(spans);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot record which keys are damaged: " + e.getMessage(), e);
        }
        unflushed = List.copyOf(spans);
    }
}
