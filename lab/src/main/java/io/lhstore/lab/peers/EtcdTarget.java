package io.lhstore.lab.peers;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.Channel;
import io.lhstore.bench.workload.Target;
import io.lhstore.bench.workload.Visit;
import io.lhstore.client.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A transaction is two round trips: one linearizable batch read, then writes on the condition that no key that was read
 * and is written has changed. A refusal brings the new values with it, so a retry is one round trip.
 */
final class EtcdTarget implements Target {
    private final List<KVGrpc.KVBlockingStub> leader;
    private final List<KVGrpc.KVBlockingStub> members;

    EtcdTarget(List<? extends Channel> toLeader, List<? extends Channel> toAll) {
        leader = toLeader.stream().map(KVGrpc::newBlockingStub).toList();
        members = toAll.stream().map(KVGrpc::newBlockingStub).toList();
    }

    @Override
    public void commit(long client, Visit visit) {
        List<RequestOp> reads = gets(visit.reads());
        TxnResponse reply = send(members, client, reads);
        do {
            Map<Key, byte[]> writes = visit.attempt(values(reply));
            Map<Key, Long> revisions = found(reply, KeyValue::getModRevision);
            var request = TxnRequest.newBuilder().addAllSuccess(puts(writes)).addAllFailure(reads);
            for (Key key : visit.reads()) {
                if (writes.containsKey(key)) {
                    request.addCompare(Compare.newBuilder()
                            .setKey(flat(key))
                            .setTarget(Compare.CompareTarget.MOD)
                            .setModRevision(revisions.getOrDefault(key, 0L)));
                }
            }
            reply = pick(leader, client).txn(request.build());
        } while (!reply.getSucceeded());
    }

    @Override
    public Map<Key, byte[]> readAll(long client, Collection<Key> keys) {
        return values(send(members, client, gets(keys)));
    }

    @Override
    public Map<Key, byte[]> listLinks(long client, Key page) {
        RequestOp range = RequestOp.newBuilder()
                .setRequestRange(RangeRequest.newBuilder()
                        .setKey(wrap(FlatKeys.linksStart(page)))
                        .setRangeEnd(wrap(FlatKeys.linksEnd(page))))
                .build();
        return values(send(members, client, List.of(range)));
    }

    @Override
    public void writeAll(long client, Map<Key, byte[]> rows) {
        send(leader, client, puts(rows));
    }

    private static TxnResponse send(List<KVGrpc.KVBlockingStub> stubs, long client, List<RequestOp> operations) {
        return pick(stubs, client)
                .txn(TxnRequest.newBuilder().addAllSuccess(operations).build());
    }

    private static KVGrpc.KVBlockingStub pick(List<KVGrpc.KVBlockingStub> stubs, long client) {
        return stubs.get((int) (client % stubs.size()));
    }

    private static List<RequestOp> gets(Collection<Key> keys) {
        return keys.stream()
                .map(key -> RequestOp.newBuilder()
                        .setRequestRange(RangeRequest.newBuilder().setKey(flat(key)))
                        .build())
                .toList();
    }

    private static List<RequestOp> puts(Map<Key, byte[]> rows) {
        return rows.entrySet().stream()
                .map(row -> RequestOp.newBuilder()
                        .setRequestPut(PutRequest.newBuilder()
                                .setKey(flat(row.getKey()))
                                .setValue(wrap(row.getValue())))
                        .build())
                .toList();
    }

    private static Map<Key, byte[]> values(TxnResponse reply) {
        return found(reply, row -> row.getValue().toByteArray());
    }

    private static <T> Map<Key, T> found(TxnResponse reply, Function<KeyValue, T> field) {
        Map<Key, T> found = new HashMap<>();
        for (var response : reply.getResponsesList()) {
            for (KeyValue row : response.getResponseRange().getKvsList()) {
                found.put(FlatKeys.parse(row.getKey().toByteArray()), field.apply(row));
            }
        }
        return found;
    }

    private static ByteString flat(Key key) {
        return wrap(FlatKeys.flatten(key));
    }

    private static ByteString wrap(byte[] bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
