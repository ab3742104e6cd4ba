package io.lhstore.core.control.members;

import org.jspecify.annotations.NullMarked;

/** What one loop's reports have said of the time in which it stood still, in shares of a report's time. */
@NullMarked
final class Stillness {
    static final double OFTEN = 0.15;

    /** One pause counts for less than this, however long it is. */
    private static final double MOSTLY = 0.5;

    private static final int LATE_REPORTS = 3;
    private static final int STARVED_REPORTS = 2;

    /** The mean is over about this many. */
    private static final int REPORTS_REMEMBERED = 50;

    private double lateReports;
    private int starvedReports;
    private double mean;

    /** @param limit a report above it is a late one */
    void hear(double share, double limit) {
        lateReports = Math.clamp(lateReports + (share > limit ? 1 : -LateProcesses.FORGIVEN), 0, LATE_REPORTS);
        starvedReports = share > limit && share >= MOSTLY ? starvedReports + 1 : 0;
        mean += (Math.min(share, MOSTLY) - mean) / REPORTS_REMEMBERED;
    }

    /** Only the mean outlasts this. */
    void pardon() {
        lateReports = 0;
        starvedReports = 0;
    }

    boolean persists() {
        return lateReports == LATE_REPORTS;
    }

    boolean isStarved() {
        return starvedReports >= STARVED_REPORTS;
    }

    double mean() {
        return mean;
    }
}
