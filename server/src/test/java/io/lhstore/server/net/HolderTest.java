package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.transport.Subjects;
import java.util.List;
import org.junit.jupiter.api.Test;

class HolderTest {
    private static String named(String name, String prefix) {
        return Subjects.of(new Rights(name, List.of(), List.of(ByteString.copyFromUtf8(prefix))))
                .getName();
    }

    @Test
    void noNameGivesTheSubjectOfARoleWhichIsAllThatEarlierNodesAccept() {
        for (Role role : Role.values()) {
            assertThat(Subjects.of(new Rights(role.toString(), List.of(), List.of())))
                    .isNotEqualTo(role.subject());
            assertThat(Holder.of(named(role.toString(), "a") + "\n1")
                            .orElseThrow()
                            .readsAll())
                    .isFalse();
        }
    }

    @Test
    void aLimitedAgentCanVouchForNoMoreThanItHas() {
        Holder agent = Holder.of(named("team", "a") + "\n1").orElseThrow();

        assertThat(agent.worker("").orElseThrow().readsAll()).isFalse();
        assertThat(agent.worker(named("team", "a") + "\n2").orElseThrow().readsAll())
                .isFalse();
        for (String claimed : List.of(
                named("team", ""),
                named("other", "a"),
                Role.CLIENT.subject().getName(),
                Role.NODE.subject().getName())) {
            assertThat(agent.worker(claimed + "\n2")).isEmpty();
        }
    }
}
