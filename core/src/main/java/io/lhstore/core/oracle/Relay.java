package io.lhstore.core.oracle;

import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;

/** Combines the timestamp requests of one pass of the loop into one, which is sent after they all arrived. */
public final class Relay {
    /** For a dedicated relay, so that the oracle's load depends on the round trip and not on how fast relays turn. */
    private static final int MOST_IN_FLIGHT = 2;

    private final Context context;
    private List<Call> calls = new ArrayList<>();
    private int count;
    private int inFlight;
    private long oldestOpen;
    private boolean preview;

    public Relay(Context context) {
        this.context = context;
    }

    public void serve(Call call) {
        context.count(Counter.TIMESTAMP_REQUESTS);
        if (count + count(call) > Limits.TIMESTAMP_BATCH) {
            send();
        }
        calls.add(call);
        count += count(call);
        preview |= wantsPreview(call);
        long open = call.request().getTimestamps().getOldestOpen();
        if (open > 0 && (oldestOpen == 0 || open < oldestOpen)) {
            oldestOpen = open;
        }
    }

    public void flush() {
        if (!calls.isEmpty() && (inFlight < MOST_IN_FLIGHT || !isDedicated())) {
            send();
        }
    }

    private boolean isDedicated() {
        Member self = context.layout.member(context.self());
        return self != null && self.getRole() == Member.Role.RELAY;
    }

    private void send() {
        if (calls.isEmpty()) {
            return;
        }
        inFlight++;
        List<Call> batch = calls;
        Request combined = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder()
                        .setCount(count)
                        .setOldestOpen(oldestOpen)
                        .setPreview(preview))
                .build();
        context.questions.add(new Context.Question(combined, answer -> {
            inFlight -= answer.getCode() == Response.Code.PREVIEW ? 0 : 1;
            share(batch, answer.build());
        }));
        calls = new ArrayList<>();
        count = 0;
        oldestOpen = 0;
        preview = false;
    }

    private static void share(List<Call> batch, Response answer) {
        long next = answer.getTimestamp();
        for (Call call : batch) {
            if (answer.getCode() != Response.Code.PREVIEW || wantsPreview(call)) {
                Response.Builder part = answer.toBuilder().clearForwards();
                call.reply(answer.getTimestamp() == 0 ? part : part.setTimestamp(next));
            }
            next += count(call);
        }
    }

    private static boolean wantsPreview(Call call) {
        return call.request().getTimestamps().getPreview();
    }

    private static int count(Call call) {
        return Math.max(1, call.request().getTimestamps().getCount());
    }
}
