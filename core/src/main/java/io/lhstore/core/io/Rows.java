package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ScrubProgress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed versions and rollback markers of all of a node's replicas, by encoded key. Locks never come here.
 * Writes are not durable until a flush, and a crash keeps some prefix of them. Thread-safe, with one writer. Any call
 * may throw {@link DamagedException}, and a read {@link HoleException}.
 */
public interface Rows {
    /** From {@link #outcome}: neither a version nor a marker. */
    long NO_OUTCOME = 0;

    /** From {@link #outcome}. */
    long ROLLED_BACK = -1;

    /** What {@link #read} gives. */
    record Answer(@Nullable Version version) {}

    /**
     * Asks for a page of {@link #changes}. The other parts are as for {@link #scan}.
     *
     * @param since 0 asks for every live key
     * @param until if not 0, a key whose version committed at this or later is left out
     * @param keysOnly values come empty, and large ones are not read
     * @param end if not empty, only the keys below it
     * @param backwards the highest key comes first, and the page's resume is the next one's {@code end}. Only for a
     *     prefix with a whole row, and without {@code since}.
     * @param skipsInternal no internal key is wanted, so those of each position are passed in one step. That step is free
     *     if another key came before it, and so a backlog of notifications costs no pages.
     */
    record Query(
            long since,
            long until,
            long before,
            ByteString from,
            ByteString prefix,
            long lastPosition,
            int limit,
            int bytes,
            boolean keysOnly,
            Predicate<ByteString> wanted,
            ByteString end,
            boolean backwards,
            boolean skipsInternal) {
        public Query(
                long since,
                long until,
                long before,
                ByteString from,
                ByteString prefix,
                long lastPosition,
                int limit,
                int bytes,
                boolean keysOnly,
                Predicate<ByteString> wanted,
                ByteString end,
                boolean backwards) {
            this(
                    since,
                    until,
                    before,
                    from,
                    prefix,
                    lastPosition,
                    limit,
                    bytes,
                    keysOnly,
                    wanted,
                    end,
                    backwards,
                    false);
        }

        public Query(
                long since,
                long until,
                long before,
                ByteString from,
                ByteString prefix,
                long lastPosition,
                int limit,
                int bytes,
                boolean keysOnly,
                Predicate<ByteString> wanted) {
            this(
                    since,
                    until,
                    before,
                    from,
                    prefix,
                    lastPosition,
                    limit,
                    bytes,
                    keysOnly,
                    wanted,
                    ByteString.EMPTY,
                    false);
        }

        /** The lowest key that the page has passed. */
        public ByteString lowest(Page page) {
            if (backwards && page.resume() != null) {
                return page.resume();
            }
            return Keys.ORDER.compare(from, prefix) < 0 ? prefix : from;
        }

        /** The page has passed only keys below this. Null if it went as far as the prefix and the position allow. */
        public @Nullable ByteString beyond(Page page) {
            if (!backwards && page.resume() != null) {
                return page.resume();
            }
            return end.isEmpty() ? null : end;
        }

        public Query without(Predicate<ByteString> keys) {
            Predicate<ByteString> rest = wanted.and(keys.negate());
            return new Query(
                    since,
                    until,
                    before,
                    from,
                    prefix,
                    lastPosition,
                    limit,
                    bytes,
                    keysOnly,
                    rest,
                    end,
                    backwards,
                    skipsInternal);
        }

        public Query endingAt(ByteString key) {
            return new Query(
                    since,
                    until,
                    before,
                    from,
                    prefix,
                    lastPosition,
                    limit,
                    bytes,
                    keysOnly,
                    wanted,
                    key,
                    backwards,
                    skipsInternal);
        }

        public Query changedSince(long timestamp) {
            return new Query(
                    timestamp,
                    until,
                    before,
                    from,
                    prefix,
                    lastPosition,
                    limit,
                    bytes,
                    keysOnly,
                    wanted,
                    end,
                    backwards,
                    skipsInternal);
        }

        /** If the rows are to be passed from this key on, the key at which that ends. */
        public @Nullable ByteString skipFrom(ByteString key) {
            return skipsInternal && !backwards && KeyKind.of(key).isInternal()
                    ? KeyKind.afterInternal(Keys.position(key))
                    : null;
        }

        /** Whether a key belongs in the page, given its newest version below {@link #before}. */
        public boolean takes(long commit, boolean isDeletion) {
            return (since == 0 ? !isDeletion : commit >= since) && (until == 0 || commit < until);
        }
    }

