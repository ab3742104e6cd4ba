package io.lhstore.storage.parity;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checksums and {@link Parity parities} of some files of a folder, which only ever grow. Each byte is added once,
 * soon after it was written, so later damage does not get into them. Nothing depends on this file, so it is never synced.
 */
public final class ParityFile {
    public static final String NAME = "PARITY";

    private static final Logger LOG = LoggerFactory.getLogger(ParityFile.class);
    private static final int READ_BYTES = 256 << 10;

    private static final class Entry {
        final byte[] parity = new byte[Parity.BYTES];
        int length;
        int checksum;

        /** Null for a file of an earlier run, which does not grow. */
        @Nullable
        CRC32C running;
    }

    private final Path folder;
    private final Map<Path, Entry> entries = new TreeMap<>();
    private boolean isSaved = true;

    /** Begins with what was saved in the folder, if that is sound. */
    public ParityFile(Path folder) throws IOException {
        this.folder = folder;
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
            ByteBuffer bytes = BadSectors.read(
                    file, channel, 0, arena.allocate(entry.length).asByteBuffer());
            OptionalInt piece = Parity.checksum(bytes) == entry.checksum
                    ? OptionalInt.empty()
                    : Parity.repair(bytes, entry.parity, entry.checksum);
            if (piece.isPresent()) {
                int at = piece.getAsInt();
                BadSectors.clear(file, _ -> null);
                Disk.write(channel, at, bytes.slice(at, Math.min(Parity.BYTES, entry.length - at)));
                channel.force(false);
                LOG.warn("{} was damaged after byte {}, and its parity has repaired it", file, at);
            }
            return piece.isPresent();
        }
    }

    /** From now on it covers just these files, as far as they have been written. */
    public void cover(Collection<Path> files) throws IOException {
        isSaved &= !entries.keySet().retainAll(Set.copyOf(files));
        for (Path file : files) {
            Entry entry = entries.computeIfAbsent(file, _ -> {
                Entry fresh = new Entry();
                fresh.running = new CRC32C();
                return fresh;
            });
            try {
                if (entry.running != null && Files.size(file) > entry.length) {
                    extend(file, entry, entry.running);
                }
            } catch (NoSuchFileException replacedMeanwhile) {
                entries.remove(file);
            }
        }
        if (!isSaved) {
            save();
        }
    }

    private void extend(Path file, Entry entry, CRC32C running) throws IOException {
        isSaved = false;
        ByteBuffer bytes = ByteBuffer.allocate(READ_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            while (entry.length < Integer.MAX_VALUE - READ_BYTES
                    && Disk.read(channel, entry.length, bytes.clear()).hasRemaining()) {
                Parity.add(bytes, entry.length, entry.parity);
                entry.length += bytes.limit();
                running.update(bytes);
                entry.checksum = (int) running.getValue();
            }
        }
    }

    private void save() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        for (Map.Entry<Path, Entry> covered : entries.entrySet()) {
            out.writeUTF(folder.relativize(covered.getKey()).toString());
            out.writeInt(covered.getValue().length);
            out.writeInt(covered.getValue().checksum);
            out.write(covered.getValue().parity);
        }
        out.writeInt(Parity.checksum(ByteBuffer.wrap(bytes.toByteArray())));
        Files.move(Files.write(folder.resolve(NAME + ".new"), bytes.toByteArray()), folder.resolve(NAME), ATOMIC_MOVE);
        isSaved = true;
    }
}
