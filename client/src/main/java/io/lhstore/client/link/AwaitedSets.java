package io.lhstore.client.link;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Wire;
import io.lhstore.transport.link.AnswerSets;
import io.lhstore.transport.link.Kind;
import io.lhstore.transport.link.Trunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Names the sets of {@link AnswerSets} for the agent: the gets, prewrites or rechecks at one timestamp that leave in one write.
 * A request for one timestamp is a set's companion if that set's transaction is the one that waits for it. A wrong guess costs
 * only time.
 */
final class AwaitedSets {
    /** With more in one write, the store is so busy that the agent would always have something to send it. */
    private static final int MOST_SETS = 4;

    /** Of the next write. */
    private final List<Request> members = new ArrayList<>();

    private int stampsAsked;
    private long stampId;

    /** The last request for a start with a preview, and that preview once it has come. */
    private long startId;

    private long preview;

    void sent(Frame frame) {
        for (int i = 0; i < frame.getRequestsCount(); i++) {
            Request request = frame.getRequests(i);
            switch (request.getOperationCase()) {
                case GET, PREWRITE, RECHECK -> members.add(request);
                case TIMESTAMPS -> asked(request.getId(), request.getTimestamps());
                default -> {}
            }
        }
    }

    private void asked(long id, Request.Timestamps wanted) {
        stampsAsked += wanted.getCount();
        stampId = wanted.getPreview() ? 0 : id;
        if (wanted.getPreview() && wanted.getCount() == 1) {
            startId = id;
            preview = 0;
        }
    }

    void received(Frame frame) {
        for (int i = 0; i < frame.getResponsesCount(); i++) {
            Response answer = frame.getResponses(i);
            if (answer.getId() == startId) {
                preview = answer.getCode() == Response.Code.PREVIEW ? answer.getTimestamp() : 0;
            }
        }
    }

    /** At the end of a write. */
    void name(Trunk agent, boolean offered) {
        boolean worthIt = offered && members.size() <= AnswerSets.MOST_IDS;
        for (int sets = 0; worthIt && sets < MOST_SETS && !members.isEmpty(); sets++) {
            nameFirst(agent);
        }
        members.clear();
        stampsAsked = 0;
    }

    private void nameFirst(Trunk agent) {
        Request first = members.get(0);
        long companion = companionOf(first);
        ByteBuffer ids = ByteBuffer.wrap(Wire.scratch((members.size() + 1) * Long.BYTES));
        ids.putLong(companion);
        int before = members.size();
        members.removeIf(request -> {
            boolean belongs = request.getTimestamp() == first.getTimestamp();
            if (belongs) {
                ids.putLong(request.getId());
            }
            return belongs;
        });
        if (companion != 0 || before - members.size() > 1) {
            agent.send(Kind.TOGETHER, 0, ids.array(), ids.position());
        }
    }

    /** A commit asks for its timestamp as it sends its prewrites, and a first read is sent while its start is confirmed. */
    private long companionOf(Request member) {
        if (member.hasPrewrite()) {
            long id = stampsAsked == 1 ? stampId : 0;
            stampsAsked = 0;
            return id;
        }
        return member.getTimestamp() == preview ? startId : 0;
    }
}
