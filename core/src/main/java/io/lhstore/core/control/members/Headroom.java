package io.lhstore.core.control.members;

import io.lhstore.protocol.wire.Vitals;

/**
 * How busy a node's thread will be once the hand-overs that were ordered have taken effect. Each order changes the
 * estimate at once, and the node's reports correct it within seconds, so their delay causes no overshoot.
 *
 * <p>A loop with more to do makes larger batches, so up to about 70% its share of the time says little of its load. Only
 * beyond that do queues grow. The share stops at 100%, so the share of the time by which ticks are late is added to it.
 */
public final class Headroom {
    /** Above this, a node is short of time. */
    private static final double SHORT = 0.8;
    /** Below this, it has time to spare. Between the two, it neither gives nor takes. */
    private static final double SPARE = 0.7;
    /** Only a node this idle takes leaders for the sake of even shares. Else every calm spell would undo a busy one's moves. */
    private static final double IDLE = 0.5;
    /** Above this, a node has a queue and holds transactions back. Any other that stays below the next figure helps it. */
    private static final double QUEUED = 1.2;

    private static final double UNQUEUED = 1.1;

    /** For this many reports after it was short of time, it takes nothing, and sheds down to the middle of the band. */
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

    void hear(Vitals vitals, long reportMillis) {
        double reported = vitals.getBusy() + Math.min(1, (double) vitals.getStalledMillis() / reportMillis);
        reports = Math.min(reports + 1, REPORTS);
        estimate(busy + (reported - busy) / reports);
        wary = isShort() || host.overloaded ? WARY_REPORTS : Math.max(0, wary - 1);
    }

    public boolean isShort() {
        return shortOfTime;
    }

    /** Whether it could lead this much more of the hash space. */
    public boolean hasRoomFor(double share) {
        return isKnown() && wary == 0 && host.share > 0 && busyWith(share) < SPARE;
    }

    public boolean staysIdleWith(double share) {
        return hasRoomFor(share) && busyWith(share) < IDLE;
    }

    public boolean canRescue(Headroom other, double share) {
        return other.busy > QUEUED && isKnown() && host.share > 0 && busyWith(share) < UNQUEUED;
    }

    /** The share of the time. All that have time to spare count as equal. */
    public double pressure() {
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
    public void expect(double share) {
        estimate(busyWith(share));
    }

    /** A node that stopped just below the limit would be taken over it by noise, again and again. */
    private void estimate(double next) {
        busy = next;
        shortOfTime = isKnown() && busy > (shortOfTime || wary > 0 ? (SHORT + SPARE) / 2 : SHORT);
    }
}
