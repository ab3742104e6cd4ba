package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.storage.os.CachedPages;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Large values, in the order of their writing, so that no compaction copies them. The list of files and their lengths
 * is saved with the rows, and anything beyond it is ignored after a crash.
 */
public final class ValueLog implements AutoCloseable {
    private static final long MIN_FILE_BYTES = 1 << 20;
    private static final long MAX_FILE_BYTES = 256 << 20;
    private static final int BUFFER_BYTES = 256 << 10;

    /** Syncing in steps keeps the disk's queue short for the shared log, whose syncs the commits wait for. */
    private static final int SYNC_BYTES = 1 << 20;

    /** At a time. A file system that discards what it frees holds up the log's syncs for as long as that takes. */
    private static final int DELETED_BYTES = 8 << 20;

    private final Path folder;
    private final Disk disk;
    private final Map<Integer, ValueFile> files = new ConcurrentHashMap<>();
    private final CachedPages cachedPages = new CachedPages();
    private final SpareFiles spares = new SpareFiles();
    private final Set<ValueFile> unsynced = ConcurrentHashMap.newKeySet();
    private final ExecutorService syncer =
            Executors.newSingleThreadExecutor(ThreadPriority.ORDINARY.threads("rows-sync"));

    /** The records that follow the head's length. */
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private @Nullable ValueFile head;
    private long headLimit;
    private int lastId;
    private volatile long bytesWritten;

    private final Object syncing = new Object();
    private int lastNamedId;
    private @Nullable IOException syncFailure;

