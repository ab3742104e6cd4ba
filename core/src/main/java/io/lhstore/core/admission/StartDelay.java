package io.lhstore.core.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * How long clients should hold a new transaction that needs this node. The delay is a queue that the node keeps at its
 * clients, where waiting costs nothing and holds no snapshot or lock. While it grows by half a second each second, half
 * as many transactions start, however many clients there are. So the node's own queue sets how fast the delay changes.
 */
final class StartDelay {
    /** The queue is the mean over this long, and over some samples. */
    private static final int WINDOW_MILLIS = 300;

    private static final int LEAST_SAMPLES = 6;
    /** The longest samples are left out, so that a pause and the long turn after it count for nothing. */
    private static final int OUTLIERS = 2;
    /** A node that is late with fewer requests in a window is late for some other reason. */
    private static final int LEAST_REQUESTS = 30;

    /** The delay's growth with a queue of twice the target. */
    private static final double GAIN = 0.5;
    /** A transaction waits in about so many queues. To add them to the delay slows the starts as soon as a queue grows. */
    private static final int DAMPING = 6;
    /** Hardly any transaction starts at this growth. More would only leave the node idle once its queue is gone. */
    private static final double FASTEST_GROWTH = 1;
    /** After this long without a queue, the delay falls faster with each {@link #CALM_MILLIS}. */
    private static final int PATIENCE_MILLIS = 1000;

    private static final double CALM_MILLIS = 250;

    /**
     * A node that is overloaded alone gets much work that its delay does not hold back, and a longer queue makes larger
     * batches. So there each millisecond of queue beyond the target is worth only this much delay, up to a few targets.
     */
    private static final int DELAY_PER_QUEUE = 20;

    private static final int MOST_TARGETS = 3;

    private static final int LONGEST_STEP_MILLIS = 1000;
    private static final int LONGEST_MILLIS = 60_000;

    private record Sample(long at, long step, long queueMillis, long requests) {}

    private final long targetMillis;
    private final Deque<Sample> window = new ArrayDeque<>();
    private long requests;
    private long queuedAt;
    private long standingMillis;
    private double millis;
    private boolean alone;

    StartDelay(long targetMillis) {
        this.targetMillis = targetMillis;
    }

    /** A request has come that a longer delay would have put off. */
    void countRequest() {
        requests++;
    }

    /**
     * @param queueMillis how long work now waits in this node
     * @param alone whether few of its peers ask for a delay
     */
    void sample(long now, long queueMillis, boolean alone) {
        this.alone = alone;
        long step = window.isEmpty() ? 0 : Math.min(now - window.getLast().at, LONGEST_STEP_MILLIS);
        window.add(new Sample(now, step, queueMillis, requests));
        while (window.size() > LEAST_SAMPLES && now - window.getFirst().at > WINDOW_MILLIS) {
            window.remove();
        }
        standingMillis = meanQueue();
        boolean loaded = requests - window.getFirst().requests >= LEAST_REQUESTS;
        double excess = loaded ? standingMillis / target() - 1 : -1;
        if (excess > -0.5) {
            queuedAt = now;
        }
        double growth = Math.min(
                FASTEST_GROWTH, GAIN * excess * (1 + Math.max(0, now - queuedAt - PATIENCE_MILLIS) / CALM_MILLIS));
        millis = Math.clamp(millis + growth * step, 0, LONGEST_MILLIS);
    }

    /** By time, since most work arrives during the long turns. */
    private long meanQueue() {
        List<Sample> usual = new ArrayList<>(window);
        usual.sort(Comparator.comparingLong(Sample::queueMillis));
        long sum = 0;
        long time = 0;
        for (Sample sample : usual.subList(0, Math.max(0, usual.size() - OUTLIERS))) {
            sum += sample.queueMillis * sample.step;
            time += sample.step;
        }
        return sum / Math.max(1, time);
    }

    private double target() {
        return alone
                ? Math.min(targetMillis + millis / DELAY_PER_QUEUE, MOST_TARGETS * (double) targetMillis)
                : targetMillis;
    }

    int millis() {
        return millis == 0 ? 0 : (int) Math.clamp(millis + DAMPING * (standingMillis - target()), 0, LONGEST_MILLIS);
    }

    int standingMillis() {
        return (int) standingMillis;
    }
}
