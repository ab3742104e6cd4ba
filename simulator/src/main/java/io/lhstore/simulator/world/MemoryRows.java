package io.lhstore.simulator.world;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Clear;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Mend;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows in memory that drop everything a safe point allows, and lose some of their unflushed writes in a crash. */
public final class MemoryRows implements Rows {
    /** Few, so that pages end early and empty even with little data. */
    private static final int KEYS_PER_PAGE = 7;

    /** What one write or one collection replaced. */
    private record Undo(
            long sequence, ByteString checkpoint, Holes holes, List<Map.Entry<ByteString, KeyHistory>> histories) {}

    private final NavigableMap<ByteString, KeyHistory> keys = new TreeMap<>(Keys.ORDER);
    private final List<Undo> unflushed = new ArrayList<>();
    private ByteString checkpoint = ByteString.EMPTY;
    private Consumer<RowChange> witness = change -> {};
    private long checkpointRoom = Long.MAX_VALUE;
    private boolean skippedCheckpoint;
    private boolean freeingSpace;
    private long sequence;
    private long collectedAt;
    private long caughtUpMillis;
    private long commitsFrom;
    private long deletionsFrom = Long.MAX_VALUE;
    private long collected;
    private int openExports;
    private long pagesRead;
    private boolean hasLostNames;
    private Holes holes = Holes.NONE;
    private @Nullable Span unreadable;
    private final Rot rot = new Rot();
    private final List<Span> rottenBelowCache = new ArrayList<>();
    private final MemoryKeptRows keptRows = new MemoryKeptRows(this::export);

    MemoryRows copy() {
        MemoryRows copy = new MemoryRows();
        copy.keys.putAll(keys);
        copy.unflushed.addAll(unflushed);
        copy.checkpoint = checkpoint;
        copy.sequence = sequence;
        copy.holes = holes;
        copy.rot.inherit(rot);
        copy.keptRows.inherit(keptRows);
        return copy;
    }

    /** Keeps a random prefix of the unflushed writes. Returns how many were lost. */
    public int crash(RandomGenerator random) {
        int lost = random.nextBoolean() ? unflushed.size() : random.nextInt(unflushed.size() + 1);
        for (Undo undo : unflushed.reversed().subList(0, lost)) {
            sequence = undo.sequence;
            checkpoint = undo.checkpoint;
            holes = undo.holes;
            undo.histories.reversed().forEach(old -> put(old.getKey(), old.getValue()));
        }
        unflushed.clear();
        collectedAt = 0;
        commitsFrom = 0;
        openExports = 0;
        keptRows.crash();
        return lost;
    }

    /** The first read that comes near finds some of the span's rows gone. Of one key, it is only a version's value. */
    public void rot(Span span, long seed) {
        rot.add(span, seed);
    }

    /** The same, but a cache has sound rows, which ordinary reads get. */
    public void rotBelowCache(Span span) {
        rottenBelowCache.add(span);
    }

    @Override
    public List<Runnable> bypassCaches(Range range) {
        return rottenBelowCache.stream()
                .filter(span -> span.positions().overlaps(range))
                .<Runnable>map(span -> () -> {
                    if (rottenBelowCache.remove(span)) {
                        rot(span, 1);
                    }
                })
                .toList();
    }

    /** The same as {@link #rot}, but the disk has only failed to read. The result ends that, if the rows are still there. */
    public Runnable failToRead(Span span) {
        Mend regained = new Mend(span, everything(span.positions()));
        unreadable = span;
        rot(span, 1);
        return () -> {
            write(0, mayRegain(span) ? List.of(regained) : List.of());
            unreadable = null;
        };
    }

    @Override
    public boolean mayRegain(Span span) {
        return unreadable != null && !holes.within(unreadable.within(span)).isEmpty();
    }

    /** Finds all rot, as a scrub does. */
    public void scrub() {
        bypassCaches(Range.ALL).forEach(Runnable::run);
        notice(_ -> true);
    }

    /** Found or not. */
    public boolean isDamagedIn(Span span) {
        return rot.overlaps(span) || !holes.within(span).isEmpty();
    }

    /** Also if a crash would bring a hole back. */
    public boolean mayBeDamagedIn(Span span) {
        return isDamagedIn(span)
                || unflushed.stream().anyMatch(undo -> !undo.holes.within(span).isEmpty());
    }

