package io.lhstore.storage.lookup;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the indexes and filters of the live tables in memory, as far as it has room: all indexes first, and then the
 * filters from the newest level down. A filter of the last level spares only the reads of absent keys. For one thread.
 */
final class Catalog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

    /** An update reads the indexes and filters of about so many bytes of tables, so that a flush can wait for one. */
    private static final long TABLE_BYTES_PER_UPDATE = 2L << 30;

    private static final class Entry {
        final SstFileMetaData file;

        @Nullable
        IndexedTable indexed;

        @Nullable
        TableFilter filter;

        int level;
        boolean isDoubted;

        Entry(SstFileMetaData file) {
            this.file = file;
        }

        Levels.Table table() {
            return new Levels.Table(
                    level, new Levels.Bound(file.smallestKey()), new Levels.Bound(file.largestKey()), indexed, filter);
        }
    }

    private interface Reading {
        void run() throws Doubt;
    }

    private final long roomBytes;

    /** What readers may use until the next levels are published. */
    private final List<Runnable> toClose = new ArrayList<>();

    /** By the names of their files, the newest first. */
    private Map<Path, Entry> entries = new LinkedHashMap<>();

    private long bytes;

    Catalog(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** Returns whether another update would read more. Once {@code publish} returns, nobody may use earlier levels. */
    boolean update(List<LevelMetaData> live, Consumer<Levels> publish) {
        Map<Path, Entry> earlier = entries;
        entries = new LinkedHashMap<>();
        List<List<Entry>> runs = new ArrayList<>();
        for (LevelMetaData level : live) {
            List<Entry> run = new ArrayList<>();
            for (SstFileMetaData file : level.files()) {
                Path name = Path.of(file.fileName()).getFileName();
                Entry known = earlier.remove(name);
                Entry entry = known == null ? new Entry(file) : known;
                entry.level = level.level();
                run.add(entry);
                entries.put(name, entry);
            }
            if (level.level() == 0) {
                run.forEach(entry -> runs.add(List.of(entry)));
            } else if (!run.isEmpty()) {
                runs.add(run);
            }
        }
        earlier.values().forEach(this::drop);
        boolean hasMore = readIndexes();
        readFilters();
        publish.accept(new Levels(runs.stream()
                .map(run -> run.stream().map(Entry::table).toList())
                .toList()));
        closeDropped();
        return hasMore;
    }

    private boolean readIndexes() {
        long budget = TABLE_BYTES_PER_UPDATE;
        bytes = entries.values().stream()
                .mapToLong(entry -> entry.indexed == null ? 0 : entry.indexed.indexBytes())
                .sum();
        for (Entry entry : entries.values()) {
            if (entry.indexed == null && !entry.isDoubted && bytes < roomBytes && budget > 0) {
                budget -= entry.file.size();
                read(entry, () -> {
                    entry.indexed =
                            new IndexedTable(Path.of(entry.file.path(), entry.file.fileName()), entry.file.size());
                    bytes += entry.indexed.indexBytes();
                });
            }
        }
        return budget <= 0;
    }

    private void readFilters() {
        for (Entry entry : entries.values()) {
            IndexedTable indexed = entry.indexed;
            if (indexed == null || indexed.filterBytes == 0 || bytes + indexed.filterBytes > roomBytes) {
                dropFilter(entry);
                continue;
            }
            bytes += indexed.filterBytes;
            if (entry.filter == null) {
                read(entry, () -> entry.filter = indexed.readFilter());
            }
        }
    }

    private void read(Entry entry, Reading reading) {
        try {
            reading.run();
        } catch (Doubt | RuntimeException doubt) {
            LOG.debug("{} is left to RocksDB: {}", entry.file.fileName(), doubt.getMessage());
            drop(entry);
        }
    }

    /** The next update leaves the table to RocksDB, for good. */
    void doubt(Path table) {
        Entry entry = entries.get(table.getFileName());
        if (entry != null) {
            drop(entry);
        }
    }

    private void drop(Entry entry) {
        dropFilter(entry);
        if (entry.indexed != null) {
            toClose.add(entry.indexed::close);
        }
        entry.indexed = null;
        entry.isDoubted = true;
    }

    private void dropFilter(Entry entry) {
        if (entry.filter != null) {
            toClose.add(entry.filter::close);
        }
        entry.filter = null;
    }

    private void closeDropped() {
        toClose.forEach(Runnable::run);
        toClose.clear();
    }

    long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        entries.values().forEach(this::drop);
        closeDropped();
    }
}
