package io.lhstore.core.control.members;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Vitals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;

/**
 * Finds, within three reports, the processes that are far later than the usual one. It goes by their loops' latest reports:
 * by how long they stood still, which they know best themselves, and by how late their peers found them. See
 * journal/prompt-leaders.md.
 */
@NullMarked
final class LateProcesses {
    /** So few may be set aside that the others can take their leaders, even if load was the cause. */
    static final int PROCESSES_PER_PLACE = 6;

    private static final int TIMES_THE_USUAL = 3;

    /** Of a report's time. */
    private static final double OFTEN_STILL = 0.15;

    /** One pause counts for less than this, however long it is. */
    private static final double MOSTLY_STILL = 0.5;

    /** In report times. What one pause has held up is in the latest reports for two of them. */
    private static final double PATIENCE = 2.25;

    /** Prompt time takes away this much of what late time adds, so lateness that comes and goes still adds up. */
    private static final double FORGIVEN = 0.5;

    /** @param isStarved it mostly stands still, and does no more than the others, so load is not the cause */
    record Verdict(String process, Impairment cause, boolean isStarved, Figures figures) {}

    /** The medians of a process's loops. */
    record Figures(double still, double lateness, double running, boolean hasQueue, boolean blamesDisk) {
        static Figures of(List<Evidence> loops, long reportMillis) {
            return new Figures(
                    Evidence.median(loops, loop -> loop.stillMillis) / reportMillis,
                    Evidence.median(loops, Evidence::lateness),
                    Evidence.median(loops, Evidence::running),
                    Effort.meanOf(loops, reportMillis).hasQueue(),
                    2 * loops.stream().filter(Evidence::blamesDisk).count() > loops.size());
        }

        @Override
        public String toString() {
            return "%d ms late, and still for %d%% of the time"
                    .formatted(Math.round(lateness), Math.round(100 * still));
        }
    }

    private record Heard(Vitals vitals, long at) {}

    private final long reportMillis;
    private final Map<NodeLoad, Heard> latest = new TreeMap<>(NodeLoad.BY_ID);
    private final Map<String, Double> lateMillis = new TreeMap<>();
    private long judgedAt;

    LateProcesses(long reportMillis) {
        this.reportMillis = reportMillis;
    }

    void hear(NodeLoad host, Vitals vitals, long now) {
        latest.put(host, new Heard(vitals, now));
    }

    /**
     * Returns the worst first.
     *
     * @param hasBacklogs whether sound processes may answer late for now
     */
    List<Verdict> judge(long now, long floorMillis, boolean hasBacklogs) {
        long elapsed = Math.min(now - judgedAt, reportMillis);
        judgedAt = now;
        latest.values().removeIf(heard -> now - heard.at > 3 * reportMillis / 2);
        Map<String, Figures> processes = figures(floorMillis);
        lateMillis.keySet().retainAll(processes.keySet());
        List<Figures> all = List.copyOf(processes.values());
        // Where many are short of time, the others could not take over from the worst.
        long shortOfTime =
                all.stream().filter(process -> process.still > OFTEN_STILL).count();
        boolean compares = !Plants.isOn("crowded-machines-are-set-aside");
        if (all.isEmpty() || (compares && shortOfTime > SlowNodes.mostOf(all.size()))) {
            lateMillis.clear();
            return List.of();
        }
        double stillLimit =
                Math.max(OFTEN_STILL, compares ? TIMES_THE_USUAL * Evidence.median(all, Figures::still) : 0);
        double lateLimit = Math.max((double) floorMillis, TIMES_THE_USUAL * Evidence.median(all, Figures::lateness));
        double usualRunning = Evidence.median(all, Figures::running);
        List<Verdict> verdicts = new ArrayList<>();
        processes.forEach((process, figures) -> {
            boolean standsStill = figures.still > stillLimit;
            boolean isStarved = standsStill && figures.still >= MOSTLY_STILL && figures.running <= usualRunning;
            boolean answersLate = figures.lateness > lateLimit && !hasBacklogs && !figures.hasQueue;
            boolean isLate = (standsStill || answersLate) && all.size() >= PROCESSES_PER_PLACE;
            if (add(process, elapsed * (isStarved ? 2 : isLate ? 1 : -FORGIVEN)) && (isStarved || isLate)) {
                Impairment cause = standsStill
                        ? Impairment.SLOW_CPU
                        : figures.blamesDisk ? Impairment.SLOW_DISK : Impairment.SLOW_NETWORK;
                verdicts.add(new Verdict(process, cause, isStarved, figures));
            }
        });
        verdicts.sort(Comparator.comparingDouble(
                verdict -> -Math.max(verdict.figures.still / stillLimit, verdict.figures.lateness / lateLimit)));
        return verdicts;
    }

    /** Returns whether the process has been late for long enough. */
    private boolean add(String process, double millis) {
        double late = lateMillis.getOrDefault(process, 0.0) + millis;
        lateMillis.put(process, Math.clamp(late, 0, PATIENCE * reportMillis));
        return late >= PATIENCE * reportMillis;
    }

    private Map<String, Figures> figures(long floorMillis) {
        Map<NodeLoad, Evidence> loops = new TreeMap<>(NodeLoad.BY_ID);
        latest.forEach((host, heard) ->
                loops.computeIfAbsent(host, _ -> new Evidence()).addOwn(heard.vitals));
        Evidence.weighTestimony(loops, floorMillis);
        return loops.keySet().stream()
                .filter(host -> host.live && !host.warming)
                .collect(Collectors.groupingBy(
                        host -> host.process,
                        TreeMap::new,
                        Collectors.mapping(
                                loops::get,
                                Collectors.collectingAndThen(
                                        Collectors.toList(), evidence -> Figures.of(evidence, reportMillis)))));
    }
}