    public List<ByteString> keys() {
        return List.copyOf(keys.keySet());
    }

    @Override
    public Holes holes() {
        return holes;
    }

    @Override
    public KeptRows kept() {
        return keptRows;
    }

    private void notice(Predicate<Span> isRead) {
        for (Rot.Spot spot : rot.take(isRead)) {
            // What has rotted was on the disk, and so is its hole at once.
            flush();
            collectedAt = 0;
            Hole hole = rot.strike(spot, keys);
            holes = hole == null ? holes : holes.with(hole);
        }
    }

    /** Versions and markers that were collected since the last call. */
    long takeCollected() {
        long taken = collected;
        collected = 0;
        return taken;
    }

    public int openExports() {
        return openExports;
    }

    /** Every version and rollback marker in the range that the safe point still needs, versions in order. */
    public List<RowChange> contents(Range range, long safePoint) {
        return contents(range, safePoint, Long.MAX_VALUE);
    }

    /** All that it holds in the range. */
    public List<RowChange> everything(Range range) {
        return contents(range, 0, 0);
    }

    private List<RowChange> contents(Range range, long safePoint, long commitsFrom) {
        List<RowChange> contents = new ArrayList<>();
        within(range)
                .values()
                .forEach(history -> contents.addAll(
                        history.collected(safePoint, commitsFrom, safePoint).changes()));
        return contents;
    }

    /** It is told of every change. */
    public void setWitness(Consumer<RowChange> witness) {
        this.witness = witness;
    }

    @Override
    public void write(long sequence, List<RowChange> changes) {
        changes.forEach(witness);
        Undo undo = beginWrite();
        this.sequence = Math.max(this.sequence, sequence);
        changes.forEach(change -> write(change, undo));
    }

    private void write(RowChange change, Undo undo) {
        rot.note(change);
        switch (change) {
            // Real rows pass over a replayed version that a table lists, even if its value is lost.
            case Version version
            when holes.at(version.key()) != null && version.equals(rot.valueless(version.key())) -> {}
            case Version version ->
                replace(version.key(), history(version.key()).with(version), undo);
            case RollbackMarker marker ->
                replace(marker.key(), history(marker.key()).with(marker), undo);
            case CommitMarker marker ->
                replace(marker.key(), history(marker.key()).with(marker), undo);
            case Clear clear -> {
                List.copyOf(within(clear.range()).keySet()).forEach(key -> replace(key, KeyHistory.EMPTY, undo));
                holes = holes.without(Span.of(clear.range()));
            }
            case Hole hole -> holes = holes.with(hole);
            case Mend mend -> {
                for (ByteString key : List.copyOf(within(mend.span()).keySet())) {
                    replace(key, history(key).withVersions(List.of()), undo);
                }
                holes = holes.without(mend.span());
                mend.rows().forEach(row -> write(row, undo));
            }
            case SaveCheckpoint save -> save(save.checkpoint());
        }
    }

    private void save(Encoding next) {
        skippedCheckpoint = next.size() > checkpointRoom;
        if (!skippedCheckpoint) {
            checkpoint = ByteString.copyFrom(next.fill(ByteBuffer.allocate(next.size())));
        }
    }

    /** Longer checkpoints are skipped. */
    public void setCheckpointRoom(long bytes) {
        checkpointRoom = bytes;
    }

    @Override
    public boolean skippedCheckpoint() {
        return skippedCheckpoint;
    }

    @Override
    public void flush() {
        unflushed.clear();
    }

    @Override
    public ByteString checkpoint() {
        return checkpoint;
    }

    @Override
    public long sequence() {
        return sequence;
    }

    @Override
    public @Nullable Version read(ByteString key, long before) {
        notice(span -> span.contains(key));
        Version version = history(key).read(before);
        holes.checkRead(key, before, version);
        return version;
    }

    /** Declines about half, so that both ways of reading are taken. */
    @Override
    public @Nullable Answer readAtOnce(ByteString key, long before) {
        return isDamagedIn(Span.of(key)) || !isCached(key, before) ? null : new Answer(read(key, before));
    }

    /** Half of all reads are, as if by chance. */
    public static boolean isCached(ByteString key, long before) {
        return Long.bitCount(key.hashCode() + before) % 2 != 0;
    }

