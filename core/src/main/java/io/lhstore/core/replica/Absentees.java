package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.jspecify.annotations.NullMarked;

/** Which nodes this one's groups should bench, and which they should wait for no longer. */
@NullMarked
final class Absentees {
    private static final int FEATURE_LEVEL = 5;

    /**
     * In times that it takes to count as down. A process that has ended returns unproven, and so is of no use without both
     * of the pair anyway. One that is only silent could stand in for either at once, were it not benched.
     */
    private static final int SILENCE = 5;

    private final Context context;
    private final Beats beats;
    private final long startedAt;
    private final Int2LongMap givenUpAt = new Int2LongOpenHashMap();

    Absentees(Context context, Beats beats) {
        this.context = context;
        this.beats = beats;
        startedAt = context.now();
    }

    /** Where all disks are trusted, no restart stops a group, and a bench has only its price. */
    boolean isAway(int node) {
        if (context.layout.featureLevel() < FEATURE_LEVEL
                || context.settings.isOn(Setting.TRUST_DISK)
                || beats.isBeating(node)) {
            return false;
        }
        long silence = context.now() - Math.max(startedAt, beats.heardAt(node));
        long downMillis = context.settings.get(Setting.DOWN_MILLIS);
        // If only this node's link to it is cut, it can still take this node's place. So somebody else must miss it
        // too.
        return context.peers.isGone(node)
                ? silence >= downMillis && (isDown(node) || context.peers.isMissedElsewhere(node))
                : silence >= SILENCE * downMillis && isDown(node);
    }

    private boolean isDown(int node) {
        Member member = context.layout.member(node);
        return member != null
                && (member.getState() != Member.State.UP || member.getImpairment() == Impairment.DISK_STUCK);
    }

    /** An operator says that it is lost for good. That holds until it is heard again. */
    void giveUp(int node) {
        givenUpAt.put(node, context.now());
    }

    boolean isGivenUp(int node) {
        Member member = context.layout.member(node);
        return node != context.self()
                && (beats.heardAt(node) < givenUpAt.getOrDefault(node, Long.MIN_VALUE)
                        || (member != null && member.getState() == Member.State.REMOVED));
    }
}
