package io.lhstore.core.mend;

import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers other nodes' {@link Fetch}es from this node's replicas, whether they lead or not. */
final class Donor {
    /** The next part is kept for so many times the asker's patience, since that must first store the last. */
    private static final int KEPT_FOR = 8;

    private record Waiting(MendRequest request, long until) {}

    /** @param header what its last part says if the rows are sound */
    private record Unfinished(Donation donation, MendAnswer header, long until) {}

    private final Context context;
    private final Replicas replicas;
    private final OldRows oldRows;
    private final Keeper keeper;

    /** Each node's last request, until the replica has applied enough and that node's earlier one has been read. */
    private final Map<Integer, Waiting> waiting = new TreeMap<>();

    private final Set<Integer> readingFor = new HashSet<>();

    /** By the {@code rest} of their last parts. Each holds up the node's clean-up, so none waits for ever. */
    private final Map<Long, Unfinished> unfinished = new TreeMap<>();

    Donor(Context context, Replicas replicas, OldRows oldRows, Keeper keeper) {
        this.keeper = keeper;
        this.oldRows = oldRows;
        this.context = context;
        this.replicas = replicas;
    }

    void receive(int from, MendRequest request) {
        Unfinished begun = unfinished.remove(request.getRest());
        if (begun != null) {
            read(from, request, begun.donation, begun.header);
        } else if (request.getRest() == 0) {
            waiting.put(from, new Waiting(request, context.now() + context.settings.get(Setting.ELECTION_MILLIS)));
            tick();
        }
    }

    void tick() {
        if (!waiting.isEmpty()) {
            waiting.entrySet().removeIf(entry -> serve(entry.getKey(), entry.getValue()));
        }
        if (!unfinished.isEmpty()) {
            unfinished.values().removeIf(this::closeIfAbandoned);
        }
    }

    private boolean closeIfAbandoned(Unfinished begun) {
        if (context.now() <= begun.until) {
            return false;
        }
        context.rows.inBulk(_ -> begun.donation.close(), () -> {});
        return true;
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
            MendAnswer header = MendAnswer.newBuilder()
                    .setVerdict(Verdict.SOUND)
                    .setApplied(applied)
                    .build();
            context.rows.export(span, begin(node, request, span, header));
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
        MendAnswer.Builder unable = unable(request, kept);
        if (!hasNone && (wanted.isOneKey() || request.getTakesOlderRows()) && readingFor.add(node)) {
            MendAnswer header = unable.setVerdict(Verdict.EARLIER).build();
            if (kept == null) {
                context.rows.export(wanted, begin(node, request, wanted, header));
            } else {
                context.rows.inBulk(rows -> rows.kept().read(kept, wanted), begin(node, request, wanted, header));
            }
            return true;
        }
        // Only an operator can read what was set aside, and it goes once the bucket has moved away.
        send(
                node,
                request,
                hasNone && !context.disk.hasDamagedData()
                        ? Donation.damaged(new Hole(wanted, Long.MAX_VALUE))
                        : unable);
        return true;
    }

    private MendAnswer.Builder unable(MendRequest request, KeptRows.@Nullable Copy kept) {
        MendAnswer.Builder answer = MendAnswer.newBuilder().setVerdict(Verdict.UNABLE);
        Replica holder = replicas.holding(Keys.position(request.getFrom()));
        if (kept != null) {
            answer.getBehindBuilder().setApplied(kept.applied());
        } else if (holder != null && holder.raft().applied() < request.getApplied()) {
            answer.getBehindBuilder()
                    .setApplied(holder.raft().applied())
                    .setTerm(
                            holder.group() == request.getBucket()
                                    ? holder.raft().term()
                                    : 0);
        }
        return answer;
    }

    private static boolean hasRowsIn(Replica replica, Span span) {
        Range range = replica.range();
        return range != null && replica.machine() != null && Span.of(range).overlaps(span);
    }

    private Consumer<Rows.Export> begin(int node, MendRequest request, Span span, MendAnswer header) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        return export -> read(node, request, new Donation(export, span, request, bytes), header);
    }

    private void read(int node, MendRequest request, Donation donation, MendAnswer header) {
        boolean isCurrent = header.getVerdict() == Verdict.SOUND;
        long rest = context.random.nextLong() | 1;
        context.rows.inBulk(
                rows -> donation.read(rest, isCurrent ? rows.holes() : Holes.NONE), (MendAnswer.Builder part) -> {
                    if (request.getRest() == 0) {
                        readingFor.remove(node);
                    }
                    if (part.getRest() != 0) {
                        unfinished.put(
                                rest,
                                new Unfinished(
                                        donation, header, context.now() + KEPT_FOR * request.getPatienceMillis()));
                    } else if (part.getVerdict() == Verdict.SOUND) {
                        part.mergeFrom(header)
                                .setSafePoint(context.safePoint())
                                .setDeletionsFrom(context.deletionsFrom());
                    } else if (part.getVerdict() == Verdict.DAMAGED
                            && !request.getTakesEarlierHole()
                            && context.rows.mayRegain(new Span(request.getFrom(), part.getTo()))) {
                        // Its hole's bounds tell this from any other UNABLE. An older asker just waits.
                        part.setVerdict(Verdict.UNABLE);
                    }
                    send(node, request, part);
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
