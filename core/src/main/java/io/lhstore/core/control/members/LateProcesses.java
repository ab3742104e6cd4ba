package io.lhstore.core.control.members;

import static io.lhstore.core.control.members.Evidence.median;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Vitals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.NullMarked;

/**
 * Finds, within three reports, the processes that are far later than the usual one is now, and later than it has been
 * recently. It goes by how long their loops stood still, which they know best themselves, and by how late their peers found
 * them. See journal/prompt-leaders.md.
 */
@NullMarked
final class LateProcesses {
    /** So few may be set aside that the others can take their leaders, even if load was the cause. */
    static final int PROCESSES_PER_PLACE = 6;

    /** Prompt time takes away this much of what late time adds, so lateness that comes and goes still adds up. */
    static final double FORGIVEN = 0.5;

    private static final int TIMES_THE_USUAL = 3;

    /** In report times. What one pause has held up is in the latest reports for two of them. */
    private static final double PATIENCE = 2.25;

    /** In report times. A process's worst moment counts for half after this. */
    private static final double HALF_LIFE = 50;

    /** A loop that is no busier can lead half as much again. */
    private static final double ROOMY = Effort.SATURATED / 1.5;

    /** Of a core. A loop that uses no more than this beyond the usual has about as much to do. */
    private static final double SAME_WORK = 0.1;

    /** @param isSick load is not the cause, so those that take its leaders won't be late in turn */
    record Verdict(String process, Impairment cause, boolean isSick, Figures figures) {}

    /** The medians of a process's loops, by their latest reports. */
    record Figures(double still, double lateness, Effort effort, boolean blamesDisk) {
        static Figures of(List<Evidence> loops, long reportMillis) {
            return new Figures(
                    median(loops, loop -> loop.stillMillis) / reportMillis,
                    median(loops, Evidence::lateness),
                    Effort.meanOf(loops, reportMillis),
                    2 * loops.stream().filter(Evidence::blamesDisk).count() > loops.size());
        }

        @Override
        public String toString() {
            return "%d ms late, and still for %d%% of the time"
                    .formatted(Math.round(lateness), Math.round(100 * still));
        }
    }

    private record Heard(Vitals vitals, long at) {
        /** A loop that is short of time reports seldom, and must count as such in between. Its timings are soon past. */
        Heard aged(long now) {
            return new Heard(
                    vitals.toBuilder()
                            .clearLags()
                            .clearProbesAnswered()
                            .clearResentSegments()
                            .build(),
                    now);
        }
    }

    /** What is remembered of a process. */
    private static final class Past {
        final Map<Integer, Stillness> loops = new TreeMap<>();
        double lateMillis;
        double worstStill;
        double worstLateness;

        void note(Figures figures, double kept) {
            worstStill = Math.max(figures.still, kept * worstStill);
            worstLateness = Math.max(figures.lateness, kept * worstLateness);
        }

        void pardon() {
            lateMillis = 0;
            loops.values().forEach(Stillness::pardon);
        }

        boolean mostLoops(Predicate<Stillness> test) {
            return 2 * loops.values().stream().filter(test).count() > loops.size();
        }

        double meanStill() {
            return median(List.copyOf(loops.values()), Stillness::mean);
        }
    }

    /** @param isTimed whether its peers have probed it */
    private record Subject(String name, boolean keepsBuckets, boolean isTimed, Figures figures, Past past) {
        /** Long turns count here too. */
        boolean isShortOfTime() {
            return Math.max(Math.max(figures.still, past.meanStill()), figures.effort.stalled()) > Stillness.OFTEN;
        }
    }

    private final long reportMillis;
    private final Map<NodeLoad, Heard> latest = new TreeMap<>(NodeLoad.BY_ID);
    private final Map<String, Past> pasts = new TreeMap<>();
    private double stillLimit = Stillness.OFTEN;
    private long judgedAt;

    LateProcesses(long reportMillis) {
        this.reportMillis = reportMillis;
    }

