package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.values.ValueFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Tells which records of some value files a read can reach. It walks down a key's versions once for all of that key's
 * records, and in as many calls as it takes. The records must be older than this object.
 */
public final class LiveValues {
    public enum Verdict {
        LIVE,
        DEAD,
        /** The lookups are used up. Ask about the same record next. */
        UNFINISHED
    }

    /** It bounds the addresses in memory, to one for each KiB. */
    private static final long MOST_FILE_BYTES = 256 << 20;

    private static final int MOST_KEY_BYTES = 4 << 20;
    private static final int KEY_OVERHEAD_BYTES = 96;

    private final VersionReader reader;
    private final RowWriter writer;
    private final IntSet files = new IntOpenHashSet();
    private final LongSet reached = new LongOpenHashSet();

    /** Keys whose walks have ended, so that their other records are dead. */
    private final Set<ByteString> walked = new HashSet<>();

    private long walkedBytes;

    /** The last version of a walk that has not ended. */
    private @Nullable Stored place;

    private long lastClearStamp;
    private long lookups;

    /** It covers the first files, and the later ones for as far as its memory allows. */
    public LiveValues(VersionReader reader, RowWriter writer, List<ValueFile> first, List<ValueFile> later) {
        this.reader = reader;
        this.writer = writer;
        first.forEach(file -> files.add(file.id));
        long bytes = ValueFile.bytesOf(first);
        for (ValueFile file : later) {
            bytes += file.length;
            if (bytes <= MOST_FILE_BYTES) {
                files.add(file.id);
            }
        }
    }

    public boolean covers(ValueFile file) {
        return files.contains(file.id);
    }

    /** How many it has made so far. */
    public long lookups() {
        return lookups;
    }

    /** The verdicts on the file's records hold from now on, until its {@link ValueFile#erasures} are counted down. */
    public void beginErasing(ValueFile file) {
        writer.beginErasing(file);
        long stamp = writer.lastClearStamp();
        if (stamp != lastClearStamp) {
            // Only a mend makes a dead record live again.
            lastClearStamp = stamp;
            place = null;
            forgetWalks();
        }
    }

    /** Makes about so many lookups at most. */
    public Verdict judge(ValueFile.Entry record, long floor, long mostLookups) throws RocksDBException {
        if (place != null && !place.key.equals(record.key())) {
            place = null;
        }
        boolean isKnown = place == null && (reached.contains(record.address()) || walked.contains(record.key()));
        if (!isKnown && !walk(record.key(), floor, lookups + mostLookups)) {
            return Verdict.UNFINISHED;
        }
        return reached.contains(record.address()) ? Verdict.LIVE : Verdict.DEAD;
    }

    /** Returns whether it has come to the end. */
    private boolean walk(ByteString borrowedKey, long floor, long untilLookups) throws RocksDBException {
        ByteString key = ByteString.copyFrom(borrowedKey.asReadOnlyByteBuffer());
        do {
            lookups++;
            place = place == null ? reader.peek(key) : place.stamp() > floor ? reader.at(key, place.stamp() - 1) : null;
            if (place != null && place.isLarge() && files.contains(ValueFile.idOf(place.address()))) {
                reached.add(place.address());
            }
        } while (place != null && lookups < untilLookups);
        if (place == null) {
            if (walkedBytes > MOST_KEY_BYTES) {
                forgetWalks();
            }
            walked.add(key);
            walkedBytes += key.size() + KEY_OVERHEAD_BYTES;
        }
        return place == null;
    }

    private void forgetWalks() {
        walked.clear();
        walkedBytes = 0;
    }
}
