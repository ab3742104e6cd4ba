package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Availability;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the log of a node that no longer runs has done to a range since its checkpoint. A {@link Node} replays it in memory. */
public final class LastChanges {
    public interface Batches {
        /** Gives those after the sequence in order, as far as they can be read. */
        void replay(long sequence, Consumer<LogBatch> reader);
    }

    private final Span wanted;
    private final NavigableMap<ByteString, Version> newest = new TreeMap<>(Keys.ORDER);
    private final List<Span> cleared = new ArrayList<>();
    private final Set<ByteString> unsettled = new TreeSet<>(Keys.ORDER);
    private final Set<String> unfinished = new TreeSet<>();
    private Holes holes = Holes.NONE;
    private boolean isCommitted = true;

    private LastChanges(Range range) {
        wanted = Span.of(range);
    }

    public static LastChanges none() {
        return new LastChanges(Range.ALL);
    }

    public static LastChanges replay(ByteString checkpoint, Batches log, Range range) {
        LastChanges changes = new LastChanges(range);
        Member anybody = Member.newBuilder()
                .setAddress(Ownership.ANYBODY)
                .setFeatureLevel(FeatureLevel.SUPPORTED)
                .setLoops(Loops.MOST)
                .build();
        Node node = new Node(
                anybody,
                List.of(),
                Settings.DEFAULTS.with(Setting.TAIL_BYTES, 0),
                ReplayEnvironment.of(checkpoint, log, changes::take));
        // The log says only later that an entry is committed, but an only voter needs nobody's word.
        List<Integer> alone = List.of(node.context.self());
        changes.applyRest(
                node, replica -> replica.raft().configuration().getVotersList().equals(alone));
        changes.isCommitted = false;
        changes.applyRest(node, _ -> true);
        if (node.context.layout.jobs().stream()
                .anyMatch(job ->
                        SweepPlans.isRunning(job) && job.getSweep().getTask().getAgain())) {
            changes.unfinished.add("a deletion that a recovery repeats");
        }
        return changes;
    }

    /** Whether what the stored rows have of the key no longer counts. */
    public boolean replace(ByteString key) {
        return newest.containsKey(key) || cleared.stream().anyMatch(span -> span.contains(key));
    }

    /** Each key's newest, unless that is a deletion. */
    public List<Version> values() {
        return newest.values().stream()
                .filter(version -> version.value() != null && holes.isWholeFrom(version.key(), version.commit()))
                .toList();
    }

    /** Where a copy from another node was damaged or unfinished. */
    public List<Hole> holes() {
        return holes.within(wanted);
    }

    /** The keys with a later write that may or may not have committed. */
    public Stream<ByteString> unsettled() {
        return unsettled.stream();
    }

    /** For people: the work that was yet to add or remove keys. */
    public Stream<String> unfinished() {
        return unfinished.stream();
    }

    private void applyRest(Node node, Predicate<Replica> chosen) {
        for (Replica replica : List.copyOf(node.replicas.all())) {
            if (replica.machine() instanceof Bucket && chosen.test(replica)) {
                node.replicas.replay(LogRecord.newBuilder()
                        .setGroup(replica.group())
                        .setApplied(replica.raft().lastIndex())
                        .build());
            }
        }
        node.context.rows.writeReplayed(0, true);
        for (Replica replica : node.replicas.all()) {
            Range range = replica.range();
            if (replica.machine() instanceof Bucket bucket) {
                bucket.locks().map(HeldLock::key).filter(wanted::contains).forEach(unsettled::add);
                Availability availability = bucket.availability();
                if (wanted.overlaps(Span.of(bucket.range()))
                        && (availability.isClosed() || availability.isSettling())) {
                    unfinished.add("a restore, or a standby's copy");
                }
            } else if (range != null) {
                holes = holes.with(new Hole(Span.of(range), Long.MAX_VALUE));
            }
        }
    }

    private void take(RowChange change) {
        switch (change) {
            case Version version when !wanted.contains(version.key()) -> {}
            case Version version
            when isCommitted ->
                newest.merge(version.key(), version, (one, next) -> one.commit() > next.commit() ? one : next);
            case Version version -> unsettled.add(version.key());
            case RowChange.Clear(Range range)
            when isCommitted -> {
                Span span = Span.of(range);
                newest.subMap(span.from(), span.to()).clear();
                holes = holes.without(span);
                cleared.add(span);
            }
            case Hole hole -> holes = holes.with(hole);
            default -> {}
        }
    }
}
