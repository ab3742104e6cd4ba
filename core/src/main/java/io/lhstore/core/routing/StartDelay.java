package io.lhstore.core.routing;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long clients should hold a new transaction that needs this node. The delay is a queue that the node keeps at its
 * clients, where waiting costs nothing and holds no snapshot or lock. While it grows by half a second each second, half
 * as many transactions start, however many clients there are. So the node's own queue sets how fast the delay changes.
 */
final class StartDelay {
    /** A queue counts only if it lasts this long, and for some samples. A pause and the long turn after it do not. */
    private static final int WINDOW_MILLIS = 100;

    private static final int LEAST_SAMPLES = 3;
    /** A node that is late with fewer requests in a window is late for some other reason. */
    private static final int LEAST_REQUESTS = 10;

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
     * A delay relieves only part of a node's work, and a longer queue makes larger batches. So each millisecond of queue
     * beyond the target is worth only this much delay, up to a few times the target.
     */
    private static final int DELAY_PER_QUEUE = 20;

    private static final int MOST_TARGETS = 3;

    private static final int LONGEST_STEP_MILLIS = 1000;
    private static final int LONGEST_MILLIS = 60_000;

    private record Sample(long at, long queueMillis, long requests) {}

    private final long targetMillis;
    private final Deque<Sample> window = new ArrayDeque<>();
    private long requests;
    private long queuedAt;
    private long standingMillis;
    private double millis;

    StartDelay(long targetMillis) {
        this.targetMillis = targetMillis;
    }

    /** A request has come that a longer delay would have put off. */
    void countRequest() {
        requests++;
    }

    /** @param queueMillis how long work now waits in this node */
    void sample(long now, long queueMillis) {
        long step = window.isEmpty() ? 0 : Math.min(now - window.getLast().at, LONGEST_STEP_MILLIS);
        window.add(new Sample(now, queueMillis, requests));
        while (window.size() > LEAST_SAMPLES && now - window.getFirst().at > WINDOW_MILLIS) {
            window.remove();
        }
        standingMillis = queueMillis;
        window.forEach(sample -> standingMillis = Math.min(standingMillis, sample.queueMillis));
        boolean loaded = requests - window.getFirst().requests >= LEAST_REQUESTS;
        double excess = loaded ? standingMillis / target() - 1 : -1;
        if (excess > -0.5) {
            queuedAt = now;
        }
        double growth = Math.min(
                FASTEST_GROWTH, GAIN * excess * (1 + Math.max(0, now - queuedAt - PATIENCE_MILLIS) / CALM_MILLIS));
        millis = Math.clamp(millis + growth * step, 0, LONGEST_MILLIS);
    }

    private double target() {
        return Math.min(targetMillis + millis / DELAY_PER_QUEUE, MOST_TARGETS * (double) targetMillis);
    }

    int millis() {
        return millis == 0 ? 0 : (int) Math.clamp(millis + DAMPING * (standingMillis - target()), 0, LONGEST_MILLIS);
    }

    /** The shortest queue of the window. */
    int standingMillis() {
        return (int) standingMillis;
    }
}
