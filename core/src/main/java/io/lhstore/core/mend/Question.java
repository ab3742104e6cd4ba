package io.lhstore.core.mend;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Asks one node for one {@link Donation}, and gathers its parts. Nothing is known of them before the last. */
@NullMarked
final class Question {
    private static final MendAnswer UNABLE = MendAnswer.getDefaultInstance();

    final int node;
    private final Context context;
    private final Patience patience;
    private final MendRequest.Builder request;
    private final Parcel parcel;
    private boolean isOut;
    private long deadline;
    private @Nullable MendAnswer answer;
    private Span span;
    private @Nullable Hole hole;

    Question(Context context, Patience patience, int node, MendRequest.Builder request) {
        this.context = context;
        this.patience = patience;
        this.node = node;
        this.request = request;
        span = new Span(request.getFrom(), request.getTo());
        parcel = new Parcel(context);
        ask(0);
    }

    private void ask(long rest) {
        request.setId(context.random.nextLong() | 1).setRest(rest).setPatienceMillis(patience.grant(node));
        isOut = true;
        deadline = context.now() + request.getPatienceMillis();
        context.outbox.send(
                node, PeerMessage.newBuilder().setMendRequest(request).build());
    }

    void receive(MendAnswer part) {
        if (!isOut || part.getId() != request.getId()) {
            return;
        }
        isOut = false;
        parcel.add(part.getRows(), isKept -> {
            if (!isKept) {
                answer = UNABLE;
            } else if (part.getRest() != 0) {
                span = span.endingAt(part.getTo());
                ask(part.getRest());
            } else {
                end(part);
            }
        });
    }

    private void end(MendAnswer last) {
        answer = last;
        if (last.getVerdict() != Verdict.SOUND) {
            patience.noteWaitFor(node);
        }
        if (last.getVerdict() != Verdict.UNABLE || last.getThrough() != 0) {
            span = span.endingAt(last.getTo());
        }
        for (RowChange row : RowChunks.decode(last.getRows())) {
            if (row instanceof Hole found && found.span().contains(span.from())) {
                hole = found;
                span = span.within(found.span());
            } else if (row instanceof Hole later) {
                span = span.endingAt(later.span().from());
            }
        }
    }

    /** The last part, or null while it goes on. Silence, and a lack of room here, count as {@link Verdict#UNABLE}. */
    @Nullable
    MendAnswer answer() {
        if (isOut && context.now() > deadline) {
            isOut = false;
            patience.noteWaitFor(node);
            patience.ranOut(request.getId(), request.getPatienceMillis());
            answer = UNABLE;
        }
        return answer;
    }

    /** The keys that the answer is about. */
    Span span() {
        return span;
    }

    /** Up to this commit, the node's rows may lack versions of those keys. It is 0 if they are whole. */
    long lacksThrough() {
        return hole == null ? 0 : Math.max(1, hole.through());
    }

    long bytes() {
        return parcel.bytes();
    }

    /** The versions and markers of those keys. */
    List<Parcel.Piece> rows(Predicate<RowChange> wanted) {
        Span keys = span;
        return parcel.pieces(row -> RowChunks.isIn(keys, row) && wanted.test(row));
    }

    void close() {
        isOut = false;
        parcel.release();
    }
}
