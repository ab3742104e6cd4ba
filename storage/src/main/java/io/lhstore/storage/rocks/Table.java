package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * One of RocksDB's files, as its manifest has it.
 *
 * @param family its column family's number
 * @param first the least key that it has or removes, without a stamp
 */
public record Table(Path path, int family, int level, ByteString first, ByteString last) {
    /** The names of the column families, by their numbers. */
    static final List<String> FAMILIES = List.of("default", "notes", "state");

    /** Those that RocksDB uses now. */
    public static List<Table> list(RocksDB rocks, Path folder) {
        return rocks.getLiveFilesMetaData().stream()
                .map(file -> of(file, folder))
                .toList();
    }

    private static Table of(LiveFileMetaData file, Path folder) {
        int family = FAMILIES.indexOf(new String(file.columnFamilyName(), US_ASCII));
        int stampBytes = family == 0 ? Long.BYTES : 0;
        return new Table(
                folder.resolve(Path.of(file.fileName()).getFileName()),
                family,
                file.level(),
                ByteString.copyFrom(file.smallestKey(), 0, file.smallestKey().length - stampBytes),
                ByteString.copyFrom(file.largestKey(), 0, file.largestKey().length - stampBytes));
    }

    public boolean hasVersions() {
        return family == 0;
    }

    /** Whether it has the node's own {@link State}, of which no other node has a copy. */
    public boolean hasState() {
        return FAMILIES.get(family).equals("state");
    }

    public boolean mayHold(Range range) {
        return !hasState() && range.overlaps(new Range(Keys.position(first), Keys.position(last)));
    }

    long number() {
        return Long.parseLong(path.getFileName().toString().replace(".sst", ""));
    }
}
