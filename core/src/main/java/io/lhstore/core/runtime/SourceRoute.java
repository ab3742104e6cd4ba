package io.lhstore.core.runtime;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SourceCall;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;

/** How a standby's node asks the source. After a failure it does so through another node, until its own link works again. */
@NullMarked
public final class SourceRoute {
    private static final long PATIENCE_MILLIS = 20_000;

    private record Detour(int node, long until, Consumer<Response> answer) {}

    private final Context context;
    private final Map<Long, Detour> detours = new LinkedHashMap<>();

    /** 0 while it asks by itself. */
    private int through;

    private boolean isProbing;

    SourceRoute(Context context) {
        this.context = context;
    }

    /** As {@link io.lhstore.core.io.Surroundings#askSource}. */
    public void ask(StandbyPlan.Source source, Request request, Consumer<Response> answer) {
        if (through == 0) {
            context.surroundings.askSource(source, request, response -> finish(0, response, answer));
            return;
        }
        long id = context.random.nextLong();
        detours.put(id, new Detour(through, context.now() + PATIENCE_MILLIS, answer));
        send(through, SourceCall.newBuilder().setId(id).setRequest(request.toByteString()));
        if (!isProbing) {
            isProbing = true;
            context.surroundings.askSource(source, StandbyPlans.HEADER, probe -> {
                isProbing = false;
                through = probe.getCode() == Response.Code.OK ? 0 : through;
            });
        }
    }

    public void receive(int from, SourceCall call) {
        if (call.hasResponse()) {
            end(call.getId(), Messages.parse(Response.parser(), call.getResponse()));
            return;
        }
        Consumer<Response> reply = response ->
                send(from, SourceCall.newBuilder().setId(call.getId()).setResponse(response.toByteString()));
        ClusterJob job = StandbyPlans.running(context.layout.jobs());
        if (job == null) {
            reply.accept(noAnswerFrom(context.self()));
        } else {
            Request request = Messages.parse(Request.parser(), call.getRequest());
            context.surroundings.askSource(StandbyPlans.source(job.getRestore().getStandby()), request, reply);
        }
    }

    public void tick() {
        while (!detours.isEmpty()) {
            Map.Entry<Long, Detour> oldest = detours.entrySet().iterator().next();
            if (context.now() < oldest.getValue().until) {
                return;
            }
            end(oldest.getKey(), noAnswerFrom(oldest.getValue().node));
        }
    }

    public List<String> warnings() {
        return through == 0 || StandbyPlans.shown(context.layout.jobs()) == 0
                ? List.of()
                : List.of(
                        "it can't reach the standby's source, and asks through " + Loops.name(through, context.layout));
    }

    private void end(long id, Response response) {
        Detour detour = detours.remove(id);
        if (detour != null) {
            finish(detour.node, response, detour.answer);
        }
    }

    private void finish(int node, Response response, Consumer<Response> answer) {
        if (response.getCode() == Response.Code.RETRY && node == through) {
            List<Member> others = context.layout.members().stream()
                    .filter(member -> member.getState() == Member.State.UP && member.getId() != context.self())
                    .toList();
            through = others.isEmpty()
                    ? 0
                    : others.get(context.random.nextInt(others.size())).getId();
        }
        answer.accept(response);
    }

    private Response noAnswerFrom(int node) {
        return Response.newBuilder()
                .setCode(Response.Code.RETRY)
                .setDetail("no answer came, not even through " + Loops.name(node, context.layout))
                .build();
    }

    private void send(int node, SourceCall.Builder call) {
        context.outbox.send(node, PeerMessage.newBuilder().setSourceCall(call).build());
    }
}
