package io.lhstore.lab.fleet;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.lab.floor.Traced;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** What all machines saw in one turn, or in all turns of one kind. */
record Outcome(Turn turn, Measurement all, List<Stretch> stretches) {
    static Outcome of(Turn turn, List<Stretch> stretches) {
        List<Measurement> parts = stretches.stream()
                .map(Stretch::transactions)
                .filter(Objects::nonNull)
                .map(Traced::all)
                .toList();
        return new Outcome(turn, Measurement.merge(parts), stretches);
    }

    /** Joins equal turns, one after the other. */
    static List<Outcome> pooled(List<Outcome> outcomes) {
        return outcomes.stream()
                .collect(Collectors.groupingBy(Outcome::turn, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Outcome::join)
                .toList();
    }

    private static Outcome join(List<Outcome> equal) {
        List<Measurement> parts = equal.stream().map(Outcome::all).toList();
        Measurement merged = Measurement.merge(parts);
        List<Tally> seconds =
                parts.stream().flatMap(part -> part.timeline().stream()).toList();
        return new Outcome(
                equal.getFirst().turn,
                new Measurement(seconds, merged.drain(), merged.firstFailure()),
                equal.stream().flatMap(one -> one.stretches.stream()).toList());
    }

    /** The least that the floor took in turns like this one, with whichever gap suits that percentile. */
    static Optional<Double> floorMillis(List<Outcome> pooled, Turn turn, double percentile) {
        return pooled.stream()
                .filter(other -> turn.hasFloorIn(other.turn))
                .map(floor -> floor.all.total().millisAt(percentile))
                .min(Comparator.naturalOrder());
    }
}
