package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class RoundsTest extends GroupScript {
    @Test
    void noRoundReliesOnAnUnfitFollowerThatConfirmedTheLastOne() {
        group = new RaftSimulation(3, 3);
        assertThat(wins(1, 2, 3)).isTrue();
        Leader leader = Objects.requireNonNull(raft(1).leading());
        for (int beat = 0; beat < 4; beat++) {
            replica(1).clock += SimulatedReplica.TUNING.electionMillis();
            leader.heartbeat();
            talk(1, 2, 3);
        }
        long first = leader.nextRound();
        for (int tick = 0; tick < 3; tick++) {
            leader.nudgeRound();
            talk(1, 2);
        }
        assertThat(leader.confirmedRound()).isEqualTo(first);
        replica(1).unfit = List.of(2);

        long second = leader.nextRound();
        talk(1, 3);

        assertThat(leader.confirmedRound()).isEqualTo(second);
    }
}
