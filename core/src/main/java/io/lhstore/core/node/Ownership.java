package io.lhstore.core.node;

import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Owner;
import io.lhstore.protocol.wire.Placement;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Whose the data folder is. Under any other id, a node would delete the replicas that the table has elsewhere. */
final class Ownership {
    /** In place of an address, for a node that only replays a folder. */
    static final String ANYBODY = "anybody";

    private final String address;
    private final Context context;
    private Owner owner = Owner.getDefaultInstance();
    private int unsynced;

    /** The id under which the folder last stood for election, or 0, and those that it has voted for since. */
    private int candidate;

    private final Set<Integer> votedFor = new HashSet<>();

    Ownership(String address, Context context) {
        this.address = address;
        this.context = context;
    }

    Owner owner() {
        return owner;
    }

    /** From a checkpoint or the log. In a folder of release 0.1.0 it comes after the table, which went by the address. */
    void restore(Owner saved) {
        owner = saved;
        if (saved.getNode() != 0 && context.self() != 0) {
            identify();
        }
    }

    /**
     * From the log. Only a candidate enters a term with a vote, which is for itself. A voter first enters it with none.
     *
     * @param term the replica's term before the vote
     */
    void witness(LogRecord.Vote vote, long term) {
        if (vote.getNode() != 0 && vote.getTerm() > term) {
            candidate = vote.getNode();
            votedFor.clear();
        } else if (vote.getNode() != 0) {
            votedFor.add(vote.getNode());
        }
    }

    void record(Owner.Builder changed) {
        if (!owner.equals(changed.build())) {
            owner = changed.build();
            context.log.append(LogRecord.newBuilder().setOwner(owner).build());
            unsynced++;
            context.log.afterSync(() -> unsynced--);
        }
    }

    /** Waits for nothing else in the log: on a slow disk, pledges that came in bursts would never all be fresh at once. */
    void onceDurable(Runnable action) {
        if (unsynced == 0) {
            action.run();
        } else {
            context.log.afterSync(action);
        }
    }

    void record(long cluster, int node) {
        record(Owner.newBuilder().setCluster(cluster).setNode(node));
    }

    /** This node's id in the folder's first table. Only a folder that names no owner goes by the address. */
    int identify() {
        Member member = owner.getNode() != 0
                ? context.layout.member(owner.getNode())
                : Membership.listed(context.layout.members(), address);
        if (member == null) {
            throw belongsToAnother();
        }
        if (!member.getAddress().equals(address) && !address.equals(ANYBODY)) {
            throw belongsTo(member);
        }
        return member.getId();
    }

    /** Release 0.1.0 recorded no owner. The votes in its log tell instead, and that it holds only groups that name its node. */
    void adopt(Replicas replicas) {
        if (owner.getNode() != 0 || context.self() == 0) {
            return;
        }
        Member stood = context.layout.member(candidate);
        if (stood != null && candidate != context.self()) {
            throw belongsTo(stood);
        }
        Member likeliest = Objects.requireNonNull(context.layout.member(context.self()));
        int[] named = new int[context.layout.members().size() + 1];
        for (Replica replica : replicas.all()) {
            if (replica.machine() != null) {
                Configuration configuration = replica.raft().configuration();
                Placement placement = context.layout.placement(replica.group());
                for (int id = 1; id < named.length; id++) {
                    boolean names = configuration.getVotersList().contains(id)
                            || configuration.getLearnersList().contains(id)
                            || (placement != null && Layout.names(placement, id));
                    named[id] += names ? 1 : 0;
                }
            }
        }
        for (Member member : context.layout.members()) {
            likeliest = named[member.getId()] > named[likeliest.getId()] ? member : likeliest;
        }
        if (likeliest.getId() != context.self()) {
            throw belongsTo(likeliest);
        }
        if (votedFor.contains(context.self())) {
            throw belongsToAnother();
        }
        record(context.layout.parameters().getCluster(), context.self());
    }

    private MisconfiguredException belongsToAnother() {
        return new MisconfiguredException("the data folder is not that of the node at " + address
                + ", or that node was removed: advertise its old address, or use an empty folder");
    }

    private MisconfiguredException belongsTo(Member member) {
        return new MisconfiguredException("the data folder is not that of the node at " + address + ", but of node "
                + member.getId() + " at " + member.getAddress()
                + ": start each folder at its own address, or use an empty one. Nothing was changed");
    }
}
