package io.lhstore.core.control.members;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.NullMarked;

/** The shares of a window in which a loop had work, had a processor, and was late with its ticks. */
@NullMarked
record Effort(double busy, double running, double stalled) {
    static final double SATURATED = 0.75;
    /** Of the usual loop's processor time. One that uses less is not late for having more to do. */
    private static final double FAIR = 0.7;
    /** Of the time in which it has work. A machine's other threads leave a loop more than this, even under full load. */
    private static final double STARVED = 1.0 / 3;
    /** Times the usual wait for a processor. */
    private static final double CROWDED = 1.5;

    static Effort meanOf(List<Evidence> loops, long windowMillis) {
        return new Effort(
                mean(loops, Evidence::busy),
                mean(loops, Evidence::running),
                mean(loops, loop -> loop.stalledMillis) / windowMillis);
    }

    /** It always has work and seldom a processor, so less work won't cure it. */
    boolean isStarved(Effort usual) {
        return busy > SATURATED && !getsProcessor() && running < FAIR * usual.running;
    }

    /** It may be late only because it has too much to do. */
    boolean hasQueue() {
        return busy > SATURATED && getsProcessor();
    }

    boolean getsProcessor() {
        return running >= STARVED * busy;
    }

    /** Whether loops like this queue for their machine's cores, though none has much to do by itself. */
    boolean isCrowded(Effort usual) {
        return keptWaiting() > Math.max(running, CROWDED * usual.keptWaiting())
                && running >= FAIR * usual.running
                && stalled < 0.5;
    }

    private double keptWaiting() {
        return busy - running;
    }

    private static double mean(List<Evidence> loops, ToDoubleFunction<Evidence> measure) {
        return loops.stream().mapToDouble(measure).average().orElse(0);
    }
}
