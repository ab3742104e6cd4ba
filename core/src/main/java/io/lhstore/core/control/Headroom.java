package io.lhstore.core.control;

/**
 * How busy a node's thread will be once the hand-overs that were ordered have taken effect. Each order changes the
 * estimate at once, and the node's reports correct it within seconds, so their delay causes no overshoot.
 */
final class Headroom {
    /** The estimate is the mean of about this many reports. */
    private static final int REPORTS = 15;
    /** Following a bucket is about this much of the work of leading it. Guessing low only makes the steps smaller. */
    private static final double FOLLOWING = 0.25;

    private final NodeLoad host;
    private int reports;
    private double busy;

    Headroom(NodeLoad host) {
        this.host = host;
    }

    void hear(double reported) {
        reports = Math.min(reports + 1, REPORTS);
        busy += (reported - busy) / reports;
    }

    /** A single report is too noisy to act on. */
    boolean isKnown() {
        return reports > REPORTS / 2;
    }

    /** The share of the time. */
    double busy() {
        return busy;
    }

    /** The same, if it led this much more of the hash space, or less. */
    double busyWith(double share) {
        return busy * (1 + share / (host.leaderShare + FOLLOWING * host.share));
    }

    /** Call before the plan changes. */
    void expect(double share) {
        busy = busyWith(share);
    }
}
