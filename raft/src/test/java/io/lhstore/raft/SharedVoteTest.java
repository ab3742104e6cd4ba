package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.SharedVote;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SharedVoteTest {
    private static final List<Standing> STANDINGS = List.of(Standing.values());

    private static Configuration.Builder voters(Integer... ids) {
        return Configuration.newBuilder().addAllVoters(List.of(ids));
    }

    /** Replicas 0 and 1 may have removed replica 3, and committed more, before they lost their disks. */
    @Test
    void oneProvenSharerDoesNotSpeakForItsPair() {
        Configuration benched = voters(0, 1, 2, 3)
                .addSharedVotes(SharedVote.newBuilder().addVoters(0).addVoters(3))
                .setBench(Bench.newBuilder().setPhase(Bench.Phase.BENCHED).addAllPair(List.of(0, 1, 3)))
                .build();

        assertThat(Quorum.hasProvenVote(benched, provenOnly(3))).isFalse();
        assertThat(Quorum.hasProvenVote(benched, provenOnly(0, 3))).isTrue();
        assertThat(Quorum.hasProvenVote(benched, provenOnly(1))).isTrue();
        assertThat(Quorum.hasProvenVote(benched, provenOnly(2))).isFalse();
    }

    private static IntFunction<Standing> provenOnly(Integer... proven) {
        return voter -> List.of(proven).contains(voter) ? Standing.PROVEN : Standing.EMPTIED;
    }

    @Test
    void theQuorumsDuringAMoveAreExactlyThoseOfBothItsEnds() {
        Configuration before = voters(0, 1, 2).build();
        Configuration after = voters(1, 2, 3).build();
        Configuration during = voters(0, 1, 2, 3)
                .addSharedVotes(SharedVote.newBuilder().addVoters(0).addVoters(3))
                .build();
        int kinds = STANDINGS.size();
        for (int each = 0; each < Math.powExact(kinds, 4); each++) {
            int digits = each;
            IntFunction<Standing> agreement = voter -> STANDINGS.get(digits / Math.powExact(kinds, voter) % kinds);
            assertThat(Quorum.isOrdinary(during, agreement))
                    .isEqualTo(Quorum.isOrdinary(before, agreement) && Quorum.isOrdinary(after, agreement));
        }
    }
}
