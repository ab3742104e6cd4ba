package io.lhstore.storage.salvage;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Span;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The one record of the rows' holes. Any thread may add one, and the writer removes them and saves them with its writes. */
public final class HoleLedger {
    /** The holes at one moment. A read takes it first, and checks its result against {@link #since}. */
    public static final class Moment {
        private final Holes holes;

        /** The hole that the next moment has added, if any. */
        private @Nullable Hole added;

        private volatile @Nullable Moment next;

        private Moment(Holes holes) {
            this.holes = holes;
        }
    }

    /** Held from when a table loses keys until they are in a hole. */
    private final ReentrantLock losing = new ReentrantLock();

    /** Those that only a mend ends. */
    private Holes lasting;

    /** The others, by their value file, which still has what they lack. They are not saved: a read meets them again. */
    private final Map<Integer, Holes> unreadable = new ConcurrentHashMap<>();

    private volatile Moment now;
    private volatile boolean isSaved = true;
    private volatile long newestInTables;

    /** @param progress as {@code State.PROGRESS} has it: the numbers after the first bound all timestamps in the tables */
    public HoleLedger(ByteBuffer saved, ByteBuffer since, ByteBuffer progress) {
        for (int at = Long.BYTES; at < progress.limit(); at += Long.BYTES) {
            newestInTables = Math.max(newestInTables, progress.getLong(at));
        }
        lasting = new Holes(decode(saved).stream()
                .map(hole -> since.hasRemaining() ? new Hole(hole.span(), since.getLong(), hole.through()) : hole)
                .toList());
        now = new Moment(lasting);
    }

    public Holes holes() {
        return now.holes;
    }

    public Moment now() {
        return now;
    }

    /** All that there were at any time from then until now. */
    public Holes since(Moment then) {
        return new Watch(then).holes();
    }

    /** The same as {@link #since} for a reader that asks often. It passes each moment once, and keeps none alive. */
    public final class Watch {
        private Moment passed;
        private Holes holes;

        public Watch(Moment then) {
            passed = then;
            holes = then.holes;
        }

        @SuppressWarnings("LockNotBeforeTry") // It only waits for the holder.
        public Holes holes() {
            if (losing.isLocked()) {
                losing.lock();
                losing.unlock();
            }
            for (Moment next; (next = passed.next) != null; passed = next) {
                holes = passed.added == null ? holes : holes.with(passed.added);
            }
            return holes;
        }
    }

    /** Whether the key has been in no hole since then. It never waits, and says no if it would have to. */
    public boolean isSoundSince(Moment then, ByteString key) {
        return !losing.isLocked() && then.next == null && then.holes.at(key) == null;
    }

    public synchronized void add(Hole hole) {
        lasting = lasting.with(hole);
        isSaved = false;
        show(hole);
    }

    public synchronized void addUnreadable(int file, Hole hole) {
        unreadable.put(file, unreadable.getOrDefault(file, Holes.NONE).with(hole));
        show(hole);
    }

    /** The file's other holes end. */
    public synchronized void setUnreadable(int file, List<Hole> holes) {
        Holes next = with(Holes.NONE, holes);
        if (next.equals(unreadable.getOrDefault(file, Holes.NONE))) {
            return;
        }
        unreadable.compute(file, (_, _) -> next.isEmpty() ? null : next);
        next.list().forEach(this::show);
        advance(with(
                lasting,
                unreadable.values().stream()
                        .flatMap(some -> some.list().stream())
                        .toList()));
    }

    /** It never waits. */
    public boolean hasUnreadableIn(Span span) {
        return unreadable.values().stream()
                .anyMatch(holes -> !holes.within(span).isEmpty());
    }

    public boolean hasUnreadableIn(int file) {
        return unreadable.containsKey(file);
    }

    /** Whether that version is in a hole which a salvage may end, and in no other. */
    public synchronized boolean isOnlyUnreadable(ByteString key, long commit) {
        return now.holes.cover(key, commit) && !lasting.cover(key, commit);
    }

    private static Holes with(Holes holes, List<Hole> added) {
        for (Hole hole : added) {
            holes = holes.with(hole);
        }
        return holes;
    }

    private void show(Hole hole) {
        now.added = hole;
        advance(now.holes.with(hole));
    }

    /** For keys that a table has lost. */
    public void add(Span span) {
        add(new Hole(span, newestInTables));
    }

    /** In one step. A read that began before it still goes by the holes that it replaces. */
    public synchronized void replace(Span span, List<Hole> left) {
        if (!now.holes.within(span).isEmpty()) {
            lasting = with(lasting.without(span), left);
            isSaved = false;
            unreadable.replaceAll((_, holes) -> holes.without(span));
            unreadable.values().removeIf(Holes::isEmpty);
            advance(with(now.holes.without(span), left));
        }
    }

    /** Unless it has changed. */
    public synchronized void forget(Hole hole) {
        if (hole.equals(now.holes.at(hole.span().from()))) {
            replace(hole.span(), List.of());
        }
    }

    /** Runs a step that takes keys out of a table and adds their hole. No read ends in between. */
    void lose(Database.Action step) throws RocksDBException {
        losing.lock();
        try {
            step.run();
        } finally {
            losing.unlock();
        }
    }

    private void advance(Holes holes) {
        Moment next = new Moment(holes);
        now.next = next;
        now = next;
    }

    /** To be called before anything goes to the tables that committed or started after the last such timestamp. */
    public void noteNewestInTables(long timestamp) {
        newestInTables = timestamp;
    }

    public boolean isSaved() {
        return isSaved;
    }

    public synchronized void save(BiConsumer<State, byte[]> into) {
        isSaved = true;
        ByteBuffer since = ByteBuffer.allocate(lasting.list().size() * Long.BYTES);
        lasting.list().forEach(hole -> since.putLong(hole.since()));
        into.accept(State.HOLES, encode(lasting.list()));
        into.accept(State.HOLES_SINCE, since.array());
    }

    public static byte[] encode(List<Hole> holes) {
        ByteBuffer out = ByteBuffer.allocate(holes.stream()
                .mapToInt(hole -> 2 * Integer.BYTES
                        + hole.span().from().size()
                        + hole.span().to().size()
                        + Long.BYTES)
                .sum());
        for (Hole hole : holes) {
            for (ByteString key : List.of(hole.span().from(), hole.span().to())) {
                key.copyTo(out.putInt(key.size()));
            }
            out.putLong(hole.through());
        }
        return out.array();
    }

    public static List<Hole> decode(ByteBuffer in) {
        List<Hole> holes = new ArrayList<>();
        while (in.hasRemaining()) {
            Span span = new Span(ByteString.copyFrom(in, in.getInt()), ByteString.copyFrom(in, in.getInt()));
            holes.add(new Hole(span, in.getLong()));
        }
        return List.copyOf(holes);
    }
}
