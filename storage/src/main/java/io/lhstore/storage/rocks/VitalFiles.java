package io.lhstore.storage.rocks;

import java.nio.file.Path;
import java.util.List;

/** RocksDB's files that belong to no bucket: the tables of the {@link State}. */
public final class VitalFiles {
    private VitalFiles() {}

    public static List<Path> of(Database database) {
        Path folder = Path.of(database.rocks.getName());
        return database.rocks.getColumnFamilyMetaData(database.state).levels().stream()
                .flatMap(level -> level.files().stream())
                .map(table -> folder.resolve(Path.of(table.fileName()).getFileName()))
                .toList();
    }
}
