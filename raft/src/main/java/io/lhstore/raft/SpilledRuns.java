package io.lhstore.raft;

import io.lhstore.protocol.wire.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The oldest part of a log, in runs on disk with no gaps between them. Only its terms and sizes stay in memory. */
final class SpilledRuns {
    /** The entries after {@code after}, through {@code last}. The offsets count the bytes of all earlier entries. */
    private record Run(long after, long last, long startOffset, long endOffset, SpilledEntries entries) {}

    private final NavigableMap<Long, Run> runsByAfter = new TreeMap<>();
    private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();

    SpilledRuns(long after, long term) {
        termsByFirstIndex.put(after, term);
    }

    int runs() {
        return runsByAfter.size();
    }

    /** It has the entries after this one. */
    long oldest() {
        return runsByAfter.firstKey();
    }

    long term(long index) {
        return Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
    }

    /** The bytes of all entries through this one, as if those of one run had the same size. */
    long offset(long index) {
        Run run = runAfter(Math.max(index, oldest()));
        return run.startOffset
                + (run.endOffset - run.startOffset) * Math.max(0, index - run.after) / (run.last - run.after);
    }

    void add(long after, List<LogEntry> entries, long startOffset, long endOffset, SpilledEntries spilled) {
        runsByAfter.put(after, new Run(after, after + entries.size(), startOffset, endOffset, spilled));
        long term = term(after);
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).getTerm() != term) {
                term = entries.get(i).getTerm();
                termsByFirstIndex.put(after + i + 1, term);
            }
        }
    }

    void read(long after, int bytes, Consumer<List<LogEntry>> done) {
        Run run = runAfter(after);
        run.entries.read((int) (after - run.after), bytes, done);
    }

    /** Drops the runs that end at or before the index. */
    void dropThrough(long index) {
        for (Map.Entry<Long, Run> first = runsByAfter.firstEntry();
                first != null && first.getValue().last <= index;
                first = runsByAfter.firstEntry()) {
            long last = first.getValue().last;
            runsByAfter.pollFirstEntry().getValue().entries.release();
            termsByFirstIndex.put(last, term(last));
            termsByFirstIndex.headMap(last).clear();
        }
    }

    /** The end of the run that has the entry after this one. */
    long endOfRun(long after) {
        return runAfter(after).last;
    }

    private Run runAfter(long index) {
        return Objects.requireNonNull(runsByAfter.floorEntry(index)).getValue();
    }
}
