package io.lhstore.core.mend;

import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.CopyAnswer;
import io.lhstore.protocol.wire.CopyQuestion;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.NullMarked;

/** Tells other nodes' {@link OldRows} whether this node has a newer copy, and has read it through without damage. */
@NullMarked
final class Voucher {
    private record Asked(int node, long position, long applied) {}

    private final Context context;
    private final Replicas replicas;
    private final Set<Asked> waiting = new LinkedHashSet<>();

    Voucher(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void receive(int from, CopyQuestion question) {
        waiting.add(new Asked(from, question.getPosition(), question.getApplied()));
    }

    void tick() {
        if (!waiting.isEmpty()) {
            waiting.removeIf(this::answer);
        }
    }

    /** Returns false while the rows are being read. */
    private boolean answer(Asked asked) {
        Replica holder = replicas.holding(asked.position);
        // Two that are equally far behind would both give up their rows on the other's word.
        Range range = holder != null && holder.raft().applied() > asked.applied ? holder.range() : null;
        CopyAnswer.Builder answer = CopyAnswer.newBuilder().setPosition(asked.position);
        if (range == null) {
            answer.setVerdict(Verdict.UNABLE);
        } else if (context.rows.mending().awaitsMend(Span.of(range))) {
            answer.setVerdict(Verdict.DAMAGED);
        } else if (context.rows.mending().vouchesFor(range)) {
            answer.setVerdict(Verdict.SOUND).setLast(range.last());
        } else {
            return false;
        }
        context.outbox.send(
                asked.node, PeerMessage.newBuilder().setCopyAnswer(answer).build());
        return true;
    }
}
