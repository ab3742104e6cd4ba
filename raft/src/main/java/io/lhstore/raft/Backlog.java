package io.lhstore.raft;

/**
 * Notices a follower that answers and yet never catches up. Commits need only a majority, so nothing else would keep
 * the writers from outrunning it for good. After a long patience they must leave it a share of its speed to gain with.
 */
final class Backlog {
    /** In election times. A process that has just started is slow for about this long. */
    private static final int PATIENCE = 30;

    /** The backlog must shrink by one part in this many of what the follower takes. */
    private static final int GAIN_PARTS = 4;

    private long behindSince;
    private long taken;
    private long allowed;
    private boolean exceeded;

    /**
     * Call every heartbeat period.
     *
     * @param behind whether it is fit and takes entries, but lags
     * @param takenBytes the log that it has acknowledged, from some fixed point
     */
    void review(boolean behind, long takenBytes, long lackingBytes, long now, Tuning tuning) {
        if (!behind || behindSince == 0) {
            behindSince = behind ? now : 0;
        }
        boolean patient = !behind || now - behindSince < PATIENCE * tuning.electionMillis();
        long withSlack = lackingBytes + (long) Replication.WINDOW * tuning.appendBytes();
        allowed = patient ? withSlack : Math.min(withSlack, allowed - Math.max(0, takenBytes - taken) / GAIN_PARTS);
        exceeded = lackingBytes > allowed;
        taken = takenBytes;
    }

    boolean holdsWritersBack() {
        return exceeded;
    }
}
