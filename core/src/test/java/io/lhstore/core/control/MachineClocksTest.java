package io.lhstore.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineClocksTest {
    /** Each letter is a node's machine, and each digit its clock. A node with a dash is silent. */
    @ParameterizedTest
    @CsvSource({"aaabc, 99911, 1", "aaabc, 11199, 9", "aaab, 9991, 1", "aaabc, 999--, 0", "aaa, 911, 1", "a, 1, 1"})
    void theNodesOfOneMachineHaveOneVote(String machines, String clocks, long expected) {
        Table.Builder table = Table.newBuilder().setVersion(1);
        for (int i = 0; i < machines.length(); i++) {
            table.addMembersBuilder().setId(i + 1).setAddress("n" + i).setMachine(machines.substring(i, i + 1));
        }
        Layout layout = new Layout();
        layout.apply(table.build());
        ClusterClock clock = new ClusterClock(layout, Settings.DEFAULTS, 0);
        long now = 60_000;
        for (Member member : layout.members()) {
            char digit = clocks.charAt(member.getId() - 1);
            if (digit != '-') {
                clock.hear(
                        Report.newBuilder()
                                .setMember(member)
                                .setWallMillis(digit - '0')
                                .build(),
                        now);
            }
        }

        clock.advance(now);

        assertThat(clock.wallMillis()).isEqualTo(expected);
    }
}
