package io.lhstore.storage.parity;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each table, a file with the guards of its {@link Stripe}s. Nobody knows which keys a bad block had, so only a replica
 * that is current and sound in all its span could mend it. These repair it in place. See journal/mending.md.
 */
public final class TableParities {
    private static final Logger LOG = LoggerFactory.getLogger(TableParities.class);

    /** Tables from before the start must be read from the disk. New ones are still in the page cache. */
    private static final long OLD_BYTES_PER_CALL = 8 << 20;

    private final Path folder;

    /** The parities that were made, or must not be. */
    private final Set<Path> done = new HashSet<>();

    private @Nullable Set<Path> oldTables;
    private long allowance;

    /** For the RocksDB in that folder. */
    public TableParities(Path tables) {
        folder = tables.resolveSibling("parities");
    }

    /** From now on it covers just these. Returns false if some are left for a later call. */
    public synchronized boolean cover(List<Path> tables) throws IOException {
        if (oldTables == null) {
            done.addAll(Disk.list(Files.createDirectories(folder)));
            oldTables = Set.copyOf(tables);
            // They are never synced, so a crash may have cut some short.
            tables.stream().filter(table -> !isWhole(table)).map(this::parityOf).forEach(done::remove);
        }
        Set<Path> wanted = tables.stream().map(this::parityOf).collect(Collectors.toSet());
        for (Path parity : done) {
            if (!wanted.contains(parity)) {
                Files.deleteIfExists(parity);
            }
        }
        done.retainAll(wanted);
        allowance = Math.min(allowance, 0) + OLD_BYTES_PER_CALL;
        for (Path table : tables) {
            boolean isOld = oldTables.contains(table);
            if (!done.contains(parityOf(table)) && (!isOld || allowance > 0)) {
                allowance -= isOld ? table.toFile().length() : 0;
                make(table);
                done.add(parityOf(table));
            }
        }
        return done.size() == wanted.size();
    }

    private boolean isWhole(Path table) {
        return parityOf(table).toFile().length()
                == Math.ceilDiv(table.toFile().length(), Stripe.BYTES) * Stripe.GUARD_BYTES;
    }

    private void make(Path table) throws IOException {
        Path unfinished = folder.resolve("new");
        try (FileChannel in = FileChannel.open(table);
                FileChannel out = FileChannel.open(unfinished, CREATE, TRUNCATE_EXISTING, WRITE)) {
            byte[] bytes = new byte[Stripe.BYTES];
            for (long at = 0; at < in.size(); at += Stripe.BYTES) {
                int length = Disk.read(in, at, ByteBuffer.wrap(bytes)).limit();
                Disk.write(out, out.size(), new Stripe(bytes, length).guard());
            }
            Files.move(unfinished, parityOf(table), ATOMIC_MOVE);
        } catch (NoSuchFileException compacted) {
            LOG.debug("{} is gone already", table);
        } catch (IOException e) {
            if (!BadSectors.mayExplain(e.getMessage())) {
                throw e;
            }
            LOG.warn("{} gets no parity: {}", table, e.getMessage());
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }

    /**
     * Returns whether the table was damaged, and is whole again. If not, its parity is gone for good: the caller may blank
     * a block, whose keys must never come back.
     */
    public synchronized boolean repair(Path table) throws IOException {
        Path parity = parityOf(table);
        if (Disk.exists(parity) && isWhole(table) && repairs(table, parity)) {
            return true;
        }
        done.add(parity);
        if (Files.deleteIfExists(parity)) {
            Disk.sync(folder);
        }
        return false;
    }

    private static boolean repairs(Path table, Path parity) throws IOException {
        boolean hasChanged = false;
        try (FileChannel file = FileChannel.open(table, READ, WRITE)) {
            ByteBuffer guards = ByteBuffer.wrap(BadSectors.readAll(parity));
            byte[] bytes = new byte[Stripe.BYTES];
            for (int number = 0; number < guards.limit() / Stripe.GUARD_BYTES; number++) {
                long at = (long) number * Stripe.BYTES;
                ByteBuffer read = Disk.read(file, at, ByteBuffer.wrap(bytes));
                ByteBuffer guard = guards.slice(number * Stripe.GUARD_BYTES, Stripe.GUARD_BYTES);
                Stripe stripe = new Stripe(bytes, read.limit());
                List<Integer> bad = stripe.badPages(guard);
                if (!bad.isEmpty() && !stripe.repair(guard)) {
                    return false;
                }
                for (int page : bad) {
                    int from = page * Stripe.PAGE_BYTES;
                    Disk.write(file, at + from, read.slice(from, Math.min(Stripe.PAGE_BYTES, read.limit() - from)));
                    file.force(false);
                    LOG.warn("{} was damaged after byte {}, and its parity has repaired it", table, at + from);
                    hasChanged = true;
                }
            }
        } catch (NoSuchFileException compacted) {
            return false;
        }
        return hasChanged;
    }

    /** See {@link BadSectors#clear}. A page that the table's parity gives is never zeros, not even for a moment. */
    public static boolean clearBadSectors(Path table) throws IOException {
        TableParities parities = new TableParities(Objects.requireNonNull(table.getParent()));
        return BadSectors.clear(table, offset -> parities.rebuild(table, offset));
    }

    private byte @Nullable [] rebuild(Path table, long offset) throws IOException {
        if (!isWhole(table)) {
            return null;
        }
        int from = (int) (offset % Stripe.BYTES);
        byte[] bytes = new byte[Stripe.BYTES];
        try (FileChannel file = FileChannel.open(table)) {
            Stripe stripe = new Stripe(
                    bytes,
                    BadSectors.peek(table, file, offset - from, ByteBuffer.wrap(bytes))
                            .limit());
            ByteBuffer guard = ByteBuffer.wrap(BadSectors.readAll(parityOf(table)))
                    .slice((int) (offset / Stripe.BYTES) * Stripe.GUARD_BYTES, Stripe.GUARD_BYTES);
            return stripe.repair(guard) ? Arrays.copyOfRange(bytes, from, from + Stripe.PAGE_BYTES) : null;
        }
    }

    private Path parityOf(Path table) {
        return folder.resolve(table.getFileName() + ".parity");
    }
}
