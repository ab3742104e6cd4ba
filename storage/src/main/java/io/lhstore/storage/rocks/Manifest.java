package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.core.io.DamagedException;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks the records of RocksDB's manifest before RocksDB reads them. Its reader goes by a record's type before it has
 * looked at the checksum, and at the types of a recycled log it spins for ever.
 */
final class Manifest {
    private static final int BLOCK_BYTES = 32 << 10;

    /** A checksum (4), a length (2) and a type (1). */
    private static final int HEADER_BYTES = 7;

    /** A whole record, and the first, middle and last part of one, are 1 to 4. */
    private static final int LAST_PLAIN_TYPE = 4;

    private static final int CHECKSUM_MASK = 0xa282ead8;

    private Manifest() {}

    static String name(Path folder) throws IOException {
        return Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
    }

    /** What RocksDB can judge by itself, such as a torn end or a missing manifest, is left to it. */
    static void check(Path folder) throws IOException {
        String name = name(folder);
        if (!name.matches("MANIFEST-\\d{1,20}") || !Disk.exists(folder.resolve(name))) {
            return;
        }
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (FileChannel file = FileChannel.open(folder.resolve(name))) {
            for (long offset = 0; offset < file.size(); offset += BLOCK_BYTES) {
                if (!isSound(Disk.read(file, offset, block.clear()))) {
                    throw new DamagedException(folder.resolve(name) + " has a record whose checksum fails", null);
                }
            }
        }
    }

    private static boolean isSound(ByteBuffer block) {
        for (int at = 0, end; at + HEADER_BYTES <= block.limit(); at = end) {
            end = at + HEADER_BYTES + Short.toUnsignedInt(block.getShort(at + Integer.BYTES));
            int typeAt = at + HEADER_BYTES - 1;
            if (Byte.toUnsignedInt(block.get(typeAt)) > LAST_PLAIN_TYPE
                    && (end > block.limit() || block.getInt(at) != checksum(block.slice(typeAt, end - typeAt)))) {
                return false;
            }
        }
        return true;
    }

    private static int checksum(ByteBuffer typeAndPayload) {
        CRC32C crc = new CRC32C();
        crc.update(typeAndPayload);
        return Integer.rotateRight((int) crc.getValue(), 15) + CHECKSUM_MASK;
    }
}
