package io.lhstore.simulator.world;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Clear;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Rows in memory that drop everything a safe point allows, and lose some of their unflushed writes in a crash. */
public final class MemoryRows implements Rows {
    /** Few, so that pages end early and empty even with little data. */
    private static final int KEYS_PER_PAGE = 7;

    /** What one write or one collection replaced. */
    private record Undo(long sequence, ByteString checkpoint, List<Map.Entry<ByteString, KeyHistory>> histories) {}

    private final NavigableMap<ByteString, KeyHistory> keys = new TreeMap<>(Keys.ORDER);
    private final List<Undo> unflushed = new ArrayList<>();
    private ByteString checkpoint = ByteString.EMPTY;
    private Consumer<RowChange> witness = change -> {};
    private long checkpointRoom = Long.MAX_VALUE;
    private boolean skippedCheckpoint;
    private boolean freeingSpace;
    private long sequence;
    private long collectedAt;
    private long commitsFrom;
    private long deletionsFrom = Long.MAX_VALUE;
    private long collected;
    private int openExports;
    private boolean damaged;

    MemoryRows copy() {
        MemoryRows copy = new MemoryRows();
        copy.keys.putAll(keys);
        copy.unflushed.addAll(unflushed);
        copy.checkpoint = checkpoint;
        copy.sequence = sequence;
        return copy;
    }

    /** Keeps a random prefix of the unflushed writes. Returns how many were lost. */
    public int crash(RandomGenerator random) {
        int lost = random.nextBoolean() ? unflushed.size() : random.nextInt(unflushed.size() + 1);
        for (Undo undo : unflushed.reversed().subList(0, lost)) {
            sequence = undo.sequence;
            checkpoint = undo.checkpoint;
            undo.histories.reversed().forEach(old -> put(old.getKey(), old.getValue()));
        }
        unflushed.clear();
        collectedAt = 0;
        commitsFrom = 0;
        openExports = 0;
        return lost;
    }

    /** Every later read fails its checksum. */
    public void flipBit() {
        damaged = true;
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
        for (RowChange change : changes) {
            switch (change) {
                case Version version ->
                    replace(version.key(), history(version.key()).with(version), undo);
                case RollbackMarker marker ->
                    replace(marker.key(), history(marker.key()).with(marker), undo);
                case CommitMarker marker ->
                    replace(marker.key(), history(marker.key()).with(marker), undo);
                case Clear clear ->
                    List.copyOf(within(clear.range()).keySet()).forEach(key -> replace(key, KeyHistory.EMPTY, undo));
                case SaveCheckpoint save -> save(save.checkpoint());
            }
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
        checkIntact();
        return history(key).read(before);
    }

    /** Declines about half, so that both ways of reading are taken. */
    @Override
    public @Nullable Answer readAtOnce(ByteString key, long before) {
        return damaged || Long.bitCount(key.hashCode() + before) % 2 == 0 ? null : new Answer(read(key, before));
    }

    @Override
    public long outcome(ByteString key, long start) {
        checkIntact();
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
        return history.markers().contains(new RollbackMarker(key, start)) ? ROLLED_BACK : NO_OUTCOME;
    }

    @Override
    public Page changes(Query query) {
        checkIntact();
        List<Version> page = new ArrayList<>();
        long size = 0;
        int visited = 0;
        ByteString prefix = query.prefix();
        ByteString first = Keys.ORDER.compare(query.from(), prefix) < 0 ? prefix : query.from();
        for (Map.Entry<ByteString, KeyHistory> entry : keys.tailMap(first, true).entrySet()) {
            ByteString key = entry.getKey();
            if (!key.startsWith(prefix) || Long.compareUnsigned(Keys.position(key), query.lastPosition()) > 0) {
                break;
            }
            if (page.size() >= query.limit() || size >= query.bytes() || visited++ >= KEYS_PER_PAGE) {
                return new Page(page, key);
            }
            Version version = query.wanted().test(key) ? entry.getValue().read(query.before()) : null;
            if (version != null && query.takes(version.commit(), version.value() == null)) {
                boolean emptied = query.keysOnly() && version.value() != null;
                page.add(emptied ? new Version(key, version.start(), version.commit(), ByteString.EMPTY) : version);
                size += KeyHistory.bytes(page.getLast());
            }
        }
        return new Page(page, null);
    }

    @Override
    public Export export(Range range) {
        return export(everything(range));
    }

    @Override
    public Export commits(Range range) {
        return export(within(range).values().stream()
                .flatMap(history -> history.versions().reversed().stream())
                .<RowChange>map(version -> new CommitMarker(version.key(), version.start(), version.commit()))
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

            @Override
            public List<RowChange> next(int bytes) {
                Violation.unless(!closed, () -> "an export was read after it was closed");
                checkIntact();
                List<RowChange> chunk = new ArrayList<>();
                for (long size = 0; size < bytes && !rest.isEmpty(); ) {
                    chunk.add(rest.remove());
                    size += chunk.getLast() instanceof Version version ? KeyHistory.bytes(version) : Keys.HEADER_BYTES;
                }
                return chunk;
            }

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
    public void collect(long safePoint) {
        if (safePoint == collectedAt) {
            return;
        }
        Undo undo = beginWrite();
        for (ByteString key : List.copyOf(keys.keySet())) {
            KeyHistory all = history(key);
            KeyHistory kept = all.collected(safePoint, commitsFrom, deletionsFrom);
            if (kept.size() < all.size()) {
                collected += all.size() - kept.size();
                replace(key, kept, undo);
            }
        }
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
        unflushed.add(new Undo(sequence, checkpoint, new ArrayList<>()));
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

    private void checkIntact() {
        if (damaged) {
            throw new DamagedException("simulated checksum failure", null);
        }
    }
}
