package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires.Cut;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The link between two replicas is cut while the third restarts. */
class CutPairTest extends Script {
    /** It can't stand in for either until both have proven it, and it can't lead, since its log is the shortest. */
    @KnownIssue("the bucket serves")
    void theThirdJoinsThemAgain() {
        controlNodes = 3;
        start(3, 1);
        Host leader = leader(0);
        Host other = followers(0).getFirst();
        Host third = followers(0).getLast();
        third.kill();
        put("k/", "kept");
        List<Cut> cuts = List.of(
                cluster.wires.cut(List.of(leader.port()), List.of(other.port()), false),
                cluster.wires.cut(List.of(other.port()), List.of(leader.port()), false));
        CompletableFuture<Long> write = write(someone, "later", "k/");
        seconds(3);
        third.start();

        boolean served = world.runUntil(write::isDone, 20 * SECOND);
        cuts.forEach(Cut::repair);
        await(write);
        assertThat(served).as("the bucket serves").isTrue();
    }
}
