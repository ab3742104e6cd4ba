package io.lhstore.core.relay;

import io.lhstore.core.runtime.Basics;

/** Whether this node's table is behind those of its peers, by what their frames say. */
public final class TableLag {
    private final Basics context;
    private final long lateMillis;
    private final VersionAges forAsking = new VersionAges();
    private final VersionAges forForwarding = new VersionAges();
    private int informant;
    private long informedAt;
    private long due;

    public TableLag(Basics context) {
        this.context = context;
        lateMillis = VersionAges.lateMillis(context.settings);
    }

    public void heard(int node, long version) {
        if (version > context.layout.version()) {
            informant = node;
            informedAt = context.now();
            forAsking.note(version, informedAt);
            forForwarding.note(version, informedAt);
        }
    }

    public void tick() {
        due = forForwarding.asOf(context.now() - lateMillis - context.pace.leastLinkAllowance());
    }

    /** A peer with a table that should have come by now, or 0. */
    public int informant() {
        return forAsking.asOf(context.now() - lateMillis / 2) > context.layout.version() && isAbout() ? informant : 0;
    }

    /** If so, the control group may have stopped waiting for this node, and a forward of its own could lead to a third. */
    public boolean isLate() {
        return due > context.layout.version() && isAbout();
    }

    /** The newer table may have been lost with all who had it. */
    private boolean isAbout() {
        return context.now() - informedAt < lateMillis;
    }
}
