package io.lhstore.raft;

/**
 * How fast a follower that has fallen behind gains on its group's writers. It is sent no more than twice what they
 * write: at full speed, the work of a ten-second absence is done in two, by nodes and disks that the commits need too.
 * And after a long patience they may write no more than three quarters of what it takes: commits need only a majority,
 * so nothing else would keep them from outrunning it for good.
 */
final class CatchUp {
    private static final int TIMES_THE_PROPOSALS = 2;

    /** What it lacks must shrink by one part in this many of what it takes. */
    private static final int GAIN_PARTS = 4;

    /** In election times. A process that has just started is slow for about this long. */
    private static final int PATIENCE = 30;

    private long sendable;
    private long earned;
    private long behindSince;
    private long taken;
    private long mayLack;
    private boolean outrun;

    void proposed(long bytes) {
        earned += TIMES_THE_PROPOSALS * bytes;
        sendable += TIMES_THE_PROPOSALS * bytes;
    }

    void sent(long bytes) {
        sendable -= bytes;
    }

    /**
     * Call every heartbeat period.
     *
     * @param behind whether it is fit and takes entries, but lags
     * @param takenBytes the log that it has acknowledged, from some fixed point
     * @param groupsLagging those of this node that lag on that one, and share the least rate
     */
    void beat(boolean behind, long takenBytes, long lackingBytes, int groupsLagging, long now, Tuning tuning) {
        // What was earned just before the beat could not be spent yet. Nothing else is saved up, and nothing is owed:
        // even the largest entry goes within a heartbeat.
        long least = tuning.catchUpBytesPerSecond().getAsLong() * tuning.heartbeatMillis() / 1000 / groupsLagging;
        sendable = Math.max(1, least - earned) + Math.clamp(sendable, 0, earned);
        earned = 0;

        if (!behind || behindSince == 0) {
            behindSince = behind ? now : 0;
        }
        boolean patient = !behind || now - behindSince < PATIENCE * tuning.electionMillis();
        long withSlack = lackingBytes + (long) Replication.WINDOW * tuning.appendBytes();
        mayLack = patient ? withSlack : Math.min(withSlack, mayLack - Math.max(0, takenBytes - taken) / GAIN_PARTS);
        outrun = lackingBytes > mayLack;
        taken = takenBytes;
    }

    long allowedBytes() {
        return sendable;
    }

    boolean holdsWritersBack() {
        return outrun;
    }
}
