package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Among three processes, a bucket could only move from one loop to another of the same process. */
class SiblingMovesTest extends Script {
    @Test
    void theDeathOfOneProcessStopsNoBucketThatMoves() {
        loopsEach = 3;
        start(3, 1);
        for (int write = 0; write < 40 && withHalfOfTheVotes().isEmpty(); write++) {
            var _ = write(someone, ".".repeat(10_000), "filler" + write + "/");
            world.runUntil(() -> withHalfOfTheVotes().isPresent(), 300 * MILLI);
        }

        Host dead = withHalfOfTheVotes().orElse(cluster.processes().getLast());
        // What it has sent and is still on its way is lost with it.
        List<Runnable> cuts =
                dead.loops().stream().map(loop -> isolate(loop.port())).toList();
        dead.kill();
        seconds(5);
        int buckets = cluster.layout.buckets();
        List<CompletableFuture<String>> reads = IntStream.range(0, buckets)
                .mapToObj(bucket -> read(someone, keyIn(bucket, buckets, "k")))
                .toList();
        boolean served = world.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), 20 * SECOND);
        cuts.forEach(Runnable::run);
        dead.start();

        assertThat(buckets).isGreaterThan(1);
        assertThat(served).as("the other two serve").isTrue();
    }

    /** As another process sees it, so that its death does not take the change back. */
    private Optional<Host> withHalfOfTheVotes() {
        for (Host witness : cluster.running()) {
            for (NodeInfo.Replica replica : witness.inspect().getReplicasList()) {
                List<Host> voters = replica.getConfiguration().getVotersList().stream()
                        .map(cluster::host)
                        .toList();
                for (Host voter : voters) {
                    long votes = voters.stream().filter(voter.loops()::contains).count();
                    if (2 * votes >= voters.size() && !voter.loops().contains(witness)) {
                        return Optional.of(voter);
                    }
                }
            }
        }
        return Optional.empty();
    }
}