    @Override
    public long outcome(ByteString key, long start) {
        notice(span -> span.contains(key));
        KeyHistory history = history(key);
        for (Version version : history.versions()) {
            if (version.start() == start) {
                return version.commit();
            }
        }
        for (CommitMarker marker : history.commits()) {
            if (marker.start() == start) {
                return marker.commit();
            }
        }
        Version listed = holes.at(key) == null ? null : rot.valueless(key);
        if (listed != null && listed.start() == start) {
            return listed.commit();
        }
        holes.check(key, start);
        return history.markers().contains(new RollbackMarker(key, start)) ? ROLLED_BACK : NO_OUTCOME;
    }

    @Override
    public boolean conflicts(ByteString key, long start) {
        notice(span -> span.contains(key));
        Version newest = history(key).read(Long.MAX_VALUE);
        return (newest != null && newest.commit() > start) || outcome(key, start) != NO_OUTCOME;
    }

    @Override
    public Page changes(Query query) {
        Page page = page(query);
        ByteString end = query.beyond(page);
        Span passed = new Span(
                query.lowest(page),
                end != null ? end : Span.of(new Range(0, query.lastPosition())).to());
        if (rot.overlaps(passed)) {
            notice(passed::overlaps);
            return changes(query);
        }
        holes.check(query, page, key -> {
            Version version = history(key).read(query.before());
            return version == null ? 0 : version.commit();
        });
        return page;
    }

    /** Exactly those of the rows that it has, which is the fewest that are allowed. */
    @Override
    public @Nullable List<ByteString> names(long table, ByteString from, @Nullable ByteString to, int limit) {
        if (hasLostNames) {
            return null;
        }
        return keys.entrySet().stream()
                .filter(key -> Keys.table(key.getKey()) == table
                        && !key.getValue().versions().isEmpty())
                .map(key -> ByteString.copyFrom(Keys.row(key.getKey())))
                .filter(row -> Keys.ORDER.compare(row, from) >= 0 && (to == null || Keys.ORDER.compare(row, to) < 0))
                .distinct()
                .sorted(Keys.ORDER)
                .limit(limit)
                .toList();
    }

    public void loseNames(boolean areLost) {
        hasLostNames = areLost;
    }

    @Override
    public boolean hasLostNames() {
        return hasLostNames;
    }

    public long pagesRead() {
        return pagesRead;
    }

    private Page page(Query query) {
        pagesRead++;
        List<Version> page = new ArrayList<>();
        long size = 0;
        int visited = 0;
        ByteString prefix = query.prefix();
        ByteString first = Keys.ORDER.compare(query.from(), prefix) < 0 ? prefix : query.from();
        Stream<Map.Entry<ByteString, KeyHistory>> within = Stream.iterate(
                keys.ceilingEntry(first),
                entry -> entry != null
                        && entry.getKey().startsWith(prefix)
                        && RowSpan.isBelow(entry.getKey(), query.end())
                        && Long.compareUnsigned(Keys.position(entry.getKey()), query.lastPosition()) <= 0,
                entry -> keys.higherEntry(entry.getKey()));
        var entries = query.backwards() ? within.toList().reversed().iterator() : within.iterator();
        ByteString skippedTo = null;
        while (entries.hasNext()) {
            Map.Entry<ByteString, KeyHistory> entry = entries.next();
            ByteString key = entry.getKey();
            ByteString beyond = query.skipFrom(key);
            boolean isFree = beyond != null && (skippedTo == null ? visited > 0 : skippedTo.equals(beyond));
            skippedTo = beyond;
            if (isFree) {
                continue;
            }
            if (page.size() >= query.limit() || size >= query.bytes() || visited++ >= KEYS_PER_PAGE) {
                return new Page(page, query.backwards() ? RowSpan.after(key) : key);
            }
            Version version = query.wanted().test(key) ? entry.getValue().read(query.before()) : null;
            if (version != null && query.takes(version.commit(), version.value() == null)) {
                boolean emptied = query.keysOnly() && version.value() != null;
                page.add(emptied ? version.with(ByteString.EMPTY) : version);
                size += KeyHistory.bytes(page.getLast());
            }
        }
        return new Page(page, null);
    }

    @Override
    public Export export(Span span) {
        notice(span::overlaps);
        List<RowChange> changes = new ArrayList<>();
        within(span).values().forEach(history -> changes.addAll(history.changes()));
        changes.addAll(holes.within(span));
        return export(changes);
    }

