package io.lhstore.client.engine.calls;

import io.lhstore.client.engine.waiting.Backoff;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The calls of an engine that runs on a node. That node finds the way, and answers every request, if only with RETRY.
 * So nothing is lost or silent, and a call has one copy at a time.
 */
public final class HostedCalls extends Calls {
    private static final String NODE = "the coordinator";

    private final Consumer<Request> node;
    private final List<Request> gathered = new ArrayList<>();
    private final Timers.Chore lingerEnd;
    private boolean urgent;

    /** @param node must not call back into the engine */
    public HostedCalls(Timers timers, Backoff backoff, Tally tally, Consumer<Request> node) {
        super(timers, new Lag(timers), backoff, tally);
        this.node = node;
        lingerEnd = timers.chore(Peers.LINGER_MILLIS, () -> {
            urgent = true;
            return false;
        });
    }

    @Override
    public long cluster() {
        return 0;
    }

    @Override
    void send(Call call) {
        call.sentAt = timers.now();
        call.bytes = call.request.getKey().size()
                + call.request.getPrewrite().getPrimary().size()
                + call.valueBytes();
        gathered.add(call.request.build());
        urgent = true;
    }

    @Override
    void sendUnanswered(Request.Builder request, boolean urgent) {
        gathered.add(request.build());
        this.urgent |= urgent;
    }

    @Override
    void detach(Call call) {}

    public void receive(long id, Response response) {
        Call call = pending.get(id);
        if (call != null && !deliver(call, response, call.sentAt, NODE)) {
            retryAfter(response, call, NODE);
        }
    }

    @Override
    List<Call> watch(List<Call> all, long pause) {
        all.removeIf(call -> !call.isOutOfTime(timers.now()));
        return all;
    }

    /** For each transaction that has calls from before that time, by its start: the oldest. */
    public Map<Long, Call> unansweredSince(long time) {
        Map<Long, Call> oldest = new HashMap<>();
        for (Call call : pending.toList()) {
            if (call.firstSentAt <= time && call.isKeyed()) {
                oldest.putIfAbsent(call.request.getTimestamp(), call);
            }
        }
        return oldest;
    }

    @Override
    void sendGathered() {
        if (urgent) {
            urgent = false;
            lingerEnd.rest();
            for (int i = 0; i < gathered.size(); i++) {
                node.accept(gathered.get(i));
            }
            gathered.clear();
        } else if (!gathered.isEmpty()) {
            lingerEnd.wake();
        }
    }
}
