package io.lhstore.storage.salvage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Span;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A file with the keys that tables have lost, or are about to lose, and that the ledger may not have flushed yet. A start
 * adds them to the holes. A table can lose keys while RocksDB is closed, or takes no writes.
 */
public final class LostKeys {
    static final String NAME = "lost_keys";

    private final Path file;
    private final Disk disk;

    LostKeys(Path file, Disk disk) {
        this.file = file;
        this.disk = disk;
    }

    /** Of the RocksDB in that folder, which is closed. */
    public static List<Span> beside(Path folder) throws IOException {
        return read(folder.resolveSibling(NAME));
    }

    List<Span> read() throws IOException {
        return read(file);
    }

    private static List<Span> read(Path file) throws IOException {
        if (!Disk.exists(file)) {
            return List.of();
        }
        ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
        if (in.remaining() < Integer.BYTES || in.getInt() != checksum(in.slice())) {
            throw new DamagedException(file.toString(), "fails its checksum");
        }
        return HoleLedger.decode(in).stream().map(Hole::span).toList();
    }

    /** In one step, and durably. */
    void write(List<Span> spans) throws IOException {
        if (spans.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            byte[] list = HoleLedger.encode(
                    spans.stream().map(span -> new Hole(span, 0)).toList());
            byte[] bytes = ByteBuffer.allocate(Integer.BYTES + list.length)
                    .putInt(checksum(ByteBuffer.wrap(list)))
                    .put(list)
                    .array();
            Path next = file.resolveSibling(file.getFileName() + ".new");
            disk.whenThereIsRoom(bytes.length, () -> Files.write(next, bytes));
            Disk.sync(next);
            Files.move(next, file, ATOMIC_MOVE);
        }
        Disk.sync(Objects.requireNonNull(file.getParent()));
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
