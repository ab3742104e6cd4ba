package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class PeersTest {
    @Test
    void aPromptFrameClearsANodeThatWasSlowButNotOneThatHasDied() {
        Peers peers = new Peers();
        peers.suspect(1, 1000);
        peers.suspectDead(2, 1000);

        peers.heard(Frame.newBuilder().setFrom(1).build(), false, 1010);
        peers.heard(Frame.newBuilder().setFrom(2).build(), false, 1010);

        assertThat(peers.isSuspect(1, 1010)).isFalse();
        assertThat(peers.isSuspect(2, 1010)).isTrue();
    }
}
