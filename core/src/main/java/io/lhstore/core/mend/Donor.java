package io.lhstore.core.mend;

import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers other nodes' {@link Fetch}es from this node's replicas, whether they lead or not. */
final class Donor {
    private record Waiting(MendRequest request, long until) {}

    private final Context context;
    private final Replicas replicas;
    private final OldRows oldRows;
    private final Keeper keeper;

    /** Each node's last request, until the replica has applied enough and that node's earlier one has been read. */
    private final Map<Integer, Waiting> waiting = new TreeMap<>();

    private final Set<Integer> readingFor = new HashSet<>();

    Donor(Context context, Replicas replicas, OldRows oldRows, Keeper keeper) {
        this.keeper = keeper;
        this.oldRows = oldRows;
        this.context = context;
        this.replicas = replicas;
    }

    void receive(int from, MendRequest request) {
        waiting.put(from, new Waiting(request, context.now() + context.settings.get(Setting.ELECTION_MILLIS)));
        tick();
    }

    void tick() {
        if (!waiting.isEmpty()) {
            waiting.entrySet().removeIf(entry -> serve(entry.getKey(), entry.getValue()));
        }
    }

    /** Returns false if the request has to wait. */
    private boolean serve(int node, Waiting asked) {
        MendRequest request = asked.request;
        Replica replica = replicas.find(request.getBucket());
        Range range = replica == null || replica.machine() == null ? null : replica.range();
        if (replica != null
                && range != null
                && Span.of(range).contains(request.getFrom())
                && replica.raft().applied() >= request.getApplied()
                && readingFor.add(node)) {
            long applied = replica.raft().applied();
            Span span = new Span(request.getFrom(), request.getTo()).within(Span.of(range));
            context.rows.export(span, export -> read(node, request, applied, span, export, MendAnswer.Verdict.SOUND));
            return true;
        } else if (context.now() < asked.until) {
            return false;
        }
        // Rows that are behind may still be the last sound copy. Only a node that has none is not waited for.
        Span wanted = new Span(request.getFrom(), request.getTo());
        boolean isHeld = replicas.all().stream().anyMatch(any -> hasRowsIn(any, wanted));
        KeptRows.Copy kept = isHeld ? null : keeper.copyOf(wanted);
        boolean hasNone = !isHeld && kept == null;
        if (!hasNone) {
            oldRows.noteKept();
        }
        if (!hasNone && wanted.isOneKey() && readingFor.add(node)) {
            Consumer<Rows.Export> read = export -> read(node, request, 0, wanted, export, MendAnswer.Verdict.EARLIER);
            if (kept == null) {
                context.rows.export(wanted, read);
            } else {
                context.rows.inBulk(rows -> rows.kept().read(kept, wanted), read);
            }
            return true;
        }
        // Only an operator can read what was set aside, and it goes once the bucket has moved away.
        MendAnswer.Verdict verdict =
                hasNone && !context.disk.hasDamagedData() ? MendAnswer.Verdict.DAMAGED : MendAnswer.Verdict.UNABLE;
        send(node, request, MendAnswer.newBuilder().setVerdict(verdict).setTo(request.getTo()));
        return true;
    }

    private static boolean hasRowsIn(Replica replica, Span span) {
        Range range = replica.range();
        return range != null && replica.machine() != null && Span.of(range).overlaps(span);
    }

    private void read(
            int node, MendRequest request, long applied, Span span, Rows.Export export, MendAnswer.Verdict ifSound) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        context.rows.inBulk(
                _ -> {
                    try (export) {
                        return new Donation(span, bytes).read(export, request.getThrough());
                    }
                },
                (MendAnswer.Builder answer) -> {
                    readingFor.remove(node);
                    if (answer.getVerdict() == MendAnswer.Verdict.SOUND) {
                        answer.setVerdict(ifSound);
                    }
                    answer.setApplied(applied).setSafePoint(context.safePoint());
                    send(node, request, answer.setDeletionsFrom(context.deletionsFrom()));
                });
    }

    private void send(int node, MendRequest request, MendAnswer.Builder answer) {
        context.outbox.send(
                node,
                PeerMessage.newBuilder()
                        .setMendAnswer(answer.setId(request.getId()))
                        .build());
    }
}
