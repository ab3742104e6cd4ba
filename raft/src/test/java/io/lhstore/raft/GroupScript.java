package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import java.util.Arrays;
import java.util.List;

/** The words of tests that take each step of a {@link RaftSimulation} themselves. */
abstract class GroupScript {
    RaftSimulation group;

    /** Whether the first of them is elected by these, if need be in a second term. */
    boolean wins(int... nodes) {
        int tries = 0;
        do {
            raft(nodes[0]).takeOver();
            talk(nodes);
        } while (++tries < 2 && raft(nodes[0]).leading() == null);
        return raft(nodes[0]).leading() != null;
    }

    void talk(int... nodes) {
        group.exchange(group.network, Arrays.stream(nodes).boxed().toList());
    }

    static Configuration members(List<Integer> voters, List<Integer> learners) {
        return Configuration.newBuilder()
                .addAllVoters(voters)
                .addAllLearners(learners)
                .build();
    }

    SimulatedReplica replica(int node) {
        return group.replicas.get(node - 1);
    }

    Raft raft(int node) {
        return replica(node).raft;
    }
}
