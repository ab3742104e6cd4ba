package io.lhstore.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.Rows;
import io.lhstore.storage.log.LogEnd;
import io.lhstore.storage.log.SegmentedLog;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.UnusableFolderException;
import io.lhstore.storage.parity.Parities;
import io.lhstore.storage.parity.ParityFile;
import io.lhstore.storage.parity.ParityKeeper;
import io.lhstore.storage.rocks.Tuning;
import io.lhstore.storage.salvage.OldBlanks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node's folder, held against any second user until it is closed. The package's comment has the layout. */
public final class DataFolder implements AutoCloseable {
    /** The least memory that the rows work in. */
    public static final long MIN_MEMORY_BYTES = 16 << 20;

    private static final String LOCK = "lhstore.lock";
    private static final String BALLAST = "ballast";
    private static final String CURRENT = "current";
    private static final String CREATING = "creating";
    static final String LOG = "log";
    static final String LOG_END = "LOG_END";

    /** Older folders do not say where their log ends. */
    private static final int FIRST_FORMAT_WITH_LOG_END = 4;

    /** Larger files of the state wait for a failed check. */
    private static final long CHECKED_AT_START_BYTES = 32 << 20;

    private final Lock lock;
    private final boolean wasEmpty;
    private final Disk disk;
    private final SegmentedLog log;
    private final RocksRows rows;
    private final List<ParityKeeper> parityKeepers = new CopyOnWriteArrayList<>();

    private DataFolder(Lock lock, long memoryBytes, long reserveBytes, int sharers) throws IOException {
        this.lock = lock;
        Path current = lock.folder.resolve(CURRENT);
        wasEmpty = !Disk.exists(current);
        disk = new Disk(lock.folder, reserveBytes, sharers);
        Ballast.adjust(lock.folder.resolve(BALLAST), memoryBytes, disk);
        if (wasEmpty) {
            create(lock.folder, memoryBytes, disk);
        }
        Disk.sync(lock.folder);
        FormatFile format = FormatFile.read(current);
        if (!Disk.exists(current.resolve(LOG))) {
            throw new DamagedException(current.toString(), "has lost its log");
        }
        if (format.version() < FIRST_FORMAT_WITH_LOG_END) {
            LogEnd.create(current.resolve(LOG_END), format.salt());
        }
        OldBlanks.foresee(current.resolve(RocksRows.INDEX), format.version(), disk);
        new FormatFile(FormatFile.VERSION, format.salt()).write(current);
        log = new SegmentedLog(current.resolve(LOG), current.resolve(LOG_END), format.salt(), disk);
        repairState(current, CHECKED_AT_START_BYTES);
        rows = RocksRows.open(current, memoryBytes, disk);
        var _ = current.resolve(ParityFile.NAME).toFile().delete();
        Tuning.startThreads(sharers);
        Parities parities = Parities.ofState(current);
        parityKeepers.add(new ParityKeeper(() -> parities.cover(rows.vitalFiles())));
    }

    /** In its files of up to so many bytes. Returns whether any is whole again. */
    private static boolean repairState(Path contents, long largestBytes) throws IOException {
        boolean hasRepaired = new ParityFile(contents).repair(largestBytes);
        Parities parities = Parities.ofState(contents);
        for (Path folder : List.of(contents.resolve(RocksRows.INDEX), contents.resolve(RocksRows.CHECKPOINTS))) {
            for (Path file : Disk.exists(folder) ? Disk.list(folder) : List.<Path>of()) {
                if (parities.covers(file) && Files.size(file) <= largestBytes) {
                    hasRepaired |= Parities.clearBadSectors(file);
                    hasRepaired |= parities.repairs(file);
                }
            }
        }
        return hasRepaired;
    }

    /**
     * Opens the folder, and creates it if it is missing or empty.
     *
     * @param memoryBytes bounds the rows' caches and write buffers; all but about a tenth is outside the Java heap
     * @param reserveBytes the free space that garbage must leave alone
     * @throws UnusableFolderException with a message for the user, if the folder is foreign or of an unknown format
     * @throws IOException if it is in use, or the disk fails
     * @throws DamagedException if its contents fail a check; see {@link #repair} and {@link #setAside}
     */
    public static DataFolder open(Path folder, long memoryBytes, long reserveBytes) throws IOException {
        return open(folder, memoryBytes, reserveBytes, 1);
    }

