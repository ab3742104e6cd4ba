package io.lhstore.core.node;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node out of a cluster whose {@link FeatureLevel} it lacks, whichever of the two this node is. */
final class Compatibility {
    private static final Logger LOG = LoggerFactory.getLogger(Compatibility.class);

    private final PeerContext context;
    private final int supported;
    private final Set<String> turnedAway = new HashSet<>();

    Compatibility(PeerContext context, Member self) {
        this.context = context;
        supported = self.getFeatureLevel();
    }

    /** @throws MisconfiguredException if that level is beyond the node */
    static void require(int level, int supported) {
        if (level > supported) {
            throw new MisconfiguredException("this lhstore is too old: its cluster is at feature level " + level
                    + ", and it supports only level " + supported
                    + ". Start a newer release on the same data folder");
        }
    }

    /** An older node stops when it hears of a higher level, so one that is upgraded too early must not claim any. */
    Frame.Builder sign(Frame.Builder frame) {
        return frame.setSupportedLevel(supported).setClusterLevel(context.layout.recordedLevel());
    }

    /** Whether the frame may be acted on. A node that is too old gets no table and no vote, and its word counts for nothing. */
    boolean admits(Frame frame) {
        boolean fromClient = frame.getFrom() == 0 && frame.getPeerCount() == 0;
        long cluster = context.generation();
        if (fromClient || (cluster != 0 && frame.getCluster() != 0 && frame.getCluster() != cluster)) {
            return true;
        }
        require(frame.getClusterLevel(), supported);
        if (frame.getSupportedLevel() >= context.layout.featureLevel()) {
            return true;
        }
        for (PeerMessage message : frame.getPeerList()) {
            if (message.hasJoin() || message.hasReport()) {
                turnAway(
                        message.hasJoin()
                                ? message.getJoin()
                                : message.getReport().getMember());
            }
        }
        Member sender = context.layout.member(frame.getFrom());
        if (sender != null) {
            warnOf(sender);
        }
        return false;
    }

    /** Any frame tells it the cluster's level. */
    private void turnAway(Member node) {
        context.outbox.send(node.getAddress(), PeerMessage.getDefaultInstance());
        warnOf(node);
    }

    private void warnOf(Member node) {
        if (turnedAway.add(node.getAddress())) {
            LOG.warn(
                    "The node at {} is too old for feature level {}, and is ignored until it is upgraded",
                    node.getAddress(),
                    context.layout.featureLevel());
        }
    }
}
