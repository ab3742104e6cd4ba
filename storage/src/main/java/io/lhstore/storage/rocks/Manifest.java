package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.core.io.DamagedException;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Does to RocksDB's manifest what RocksDB does not: it takes a table out, and checks the records first. RocksDB's reader goes by a record's type before it has
 * looked at the checksum, and at the types of a recycled log it spins for ever.
 */
final class Manifest {
    static final String NAMES = "MANIFEST-\\d{1,20}";
    private static final int BLOCK_BYTES = 32 << 10;

    /** A checksum (4), a length (2) and a type (1). */
    private static final int HEADER_BYTES = 7;

    /** A whole record, and the first, middle and last part of one, are 1 to 4. */
    private static final int LAST_PLAIN_TYPE = 4;

    private static final int CHECKSUM_MASK = 0xa282ead8;

    // The fields of a record that name a column family, and a table that goes.
    private static final int FAMILY = 200;
    private static final int REMOVED_TABLE = 6;

    // The types of a record that is whole, and of the first and the last part of one.
    private static final byte WHOLE = 1;
    private static final byte FIRST = 2;
    private static final byte LAST = LAST_PLAIN_TYPE;

    private Manifest() {}

    /** The manifest must end in a whole record, and RocksDB must be closed. */
    static void appendRemoval(Path folder, Table table) throws IOException {
        ByteArrayOutputStream edit = new ByteArrayOutputStream();
        CodedOutputStream fields = CodedOutputStream.newInstance(edit);
        for (long field : new long[] {REMOVED_TABLE, table.level(), table.number(), FAMILY, table.family()}) {
            fields.writeUInt64NoTag(field);
        }
        fields.flush();

        try (FileChannel file = FileChannel.open(folder.resolve(name(folder)), StandardOpenOption.WRITE)) {
            ByteBuffer payload = ByteBuffer.wrap(edit.toByteArray());
            ByteBuffer out =
                    ByteBuffer.allocate(3 * HEADER_BYTES + payload.limit()).order(ByteOrder.LITTLE_ENDIAN);
            int room = (int) (BLOCK_BYTES - file.size() % BLOCK_BYTES) - HEADER_BYTES;
            if (room >= 0 && room < payload.limit()) {
                put(FIRST, payload.slice(0, room), out);
                put(LAST, payload.position(room), out);
            } else {
                put(WHOLE, payload, out.position(room < 0 ? room + HEADER_BYTES : 0));
            }
            Disk.write(file, file.size(), out.flip());
            file.force(true);
        }
    }

    private static void put(byte type, ByteBuffer payload, ByteBuffer out) {
        int at = out.position();
        int typeAt = at + HEADER_BYTES - 1;
        out.putInt(0).putShort((short) payload.remaining()).put(type).put(payload);
        out.putInt(at, checksum(out.slice(typeAt, out.position() - typeAt)));
    }

    static String name(Path folder) throws IOException {
        return new String(BadSectors.readAll(folder.resolve("CURRENT")), ISO_8859_1).strip();
    }

    /** CURRENT only names the manifest, so it can be written anew if there is just one. */
    static void mendName(Path folder) throws IOException {
        List<String> manifests = Disk.list(folder).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches(NAMES))
                .toList();
        if (manifests.size() != 1) {
            return;
        }
        Path current = folder.resolve("CURRENT");
        String content = manifests.getFirst() + "\n";
        if (!Disk.exists(current) || !new String(BadSectors.readAll(current), ISO_8859_1).equals(content)) {
            Files.writeString(current, content, ISO_8859_1);
        }
    }

    /** What RocksDB can judge by itself, such as a torn end or a missing manifest, is left to it. */
    static void check(Path folder) throws IOException {
        String name = name(folder);
        if (!name.matches(NAMES) || !Disk.exists(folder.resolve(name))) {
            return;
        }
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Path path = folder.resolve(name);
        try (FileChannel file = FileChannel.open(path)) {
            for (long offset = 0; offset < file.size(); offset += BLOCK_BYTES) {
                if (!isSound(Disk.read(file, offset, block.clear()))) {
                    throw new DamagedException(path.toString(), "has a record whose checksum fails");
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
