package io.lhstore.storage.values;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.CachedPages;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.Owner;
import io.lhstore.storage.os.SparseFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Large values, in files that no compaction copies. Each of the {@link Shards} appends to a file of its own. The list of
 * files and their lengths is saved with the rows, and anything beyond it is ignored after a crash.
 */
public final class ValueLog implements AutoCloseable {
    private static final long DELETED_BYTES_PER_CALL = 16 << 20;
    private static final int MOST_BYTES_READ_AHEAD = 256 << 10;
    private static final int CALLS_BETWEEN_TRIES = 10;
    private static final String BLANKS = "blanks";

    /** Of a shorter record, punching frees less than half. */
    public static final int LONG_RECORD_BYTES = 8 << 10;

    /** What was appended before about so many bytes hardly counts for {@link #areMostlyLong}. */
    private static final int RECENT_BYTES = 64 << 20;

    /** What is saved with the rows. Format 1 has no ranges: each of its files may hold any key. */
    @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
    public record Saved(byte[] files, byte[] ranges) {}

    private final Path folder;
    private final Disk disk;
    private final Map<Integer, ValueFile> files = new ConcurrentHashMap<>();
    private final CachedPages cachedPages = new CachedPages();
    private final OpenFiles openFiles = new OpenFiles();
    private final FreedFiles freed = new FreedFiles();
    private final ValueSyncs syncs;

    /** Those in which a read or the start has met damage, and that have not been salvaged since. */
    private final Set<ValueFile> suspects = ConcurrentHashMap.newKeySet();

    private final Owner cleaner = new Owner("the erasing of values");
    private Consumer<ValueFile> salvager = _ -> {};

    /** Held while records are half erased. */
    private final Object erasing = new Object();

    private volatile Shards shards = Shards.of(_ -> 0);

    /** By the index of their shard. */
    private @Nullable Head[] heads = new Head[1];

    private int recentBytes;
    private int recentLongBytes;
    private int lastId;
    private long salvageCalls;
    private volatile long bytesWritten;
    private final LongAdder bytesErased = new LongAdder();

