package io.lhstore.storage.parity;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder with a {@link Guard} for each of some files, by which it is repaired in place. See journal/mending.md. */
public final class Parities {
    private static final Logger LOG = LoggerFactory.getLogger(Parities.class);

    /** Files from before the start must be read from the disk. New ones are still in the page cache. */
    private static final long OLD_BYTES_PER_CALL = 8 << 20;

    private final Path folder;

    /** The parities that were made, or must not be. */
    private final Set<Path> done = new HashSet<>();

    private @Nullable Set<Path> oldFiles;
    private long allowance;

    private Parities(Path folder) {
        this.folder = folder;
    }

    /** Nobody knows which keys a bad block had, so only a replica that is current and sound in all its span could mend it. */
    public static Parities ofTables(Path contents) {
        return new Parities(contents.resolve("parities"));
    }

    /** Of the files that hold the node's own state, which no peer could supply. */
    public static Parities ofState(Path contents) {
        return new Parities(contents.resolve("state_parities"));
    }

    /** From now on it covers just these. Returns false if some are left for a later call. */
    public synchronized boolean cover(List<Path> files) throws IOException {
        if (oldFiles == null) {
            done.addAll(Disk.list(Files.createDirectories(folder)));
            oldFiles = Set.copyOf(files);
            // They are never synced, so a crash may have cut some short.
            files.stream().filter(file -> !isWhole(file)).map(this::parityOf).forEach(done::remove);
        }
        Set<Path> wanted = files.stream().map(this::parityOf).collect(Collectors.toSet());
        for (Path parity : done) {
            if (!wanted.contains(parity)) {
                Files.deleteIfExists(parity);
            }
        }
        done.retainAll(wanted);
        allowance = Math.min(allowance, 0) + OLD_BYTES_PER_CALL;
        for (Path file : files) {
            boolean isOld = oldFiles.contains(file);
            if (!done.contains(parityOf(file)) && (!isOld || allowance > 0)) {
                allowance -= isOld ? file.toFile().length() : 0;
                make(file);
                done.add(parityOf(file));
            }
        }
        return done.size() == wanted.size();
    }

    private boolean isWhole(Path file) {
        return Guard.fits(parityOf(file).toFile().length(), file.toFile().length());
    }

    private void make(Path file) throws IOException {
        Path unfinished = folder.resolve("new");
        try (FileChannel in = FileChannel.open(file)) {
            Files.move(Files.write(unfinished, Guard.of(in)), parityOf(file), ATOMIC_MOVE);
        } catch (NoSuchFileException compacted) {
            LOG.debug("{} is gone already", file);
        } catch (IOException e) {
            if (!BadSectors.mayExplain(e.getMessage())) {
                throw e;
            }
            LOG.warn("{} gets no parity: {}", file, e.getMessage());
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }

    /**
     * Returns whether the file was damaged, and is whole again. If not, its parity is gone for good: the caller may blank
     * a block, whose keys must never come back.
     */
    public synchronized boolean repair(Path file) throws IOException {
        if (repairs(file)) {
            return true;
        }
        forget(file);
        return false;
    }

    /** Durably, before the file is changed on purpose. */
    public synchronized void forget(Path file) throws IOException {
        Path parity = parityOf(file);
        done.add(parity);
        if (Files.deleteIfExists(parity)) {
            Disk.sync(folder);
        }
    }

    /** Writes what it can, and keeps the parity. Returns whether the file was damaged, and is whole again. */
    public boolean repairs(Path path) throws IOException {
        Guard guard = guardOf(path);
        if (guard == null) {
            return false;
        }
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            Guard.Repair repair = guard.repair(path, file);
            for (Map.Entry<Long, byte[]> page : repair.pages().entrySet()) {
                long at = page.getKey();
                int length = (int) Math.min(BadSectors.PAGE_BYTES, guard.fileBytes - at);
                Disk.write(file, at, ByteBuffer.wrap(page.getValue(), 0, length));
                file.force(false);
                LOG.warn("{} was damaged after byte {}, and its parity has repaired it", path, at);
            }
            return repair.isComplete() && !repair.pages().isEmpty();
        } catch (NoSuchFileException compacted) {
            return false;
        }
    }

    public boolean covers(Path file) throws IOException {
        return Disk.exists(parityOf(file));
    }

    private @Nullable Guard guardOf(Path file) throws IOException {
        try {
            return Guard.parse(BadSectors.readAll(parityOf(file)), Files.size(file));
        } catch (NoSuchFileException none) {
            return null;
        }
    }

    /** See {@link BadSectors#clear}. */
    public static boolean clearBadSectors(Path path) throws IOException {
        Path contents = path.resolveSibling("..");
        return BadSectors.clear(path, () -> {
            Guard guard = (ofState(contents).covers(path) ? ofState(contents) : ofTables(contents)).guardOf(path);
            try (FileChannel file = FileChannel.open(path)) {
                return guard == null ? Map.of() : guard.repair(path, file).pages();
            }
        });
    }

    private Path parityOf(Path file) {
        return folder.resolve(file.getFileName() + ".parity");
    }
}
