package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RaftSimulationTest {
    /** A soak sets -Dseeds. */
    private static final long SEEDS = Long.getLong("seeds", 5000);

    @Test
    void everyInvariantHolds() {
        Map<String, Integer> counts = new TreeMap<>();
        for (long seed = 0; seed < SEEDS; seed++) {
            RaftSimulation simulation = new RaftSimulation(seed, false);
            assertThat(catchThrowable(simulation::run)).as("seed %d", seed).isNull();
            simulation.counts.forEach((event, count) -> counts.merge(event, count, Integer::sum));
        }
        assertThat(counts)
                .containsKeys(
                        "COMMAND",
                        "CONFIGURATION",
                        "MARKER",
                        "reads",
                        "snapshots",
                        "spilled entries read",
                        "spilled entries lost",
                        "hand-overs",
                        "ENTERING to BENCHED",
                        "ENTERING to OPEN",
                        "BENCHED to BENCHED",
                        "BENCHED to LEAVING",
                        "LEAVING to OPEN",
                        "benches left with other voters",
                        "replicas discarded",
                        "old disks proven again",
                        "successive old disks met a straggler",
                        "several disks lost at once",
                        "old disks beside emptied ones",
                        "lost majorities that waited");
    }

    @Test
    void soTheyDoWithReleases() {
        Map<String, Integer> counts = new TreeMap<>();
        for (long seed = 0; seed < SEEDS / 5; seed++) {
            RaftSimulation simulation = new RaftSimulation(seed, false).withReleases();
            assertThat(catchThrowable(simulation::run)).as("seed %d", seed).isNull();
            simulation.counts.forEach((event, count) -> counts.merge(event, count, Integer::sum));
        }
        assertThat(counts)
                .containsKeys("releases GRANTED", "releases REFUSED", "undoings GRANTED", "registrars rebuilt");
    }

    @Test
    void plainRaftLosesCommittedEntriesToOldDisks() {
        assertThat(LongStream.range(0, SEEDS)
                        .mapToObj(seed -> catchThrowable(new RaftSimulation(seed, true)::run))
                        .anyMatch(failure -> String.valueOf(failure).contains(Invariant.ONE_ENTRY_PER_INDEX.name())))
                .isTrue();
    }
}
