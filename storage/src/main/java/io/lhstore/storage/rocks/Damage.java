package io.lhstore.storage.rocks;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells damage from a doubt. RocksDB also says "corruption" of a sound file that a newer version wrote, and a node that
 * finds damage starts over with an empty disk. So only what no version or option can explain counts.
 */
final class Damage {
    private static final Pattern LOST_OR_ALTERED = Pattern.compile(
            "checksum mismatch|size mismatch|too short|truncated|bad record length|CURRENT file|No such file or directory"
                    + "|entry in MANIFEST",
            Pattern.CASE_INSENSITIVE);

    private Damage() {}

    static boolean isProvenBy(RocksDBException e) {
        return (Database.is(e, Status.Code.Corruption) || Database.is(e, Status.Code.IOError))
                && LOST_OR_ALTERED.matcher(String.valueOf(e.getMessage())).find();
    }

    /** Whether RocksDB has read the files and refuses them. It also says "corruption" of one that it could not read. */
    static boolean isLastingDoubt(RocksDBException e) {
        return Stream.of(Status.Code.Corruption, Status.Code.NotSupported, Status.Code.InvalidArgument)
                        .anyMatch(code -> Database.is(e, code))
                && !String.valueOf(e.getMessage()).contains("IO error");
    }
}
