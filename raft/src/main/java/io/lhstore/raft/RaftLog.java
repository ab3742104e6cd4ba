package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries after a base point, in memory, and perhaps a spilled part that ends at that point. The node's shared log
 * holds the durable copy.
 */
final class RaftLog {
    /** {@code end} counts the bytes of all entries up to this one. */
    private record Slot(LogEntry entry, long end) {}

    /** {@code index} is that of the last entry which was more than a step of a bench. */
    private record InForce(Configuration configuration, long index) {
        InForce followedBy(Configuration next, long nextIndex) {
            boolean onlyBench = !next.getBench().equals(configuration.getBench())
                    && Benching.open(next).equals(Benching.open(configuration));
            return new InForce(next, onlyBench ? index : nextIndex);
        }
    }

    private final List<Slot> slots = new ArrayList<>();
    private final NavigableMap<Long, InForce> configurations = new TreeMap<>();
    private long baseIndex;
    private long baseTerm;
    private long baseEnd;
    private @Nullable SpilledRuns spilled;

    RaftLog(LogPoint base) {
        reset(base);
    }

    void reset(LogPoint base) {
        dropSpilledThrough(baseIndex);
        slots.clear();
        configurations.clear();
        configurations.put(
                base.getConfigurationIndex(), new InForce(base.getConfiguration(), base.getConfigurationIndex()));
        baseIndex = base.getIndex();
        baseTerm = base.getTerm();
    }

    long base() {
        return baseIndex;
    }

    /** The entries after this one can still be had, from the disk if they are not after the base. */
    long oldest() {
        return spilled == null ? baseIndex : spilled.oldest();
    }

    int spilledRuns() {
        return spilled == null ? 0 : spilled.runs();
    }

    long last() {
        return baseIndex + slots.size();
    }

    LogEntry entry(long index) {
        return slot(index).entry;
    }

    long term(long index) {
        if (index < baseIndex) {
            return Objects.requireNonNull(spilled).term(index);
        }
        return index == baseIndex ? baseTerm : entry(index).getTerm();
    }

    boolean has(long index, long term) {
        return index >= oldest() && index <= last() && term(index) == term;
    }

    /** The bytes of the entries after {@code from}, through {@code to}. */
    long bytes(long from, long to) {
        return offset(to) - offset(from);
    }

    /** The entries after {@code from}, through {@code to}. */
    List<LogEntry> entries(long from, long to) {
        List<LogEntry> entries = new ArrayList<>((int) (to - from));
        for (long index = from + 1; index <= to; index++) {
            entries.add(entry(index));
        }
        return entries;
    }

    /** Where a batch of so many bytes ends that begins after {@code from}. It has one entry at least, if any is left. */
    long endOfBatch(long from, long last, long batchBytes) {
        long through = Math.min(from + 1, last);
        while (through < last && bytes(from, through + 1) <= batchBytes) {
            through++;
        }
        return through;
    }

    /** A configuration is in force from the moment that it is in the log. */
    Configuration configuration() {
        return newest().configuration;
    }

    private InForce newest() {
        return configurations.lastEntry().getValue();
    }

    /** Steps of a bench don't count: they are the group's own affair, and would otherwise each change the table. */
    long configurationIndex() {
        return newest().index;
    }

    /** As {@link #configurationIndex}, but those steps count for as long as they may be uncommitted. */
    long reconfiguredAt() {
        return configurations.lastKey();
    }

    LogPoint point(long index) {
        InForce inForce =
                Objects.requireNonNull(configurations.floorEntry(index)).getValue();
        return LogPoint.newBuilder()
                .setIndex(index)
                .setTerm(term(index))
                .setConfiguration(inForce.configuration)
                .setConfigurationIndex(inForce.index)
                .build();
    }

    void append(LogEntry entry) {
        slots.add(new Slot(entry, offset(last()) + entry.getSerializedSize()));
        if (entry.hasConfiguration()) {
            configurations.put(last(), newest().followedBy(entry.getConfiguration(), last()));
        }
    }

    void replaceFrom(long first, List<LogEntry> entries) {
        if (first <= last()) {
            slots.subList((int) (first - baseIndex - 1), slots.size()).clear();
            configurations.tailMap(first, true).clear();
        }
        entries.forEach(this::append);
    }

    /**
     * Gives a batch of so many bytes that begins after {@code from} and is no later than {@code last}, with the term at
     * {@code from}: at once if it is in memory, else later. Spilled entries that turn out to be lost give an empty one.
     */
    void read(long from, long last, long batchBytes, ObjLongConsumer<List<LogEntry>> done) {
        long term = term(from);
        if (from >= baseIndex) {
            done.accept(entries(from, endOfBatch(from, last, batchBytes)), term);
            return;
        }
        SpilledRuns runs = Objects.requireNonNull(spilled);
        long endOfRun = runs.endOfRun(from);
        runs.read(from, (int) batchBytes, entries -> {
            if (entries.isEmpty()) {
                dropSpilledThrough(endOfRun);
            }
            done.accept(entries, term);
        });
    }

    void spillThrough(long index, Function<List<LogEntry>, SpilledEntries> store) {
        if (index > baseIndex) {
            spilled = spilled == null ? new SpilledRuns(baseIndex, baseTerm) : spilled;
            List<LogEntry> entries = entries(baseIndex, index);
            spilled.add(baseIndex, entries, baseEnd, offset(index), store.apply(entries));
            moveBase(index);
        }
    }

    void dropThrough(long index) {
        dropSpilledThrough(index);
        if (index > baseIndex) {
            moveBase(index);
        }
    }

    private void dropSpilledThrough(long index) {
        if (spilled != null) {
            spilled.dropThrough(index);
            spilled = spilled.runs() == 0 ? null : spilled;
        }
    }

    private void moveBase(long index) {
        baseTerm = term(index);
        baseEnd = offset(index);
        slots.subList(0, (int) (index - baseIndex)).clear();
        baseIndex = index;
        if (configurations.size() > 1) {
            configurations
                    .headMap(Objects.requireNonNull(configurations.floorKey(index)), false)
                    .clear();
        }
    }

    private Slot slot(long index) {
        return slots.get((int) (index - baseIndex - 1));
    }

    /** The bytes of all entries through this one, from some fixed point. */
    long offset(long index) {
        if (index < baseIndex && spilled != null) {
            return spilled.offset(index);
        }
        return index <= baseIndex ? baseEnd : slot(index).end;
    }
}
