package io.lhstore.core.routing;

import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.txn.Scans;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Response.Code;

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
