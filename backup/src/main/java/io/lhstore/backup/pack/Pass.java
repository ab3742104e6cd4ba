package io.lhstore.backup.pack;

import io.lhstore.protocol.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The tasks that merge groups of neighbouring runs, each group into one run. A run is a list of files whose ranges follow
 * one another, and later runs have later input. Every machine computes the same tasks from the same runs.
 */
record Pass(List<Task> tasks, int groups) {
    /** It writes one file. */
    record Task(int group, List<List<RunFile>> runs, Range range) {}

    private record Sample(long position, long bytes) {}

    /** So that a small input too keeps all cores busy, both here and in its restore. */
    private static final int LEAST_TASKS = 64;

    private static final int LEAST_TASKS_PER_MACHINE = 16;

    static Pass over(List<List<RunFile>> runs, Terms terms) {
        Sizes sizes = terms.sizes();
        long bytes =
                runs.stream().flatMap(List::stream).mapToLong(RunFile::bytes).sum();
        long least = Math.max(LEAST_TASKS, (long) LEAST_TASKS_PER_MACHINE * terms.machines());
        long taskBytes = Math.clamp(bytes / least, sizes.leastFileBytes(), sizes.mostFileBytes());
        int groups = Math.max(1, Math.ceilDiv(runs.size(), sizes.runsAtOnce()));
        List<Task> tasks = new ArrayList<>();
        for (int group = 0; group < groups; group++) {
            List<List<RunFile>> own = runs.subList(
                    (int) ((long) group * runs.size() / groups), (int) ((group + 1L) * runs.size() / groups));
            for (Range range : divide(own, taskBytes)) {
                tasks.add(new Task(group, own, range));
            }
        }
        return new Pass(tasks, groups);
    }

    /** Its files are the backup's. */
    boolean isLast() {
        return groups == 1;
    }

    /** By samples, since the keys need not be spread evenly. A range never divides a row. */
    private static List<Range> divide(List<List<RunFile>> runs, long taskBytes) {
        List<Sample> samples = runs.stream()
                .flatMap(List::stream)
                .flatMap(file -> file.samples().stream()
                        .map(position -> new Sample(
                                position, file.bytes() / file.samples().size())))
                .sorted(Comparator.comparing(Sample::position, Long::compareUnsigned))
                .toList();
        List<Range> ranges = new ArrayList<>();
        long first = 0;
        long bytes = 0;
        for (Sample sample : samples) {
            if (bytes >= taskBytes && sample.position != first) {
                ranges.add(new Range(first, sample.position - 1));
                first = sample.position;
                bytes = 0;
            }
            bytes += sample.bytes;
        }
        ranges.add(new Range(first, Range.ALL.last()));
        return ranges;
    }
}
