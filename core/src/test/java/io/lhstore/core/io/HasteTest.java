package io.lhstore.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HasteTest {
    @Test
    void anAppendThatOnlySharesAnUrgentFrameIsAnsweredInNoHaste() {
        Haste haste = new Haste(() -> 0);

        haste.heard(Frame.newBuilder()
                .setUrgent(true)
                .addRaft(RaftMessage.newBuilder().setGroup(1).setUrgent(true))
                .addRaft(RaftMessage.newBuilder().setGroup(2))
                .build());

        assertThat(haste.coversRound(1)).isTrue();
        assertThat(haste.coversRound(2)).isFalse();
    }

    @Test
    void theAcknowledgementOfEarlierEntriesDoesNotUseUpTheHaste() {
        Haste haste = new Haste(() -> 0);
        RaftMessage.Builder append = RaftMessage.newBuilder()
                .setKind(RaftMessage.Kind.APPEND)
                .setGroup(1)
                .setIndex(7)
                .addEntries(LogEntry.getDefaultInstance());
        haste.heard(Frame.newBuilder()
                .setUrgent(true)
                .addRaft(append.setUrgent(true))
                .build());

        assertThat(IntStream.of(7, 8, 9).mapToObj(index -> {
                    boolean covered = haste.covers(RaftMessage.newBuilder()
                            .setKind(RaftMessage.Kind.APPENDED)
                            .setGroup(1)
                            .setIndex(index)
                            .build());
                    haste.endTurn();
                    return covered;
                }))
                .containsExactly(true, true, false);
    }

    @Test
    void aTurnIsUrgentOnlyIfOthersQueueForIt() {
        Haste haste = new Haste(() -> 0);
        Response.Builder grant = Response.newBuilder().setGrant(1);

        assertThat(haste.covers(7, grant.build())).isFalse();
        assertThat(haste.covers(7, grant.setContended(true).build())).isTrue();
    }
}
