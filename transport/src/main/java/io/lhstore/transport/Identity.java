package io.lhstore.transport;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * Who a node's process is. A name may still lead to an address that has passed to another node, so whoever needs a
 * certain one asks whom it has reached. Nodes of every release answer that.
 *
 * @param address the advertised one
 * @param cluster 0 while it is in none, or if that is not known
 */
public record Identity(String address, long cluster) {
    /** Above the ids that anybody counts up to. */
    private static final long QUESTION_ID = -1;

    /** It names no cluster, so that any node answers. */
    public static final Frame QUESTION = Frame.newBuilder()
            .setToLoop(0)
            .addRequests(Request.newBuilder().setId(QUESTION_ID).setInspect(Request.Inspect.getDefaultInstance()))
            .build();

    /** Null unless the frame has the answer to the {@link #QUESTION}. */
    public static @Nullable Identity answeredIn(Frame frame) {
        for (int i = 0; i < frame.getResponsesCount(); i++) {
            Response answer = frame.getResponses(i);
            if (answer.getId() == QUESTION_ID && answer.hasInfo()) {
                return new Identity(
                        Loops.process(answer.getInfo().getMember()),
                        answer.getInfo().getCluster());
            }
        }
        return null;
    }

    /** Why this is not the wanted one, in words for the user, or null if it may be. */
    public @Nullable String mismatch(Identity wanted) {
        if (cluster != 0 && wanted.cluster != 0 && cluster != wanted.cluster) {
            return wanted.address + " leads to a node of another cluster";
        }
        return address.equals(wanted.address) ? null : wanted.address + " leads to the node " + address;
    }
}
