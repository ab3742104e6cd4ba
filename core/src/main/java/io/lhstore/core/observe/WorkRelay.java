package io.lhstore.core.observe;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Passes a worker's requests on to a node that the worker can't reach, and the answers back. */
final class WorkRelay {

    static final Refusal CROWDED = new Refusal(Refusal.Reason.WORKERS, "too many workers wait");

    /** The router's forwards have ids below this. */
    private static final long LEAST_ID = 1L << 62;

    private record Passed(Consumer<Response.Builder> answer, long until) {}

    private final PeerContext context;
    private final long patienceMillis;
    private final SequencedMap<Long, Passed> passed = new LinkedHashMap<>();
    private long lastId;

    WorkRelay(PeerContext context, long patienceMillis) {
        this.context = context;
        this.patienceMillis = patienceMillis;
    }

    void pass(Request request, Consumer<Response.Builder> answer) {
        int node = request.getTakeWork().getNode();
        Member member = context.layout.member(node);
        if (member == null || member.getState() == Member.State.REMOVED) {
            answer.accept(unreached());
        } else if (passed.size() >= context.settings.get(Setting.REQUEST_LIMIT)) {
            answer.accept(context.refuse(CROWDED));
        } else {
            // An answer to an earlier boot must match no request of this one.
            lastId = lastId == 0 ? LEAST_ID + (context.random.nextLong() >>> 3) : lastId + 1;
            passed.put(lastId, new Passed(answer, context.now() + patienceMillis));
            context.outbox.send(node, request.toBuilder().setId(lastId).build());
        }
    }

    void answered(Response response) {
        Passed asked = response.getId() < LEAST_ID ? null : passed.remove(response.getId());
        if (asked != null) {
            asked.answer.accept(response.toBuilder());
        }
    }

    void tick() {
        while (!passed.isEmpty() && passed.firstEntry().getValue().until <= context.now()) {
            passed.pollFirstEntry().getValue().answer.accept(unreached());
        }
    }

    private Response.Builder unreached() {
        return Response.newBuilder()
                .setCode(Code.RETRY)
                .setDetail(Loops.name(context.self(), context.layout) + " does not reach that node either");
    }
}