    @Override
    public Export commits(Range range) {
        return export(within(range).values().stream()
                .flatMap(history -> history.versions().reversed().stream())
                .<RowChange>map(Version::marker)
                .toList());
    }

    @Override
    public void keepCommitsFrom(long start) {
        collectedAt = start == commitsFrom ? collectedAt : 0;
        commitsFrom = start;
    }

    @Override
    public void keepDeletionsFrom(long commit) {
        collectedAt = commit == deletionsFrom ? collectedAt : 0;
        deletionsFrom = commit;
    }

    private Export export(List<RowChange> changes) {
        Deque<RowChange> rest = new ArrayDeque<>(changes);
        openExports++;
        return new Export() {
            private boolean closed;
            private int tries;

            @Override
            public @Nullable List<RowChange> tryNext(int bytes) {
                return tries++ % 8 == 1 ? null : next(bytes);
            }

            @Override
            public List<RowChange> next(int bytes) {
                Violation.unless(!closed, () -> "an export was read after it was closed");
                List<RowChange> chunk = new ArrayList<>();
                for (long size = 0; size < bytes && !rest.isEmpty(); ) {
                    chunk.add(rest.remove());
                    size += chunk.getLast() instanceof Version version ? KeyHistory.bytes(version) : Keys.HEADER_BYTES;
                }
                return chunk;
            }

            @Override
            public void endAt(ByteString key) {}

            @Override
            public void close() {
                openExports -= closed ? 0 : 1;
                closed = true;
            }
        };
    }

    public void setFreeingSpace(boolean freeing) {
        freeingSpace = freeing;
    }

    @Override
    public boolean isFreeingSpace() {
        return freeingSpace;
    }

    @Override
    public void caughtUpAt(long millis) {
        caughtUpMillis = millis;
    }

    public long caughtUpMillis() {
        return caughtUpMillis;
    }

    @Override
    public void collect(long safePoint) {
        if (safePoint == collectedAt) {
            return;
        }
        Undo undo = beginWrite();
        List<Map.Entry<ByteString, KeyHistory>> shrunk = new ArrayList<>();
        keys.forEach((key, all) -> {
            KeyHistory kept = all.collected(safePoint, commitsFrom, deletionsFrom);
            Hole hole = holes.at(key);
            Version oldest = hole == null ? null : all.read(safePoint);
            if (hole != null && hole.span().isOneKey() && oldest != null && oldest.commit() > hole.through()) {
                holes = holes.without(hole.span());
            }
            if (kept.size() < all.size()) {
                rot.bury(all, kept);
                collected += all.size() - kept.size();
                shrunk.add(Map.entry(key, kept));
            }
        });
        shrunk.forEach(kept -> replace(kept.getKey(), kept.getValue(), undo));
        collectedAt = safePoint;
    }

    @Override
    public long[] sizes(List<Range> ranges) {
        long[] sizes = new long[ranges.size()];
        for (int i = 0; i < sizes.length; i++) {
            for (KeyHistory history : within(ranges.get(i)).values()) {
                Version newest = history.read(Long.MAX_VALUE);
                sizes[i] += newest == null || newest.value() == null ? 0 : KeyHistory.bytes(newest);
            }
        }
        return sizes;
    }

    private Undo beginWrite() {
        collectedAt = 0;
        unflushed.add(new Undo(sequence, checkpoint, holes, new ArrayList<>()));
        return unflushed.getLast();
    }

    private void replace(ByteString key, KeyHistory history, Undo undo) {
        KeyHistory old = put(key, history);
        undo.histories.add(Map.entry(key, old == null ? KeyHistory.EMPTY : old));
    }

    private @Nullable KeyHistory put(ByteString key, KeyHistory history) {
        return history.size() == 0 ? keys.remove(key) : keys.put(key, history);
    }

    private KeyHistory history(ByteString key) {
        return keys.getOrDefault(key, KeyHistory.EMPTY);
    }

    private NavigableMap<ByteString, KeyHistory> within(Range range) {
        ByteString first = Keys.startOf(range.first());
        return range.last() == -1L
                ? keys.tailMap(first, true)
                : keys.subMap(first, true, Keys.startOf(range.last() + 1), false);
    }

    private NavigableMap<ByteString, KeyHistory> within(Span span) {
        return keys.subMap(span.from(), true, span.to(), false);
    }
}
