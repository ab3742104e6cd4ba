package io.lhstore.core.runtime;

/**
 * Says when a node should be handed nothing more for now. Its replicas may be catching up, and a new process runs the
 * code that leads many times slower until that is compiled. So it takes on a load that grows slowly at first.
 */
public final class WarmUp {
    /** The first few groups come an election time apart, busy or not. */
    private static final int COLD_TAKE_OVERS = 3;

    /** In election times: how long it takes from the first call served to the node's whole share of busy ones. */
    private static final int RAMP = 20;

    private final long electionMillis;
    private int takeOvers;
    private long firstServedAt;
    private long settlingUntil;

    WarmUp(long electionMillis) {
        this.electionMillis = electionMillis;
        // It can't yet know how far behind it is.
        behind(0);
    }

    public void behind(long now) {
        settlingUntil = now + electionMillis;
    }

    public void served(long now) {
        firstServedAt = firstServedAt == 0 ? now : firstServedAt;
    }

    public void tookOver(long now) {
        if (takeOvers++ < COLD_TAKE_OVERS) {
            behind(now);
        }
    }

    /** Call every heartbeat period, with the number of groups that served in it, and that the node should lead. */
    public void review(int busy, int share, long now) {
        double progress = (double) (now - firstServedAt) / (RAMP * electionMillis);
        if (takeOvers > 0 && progress < 1 && busy > COLD_TAKE_OVERS + share * progress * progress) {
            settlingUntil = Math.max(settlingUntil, now + electionMillis / 4);
        }
    }

    public boolean isSettling(long now) {
        return now < settlingUntil;
    }
}