    /** Only a file that was retired below the floor may have been freed since the list was saved. */
    public ValueLog(Path folder, ByteBuffer savedFiles, ByteBuffer savedRanges, long floor, Disk disk)
            throws IOException {
        this.folder = folder;
        this.disk = disk;
        syncs = new ValueSyncs(folder, disk);
        try {
            lastId = savedFiles.hasRemaining() ? savedFiles.getInt() : 0;
            while (savedFiles.hasRemaining()) {
                Range range = savedRanges.hasRemaining()
                        ? new Range(savedRanges.getLong(), savedRanges.getLong())
                        : Range.ALL;
                open(savedFiles.getInt(), range, savedFiles.getInt(), savedFiles.getLong(), floor);
            }
            Blanks unfinished = Blanks.load(folder.resolve(BLANKS));
            if (unfinished != null) {
                writeOver(unfinished);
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

    private void open(int id, Range range, int length, long retiredAt, long floor) throws IOException {
        long size = Disk.exists(path(id)) ? Files.size(path(id)) : -1;
        boolean isWhole = size >= length;
        if (isWhole || retiredAt == 0 || retiredAt >= floor) {
            ValueFile file = new ValueFile(id, range, openFiles.new Handle(path(id)));
            file.length = length;
            file.retiredAt = retiredAt;
            file.sealed = retiredAt != 0;
            files.put(id, file);
            if (size != length) {
                // What a crash left beyond the length would never be erased.
                file.handle.read(channel -> channel.truncate(length));
            }
            measure(file);
            if (!isWhole) {
                file.sealed = true;
                suspect(file);
            }
        }
    }

    private void measure(ValueFile file) {
        file.punchedBytes = disk.freesPunchedPages() ? SparseFile.punchedBytes(path(file.id)) : 0;
    }

    private void suspect(ValueFile file) {
        suspects.add(file);
    }

    /** Has the file with that address salvaged soon. Returns false if it is gone. */
    public boolean suspect(long address) {
        ValueFile file = fileOf(address);
        if (file != null) {
            suspect(file);
        }
        return file != null;
    }

    /** Whether it has damage that no salvage has ended, such as a page that an erasure could not write. */
    public boolean isSuspect(ValueFile file) {
        return suspects.contains(file);
    }

    /** It must leave every record of the file sound, or {@link #spare} it. The file may have been freed. */
    public void salvageWith(Consumer<ValueFile> salvager) {
        this.salvager = salvager;
    }

    /** The file as the disk has it, for a check. */
    public Records recordsOnDisk(ValueFile file) {
        disk.dropCached(path(file.id));
        return new Records(this, file);
    }

    /** Whether half of the bytes that were appended of late are in long records. That holds until some are appended. */
    public synchronized boolean areMostlyLong() {
        return 2L * recentLongBytes >= recentBytes;
    }

    /** For the thread that cleans and erases. Now and then it also tries again what could not be read. */
    public void salvageSuspects() {
        boolean triesAgain = ++salvageCalls % CALLS_BETWEEN_TRIES == 0;
        List.copyOf(suspects).stream()
                .filter(file -> triesAgain || !file.hasLostPages())
                .forEach(this::salvage);
    }

    void salvage(ValueFile file) {
        suspects.remove(file);
        boolean isSettled = false;
        try (var _ = cleaner.enter()) {
            salvager.accept(file);
            isSettled = !file.hasLostPages();
        } finally {
            if (!isSettled) {
                suspects.add(file);
            }
        }
    }

    /** From now on {@link Records} pass over just these, if any. */
    public void spare(ValueFile file, @Nullable DamagedStretches stretches, boolean areNeeded) {
        file.spared = stretches == null ? null : new ValueFile.Spared(stretches, areNeeded);
    }

    /** Writes zeros over the lost pages of a sealed file. No read may lead there, not even after a crash. */
    public void clearLostPages(ValueFile file, DamagedStretches stretches) throws IOException {
        for (long page : stretches.lostPages) {
            file.clear(page);
        }
        syncs.syncWrittenOver(file);
    }

    /** From now on, values go to the files of these shards. */
    public synchronized void divide(Shards next) {
        if (!next.equals(shards)) {
            writeBuffers();
            files.values().forEach(ValueFile::endAppending);
            heads = new Head[next.ranges().size()];
            shards = next;
        }
    }

    /** The size at which a shard begins another file. */
    public long fileBytes() {
        return shards.bytes();
    }

    /** Returns the value's address. */
    public synchronized long append(ByteString key, ByteString value) {
        int bytes = ValueFile.HEADER_BYTES + key.size() + value.size();
        if (recentBytes > RECENT_BYTES) {
            recentBytes /= 2;
            recentLongBytes /= 2;
        }
        recentBytes += bytes;
        recentLongBytes += bytes >= LONG_RECORD_BYTES ? bytes : 0;
        Head head = headOf(shards.indexOf(Keys.position(key)));
        if (bytes > head.buffer.remaining()) {
            writeBuffer(head, head.cutFor(bytes));
        }
        long address = head.file.address(head.end());
        if (bytes <= head.buffer.remaining()) {
            ValueFile.encode(address, key, value, head.buffer);
        } else {
            ByteBuffer own = ByteBuffer.allocate(bytes);
            ValueFile.encode(address, key, value, own);
            int from = head.file.length;
            write(head.file, from, own.flip());
            head.file.length = from + bytes;
            syncs.written(head.file, from);
        }
        return address;
    }

    private Head headOf(int shard) {
        Head head = heads[shard];
        if (head == null || head.file.sealed || head.end() >= shards.bytes()) {
            writeBuffer(head);
            if (head != null) {
                head.file.endAppending();
            }
            head = new Head(fileWithRoom(shards.ranges().get(shard)), heads.length);
            heads[shard] = head;
        }
        return head;
    }

    /** A shard goes on with its file after a restart, or each one would add a small file to every shard. */
    private ValueFile fileWithRoom(Range range) {
        for (ValueFile file : files.values()) {
            if (file.range.equals(range)
                    && !file.sealed
                    && file.length < shards.bytes()
                    && whenThereIsRoom(0, file::beginAppending)) {
                return file;
            }
        }
        int id = ++lastId;
        ValueFile file = new ValueFile(id, range, openFiles.new Handle(path(id)));
        var _ = whenThereIsRoom(0, file::beginAppending);
        syncs.created();
        files.put(id, file);
        return file;
    }

    /** Null if the file has been freed, or the value is erased or damaged. */
    public @Nullable ByteString read(long address, ByteString key, int valueBytes) {
        int length = ValueFile.HEADER_BYTES + key.size() + valueBytes;
        ByteString value = valueIn(readBytes(address, length), address, key);
        if (value != null || isErased(address, length)) {
            return value;
        }
        var _ = suspect(address);
        return null;
    }

    private boolean isErased(long address, int length) {
        synchronized (erasing) {
            ByteBuffer record = readBytes(address, length);
            ValueFile.Entry entry = record == null ? null : ValueFile.decode(address, record);
            return entry != null && entry.isErased();
        }
    }

    /** Durably. No version that can still be read may point to the records, not even after a crash. */
    public void erase(Blanks blanks) throws IOException {
        try (var _ = cleaner.enter()) {
            blanks.save(folder.resolve(BLANKS), disk);
            disk.syncNames(folder);
            writeOver(blanks);
            Files.delete(folder.resolve(BLANKS));
        }
    }

    private void writeOver(Blanks blanks) throws IOException {
        ValueFile file = files.get(blanks.fileId);
        if (file != null) {
            synchronized (erasing) {
                bytesErased.add(blanks.writeInto(file, disk, () -> suspect(file)));
            }
            syncs.syncWrittenOver(file);
            measure(file);
        }
    }

    public void willRead(long address, ByteString key, int valueBytes) {
        ValueFile file = fileOf(address);
        if (file != null && valueBytes <= MOST_BYTES_READ_AHEAD) {
            file.willRead((int) address, ValueFile.HEADER_BYTES + key.size() + valueBytes);
        }
    }

    /** Null unless the kernel has the value in memory. The buffer is no option: its lock is held during writes. */
    public @Nullable ByteString readAtOnce(long address, ByteString key, int valueBytes) {
        ValueFile file = fileOf(address);
        int offset = (int) address;
        if (file == null || offset >= file.length) {
            return null;
        }
        int length = ValueFile.HEADER_BYTES + key.size() + valueBytes;
        return valueIn(cachedPages.read(file.handle.descriptor(), offset, length), address, key);
    }

    static @Nullable ByteString valueIn(@Nullable ByteBuffer record, long address, ByteString key) {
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
                Head head = heads[shards.indexOf(file.range.first())];
                if (head != null && head.file.equals(file) && offset >= file.length) {
                    return bytes.put(head.buffer.slice(offset - file.length, length))
                            .flip();
                }
            }
        }
        try {
            return file.read(offset, bytes, _ -> {});
        } catch (IOException e) {
            if (fileOf(address) == null) {
                return null;
            }
            throw failure(e);
        }
    }

    /** The list of files. A later {@link #sync} makes all that it names durable. */
    public synchronized Saved save() {
        writeBuffers();
        List<ValueFile> all = files();
        ByteBuffer list = ByteBuffer.allocate(Integer.BYTES + all.size() * (2 * Integer.BYTES + Long.BYTES));
        ByteBuffer ranges = ByteBuffer.allocate(all.size() * 2 * Long.BYTES);
        list.putInt(lastId);
        for (ValueFile file : all) {
            list.putInt(file.id).putInt(file.length).putLong(file.retiredAt);
            ranges.putLong(file.range.first()).putLong(file.range.last());
        }
        return new Saved(list.array(), ranges.array());
    }

    public void sync() {
        try {
            syncs.syncAll();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Those that are not retired. */
    public List<ValueFile> filesInUse() {
        return files.values().stream().filter(file -> file.retiredAt == 0).toList();
    }

    /** Those that are not freed. */
    public List<ValueFile> files() {
        return new ArrayList<>(files.values());
    }

    public boolean has(ValueFile file) {
        return files.containsKey(file.id);
    }

    /** Whether a new version may point to the address. Not if the cleaner or erasure may have taken it for dead. */
    public synchronized boolean mayPointTo(long address) {
        ValueFile file = fileOf(address);
        return file != null && !file.sealed && file.erasures.get() == 0;
    }

    /** Makes sure that the file takes no more values. */
    public synchronized void seal(ValueFile file) {
        writeBuffer(heads[shards.indexOf(file.range.first())]);
        file.sealed = true;
    }

    /** Frees the files that were retired below the stamp, and deletes some: more, the less space is spare. */
    public void free(long stamp, long spareBytes) throws IOException {
        for (ValueFile file : files()) {
            if (file.retiredAt != 0 && file.retiredAt < stamp) {
                files.remove(file.id);
                file.handle.closeForGood();
                freed.add(path(file.id), file.takenBytes());
            }
        }
        freed.trim(Math.max(freed.bytes() - spareBytes / 8, DELETED_BYTES_PER_CALL + freed.bytes() / 32));
    }

    /** On the disk, with the files that are retired or being deleted. */
    public long bytes() {
        return ValueFile.takenBytesOf(files.values()) + freed.bytes();
    }

    public long bytesInUse() {
        return ValueFile.takenBytesOf(filesInUse());
    }

    /** By how much the files are longer than the space that they take. */
    public long bytesPunched() {
        return files.values().stream().mapToLong(file -> file.punchedBytes).sum();
    }

    public long bytesWritten() {
        return bytesWritten;
    }

    public long untriedReads() {
        return cachedPages.untried();
    }

    public long bytesErased() {
        return bytesErased.sum();
    }

    private void writeBuffers() {
        for (Head head : heads) {
            writeBuffer(head);
        }
    }

    private void writeBuffer(@Nullable Head head) {
        if (head != null) {
            writeBuffer(head, head.buffer.position());
        }
    }

    private void writeBuffer(Head head, int cut) {
        if (cut > 0) {
            int from = head.file.length;
            write(head.file, head.offset(), head.unwritten(cut));
            head.wrote(cut);
            syncs.written(head.file, from);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer at a time.
    private void write(ValueFile file, int offset, ByteBuffer bytes) {
        bytesWritten += whenThereIsRoom(bytes.limit(), () -> file.append(offset, bytes.rewind()));
    }

    private <T> T whenThereIsRoom(long bytes, Disk.Write<T> write) {
        try {
            return disk.whenThereIsRoom(bytes, write);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Nullable
    ValueFile fileOf(long address) {
        return files.get(ValueFile.idOf(address));
    }

    public Path path(int id) {
        return path(folder, id);
    }

    static Path path(Path folder, int id) {
        return folder.resolve(id + ".values");
    }

    public UncheckedIOException failure(IOException e) {
        return new UncheckedIOException("Cannot use the values in " + folder + ": " + e.getMessage(), e);
    }

    @Override
    public void close() {
        syncs.close();
        try {
            for (ValueFile file : files()) {
                files.remove(file.id);
                file.handle.closeForGood();
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }
}
