package io.lhstore.storage.rocks;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * No checksum covers the format's version at a table's end, and RocksDB takes a flipped bit there for another format. All
 * tables of the disk formats that this lhstore opens have the same one.
 */
final class TableVersions {
    private static final long MAGIC = 0x88e241b785f4cff7L;
    private static final int FROM_END = Integer.BYTES + Long.BYTES;

    private TableVersions() {}

    /** Before RocksDB opens the folder. */
    static void mend(Path folder) throws IOException {
        for (Path table : Disk.list(folder)) {
            if (table.toString().endsWith(".sst") && table.toFile().length() >= FROM_END) {
                mendTable(table);
            }
        }
    }

    private static void mendTable(Path table) throws IOException {
        try (FileChannel file = FileChannel.open(table, READ, WRITE)) {
            long at = file.size() - FROM_END;
            ByteBuffer end = BadSectors.read(
                    table, file, at, ByteBuffer.allocate(FROM_END).order(LITTLE_ENDIAN));
            if (end.getLong(Integer.BYTES) == MAGIC && Integer.bitCount(end.getInt(0) ^ Tuning.TABLE_FORMAT) == 1) {
                Disk.write(file, at, end.putInt(0, Tuning.TABLE_FORMAT));
                file.force(false);
                LoggerFactory.getLogger(TableVersions.class)
                        .warn("{} was damaged after byte {}, and is repaired", table, at);
            }
        }
    }
}
