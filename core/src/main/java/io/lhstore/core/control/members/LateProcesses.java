package io.lhstore.core.control.members;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;

/**
 * Finds the processes whose loops are late together, as when the host takes their machine's cores away. So many loops
 * give far steadier evidence than one, so the limit is lower and the verdict quicker.
 */
@NullMarked
final class LateProcesses {
    private static final int TIMES_THE_MEDIAN = 3;

    /** A good window takes 1 away. */
    private static final int BAD_WINDOW = 2;

    /** The answers that one pause has held up may fall in two windows. */
    private static final int LATE_SCORE = 3 * BAD_WINDOW;

    private final Map<String, Integer> scores = new TreeMap<>();

    /** Takes one window's lateness of each process, and returns those that are too late, the worst first. */
    List<String> judge(Map<String, Double> lateness, long floorMillis) {
        double usual = lateness.values().stream().sorted().toList().get((lateness.size() - 1) / 2);
        double limit = Math.max((double) floorMillis, TIMES_THE_MEDIAN * usual);
        scores.keySet().retainAll(lateness.keySet());
        lateness.forEach((process, millis) -> scores.put(
                process,
                Math.clamp(scores.getOrDefault(process, 0) + (millis > limit ? BAD_WINDOW : -1), 0, LATE_SCORE)));
        return scores.keySet().stream()
                .filter(process -> scores.getOrDefault(process, 0) == LATE_SCORE)
                .sorted(Comparator.comparingDouble(process -> -lateness.getOrDefault(process, 0.0)))
                .toList();
    }
}
