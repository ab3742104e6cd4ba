package io.lhstore.simulator.world;

import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.NullMarked;

/** The kept rows of one disk. */
@NullMarked
final class MemoryKeptRows implements KeptRows {
    private final Map<Copy, List<RowChange>> finished = new TreeMap<>(Comparator.comparingLong(Copy::number));
    private final Map<Copy, List<RowChange>> unfinished = new HashMap<>();
    private final Function<List<RowChange>, Rows.Export> exporter;

    MemoryKeptRows(Function<List<RowChange>, Rows.Export> exporter) {
        this.exporter = exporter;
    }

    void inherit(MemoryKeptRows original) {
        finished.putAll(original.finished);
    }

    void crash() {
        unfinished.clear();
    }

    @Override
    public List<Copy> list() {
        return List.copyOf(finished.keySet());
    }

    @Override
    public boolean append(Copy copy, List<RowChange> chunk) {
        unfinished.computeIfAbsent(copy, _ -> new ArrayList<>()).addAll(chunk);
        if (chunk.isEmpty()) {
            finished.put(copy, unfinished.remove(copy));
        }
        return true;
    }

    @Override
    public Rows.Export read(Copy copy, Span span) {
        return exporter.apply(finished.getOrDefault(copy, List.of(new RowChange.Hole(span, Long.MAX_VALUE))).stream()
                .filter(row ->
                        row instanceof RowChange.Hole hole ? hole.span().overlaps(span) : RowChunks.isIn(span, row))
                .toList());
    }

    @Override
    public void remove(Copy copy) {
        unfinished.remove(copy);
        finished.remove(copy);
    }
}
