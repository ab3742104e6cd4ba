package io.lhstore.core.control;

/**
 * How busy a node's thread will be once the hand-overs that were ordered have taken effect. Each order changes the
 * estimate at once, and the node's reports correct it within seconds, so their delay causes no overshoot.
 *
 * <p>A loop with more to do makes larger batches, so up to about 70% its share of the time says little of its load. Only
 * beyond that do queues grow.
 */
final class Headroom {
    /** Above this, a node is short of time. */
    private static final double SHORT = 0.8;
    /** Below this, it has time to spare. Between the two, it neither gives nor takes. */
    private static final double SPARE = 0.7;
    /** For this many reports after it was short of time, it takes nothing. */
    private static final int WARY_REPORTS = 100;

    /** The estimate is the mean of about this many reports. */
    private static final int REPORTS = 20;
    /** Following a bucket is about this much of the work of leading it. Guessing low only makes the steps smaller. */
    private static final double FOLLOWING = 0.25;

    private final NodeLoad host;
    private int reports;
    private int wary;
    private boolean shortOfTime;
    private double busy;

    Headroom(NodeLoad host) {
        this.host = host;
    }

    void hear(double reported) {
        reports = Math.min(reports + 1, REPORTS);
        estimate(busy + (reported - busy) / reports);
        wary = isShort() || host.overloaded ? WARY_REPORTS : Math.max(0, wary - 1);
    }

    boolean isShort() {
        return shortOfTime;
    }

    /** Whether it could lead this much more of the hash space. */
    boolean hasRoomFor(double share) {
        return isKnown() && wary == 0 && host.share > 0 && busyWith(share) < SPARE;
    }

    /** The share of the time. All that have time to spare count as equal. */
    double pressure() {
        return Math.max(SPARE, busy);
    }

    /** A few reports are too noisy to act on. */
    private boolean isKnown() {
        return reports >= REPORTS / 2;
    }

    private double busyWith(double share) {
        return busy * (1 + share / (host.leaderShare + FOLLOWING * host.share));
    }

    /** Call before the plan changes. */
    void expect(double share) {
        estimate(busyWith(share));
    }

    /** A node sheds down to the middle of the band, or noise would keep it shedding. */
    private void estimate(double next) {
        busy = next;
        shortOfTime = isKnown() && busy > (shortOfTime ? (SHORT + SPARE) / 2 : SHORT);
    }
}
