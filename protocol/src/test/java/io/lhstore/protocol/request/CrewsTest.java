package io.lhstore.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Crew;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrewsTest {
    @ParameterizedTest
    @CsvSource({"1, 3, 3", "50, 3, 3", "1, 600, 600", "7, 600, 258", "100, 600, 18", "2000, 600, 8", "10000, 3000, 8"})
    void everyNodeHasWorkersAndEachWorkerFewNodes(int workers, int nodes, int nodesEach) {
        List<Integer> all = IntStream.range(0, nodes).boxed().toList();
        int[] waiting = new int[nodes];
        for (int rank = 0; rank < workers; rank++) {
            List<Integer> share = Crews.share(
                    all, Crew.newBuilder().setRank(rank).setSize(workers).build());
            assertThat(share).hasSize(nodesEach);
            share.forEach(node -> waiting[node]++);
        }
        assertThat(IntStream.of(waiting).min().orElseThrow()).isGreaterThanOrEqualTo(Math.min(3, workers));
    }
}
