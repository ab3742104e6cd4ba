package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.transport.Identity;
import java.util.List;

/**
 * The first frame of a node's call, which says whom it wants. Another node must not take that connection for its way to
 * the caller, nor act on what it carries. But an address in {@code --join} may stand for any node, so joining passes,
 * and so does the report of a node that can't find the control group.
 */
final class Greeting {
    private Greeting() {}

    static Frame of(Identity caller, String callee) {
        return Frame.newBuilder()
                .setCaller(caller.address())
                .setCallerCluster(caller.cluster())
                .setCallee(callee)
                .build();
    }

    /** A caller of 0.6.0 does not say. */
    static boolean isFor(Identity self, Frame greeting) {
        return greeting.getCallee().isEmpty()
                || self.mismatch(new Identity(greeting.getCallee(), greeting.getCallerCluster())) == null;
    }

    /** Whether any node may have it. */
    static boolean isForAnybody(Frame frame) {
        return frame.getPeerList().stream().anyMatch(Greeting::isForAnybody);
    }

    private static boolean isForAnybody(PeerMessage message) {
        return message.hasJoin() || message.hasWelcome() || message.getReport().getPassOn();
    }

    /** Without what was meant for a certain node. */
    static Frame forAnybody(Frame frame) {
        List<PeerMessage> messages =
                frame.getPeerList().stream().filter(Greeting::isForAnybody).toList();
        return frame.toBuilder()
                .clearRequests()
                .clearResponses()
                .clearSteps()
                .clearRaft()
                .clearPeer()
                .addAllPeer(messages)
                .build();
    }
}
