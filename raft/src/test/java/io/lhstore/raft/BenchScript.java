package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Bench.Phase;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.List;
import java.util.stream.IntStream;

/** Steps for scripts in which replica 1 leads, and benches 3. */
abstract class BenchScript extends GroupScript {
    boolean namesRegistrar;

    void found(int voters, int nodes) {
        group = new RaftSimulation(voters, nodes);
        group.benches = true;
        group.namesRegistrar = namesRegistrar;
        int[] all = IntStream.rangeClosed(1, voters).toArray();
        assertThat(wins(all) && commits(all)).isTrue();
    }

    void miss(List<Integer> away, Integer... heard) {
        group.replicas.forEach(replica -> replica.away = away);
        group.hearOnly(replica(1), List.of(heard));
    }

    void beginToEnter() {
        found(3, 4);
        miss(List.of(3), 1, 2);
    }

    void bench() {
        beginToEnter();
        assertThat(commits(1, 2)).isTrue();
        assertThat(phase(2)).isEqualTo(Phase.BENCHED);
    }

    void beginToLeave() {
        replica(1).away = List.of();
        raft(1).tick();
        deliver(1, 3);
        talk(3);
        deliver(3, 1);
    }

    void deposeAndRollBack() {
        Disk old = replica(2).disk;
        assertThat(wins(3, 2) && commits(3, 2)).isTrue();
        restart(2, old);
    }

    void reconfigure(List<Integer> voters, List<Integer> learners) {
        raft(1).leading().reconfigure(members(voters, learners));
    }

    /** Whatever is on its way is lost. */
    void restart(int node, Disk disk) {
        group.network.clear();
        replica(node).restart(disk);
    }

    /** Whether the first of them, which leads, commits a new entry while only these talk. */
    boolean commits(int... nodes) {
        Raft first = raft(nodes[0]);
        long index = first.leading().propose(ByteString.copyFromUtf8("by " + nodes[0]));
        for (int beat = 0; beat < 4 && first.leading() != null; beat++) {
            first.repeatHeartbeat();
            first.leading().heartbeat();
            talk(nodes);
        }
        return first.commit() >= index;
    }

    void deliver(int from, int to) {
        var due = group.network.stream()
                .filter(packet -> packet.from() == from && packet.to() == to)
                .toList();
        group.network.removeAll(due);
        due.forEach(packet -> packet.delivery().accept(replica(to)));
    }

    Phase phase(int node) {
        return raft(node).configuration().getBench().getPhase();
    }
}
