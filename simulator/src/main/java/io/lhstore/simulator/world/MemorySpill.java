package io.lhstore.simulator.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.core.io.Spill;
import io.lhstore.protocol.wire.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One boot's spilled entries. */
final class MemorySpill implements Spill {
    private final Map<Long, List<LogEntry>> runs = new HashMap<>();

    @Override
    public boolean put(long number, List<LogEntry> entries) {
        runs.put(number, entries);
        return true;
    }

    @Override
    public List<LogEntry> get(long number, int skip, int bytes) {
        List<LogEntry> entries = runs.get(number);
        if (entries == null) {
            return List.of();
        }
        int end = skip + 1;
        long left = (long) bytes - entries.get(skip).getSerializedSize();
        while (end < entries.size() && entries.get(end).getSerializedSize() <= left) {
            left -= entries.get(end++).getSerializedSize();
        }
        return entries.subList(skip, end);
    }

    @Override
    public void remove(long number) {
        runs.remove(number);
    }

    boolean holds(String text) {
        return runs.values().stream()
                .flatMap(List::stream)
                .anyMatch(entry -> entry.getCommand().toString(ISO_8859_1).contains(text));
    }
}
