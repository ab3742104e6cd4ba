package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Shares;
import io.lhstore.core.io.Workers;
import io.lhstore.core.oracle.Relay;
import io.lhstore.core.relay.Uplinks;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.request.Coordinator.Answer;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.ReadRelays;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The requests that go by way of relays, which spare one leader their number: for timestamps, and for hot keys. */
final class Detours {
    private final Context context;
    private final Directory directory;
    private final Shares shares;
    private final Forwards forwards;
    private final Relay relay;
    private final ReadRelays readRelays;
    private final SharedReads sharedReads;

    /** @param ask routes a question that stands for many reads */
    Detours(
            Context context,
            Directory directory,
            Shares shares,
            Forwards forwards,
            Workers workers,
            BiConsumer<Request, Consumer<Answer>> ask) {
        this.context = context;
        this.directory = directory;
        this.shares = shares;
        this.forwards = forwards;
        relay = new Relay(context);
        readRelays = new ReadRelays(context.layout);
        sharedReads = new SharedReads(
                context,
                workers,
                readRelays,
                (question, asker) -> ask.accept(question, answer -> asker.accept(answer.response())));
    }

    /** Whether it asks for timestamps, and this node has joined it with others that do. */
    boolean combines(RoutedCall call) {
        if (call.source.actsForClient() && call.request().hasTimestamps()) {
            call.group = Groups.ORACLE;
            relay.serve(call);
            return true;
        } else if (call.source == Source.PEER && call.request().getTimestamps().getCombine()) {
            call.group = Groups.ORACLE;
            relay.serveNode(call);
            return true;
        }
        return false;
    }

    void flush() {
        relay.flush();
    }

    /** For this node's own request for timestamps. Returns false if the oracle itself is to be asked. */
    boolean asksRelay(RoutedCall call) {
        int uplink = directory.uplinks.forOracle();
        if (uplink == Uplinks.NOBODY) {
            call.reply(Code.RETRY, "no relay of " + Loops.name(context.self(), context.layout) + " answers");
        } else if (uplink != 0) {
            Request.Builder request = call.request().toBuilder();
            request.getTimestampsBuilder().setCombine(true);
            forwards.forward(call, uplink, request.build());
        }
        return uplink != 0;
    }

    void readHotKey(RoutedCall call) {
        ByteString key = call.request().getKey();
        int wanted = call.request().getGet().getRelays();
        int self = context.self();
        boolean isRelay = call.source != Source.COORDINATOR || readRelays.pick(key, wanted, 0, id -> id == self) != 0;
        int other = isRelay ? 0 : readRelays.pick(key, wanted, self, directory::isUsable);
        call.via = null;
        if (other != 0) {
            forwards.forward(call, other, call.request());
        } else if (shares.letsIn(call)) {
            // The leader sees only the shared question, which has no client's name.
            sharedReads.serve(call);
        }
    }
}