    /** Versions in key order, and the key to go on from, or null if there is no more. */
    record Page(List<Version> versions, @Nullable ByteString resume) {
        public long bytes() {
            return versions.stream().mapToLong(Version::bytes).sum();
        }
    }

    /**
     * The contents of a range as they were when it was opened, each key's versions oldest first. It may leave out what
     * {@link #collect} had been allowed to remove by then. One thread uses it at a time.
     */
    interface Export extends AutoCloseable {
        /**
         * About this many bytes of versions and markers, as changes that rebuild them. Empty only at the end. The holes
         * come last, so nothing is known to be whole before that.
         */
        List<RowChange> next(int bytes);

        /** As {@link #next}, but null if it has passed about so many bytes and found nothing to give. That is not the end. */
        default @Nullable List<RowChange> tryNext(int bytes) {
            return next(bytes);
        }

        /** From now on it may leave out this key and the later ones. */
        void endAt(ByteString key);

        @Override
        void close();
    }

    /**
     * Visible to reads on return. The log is durable through {@code sequence}, which never falls within one run. A key's
     * versions come in commit order, except that the last few may come again at any time, which changes nothing.
     */
    void write(long sequence, List<RowChange> changes);

    /** Between two writes: the range is empty, and is about to get an export's changes. That only spares lookups. */
    default void expectCopy(Range range) {}

    /** Returns once all earlier writes are durable. */
    void flush();

    /** After a {@link #flush}: whether the disk had no room for the last checkpoint written, so that the one before it stays. */
    boolean skippedCheckpoint();

    /** At start: the last checkpoint that survived, or empty. */
    ByteString checkpoint();

    /** The same, for a heap that has room only for what is made of it. The bytes last until the reader returns. */
    default void readCheckpoint(Consumer<ByteBuffer> reader) {
        reader.accept(checkpoint().asReadOnlyByteBuffer());
    }

    /** At start: the highest sequence of any write that survived, or 0. */
    long sequence();

    /** The newest version with a commit timestamp below {@code before}, deletions included. */
    @Nullable
    Version read(ByteString key, long before);

    /** The size of the key's newest value, if that committed before the timestamp, or else 0. At a hole, it may be either. */
    default int newestBytes(ByteString key, long before) {
        try {
            Version newest = read(key, Long.MAX_VALUE);
            return newest == null || newest.commit() >= before ? 0 : (int) (newest.bytes() - key.size());
        } catch (HoleException _) {
            return 0;
        }
    }

    /** This thread is about to {@link #read} the keys. Together they wait for the disk about as long as one would. */
    default void prepareReads(List<ByteString> keys) {}

    /**
     * A {@link #read} for the node's own thread: it takes a few microseconds, waits for neither the disk nor a write,
     * and gives no value of more than a few pages. Null if that is not possible, which it may be for any key.
     */
    @Nullable
    Answer readAtOnce(ByteString key, long before);

    /** The commit timestamp of the version or commit marker with this start, or {@link #ROLLED_BACK}, or {@link #NO_OUTCOME}. */
    long outcome(ByteString key, long start);

    /**
     * Whether a transaction that started then must not lock the key: the key has a version committed after the start,
     * or that transaction's marker.
     */
    boolean conflicts(ByteString key, long start);

    /**
     * What {@link #read} gives, less deletions, for the keys from {@code from} on that start with {@code prefix} and
     * whose position is at most {@code lastPosition}. A page ends after {@code limit} versions, about {@code bytes},
     * or a bounded amount of work, so it may be empty and still have more after it.
     */
    default Page scan(ByteString from, ByteString prefix, long lastPosition, long before, int limit, int bytes) {
        return scan(from, prefix, lastPosition, before, limit, bytes, _ -> true);
    }

