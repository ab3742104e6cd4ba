package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoopsTest {
    private static final int NODES = 20_000;

    private final Layout layout = new Layout();

    /** An overloaded node does that for each request that it refuses. With a search each time, this takes minutes. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void namingALoopsNodeDoesNotSearchTheCluster() {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1);
        for (int id = 1; id <= NODES; id++) {
            table.addMembers(member(id, "host" + id + ":7400"));
        }
        layout.apply(table.addMembers(member(NODES + 1, "host1:7400/1")).build());

        long sum = 0;
        for (int i = 0; i < 2_000_000; i++) {
            sum += Loops.nodeOf(NODES + 1, layout);
        }
        assertThat(sum).isEqualTo(2_000_000);
    }

    @Test
    void aLoopsNodeFollowsChangesOfAddress() {
        change(member(1, "a:7400"), member(2, "a:7400/1"));
        assertThat(Loops.nodeOf(2, layout)).isEqualTo(1);
        change(member(1, "b:7400"));
        assertThat(Loops.nodeOf(2, layout)).isEqualTo(2);
        change(member(2, "b:7400/1"));
        assertThat(Loops.nodeOf(2, layout)).isEqualTo(1);
    }

    private void change(Member... members) {
        Table.Builder table = Table.newBuilder()
                .setSince(layout.version())
                .setVersion(layout.version() + 1)
                .setBuckets(1);
        assertThat(layout.apply(table.addAllMembers(List.of(members)).build())).isTrue();
    }

    private static Member member(int id, String address) {
        return Member.newBuilder().setId(id).setAddress(address).build();
    }
}
