package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Workers;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.ReadRelays;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;

/**
 * A relay's part in reading a hot key: many reads share one question to the leader, at their highest snapshot. The answer
 * says for which snapshots it holds, and the reads above and below those each share another.
 *
 * <p>A question leaves after all its reads have come, and no answer is kept. So it is as if the leader had served each
 * read when it served the question, whose read mark and lease cover theirs.
 */
@NullMarked
final class SharedReads {
    /** A relay gathers for as long as so many reads take to come, at the rate that it is meant for. */
    private static final int LEAST_READS = 4;

    private static final long LONGEST_MICROS = 40_000;

    private final Basics context;
    private final Workers workers;
    private final ReadRelays relays;
    private final BiConsumer<Request, Consumer<Response>> leaders;
    /** By key, the reads of the next question. */
    private final Map<ByteString, List<Call>> gathering = new HashMap<>();

    SharedReads(Basics context, Workers workers, ReadRelays relays, BiConsumer<Request, Consumer<Response>> leaders) {
        this.context = context;
        this.workers = workers;
        this.relays = relays;
        this.leaders = leaders;
    }

    void serve(Call call) {
        context.count(Counter.RELAYED_READS);
        gathering
                .computeIfAbsent(call.request().getKey(), _ -> gatherWith(call.request()))
                .add(call);
    }

    private List<Call> gatherWith(Request first) {
        // However many relays there are, the leader gets at most twice as many questions as each gets reads.
        int reads = Math.max(LEAST_READS, relays.count(first.getGet().getRelays()) / 2);
        long micros = reads * 1_000_000L / context.settings.get(Setting.HOT_READS_PER_SECOND);
        List<Call> gathered = new ArrayList<>();
        workers.after(Math.min(LONGEST_MICROS, micros), () -> {
            gathering.remove(first.getKey());
            ask(gathered);
        });
        return gathered;
    }

    private void ask(List<Call> calls) {
        calls.removeIf(Call::isAnswered);
        if (calls.isEmpty()) {
            return;
        }
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (Call call : calls) {
            lowest = Math.min(lowest, call.request().getTimestamp());
            highest = Math.max(highest, call.request().getTimestamp());
        }
        context.count(Counter.RELAYED_READ_QUESTIONS);
        Request question = Request.newBuilder()
                .setId(1)
                .setKey(calls.getFirst().request().getKey())
                .setBucket(calls.getFirst().request().getBucket())
                .setTimestamp(highest)
                .setGet(Request.Get.newBuilder().setReads(calls.size()).setLowest(lowest))
                .build();
        leaders.accept(question, answer -> share(calls, answer));
    }

    private void share(List<Call> calls, Response answer) {
        List<Call> above = new ArrayList<>();
        List<Call> below = new ArrayList<>();
        boolean found = answer.getCode() == Response.Code.OK;
        for (Call call : calls) {
            long snapshot = call.request().getTimestamp();
            if (found && snapshot > answer.getTimestamp()) {
                above.add(call);
            } else if (found && snapshot < Math.min(answer.getSameFrom(), answer.getTimestamp())) {
                below.add(call);
            } else {
                call.reply(answer.toBuilder()
                        .clearForwards()
                        .clearRoute()
                        .clearTimestamp()
                        .clearSameFrom());
            }
        }
        ask(above);
        ask(below);
    }
}
