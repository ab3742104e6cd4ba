package io.lhstore.core.routing;

import io.lhstore.core.replica.Replica;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import org.jspecify.annotations.Nullable;

/** Says why a request got nowhere, in words that end up in the client's error. */
final class Waits {
    private Waits() {}

    static String explain(Layout layout, int group, @Nullable Replica replica) {
        String name = Groups.name(group);
        if (replica == null) {
            return "no replica of " + name + " can be reached";
        }
        if (replica.service() != null) {
            return "a lock or a slow replica kept " + name + " waiting";
        }
        if (replica.raft().leaderId() != 0) {
            return name + " is changing its leader";
        }
        if (replica.raft().configuration().hasBench()) {
            return name + " has no leader: it has benched a replica that was away, and needs each of its nodes "
                    + Loops.nodesOf(replica.raft().configuration().getBench().getPairList(), layout)
                    + ". `lhstore status` says whether to start a node, to run `lhstore node trust`, or to recover";
        }
        return name + " has no leader: too few of its nodes "
                + Loops.nodesOf(replica.raft().configuration().getVotersList(), layout)
                + " are up with their data. A node that has restarted can't stand in for one that is down, because its"
                + " disk may be an old copy. `lhstore status` says whether to start a node, to run `lhstore node trust`,"
                + " or to recover";
    }
}
