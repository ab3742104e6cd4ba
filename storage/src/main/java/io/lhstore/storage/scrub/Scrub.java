package io.lhstore.storage.scrub;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.values.Records;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables that begin in a range, and some value files. A table that is made meanwhile comes from memory, or from
 * tables that a compaction has just read. See journal/scrub.md.
 */
public final class Scrub {
    private final ValueLog values;
    private final Consumer<Table> checkTable;
    private final Deque<Table> tables = new ArrayDeque<>();
    private final Deque<ValueFile> files;
    private @Nullable Records records;
    private int end;

    /** A table is read in one go, so later calls pay for it. */
    private long credit;

    /** @param checkTable reads one from the disk, and salvages it if it is damaged. {@link Records} does so for values. */
    public Scrub(Database database, Range range, Consumer<Table> checkTable, ValueLog values, List<ValueFile> files) {
        this.values = values;
        this.checkTable = checkTable;
        this.files = new ArrayDeque<>(files);
        for (Table table : Table.list(database.rocks, Path.of(database.rocks.getName()))) {
            // The state's keys have no position, and every step of erasure compacts it.
            if (!table.hasState() && range.contains(Keys.position(table.first()))) {
                tables.add(table);
            }
        }
    }

    public boolean isDone() {
        return tables.isEmpty() && files.isEmpty();
    }

    /** Reads about so many bytes a call. */
    public void advance(long budget) {
        for (credit += budget; credit > 0 && !isDone(); ) {
            credit -= tables.isEmpty() ? readValues() : readTable();
        }
    }

    private long readTable() {
        checkTable.accept(tables.getFirst());
        return tables.removeFirst().path().toFile().length();
    }

    private int readValues() {
        if (records == null) {
            records = values.recordsOnDisk(files.getFirst());
            end = records.file.length;
        }
        int from = records.offset();
        if (from >= end || !values.has(records.file)) {
            files.removeFirst();
            records = null;
            return 0;
        }
        try {
            records.next(end);
        } catch (IOException e) {
            throw values.failure(e);
        }
        return records.offset() - from;
    }
}