    /** The same for the keys that are wanted. The values of the others are not read. */
    default Page scan(
            ByteString from,
            ByteString prefix,
            long lastPosition,
            long before,
            int limit,
            int bytes,
            Predicate<ByteString> wanted) {
        return changes(new Query(0, 0, before, from, prefix, lastPosition, limit, bytes, false, wanted));
    }

    /** A scan of the keys whose version committed at {@code since} or later, deletions included. */
    Page changes(Query query);

    /**
     * The first names of an ordered table's rows, from one on and below another, in byte order. Each row with a version
     * that a snapshot may show has its name here, unless that version is in a hole. Other rows may too.
     *
     * @return fewer than the limit only at the end. Null while they are being found again, after damage
     */
    @Nullable
    List<ByteString> names(long table, ByteString from, @Nullable ByteString to, int limit);

    /** Whether {@link #names} gives null for now. It never waits. */
    default boolean hasLostNames() {
        return false;
    }

    Export export(Span span);

    default Export export(Range range) {
        return export(Span.of(range));
    }

    /**
     * Steps, each a bounded amount of work, after which an export of the range meets the damage that only the disk has.
     * Caches may hold a sound copy until the next reboot.
     */
    List<Runnable> bypassCaches(Range range);

    KeptRows kept();

    /** As far as they have been found. It never waits, so the node's thread may ask. */
    Holes holes();

    /** Whether a hole in the span may end by itself, since the disk has only failed to read. It never waits either. */
    default boolean mayRegain(Span span) {
        return false;
    }

    /** Like {@link #export}, but it has only a commit marker for each version, and reads no large value. */
    Export commits(Range range);

    /** Like {@link #export}, but values may come empty, so that no large one need be read. */
    default Export history(Range range) {
        return export(range);
    }

    /** {@link #collect} may remove the commit markers that started below this. Until the first call, it removes none. */
    void keepCommitsFrom(long start);

    /** {@link #collect} leaves a key's last version if it is a deletion from this commit on. */
    void keepDeletionsFrom(long commit);

    /**
     * Nothing below the safe point will be read or asked for again: rollback markers that started below it may go, and so may
     * a version once a later one is below it, and a deletion below it. Does a bounded amount of that work. Called
     * several times a second, one call at a time.
     */
    void collect(long safePoint);

    /**
     * Sees to it that what {@link #collect} may remove, and each checkpoint but the last, is in no file after so long.
     * Does a bounded amount of that work. Called after each {@link #collect}, with the Unix time.
     */
    default void erase(long nowMillis, long withinMillis) {}

    /**
     * Tells {@link #erase} of a timestamp that the oracle has issued. Returns whether a commit seems far ahead of that and of
     * the clock, so that the rows want a later one.
     */
    default boolean observeOracle(long issued) {
        return false;
    }

    /** Tells {@link #erase} the last Unix time up to which the rows have all deletions, or 0 if that was before the start. */
    default void caughtUpAt(long millis) {}

    /** Whether {@link #erase} has missed its deadline. It never waits, so the node's thread may ask. */
    default boolean isErasureLate(long nowMillis, long withinMillis) {
        return false;
    }

    /** How far {@link #erase}, which also reads and checks every file, has come. It never waits. */
    default ScrubProgress scrub(long nowMillis, long withinMillis) {
        return ScrubProgress.getDefaultInstance();
    }

    /** While transactions run, {@link #erase} does less in a call, for as long as it keeps to its schedule. */
    default void yieldToTransactions(boolean areRunning) {}

    /** So much room beyond the reserve is kept for a job, and {@link #collect} moves no values into it. */
    default void leaveRoom(long bytes) {}

    /** Whether deletions take room that {@link #collect} is yet to win back. It never waits, so the node's thread may ask. */
    default boolean isFreeingSpace() {
        return false;
    }

    /** Estimates the bytes of keys and values in each range, counting newest versions only. Called every second. */
    long[] sizes(List<Range> ranges);

    /** Why writes are not reaching the disk, or null while they are. It never waits, so the node's thread may ask. */
    default @Nullable String holdup() {
        return null;
    }
}
