package io.lhstore.storage.gc;

import io.lhstore.protocol.Range;
import io.lhstore.storage.memory.LargeSizes;
import io.lhstore.storage.memory.SizeSample;
import io.lhstore.storage.values.Shards;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ranks the ranges that have value files by their garbage, and keeps the value log's shards in step with the data. A
 * count takes as long as copying the size sample, so it is repeated only after a share of the values has changed.
 */
public final class Census {
    private static final int RECOUNT_SHARE = 32;
    private static final long MIN_CHANGE_BYTES = 1 << 20;

    /** A file may be so many times as long as the values in it that are needed. */
    static final int SPARSEST = 4;

    /** A range, its live bytes, and how many bytes of files there are for each of those. */
    record Candidate(Range range, long liveBytes, double ratio) {
        Candidate(Range range, long liveBytes, long fileBytes) {
            this(range, liveBytes, fileBytes / (liveBytes + 1.0));
        }
    }

    private final ValueLog values;
    private final SizeSample sample;

    /** The most garbage first. The cleaner takes each out, so a wrong estimate cannot hold it to one range. */
    private volatile Queue<Candidate> ranking = new ConcurrentLinkedQueue<>();

    private long dueAt;

    public Census(ValueLog values, SizeSample sample) {
        this.values = values;
        this.sample = sample;
        refresh();
    }

    public synchronized void refresh() {
        long changed = values.bytesWritten() + sample.everRemovedLargeBytes();
        if (changed < dueAt) {
            return;
        }
        Map<Range, Long> fileBytes = fileBytes();
        LargeSizes live = sample.largeSizes();
        values.divide(Shards.of(live::bytesIn));
        ranking = fileBytes.entrySet().stream()
                .map(range -> new Candidate(range.getKey(), live.bytesIn(range.getKey()), (long) range.getValue()))
                .sorted(Comparator.comparingDouble(Candidate::ratio).reversed())
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        dueAt = changed + changeWorthCounting(live.bytesIn(Range.ALL));
    }

    static long changeWorthCounting(long liveBytes) {
        return liveBytes / RECOUNT_SHARE + MIN_CHANGE_BYTES;
    }

    /** The space that it takes, or more if most of it is punched: such files must not pile up. */
    static long weightOf(ValueFile file) {
        return Math.max(file.takenBytes(), file.length / SPARSEST);
    }

    static long weightOf(List<ValueFile> files) {
        return files.stream().mapToLong(Census::weightOf).sum();
    }

    /** A range is charged with the files of the narrower ranges in it too, since they hold some of its live values. */
    private Map<Range, Long> fileBytes() {
        List<ValueFile> files = values.filesInUse();
        Map<Range, Long> fileBytes = new HashMap<>();
        files.forEach(file -> fileBytes.put(file.range, 0L));
        for (ValueFile file : files) {
            Stream.iterate(
                            file.range,
                            Objects::nonNull,
                            range -> range.equals(Range.ALL) ? null : Shards.parentOf(range))
                    .forEach(range -> fileBytes.computeIfPresent(range, (_, bytes) -> bytes + weightOf(file)));
        }
        return fileBytes;
    }

    /** Makes the next refresh count again. */
    synchronized void expire() {
        dueAt = 0;
    }

    Queue<Candidate> ranking() {
        return ranking;
    }
}
