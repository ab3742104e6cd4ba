package io.lhstore.core.control.members;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;

/** Remembers a node's silences, so that one which keeps coming back for a moment is not taken for a sound one. */
final class Absences {
    private static final int FLAPPING = 3;
    /** All is forgotten after this many grace periods without a silence. */
    private static final int GRACE_PERIODS_TO_FORGET = 2;

    private final long shortestMillis;
    private final Settings settings;
    private int count;
    private long missedMillis;
    private long returnedAt;
    private boolean isZoneAway;

    Absences(Settings settings, boolean flapping) {
        shortestMillis = settings.get(Setting.DOWN_MILLIS) / 2;
        this.settings = settings;
        count = flapping ? FLAPPING : 0;
    }

    /** Whether a silence of this length counts. */
    boolean counts(long silenceMillis) {
        return silenceMillis >= shortestMillis;
    }

    /** Most of the node's zone shares its present silence. That does not add up, since a zone is waited for. */
    void shareWithZone() {
        isZoneAway = true;
    }

    /** The node has reported, after that much silence. */
    void heard(long silenceMillis, long now) {
        if (counts(silenceMillis)) {
            count++;
            // One long outage has been dealt with by itself.
            missedMillis += isZoneAway ? 0 : Math.min(silenceMillis, forgetMillis() / GRACE_PERIODS_TO_FORGET / 2);
            returnedAt = now;
        } else if (now - returnedAt > forgetMillis()) {
            count = 0;
            missedMillis = 0;
        }
        isZoneAway = false;
    }

    boolean isFlapping() {
        return count >= FLAPPING;
    }

    /** The earlier silences that count towards the grace period. */
    long heldAgainstMillis() {
        return isFlapping() ? missedMillis : 0;
    }

    private long forgetMillis() {
        return GRACE_PERIODS_TO_FORGET * settings.get(Setting.REPAIR_MILLIS);
    }
}
