package io.lhstore.core.pace;

import org.jspecify.annotations.NullMarked;

/** A rate limit on bytes, by the node's clock. A piece of any size may pass, and the next ones wait for its debt. */
@NullMarked
public final class Allowance {
    private long bytes;
    private long earnedAt;

    /** What is left unused is kept only up to {@code saved}. */
    public void earn(long now, long bytesPerSecond, long saved) {
        long earned = bytesPerSecond * Math.min(1000, now - earnedAt) / 1000;
        bytes = Math.min(Math.max(saved, earned), bytes + earned);
        earnedAt = now;
    }

    public void spend(long spent) {
        bytes -= spent;
    }

    public boolean isUsedUp() {
        return bytes < 0;
    }
}
