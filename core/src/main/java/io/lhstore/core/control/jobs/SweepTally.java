package io.lhstore.core.control.jobs;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.table.SweptSpans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepReport;
import io.lhstore.protocol.wire.SweptSpan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds up the nodes' reports of one pass. It moves on only by a part that begins where it stands. */
final class SweepTally {
    private final long timestamp;
    private final NavigableMap<Long, SweepReport.Part> ahead = new TreeMap<>(Long::compareUnsigned);
    private final Map<Long, Long> counters = new HashMap<>();
    private List<SweptSpan> swept;
    private List<ByteString> recipesLeft;
    private long position;
    private long keysBehind;
    private boolean whole;
    private String failure = "";

    SweepTally(ClusterJob.Builder job) {
        timestamp = job.getSweep().getTimestamp();
        position = job.getSweep().getPosition();
        swept = job.getSweep().getSweptList();
        recipesLeft = position == 0 ? List.of() : job.getSweep().getRecipesLeftList();
        whole = position == Range.ALL.last();
        keysBehind = job.getSweep().getTallied()
                ? job.getSweep().getKeysBehind()
                : job.getProgress().getKeys();
    }

    void hear(SweepReport report) {
        if (report.getTimestamp() != timestamp || whole) {
            return;
        }
        counters.merge(report.getCounter(), report.getKeys(), Math::max);
        failure = failure.isEmpty() ? report.getFailure() : failure;
        swept = SweptSpans.union(Stream.concat(swept.stream(), report.getSweptList().stream()));
        recipesLeft = RecipeKeys.named(recipesLeft, report.getRecipesLeftList());
        report.getPartsList().forEach(part -> ahead.putIfAbsent(part.getFirst(), part));
        for (SweepReport.Part part; !whole && (part = ahead.remove(position)) != null; ) {
            keysBehind += part.getKeys();
            whole = part.getLast() == Range.ALL.last();
            position = part.getLast() + (whole ? 0 : 1);
        }
        ahead.headMap(position).clear();
    }

    void recordSwept(ClusterJob.Builder job) {
        job.getSweepBuilder().clearSwept().addAllSwept(swept);
    }

    boolean isWhole() {
        return whole;
    }

    /** Empty if there is none. */
    String failure() {
        return failure;
    }

    /**
     * The parts have each key once, in a dry run or with tallies. The nodes' own totals have the unfinished parts too, but
     * lack what a node did just before it crashed.
     */
    void record(ClusterJob.Builder job) {
        boolean tallied = job.getSweep().getTallied();
        long actedOn = Math.max(
                job.getProgress().getKeys(),
                counters.values().stream().mapToLong(Long::longValue).sum());
        job.getSweepBuilder().setPosition(position).setKeysBehind(tallied ? keysBehind : 0);
        // Until a rule's pass is whole, what its last one has left stays in view.
        List<ByteString> left =
                RecipeKeys.named(recipesLeft, whole ? List.of() : job.getSweep().getRecipesLeftList());
        job.getSweepBuilder().clearRecipesLeft().addAllRecipesLeft(left);
        boolean exact = job.getSweep().getTask().getDryRun() || (tallied && whole && failure.isEmpty());
        job.getProgressBuilder()
                .setKeys(exact ? keysBehind : Math.max(actedOn, job.getSweep().getKeysBehind()));
    }
}
