package io.lhstore.storage.parity;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checksums and {@link Parity parities} that a folder of format 5 has for its manifest and its state. Its next start uses them. */
public final class ParityFile {
    public static final String NAME = "PARITY";

    private static final Logger LOG = LoggerFactory.getLogger(ParityFile.class);

    private static final class Entry {
        final byte[] parity = new byte[Parity.BYTES];
        int length;
        int checksum;
    }

    private final Map<Path, Entry> entries = new TreeMap<>();

    /** It is empty unless the folder has a sound one. */
    public ParityFile(Path folder) throws IOException {
        byte[] saved = Disk.exists(folder.resolve(NAME)) ? BadSectors.readAll(folder.resolve(NAME)) : new byte[0];
        int length = saved.length - Integer.BYTES;
        ByteBuffer bytes = ByteBuffer.wrap(saved);
        if (length < 0 || bytes.getInt(length) != Parity.checksum(bytes.slice(0, length))) {
            return;
        }
        for (var in = new DataInputStream(new ByteArrayInputStream(saved, 0, length)); in.available() > 0; ) {
            Entry entry = new Entry();
            entries.put(folder.resolve(in.readUTF()), entry);
            entry.length = in.readInt();
            entry.checksum = in.readInt();
            in.readFully(entry.parity);
        }
    }

    /** The files that are shorter than they once were. */
    public List<Path> cutFiles() {
        return entries.entrySet().stream()
                .filter(covered -> Files.exists(covered.getKey())
                        && covered.getKey().toFile().length() < covered.getValue().length)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Repairs what it can in the files of up to so many bytes, which nothing may have open. Returns whether it changed any. */
    public boolean repair(long largestBytes) throws IOException {
        boolean changed = false;
        for (Map.Entry<Path, Entry> covered : entries.entrySet()) {
            Path file = covered.getKey();
            int length = covered.getValue().length;
            if (length <= largestBytes && Files.isRegularFile(file) && Files.size(file) >= length) {
                changed |= repair(file, covered.getValue());
            }
        }
        return changed;
    }

    private static boolean repair(Path file, Entry entry) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer bytes =
                    Disk.read(channel, 0, arena.allocate(entry.length).asByteBuffer());
            OptionalInt piece = Parity.checksum(bytes) == entry.checksum
                    ? OptionalInt.empty()
                    : Parity.repair(bytes, entry.parity, entry.checksum);
            if (piece.isPresent()) {
                int at = piece.getAsInt();
                Disk.write(channel, at, bytes.slice(at, Math.min(Parity.BYTES, entry.length - at)));
                channel.force(false);
                LOG.warn("{} was damaged after byte {}, and its parity has repaired it", file, at);
            }
            return piece.isPresent();
        }
    }
}