    /** Only a file that was retired below the floor may have been freed since the list was saved. */
    public ValueLog(Path folder, ByteBuffer saved, long floor, Disk disk) throws IOException {
        this.folder = folder;
        this.disk = disk;

        try {
            lastId = saved.hasRemaining() ? saved.getInt() : 0;
            while (saved.hasRemaining()) {
                open(saved.getInt(), saved.getInt(), saved.getLong(), floor);
            }
            Set<Path> listed = files.keySet().stream().map(this::path).collect(Collectors.toSet());
            for (Path file : Disk.list(folder)) {
                if (!listed.contains(file)) {
                    Files.delete(file);
                }
            }
            Disk.sync(folder);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private void open(int id, int length, long retiredAt, long floor) throws IOException {
        if (Disk.exists(path(id)) && Files.size(path(id)) >= length) {
            ValueFile file = new ValueFile(id, path(id), FileChannel.open(path(id), READ));
            file.length = length;
            file.retiredAt = retiredAt;
            files.put(id, file);
        } else if (retiredAt == 0 || retiredAt >= floor) {
            throw new DamagedException(path(id) + " is missing or cut short", null);
        }
    }

    /** Returns the value's address. */
    public synchronized long append(ByteString key, ByteString value) {
        int bytes = ValueFile.HEADER_BYTES + key.size() + value.size();
        ValueFile file = head;
        if (file == null || file.length + buffer.position() >= headLimit) {
            writeBuffer();
            file = startFile();
        } else if (bytes > buffer.remaining()) {
            writeBuffer();
        }
        long address = file.address(file.length + buffer.position());
        if (bytes <= buffer.remaining()) {
            ValueFile.encode(address, key, value, buffer);
        } else {
            ByteBuffer own = ByteBuffer.allocate(bytes);
            ValueFile.encode(address, key, value, own);
            write(file, own.flip());
        }

        return address;
    }

    /** Null if the file has been freed. */
    public @Nullable ByteString read(long address, ByteString key, int valueBytes) {
        ByteString value = valueIn(readBytes(address, ValueFile.HEADER_BYTES + key.size() + valueBytes), address, key);
        if (value != null) {
            return value;
        }
        ValueFile file = fileOf(address);
        if (file != null) {
            throw damaged(file, (int) address);
        }
        return null;
    }

    /** Null unless the kernel has the value in memory. The buffer is no option: its lock is held during writes. */
    public @Nullable ByteString readAtOnce(long address, ByteString key, int valueBytes) {
        ValueFile file = fileOf(address);
        int offset = (int) address;
        if (file == null || offset >= file.length) {
            return null;
        }
        int length = ValueFile.HEADER_BYTES + key.size() + valueBytes;
        return valueIn(cachedPages.read(file.descriptor, offset, length), address, key);
    }

    private static @Nullable ByteString valueIn(@Nullable ByteBuffer record, long address, ByteString key) {
        ValueFile.Entry entry = record == null ? null : ValueFile.decode(address, record);
        return entry != null && entry.key().equals(key) ? entry.value() : null;
    }

    private @Nullable ByteBuffer readBytes(long address, int length) {
        ValueFile file = fileOf(address);
        int offset = (int) address;
        if (file == null) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        if (offset >= file.length) {
            synchronized (this) {
                int at = offset - file.length;
                if (at >= 0) {
                    return bytes.put(buffer.slice(at, length)).flip();
                }
            }
        }
        try {
            return file.read(offset, bytes);
        } catch (IOException e) {
            if (fileOf(address) == null) {
                return null;
            }
            throw failure(e);
        }
    }

    /** The list of files. A later {@link #sync} makes all that it names durable. */
    public synchronized byte[] save() {
        writeBuffer();
        List<ValueFile> all = files();
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + all.size() * (2 * Integer.BYTES + Long.BYTES));
        out.putInt(lastId);
        all.forEach(file -> out.putInt(file.id).putInt(file.length).putLong(file.retiredAt));
        return out.array();
    }

    /** After one failure this never succeeds again: the kernel may have dropped the data. */
    public void sync() {
        synchronized (syncing) {
            trySync();
            if (syncFailure != null) {
                throw failure(syncFailure);
            }
        }
    }

    private void trySync() {
        synchronized (syncing) {
            try {
                for (ValueFile file : List.copyOf(unsynced)) {
                    unsynced.remove(file);
                    disk.syncData(file.channel);
                    if (file.id > lastNamedId) {
                        disk.syncNames(folder);
                        lastNamedId = file.id;
                    }
                }
            } catch (IOException e) {
                syncFailure = e;
            }
        }
    }

    public List<ValueFile> files() {
        return new ArrayList<>(files.values());
    }

    /** Makes sure that the file takes no more values. */
    public synchronized void seal(ValueFile file) {
        if (file == head) {
            writeBuffer();
            head = null;
        }
    }

    /** Frees the files that were retired below the stamp. Some stay for use again, if the disk has room. */
    public void free(long stamp, long diskFreeBytes) throws IOException {
        for (ValueFile file : files()) {
            if (file.retiredAt != 0 && file.retiredAt < stamp) {
                files.remove(file.id);
                file.close();
                spares.add(path(file.id));
            }
        }
        long excess = spares.bytes() - Math.min(bytes(), diskFreeBytes) / 4;
        spares.trim(diskFreeBytes < excess ? excess : Math.min(excess, DELETED_BYTES + excess / 128));
    }

    public long bytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    public long bytesWritten() {
        return bytesWritten;
    }

    /** Files grow with the data, so that a small node frees space in small steps and a large one has few files. */
    long fileBytes() {
        return Math.clamp(Long.highestOneBit(bytes() / 32), MIN_FILE_BYTES, MAX_FILE_BYTES);
    }

    private ValueFile startFile() {
        int id = ++lastId;
        Path spare = spares.take();
        ValueFile file = new ValueFile(id, path(id), whenThereIsRoom(0, () -> {
            if (spare != null && Files.exists(spare)) {
                Files.move(spare, path(id));
            }
            return FileChannel.open(path(id), CREATE, READ, WRITE);
        }));
        headLimit = fileBytes();
        files.put(id, file);
        head = file;
        return file;
    }

    private void writeBuffer() {
        ValueFile file = head;
        if (file != null && buffer.position() > 0) {
            write(file, buffer.slice(0, buffer.position()));
            buffer.clear();
        }
    }

    private void write(ValueFile file, ByteBuffer bytes) {
        int offset = file.length;
        file.length = offset + whenThereIsRoom(bytes.limit(), () -> Disk.write(file.channel, offset, bytes.rewind()));
        unsynced.add(file);
        long before = bytesWritten;
        bytesWritten = before + bytes.limit();
        if (before / SYNC_BYTES != bytesWritten / SYNC_BYTES) {
            syncer.execute(this::trySync);
        }
    }

    private <T> T whenThereIsRoom(long bytes, Disk.Write<T> write) {
        try {
            return disk.whenThereIsRoom(bytes, write);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private @Nullable ValueFile fileOf(long address) {
        return files.get(ValueFile.idOf(address));
    }

    private Path path(int id) {
        return folder.resolve(id + ".values");
    }

    public DamagedException damaged(ValueFile file, int offset) {
        return new DamagedException(path(file.id) + " is damaged at byte " + offset, null);
    }

    public UncheckedIOException failure(IOException e) {
        return new UncheckedIOException("Cannot use the values in " + folder + ": " + e.getMessage(), e);
    }

    @Override
    public void close() {
        syncer.close();
        try {
            for (ValueFile file : files()) {
                files.remove(file.id);
                file.close();
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }
}
