package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Member;

/**
 * What the nodes of a cluster may log and send. A node understands all of its own level at any time, but uses it only
 * once the cluster has that level, which the control group raises when every member supports it. It never falls.
 *
 * <p>A new meaning in a bucket's log takes a new kind of command, never a new field of an old kind. An older node then
 * stops at it, where it would ignore the field and go wrong.
 */
public final class FeatureLevel {
    /** The highest that this release supports. */
    public static final int SUPPORTED = 8;

    /** The lowest that another program must support to be worked with. All of it is in use, whatever a stored table says. */
    public static final int OLDEST = 6;

    /** From here on, the control group keeps how far each folder has got. */
    public static final int FOLDER_MARKS = 7;

    /** From here on, an emptied replica of a bench's pair counts only after an operator's word on its partner. */
    public static final int TWIN_WORDS = 7;

    /** From here on, locks have footprints, and the keys that a recovery leaves in doubt are refused. */
    public static final int DOUBTS = 7;

    /** From here on, beats say whether their sender's disk hangs, and which nodes are far behind. */
    public static final int TOLD_LAGS = 7;

    /** From here on, a long list of revoked certificates is only in the deltas that change it. */
    public static final int MANY_REVOKED = 7;

    /** From here on, the cluster may be told to use zstd. */
    public static final int ZSTD = 7;

    /** From here on, a connection can be limited to the rights of another certificate. */
    public static final int ON_BEHALF = 7;

    /** From here on, coordinators send their steps as flat records. */
    public static final int STEPS = 7;

    /** From here on, a listing can have its keys' commits. */
    public static final int DATED_LISTINGS = 7;

    /** From here on, starts register with the control group, which may release one of a bench's pair from the other. */
    public static final int RELEASES = 7;

    /** From here on, a recheck can be from a snapshot that is not the asker's start. */
    public static final int DETACHED_RECHECKS = 8;

    /** From here on, a feed remembers where it was skipped to, and never goes back beyond that. */
    public static final int FEED_SKIPS = 8;

    /** From here on, all nodes read in a table's own entry whether it had a namesake. */
    public static final int NAMESAKES = 8;

    /** From here on, an observer can come to hear of recipes' keys without a drop, and those of 0.6.0 go on hearing. */
    public static final int WIDER_OBSERVERS = 8;

    /** From here on, a recovery parks the notifications of the runs that it can't decide, in any bucket. */
    public static final int UNDECIDED_RUNS = 8;

    /** From here on, a writer can vouch that a key which is named like an index's term is an ordinary one. */
    public static final int VOUCHERS = 8;

    private FeatureLevel() {}

    /** Why something of that level is refused. */
    public static String advice(int level) {
        return "this needs feature level " + level + ": finish upgrading the nodes";
    }

    /** Whether no member keeps the cluster from that level, so that it has it or is about to. */
    public static boolean isSupportedByAll(int level, Layout layout) {
        return layout.members().stream()
                .allMatch(member -> member.getState() == Member.State.REMOVED || member.getFeatureLevel() >= level);
    }
}
