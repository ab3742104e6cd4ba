package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.protocol.wire.GroupFact;
import java.util.List;

/** A bucket's move that is under way, and how it is getting on. */
public final class Move {
    private final long orderedAt;
    private final NodeLoad sender;
    private final List<NodeLoad> newcomers;
    private long advancedAt;
    private long mostCopied;

    Move(long now, NodeLoad sender, List<NodeLoad> newcomers) {
        orderedAt = now;
        advancedAt = now;
        this.sender = sender;
        this.newcomers = newcomers;
    }

    /** The node that is expected to send the snapshots. */
    NodeLoad sender() {
        return sender;
    }

    List<NodeLoad> newcomers() {
        return newcomers;
    }

    /** A snapshot that fails again and again at one point gets no further, and so does not count. */
    public void hear(GroupFact fact, long now) {
        if (fact.getCopiedBytes() > mostCopied || (fact.getCopyWaits() && mostCopied == 0)) {
            mostCopied = Math.max(mostCopied, fact.getCopiedBytes());
            advancedAt = now;
        }
    }

    /**
     * A snapshot carries history that a bucket's size leaves out, so no size says how long it should take. After its last
     * advance it gets as long again, in which a newcomer catches up, or a new leader copies as much.
     */
    boolean isOverdue(long now, long patienceMillis) {
        return now - advancedAt > patienceMillis + (advancedAt - orderedAt);
    }
}
