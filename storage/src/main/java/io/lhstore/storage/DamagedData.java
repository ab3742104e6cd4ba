package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/** Contents of a data folder that failed a check, and were set aside. They may be the last copy of something. */
public record DamagedData(Path path) {
    private static final String NAME = "damaged";
    private static final String GENERATION = "GENERATION";

    /** Earlier ones stay, since these contents may be a refill that had hardly begun. */
    static DamagedData setAside(Path contents) throws IOException {
        Path path = contents.resolveSibling(NAME);
        for (int number = 2; Disk.exists(path); number++) {
            path = contents.resolveSibling(NAME + "." + number);
        }
        Files.setLastModifiedTime(contents, FileTime.from(Instant.now()));
        Files.move(contents, path, ATOMIC_MOVE);
        Disk.sync(path.resolveSibling("."));
        return new DamagedData(path);
    }

    static List<DamagedData> in(Path folder) throws IOException {
        return Disk.list(folder).stream()
                .filter(path -> path.getFileName().toString().matches(NAME + "(\\.\\d+)?"))
                .map(DamagedData::new)
                .toList();
    }

    /** Sound contents say which generation of which cluster they serve, since damaged ones can't be asked. */
    static void label(Path contents, long generation) throws IOException {
        Path file = contents.resolve(GENERATION);
        if (!Disk.exists(file) || !says(file, generation)) {
            Disk.sync(Files.writeString(file, text(generation)));
            Disk.sync(contents);
        }
    }

    private static boolean says(Path file, long generation) throws IOException {
        return new String(BadSectors.readAll(file), ISO_8859_1).equals(text(generation));
    }

    private static String text(long generation) {
        return HexFormat.of().toHexDigits(generation) + "\n";
    }

    /** When they were set aside. */
    public Instant since() throws IOException {
        return Files.getLastModifiedTime(path).toInstant();
    }

    /**
     * Whether no recovery and no new cluster has come between. Those that have no label, as before format 5, belong to
     * the first generation that asks.
     */
    public boolean belongsTo(long generation) throws IOException {
        if (!Disk.exists(path.resolve(GENERATION))) {
            FileTime since = Files.getLastModifiedTime(path);
            try {
                label(path, generation);
            } catch (IOException e) {
                Files.deleteIfExists(path.resolve(GENERATION));
                if (!Disk.isLackOfRoom(e)) {
                    throw e;
                }
            } finally {
                Files.setLastModifiedTime(path, since);
            }
            return true;
        }
        return says(path.resolve(GENERATION), generation);
    }

    public void delete() throws IOException {
        Disk.deleteTree(path);
    }
}