    void hear(NodeLoad host, Vitals vitals, long now) {
        if (host.warming) {
            pasts.remove(host.process);
        } else {
            pastOf(host.process)
                    .loops
                    .computeIfAbsent(host.id, _ -> new Stillness())
                    .hear((double) vitals.getStillMillis() / reportMillis, stillLimit);
        }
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
        latest.keySet().removeIf(host -> !host.live);
        latest.replaceAll((_, heard) -> now - heard.at > 3 * reportMillis / 2 ? heard.aged(now) : heard);
        List<Subject> all = processes(floorMillis);
        double kept = Math.pow(0.5, elapsed / (HALF_LIFE * reportMillis));
        all.forEach(process -> process.past.note(process.figures, kept));
        // Relays and control nodes have other work and other disks, and can take no bucket.
        List<Subject> usual = all.stream().filter(Subject::keepsBuckets).toList();
        List<Subject> timed = usual.stream().filter(Subject::isTimed).toList();
        boolean compares = !Plants.isOn("crowded-machines-are-set-aside");
        if (compares) {
            stillLimit = limit(Stillness.OFTEN, usual, Figures::still, past -> past.worstStill);
        }
        // Where many are short of time, the others could not take over from the worst.
        if (compares && usual.stream().filter(Subject::isShortOfTime).count() > SlowNodes.mostOf(usual.size())) {
            all.forEach(process -> process.past.pardon());
            return List.of();
        }
        double lateLimit = limit((double) floorMillis, timed, Figures::lateness, past -> past.worstLateness);
        double meanLimit = Math.max(Stillness.OFTEN, TIMES_THE_USUAL * median(usual, one -> one.past.meanStill()));
        double usualRunning = median(usual, process -> process.figures.effort.running());
        boolean haveRoom = median(usual, process -> process.figures.effort.busy()) <= ROOMY;
        List<Verdict> verdicts = new ArrayList<>();
        for (Subject process : all) {
            Figures figures = process.figures;
            Past past = process.past;
            double extraWork = figures.effort.running() - usualRunning;
            boolean isStarved = past.mostLoops(Stillness::isStarved) && extraWork <= 0;
            boolean isChronic = past.meanStill() > meanLimit && haveRoom && extraWork <= SAME_WORK;
            boolean standsStill = figures.still > Stillness.OFTEN;
            boolean isSick = standsStill && (isStarved || isChronic);
            boolean answersLate = figures.lateness > lateLimit && !hasBacklogs && !figures.effort.hasQueue();
            boolean isLate = staysLate(past, answersLate, elapsed) || past.mostLoops(Stillness::persists);
            if (isSick || (isLate && all.size() >= PROCESSES_PER_PLACE)) {
                Impairment cause = standsStill
                        ? Impairment.SLOW_CPU
                        : figures.blamesDisk ? Impairment.SLOW_DISK : Impairment.SLOW_NETWORK;
                verdicts.add(new Verdict(process.name, cause, isSick, figures));
            }
        }
        verdicts.sort(Comparator.comparingDouble(
                verdict -> -Math.max(verdict.figures.still / stillLimit, verdict.figures.lateness / lateLimit)));
        return verdicts;
    }

    /** Where every process has a bad moment now and then, the median of one moment says nothing of that. */
    private static double limit(
            double floor, List<Subject> usual, ToDoubleFunction<Figures> now, ToDoubleFunction<Past> worst) {
        double recently = Plants.isOn("common-pauses-are-chased")
                ? 0
                : median(usual, process -> worst.applyAsDouble(process.past));
        return Math.max(
                Math.max(floor, recently),
                TIMES_THE_USUAL * median(usual, process -> now.applyAsDouble(process.figures)));
    }

    private boolean staysLate(Past past, boolean answersLate, long elapsed) {
        double patience = PATIENCE * reportMillis;
        past.lateMillis = Math.clamp(past.lateMillis + elapsed * (answersLate ? 1 : -FORGIVEN), 0, patience);
        return past.lateMillis == patience;
    }

    private Past pastOf(String process) {
        return pasts.computeIfAbsent(process, _ -> new Past());
    }

    private List<Subject> processes(long floorMillis) {
        Map<NodeLoad, Evidence> evidence = new TreeMap<>(NodeLoad.BY_ID);
        latest.forEach((host, heard) ->
                evidence.computeIfAbsent(host, _ -> new Evidence()).addOwn(heard.vitals));
        Evidence.weighTestimony(evidence, floorMillis);
        Map<String, Map<NodeLoad, Evidence>> byProcess = new TreeMap<>();
        evidence.forEach((host, own) -> {
            if (!host.warming) {
                byProcess
                        .computeIfAbsent(host.process, _ -> new TreeMap<>(NodeLoad.BY_ID))
                        .put(host, own);
            }
        });
        List<Subject> processes = new ArrayList<>();
        byProcess.forEach((name, loops) -> processes.add(new Subject(
                name,
                loops.keySet().stream().anyMatch(NodeLoad::keepsBuckets),
                loops.entrySet().stream().anyMatch(loop -> loop.getValue().isHeard(loop.getKey())),
                Figures.of(List.copyOf(loops.values()), reportMillis),
                pastOf(name))));
        return processes;
    }
}
