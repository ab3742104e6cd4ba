package io.lhstore.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RefusedOffersTest extends Script {
    /** As a node that has missed splits refuses the children until their parent has had its snapshot. */
    @Test
    void theyDoNotKeepOutTheSnapshotThatWouldEndTheRefusals() {
        settings = settings.with(Setting.SNAPSHOTS_AT_ONCE, 1);
        controlNodes = 3;
        start(3, 16);
        Host emptied = followers(15).getFirst();
        Set<Long> others = new HashSet<>();
        Wires.Tap refusals = (_, _, frame) -> {
            Frame.Builder edited = frame.toBuilder();
            for (PeerMessage.Builder message : edited.getPeerBuilderList()) {
                if (message.hasSnapshotPart() && message.getSnapshotPart().getGroup() != 15) {
                    others.add(message.getSnapshotPart().getTransfer());
                    // No node takes an offer from an earlier term.
                    SnapshotPart.Builder offer =
                            message.getSnapshotPartBuilder().setTerm(0);
                    offer.setChecksum(RowChunks.checksum(offer));
                }
            }
            return edited.build();
        };
        cluster.wires.tap(refusals);

        restartEmpty(emptied);
        seconds(10);
        boolean isFilled =
                replica(emptied, 15).filter(NodeInfo.Replica::getProven).isPresent();
        cluster.wires.untap(refusals);

        assertThat(others).hasSizeGreaterThan(15);
        assertThat(isFilled).isTrue();
    }
}
