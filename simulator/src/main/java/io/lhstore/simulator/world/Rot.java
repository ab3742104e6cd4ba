package io.lhstore.simulator.world;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Damage to {@link MemoryRows} that nothing has read yet, and what it does to them: the worst that real files can. */
final class Rot {
    record Spot(Span span, long seed) {}

    private final List<Spot> spots = new ArrayList<>();

    /** For each key, the last value that was collected. A lower table may still have it when its tombstone is lost. */
    private final NavigableMap<ByteString, Version> buried = new TreeMap<>(Keys.ORDER);

    /** For each key, the last version that has lost only its value. A table still lists it. */
    private final NavigableMap<ByteString, Version> valueless = new TreeMap<>(Keys.ORDER);

    private long newest;

    void add(Span span, long seed) {
        spots.add(new Spot(span, seed));
    }

    boolean overlaps(Span span) {
        return spots.stream().anyMatch(spot -> spot.span.overlaps(span));
    }

    List<Spot> take(Predicate<Span> isRead) {
        if (spots.isEmpty()) {
            return List.of();
        }
        List<Spot> taken = spots.stream().filter(spot -> isRead.test(spot.span)).toList();
        spots.removeAll(taken);
        return taken;
    }

    @Nullable
    Version valueless(ByteString key) {
        return valueless.get(key);
    }

    void note(RowChange change) {
        if (change instanceof Version version) {
            newest = Math.max(newest, version.commit());
        } else if (change instanceof RollbackMarker marker) {
            newest = Math.max(newest, marker.start());
        }
    }

    /** A disk that was copied has had writes that this has not seen. */
    void inherit(Rot other) {
        newest = other.newest;
    }

    void bury(KeyHistory all, KeyHistory kept) {
        all.versions().stream()
                .filter(version -> version.value() != null && !kept.versions().contains(version))
                .findFirst()
                .ifPresent(version -> buried.put(version.key(), version));
    }

    /** Returns the hole, or null if the spot has only garbage. */
    @Nullable
    Hole strike(Spot spot, NavigableMap<ByteString, KeyHistory> keys) {
        SplittableRandom random = new SplittableRandom(spot.seed);
        Span span = spot.span;
        if (span.isOneKey()) {
            KeyHistory history = keys.getOrDefault(span.from(), KeyHistory.EMPTY);
            List<Version> left = new ArrayList<>(history.versions());
            if (left.isEmpty()) {
                return null;
            }
            Version lost = left.remove(random.nextBoolean() ? 0 : random.nextInt(left.size()));
            keys.put(span.from(), history.withVersions(left));
            valueless.merge(span.from(), lost, (one, other) -> one.commit() > other.commit() ? one : other);
            return Hole.ofValue(lost.key(), lost.commit());
        }
        valueless.subMap(span.from(), span.to()).clear();
        keys.subMap(span.from(), span.to())
                .replaceAll((_, history) -> new KeyHistory(
                        some(history.versions(), random),
                        some(history.markers(), random),
                        some(history.commits(), random)));
        buried.subMap(span.from(), span.to())
                .forEach((key, old) ->
                        keys.put(key, keys.getOrDefault(key, KeyHistory.EMPTY).with(old)));
        return new Hole(span, newest);
    }

    private static <T> List<T> some(List<T> all, SplittableRandom random) {
        return all.stream().filter(_ -> random.nextBoolean()).toList();
    }
}
