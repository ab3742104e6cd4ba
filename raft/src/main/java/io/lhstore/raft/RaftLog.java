package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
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
    private static final long[] NO_ENDS = {};

    /** {@code index} is that of the last entry which was more than a step of a bench. */
    private record InForce(Configuration configuration, long index) {
        InForce followedBy(Configuration next, long nextIndex) {
            boolean onlyBench = !next.getBench().equals(configuration.getBench())
                    && Benching.open(next).equals(Benching.open(configuration));
            return new InForce(next, onlyBench ? index : nextIndex);
        }
    }

    private final List<LogEntry> slots = new ArrayList<>();

    /** For each of those, the bytes of all entries up to it. */
    private long[] ends = NO_ENDS;

    private final NavigableMap<Long, InForce> configurations = new TreeMap<>();

    @SuppressWarnings("NullAway.Init") // Set by reset.
    private InForce newest;

    private long lastTerm;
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
        newest = new InForce(base.getConfiguration(), base.getConfigurationIndex());
        configurations.put(base.getConfigurationIndex(), newest);
        baseIndex = base.getIndex();
        baseTerm = base.getTerm();
        lastTerm = baseTerm;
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
        return slots.get(slot(index));
    }

    long term(long index) {
        if (index < baseIndex) {
            return Objects.requireNonNull(spilled).term(index);
        }
        // Terms never fall, so there is seldom a need to look at the entry.
        return index == baseIndex || (baseTerm == lastTerm && index <= last())
                ? baseTerm
                : entry(index).getTerm();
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
        return newest.configuration;
    }

    /** Steps of a bench don't count: they are the group's own affair, and would otherwise each change the table. */
    long configurationIndex() {
        return newest.index;
    }

    /** As {@link #configurationIndex}, but those steps count for as long as they may be uncommitted. */
    long reconfiguredAt() {
        return configurations.lastKey();
    }

    /** The one in force at that index, and all later ones. */
    List<Configuration> configurationsFrom(long index) {
        return configurations.tailMap(Objects.requireNonNull(configurations.floorKey(index)), true).values().stream()
                .map(InForce::configuration)
                .toList();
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
        if (slots.size() == ends.length) {
            ends = Arrays.copyOf(ends, 2 * ends.length + 8);
        }
        ends[slots.size()] = offset(last()) + entry.getSerializedSize();
        slots.add(entry);
        lastTerm = entry.getTerm();
        if (entry.hasConfiguration()) {
            newest = newest.followedBy(entry.getConfiguration(), last());
            configurations.put(last(), newest);
        }
    }

    void replaceFrom(long first, List<LogEntry> entries) {
        if (first <= last()) {
            lastTerm = term(first - 1);
            slots.subList(slot(first), slots.size()).clear();
            configurations.tailMap(first, true).clear();
            newest = configurations.lastEntry().getValue();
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
        slots.subList(0, slot(index + 1)).clear();
        System.arraycopy(ends, slot(index + 1), ends, 0, slots.size());
        baseIndex = index;
        if (configurations.size() > 1) {
            configurations
                    .headMap(Objects.requireNonNull(configurations.floorKey(index)), false)
                    .clear();
        }
    }

    private int slot(long index) {
        return (int) (index - baseIndex - 1);
    }

    /** The bytes of all entries through this one, from some fixed point. */
    long offset(long index) {
        if (index < baseIndex && spilled != null) {
            return spilled.offset(index);
        }
        return index <= baseIndex ? baseEnd : ends[Objects.checkIndex(slot(index), slots.size())];
    }
}
