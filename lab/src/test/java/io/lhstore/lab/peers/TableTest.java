package io.lhstore.lab.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.bench.workload.Verdict;
import io.lhstore.lab.peers.Compare.Contender;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void ratiosPairTheRunsOfOneRound() {
        String table = Table.of(
                true,
                List.of(
                        turn(Contender.lhstore, 1, 900),
                        turn(Contender.postgres, 1, 100),
                        turn(Contender.lhstore, 2, 600),
                        turn(Contender.postgres, 2, 300),
                        turn(Contender.lhstore, 3, 800),
                        turn(Contender.postgres, 3, 200)));
        assertThat(table)
                .containsPattern("crawl lhstore +800 +600 ")
                .containsPattern("crawl postgres +200 +100 .* 4.00 \\( 2.00\\)");
    }

    private static Turn turn(Contender system, int round, int perSecond) {
        Tally second = Tally.sum(List.of());
        second.micros().recordValueWithCount(1000, perSecond);
        var run = new Measurement(List.of(second), Tally.sum(List.of()), null);
        return new Turn(system, Compare.Job.crawl, round, Optional.of(run), run, run, List.of(), Verdict.EMPTY);
    }
}
