package io.lhstore.storage.rocks;

import io.lhstore.storage.lookup.IndexedTable;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.parity.Parities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells damage from a doubt. RocksDB also says "corruption" of a sound file that a newer version wrote, and a node that
 * finds damage starts over with an empty disk. So only what no version or option can explain counts.
 */
public final class Damage {
    /**
     * RocksDB parses a table's properties before it looks at their checksum, and then does not name the table. But it says
     * the same of a sound block that it does not understand.
     */
    private static final String UNPARSED = "properties unsorted|bad entry in block|bad block contents";

    private static final Pattern LOST_OR_ALTERED = Pattern.compile(
            "checksum mismatch|size mismatch|too short|truncated|bad record length|CURRENT file|No such file or directory"
                    + "|entry in MANIFEST|Bad (table|extended) magic number|unsupported checksum type",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern TABLE = Pattern.compile("\\b\\d{6,}\\.sst\\b");

    private Damage() {}

    /** The table in that folder which a message of RocksDB calls damaged, unreadable or missing, if any. */
    public static @Nullable Path tableIn(@Nullable String message, Path folder) {
        Matcher table = TABLE.matcher(String.valueOf(message));
        return (LOST_OR_ALTERED.matcher(String.valueOf(message)).find() || isFailedRead(message)) && table.find()
                ? folder.resolve(table.group())
                : null;
    }

    /** It proves nothing by itself: the device may only have been away. */
    public static boolean isFailedRead(@Nullable String message) {
        return String.valueOf(message).contains("While pread") && BadSectors.mayExplain(message);
    }

    /** A bad sector at its end does that. An opening repairs it from its copy, and begins another. */
    static boolean isFailedAppendToManifest(@Nullable String message) {
        return Pattern.compile("While appending to file.*MANIFEST")
                        .matcher(String.valueOf(message))
                        .find()
                && BadSectors.mayExplain(message);
    }

    /** Whether the message is of a read that has met bad sectors in a table. They can be read from now on. */
    static boolean clearsBadSectors(@Nullable String message, Path folder) throws IOException {
        Path table = tableIn(message, folder);
        return isFailedRead(message) && table != null && Parities.clearBadSectors(table);
    }

    public static boolean isOfUnnamedTable(@Nullable String message) {
        return Pattern.compile(UNPARSED).matcher(String.valueOf(message)).find();
    }

    public static boolean namesDamagedTable(@Nullable String message) {
        return tableIn(message, Path.of("")) != null;
    }

    public static boolean isProvenBy(RocksDBException e) {
        return (Database.is(e, Status.Code.Corruption) || Database.is(e, Status.Code.IOError))
                && LOST_OR_ALTERED.matcher(String.valueOf(e.getMessage())).find();
    }

    /** The same for a failure to open that table. */
    public static boolean isProvenBy(RocksDBException e, Table table) {
        return isProvenBy(e) || (isOfUnnamedTable(e.getMessage()) && !IndexedTable.hasSoundProperties(table.path()));
    }

    /** The same for a failure to open the database in that folder. */
    static boolean isProvenAtOpeningBy(RocksDBException e, Path folder) throws IOException {
        try {
            return isProvenBy(e)
                    || (isOfUnnamedTable(e.getMessage())
                            && ClosedTables.list(folder).stream().anyMatch(table -> isProvenBy(e, table)));
        } catch (RocksDBException unlisted) {
            e.addSuppressed(unlisted);
            return false;
        }
    }

    /** Whether RocksDB has read the files and refuses them. It also says "corruption" of one that it could not read. */
    public static boolean isLastingDoubt(RocksDBException e) {
        return Stream.of(Status.Code.Corruption, Status.Code.NotSupported, Status.Code.InvalidArgument)
                        .anyMatch(code -> Database.is(e, code))
                && !String.valueOf(e.getMessage()).contains("IO error");
    }
}
