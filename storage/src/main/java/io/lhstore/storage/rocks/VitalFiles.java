package io.lhstore.storage.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** RocksDB's files that belong to no bucket: its manifest, and the tables of the {@link State}. */
public final class VitalFiles {
    private VitalFiles() {}

    public static List<Path> of(Database database) {
        Path folder = Path.of(database.rocks.getName());
        Stream<Path> tables = database.rocks.getColumnFamilyMetaData(database.state).levels().stream()
                .flatMap(level -> level.files().stream())
                .map(table -> folder.resolve(Path.of(table.fileName()).getFileName()));
        try {
            return Stream.concat(Stream.of(folder.resolve(Manifest.name(folder))), tables)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
