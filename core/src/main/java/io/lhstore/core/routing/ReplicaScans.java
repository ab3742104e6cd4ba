package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Admission;
import io.lhstore.core.io.Workers;
import io.lhstore.core.oracle.Relay;
import io.lhstore.core.relay.Uplinks;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Outbox;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.Scans;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.request.Coordinator.Answer;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.ReadRelays;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scans this node's own copy of a bucket, whether it leads or not, so that the copies can be compared. */
final class ReplicaScans {
    private ReplicaScans() {}

    static void serve(Call call, Replicas replicas, Context context) {
        Replica replica = replicas.holding(Keys.position(call.request().getKey()));
        Range range = replica == null ? null : replica.range();
        if (replica == null
                || range == null
                || replica.group() != call.request().getBucket()
                || !replica.raft().isProven()
                || replica.raft().applied() < call.request().getScan().getReplicaIndex()) {
            call.reply(
                    Code.RETRY, Loops.name(context.self(), context.layout) + " has no current replica of that bucket");
            return;
        }
        int epoch = replica.epoch();
        long applied = replica.raft().applied();
        context.rows.afterWritten(() -> Scans.readPage(call, range, applied, context, done -> page -> {
            if (replica.epoch() == epoch) {
                done.accept(page);
            } else {
                call.reply(Code.RETRY, "the replica changed during the scan");
            }
        }));
        context.rows.writeSoon();
    }
}
