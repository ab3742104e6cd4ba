package io.lhstore.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 4 are on one machine, as are 2 and 5, and 3 and 6. */
class VoteSharingTest {
    private static final Configuration HOME =
            Configuration.newBuilder().addAllVoters(List.of(1, 2, 3)).build();

    private final Layout layout = layout();

    private static Layout layout() {
        Layout layout = new Layout();
        Table.Builder table = Table.newBuilder().setVersion(1).setFeatureLevel(FeatureLevel.SUPPORTED);
        for (int id = 1; id <= 7; id++) {
            table.addMembers(Member.newBuilder()
                    .setId(id)
                    .setAddress("n" + id + ":1")
                    .setMachine(id == 7 ? "other" : "m" + id % 3));
        }
        assertThat(layout.apply(table.build())).isTrue();
        return layout;
    }

    @Test
    void aNewcomerSharesTheVoteThatLeavesItsMachine() {
        assertThat(Votes.of(towards(HOME, 1, 6, 7).of(List.of(1, 2, 3, 6))))
                .containsExactly(List.of(1), List.of(2), List.of(3, 6));
    }

    @Test
    void anEarlierNewcomerLeavesItThatVote() {
        assertThat(Votes.of(towards(HOME, 1, 5, 7).of(List.of(1, 2, 3, 7))))
                .containsExactly(List.of(1), List.of(2), List.of(3, 7));
    }

    @Test
    void oneThatReplacesNobodyHasItsOwn() {
        assertThat(Votes.of(towards(HOME, 1, 2, 3, 6, 7).of(List.of(1, 2, 3, 7))))
                .hasSize(4);
    }

    @Test
    void aGroupThatGrowsGetsItsNewVotesFirst() {
        assertThat(Votes.of(towards(HOME, 1, 2, 4, 5, 7).of(List.of(1, 2, 3, 7))))
                .hasSize(4);
    }

    @Test
    void sharersArePartedOnlyIfBothAreToStay() {
        Configuration moving = towards(HOME, 1, 2, 7).of(List.of(1, 2, 3, 7));

        assertThat(towards(moving, 1, 2, 7).parted()).isEmpty();
        assertThat(towards(moving, 1, 2, 3, 7).parted()).isEmpty();
        assertThat(Votes.of(towards(moving, 1, 3, 7).parted().orElseThrow())).hasSize(4);
    }

    @Test
    void fourThatStayGetThreeVotes() {
        Configuration first = towards(HOME, 4, 5, 6).of(List.of(1, 2, 3, 4));
        Configuration second = towards(first, 4, 5, 6).of(List.of(1, 2, 3, 4, 5));

        Configuration parted = towards(second, 1, 2, 4, 5).parted().orElseThrow();

        assertThat(Votes.of(parted)).containsExactlyInAnyOrder(List.of(1), List.of(4), List.of(2, 5), List.of(3));
        assertThat(towards(parted, 1, 2, 4, 5).parted()).isEmpty();
    }

    /** With three votes, two old copies would be a majority. */
    @Test
    void butFourSeatsOfTheControlGroupKeepFour() {
        List<Integer> wanted = List.of(1, 2, 3, 4);
        Configuration home =
                Configuration.newBuilder().addAllVoters(List.of(1, 2, 3, 7)).build();

        Configuration joined =
                new VoteSharing(Groups.CONTROL, home, wanted, layout, _ -> true).of(List.of(1, 2, 3, 7, 4));
        Configuration parted = new VoteSharing(Groups.CONTROL, joined, wanted, layout, _ -> true)
                .parted()
                .orElseThrow();

        assertThat(Votes.of(joined)).hasSize(4).contains(List.of(1, 4));
        assertThat(Votes.of(parted)).hasSize(5);
    }

    private VoteSharing towards(Configuration before, Integer... wanted) {
        return new VoteSharing(0, before, List.of(wanted), layout, _ -> true);
    }
}
