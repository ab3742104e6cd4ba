package io.lhstore.core.control.members;

import io.lhstore.protocol.wire.Vitals;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/** What some reports say about one node's pace: its own word, and that of its peers. */
final class Evidence {
    /** A window with fewer answers counts as if the rest had been prompt. */
    private static final int LEAST_ANSWERS = 6;

    private static final int LEAST_RESENT = 4;
    /** Linux's shortest time-out for a lost segment. */
    private static final int RESEND_MILLIS = 200;

    /** What it says of its peers. */
    private final List<Vitals.Lag> seen = new ArrayList<>();

    private int answers;
    int stalledMillis;
    int stillMillis;

    /** By the word of all its peers, slow ones included. */
    private long allegedSquares;

    private int reports;
    private double busy;
    private double keptWaiting;
    private long segments;
    private long resent;
    private long squares;
    private long lateMillis;
    private long diskMillis;

    void addOwn(Vitals vitals) {
        reports++;
        busy += vitals.getBusy();
        keptWaiting += vitals.getKeptWaiting();
        seen.addAll(vitals.getLagsList());
        answers += vitals.getProbesAnswered();
        stalledMillis += vitals.getStalledMillis();
        stillMillis += vitals.getStillMillis();
        segments += vitals.getSegments();
        resent += vitals.getResentSegments();
    }

    /**
     * Adds to each node what the others say of it. To a slow node all others seem slow, so the word of those that look much
     * worse than is usual does not count.
     */
    static void weighTestimony(Map<NodeLoad, Evidence> nodes, long floorMillis) {
        Int2ObjectMap<Evidence> byId = new Int2ObjectOpenHashMap<>();
        nodes.forEach((host, evidence) -> byId.put(host.id, evidence));
        nodes.values().forEach(witness -> witness.testify(byId, Evidence::allege));
        List<Evidence> heard = nodes.entrySet().stream()
                .filter(node -> node.getValue().isHeard(node.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        double most = 1.5 * median(heard, node -> node.allegedSquares) + floorMillis * floorMillis;
        nodes.forEach((host, witness) -> {
            if (!host.isSlow() && witness.allegedSquares <= most) {
                witness.testify(byId, Evidence::accept);
            }
        });
    }

    /** The lower of two middle ones, and 0 of none. */
    static <T> double median(List<T> all, ToDoubleFunction<T> measure) {
        return all.isEmpty() ? 0 : all.stream().mapToDouble(measure).sorted().toArray()[(all.size() - 1) / 2];
    }

    boolean isHeard(NodeLoad host) {
        return answers > 0 && !host.warming;
    }

    private void testify(Int2ObjectMap<Evidence> nodes, BiConsumer<Evidence, Vitals.Lag> testimony) {
        for (Vitals.Lag lag : seen) {
            Evidence accused = nodes.get(lag.getNode());
            if (accused != null) {
                testimony.accept(accused, lag);
            }
        }
    }

    private void allege(Vitals.Lag lag) {
        allegedSquares += lag.getSquares();
    }

    private void accept(Vitals.Lag lag) {
        squares += lag.getSquares();
        lateMillis += lag.getMillis();
        diskMillis += lag.getDiskMillis();
    }

    double busy() {
        return busy / Math.max(1, reports);
    }

    /** The share of the time in which its thread had a processor. */
    double running() {
        return (busy - keptWaiting) / Math.max(1, reports);
    }

    /** In milliseconds, as the root of the mean square, so that rare long waits count as the tail feels them. */
    double lateness() {
        return Math.max(Math.sqrt((double) squares / Math.max(LEAST_ANSWERS, answers)), lossMillis());
    }

    /** The same for its clients, each of whom waits for a time-out when a segment is lost. */
    double lossMillis() {
        return resent < LEAST_RESENT ? 0 : RESEND_MILLIS * Math.sqrt((double) resent / Math.max(resent, segments));
    }

    /** Waits for a processor hold up its syncs too, but not only those. */
    boolean blamesDiskAlone() {
        return 4 * diskMillis > 3 * lateMillis;
    }

    boolean blamesDisk() {
        return 2 * diskMillis > lateMillis && lossMillis() < lateness();
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%.1f ms late (%d answers, %.0f%% busy, %.0f%% running, disk %d ms, stalled %d ms, %d resent)",
                lateness(),
                answers,
                100 * busy(),
                100 * running(),
                diskMillis,
                stalledMillis,
                resent);
    }
}
