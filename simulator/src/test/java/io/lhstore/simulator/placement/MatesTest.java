package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Ten processes of two loops, each of which leads eight buckets. */
@NullMarked
class MatesTest extends Script {
    private static final int BUCKETS = 160;

    @Test
    void heirsAreOnFourProcessesWhichShareTheLoadOfADeadOne() {
        loopsEach = 2;
        controlNodes = 3;
        start(10, BUCKETS);
        seconds(5);
        Map<String, Set<String>> heirs = new HashMap<>();
        cluster.wires.tap((_, _, frame) -> {
            for (RaftMessage message : frame.getRaftList()) {
                if (message.getGroup() >= 0 && message.getHeir() != 0) {
                    heirs.computeIfAbsent(process(frame.getFrom()), _ -> new HashSet<>())
                            .add(process(message.getHeir()));
                }
            }
            return frame;
        });
        await(write(
                someone, "v", IntStream.range(0, 1000).mapToObj(i -> i + "/").toArray(String[]::new)));
        assertThat(heirs.values()).hasSize(10).allSatisfy(own -> assertThat(own).hasSizeBetween(2, 4));

        Host dead = cluster.processes().getLast();
        List<List<Integer>> placements =
                IntStream.range(0, BUCKETS).mapToObj(cluster.layout::replicas).toList();
        assertThat(placements.stream()
                        .filter(ids -> ids.contains(id(dead)))
                        .flatMap(List::stream)
                        .distinct())
                .as("the nodes that it shares buckets with")
                .hasSizeGreaterThan(6);
        assertThat(placements)
                .allSatisfy(ids -> assertThat(ids.stream()
                                .map(id -> Loops.index(cluster.host(id).self().getAddress()))
                                .distinct())
                        .hasSize(1));

        dead.crash();
        seconds(2);
        int most = cluster.running().stream()
                .mapToInt(host -> host.inspect().getLeaderCount())
                .max()
                .orElseThrow();
        dead.start();
        assertThat(most).isBetween(9, 12);
    }

    private String process(int node) {
        return Loops.process(cluster.host(node).self());
    }
}