    /** The same, as one of so many folders that a process has on one disk. */
    public static DataFolder open(Path folder, long memoryBytes, long reserveBytes, int sharers) throws IOException {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException("Storage needs at least " + (MIN_MEMORY_BYTES >> 20) + " MiB of memory");
        }
        Lock lock = Lock.take(folder);
        try {
            return new DataFolder(lock, memoryBytes, reserveBytes, sharers);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Whether a node has run on the folder. */
    public static boolean wasUsed(Path folder) {
        return hasContents(folder) || Files.exists(folder.resolve(LOCK));
    }

    /** If not, it opens as {@linkplain #wasEmpty empty}. */
    public static boolean hasContents(Path folder) {
        return Files.exists(folder.resolve(CURRENT));
    }

    /** Whether the damage is to that folder's contents. */
    public static boolean has(Path folder, DamagedException damage) throws IOException {
        return hasContents(folder)
                && Path.of(damage.place()).startsWith(folder.toRealPath().resolve(CURRENT));
    }

    /** Repairs what its parities can of a closed folder's own state. Returns whether that was of use. */
    public static boolean repair(Path folder) throws IOException {
        try (Lock lock = Lock.take(folder)) {
            return repairState(lock.folder.resolve(CURRENT), Long.MAX_VALUE);
        }
    }

    /**
     * Moves the contents of a closed folder out of the way in one atomic step, so that it next opens as empty.
     *
     * @return where they are now
     */
    public static Path setAside(Path folder) throws IOException {
        try (Lock lock = Lock.take(folder)) {
            return DamagedData.setAside(lock.folder.resolve(CURRENT)).path();
        }
    }

    /** All that was {@linkplain #setAside set aside}, and is still there. */
    public List<DamagedData> damagedData() throws IOException {
        return DamagedData.in(lock.folder);
    }

    /** See {@link DamagedData#belongsTo}. */
    public void label(long generation) throws IOException {
        DamagedData.label(lock.folder.resolve(CURRENT), generation);
    }

    /** From now on its tables get parities. Damage to one that has none becomes a hole. */
    public void guardTables() {
        parityKeepers.add(new ParityKeeper(rows::coverTables));
    }

    public Log log() {
        return log;
    }

    public Rows rows() {
        return rows;
    }

    /** Whether this opening found no contents, as in a new folder or after {@link #setAside}. */
    public boolean wasEmpty() {
        return wasEmpty;
    }

    /** Figures by name. Those that end in {@code _total} count up from the opening; the others are gauges. */
    public Map<String, Long> metrics() {
        Map<String, Long> metrics = new TreeMap<>(rows.metrics());
        metrics.put("log_written_bytes_total", log.bytesWritten());
        metrics.put("disk_free_bytes", disk.freeBytes());
        return metrics;
    }

    /** Waits for calls in progress; later ones fail. Rows that were not flushed are lost, as in a crash. */
    @Override
    public void close() {
        disk.stopWaiting();
        parityKeepers.forEach(ParityKeeper::close);
        try (lock;
                log) {
            rows.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The contents appear in one step, so any part that is missing later was lost. */
    private static void create(Path folder, long memoryBytes, Disk disk) throws IOException {
        Path creating = folder.resolve(CREATING);
        Disk.deleteTree(creating);
        Disk.createFolder(creating.resolve(LOG));
        RocksRows.create(creating, memoryBytes, disk);
        long salt = new SecureRandom().nextLong();
        LogEnd.create(creating.resolve(LOG_END), salt);
        new FormatFile(FormatFile.VERSION, salt).write(creating);
        Files.move(creating, folder.resolve(CURRENT), ATOMIC_MOVE);
    }

    private record Lock(Path folder, FileChannel file) implements AutoCloseable {
        /** Closing any channel on a file releases the whole process's lock on it, so a second one is never opened. */
        private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

        static Lock take(Path path) throws IOException {
            if (Files.exists(path) && !Files.isDirectory(path)) {
                throw new UnusableFolderException(path + " is not a folder", null);
            }
            Disk.createFolder(path);
            Path folder = path.toRealPath();
            List<String> names = Disk.list(folder).stream()
                    .map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals("lost+found"))
                    .toList();
            if (!names.isEmpty() && !names.contains(LOCK) && !Files.exists(folder.resolve(CURRENT, FormatFile.NAME))) {
                throw new UnusableFolderException(
                        folder + " is not empty and is not an lhstore data folder: it holds " + names.getFirst(), null);
            }
            if (!HELD.add(folder)) {
                throw inUse(folder);
            }
            Lock lock;
            try {
                lock = new Lock(folder, FileChannel.open(folder.resolve(LOCK), CREATE, WRITE));
            } catch (IOException e) {
                HELD.remove(folder);
                throw e;
            }
            try {
                if (lock.file.tryLock() == null) {
                    throw inUse(folder);
                }
                Disk.sync(folder);
                return lock;
            } catch (IOException e) {
                lock.close();
                throw e;
            }
        }

        private static IOException inUse(Path folder) {
            return new IOException(folder + " is in use by another lhstore node");
        }

        @Override
        public void close() throws IOException {
            if (file.isOpen()) {
                file.close();
                HELD.remove(folder);
            }
        }
    }
}
