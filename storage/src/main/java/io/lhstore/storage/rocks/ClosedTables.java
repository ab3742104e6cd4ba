package io.lhstore.storage.rocks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The tables of a RocksDB that does not open because one of them is damaged or missing. */
public final class ClosedTables {
    private static final long MEMORY_BYTES = 16 << 20;

    private ClosedTables() {}

    /** This leaves a new manifest, which so ends in a whole record. */
    public static List<Table> list(Path folder) throws RocksDBException {
        try (Tuning tuning = new Tuning(MEMORY_BYTES, 0, 0);
                RocksDB rocks = RocksDB.open(
                        tuning.database.setParanoidChecks(false),
                        folder.toString(),
                        tuning.families(),
                        new ArrayList<>())) {
            return Table.list(rocks, folder);
        }
    }

    /** Durably takes a table that {@link #list} has just given out of the manifest. The next opening deletes its file. */
    public static void drop(Path folder, Table table) throws IOException {
        Manifest.appendRemoval(folder, table);
    }
}
