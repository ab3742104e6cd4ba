package io.lhstore.core.mend;

import io.lhstore.core.io.KeptRows.Copy;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.pace.CopyPace;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Fetches what the other replicas have in place of some old rows, a page at a time, each from any that is sound there. */
@NullMarked
final class NewerRows {
    private final Context context;
    private final Patience patience;
    private final OldRows oldRows;
    private final long applied;
    private Span left;
    private @Nullable Consumer<@Nullable List<RowChange>> reader;

    private @Nullable Question question;

    /** What the question has brought, and the reader has yet to get. */
    private final Deque<Parcel.Piece> pieces = new ArrayDeque<>();

    private boolean isAnswered;

    /** When the next question may go. */
    private long dueAt;

    /** How many replicas have failed to give this page. */
    private int failures;

    NewerRows(Context context, Patience patience, OldRows oldRows, Copy old) {
        this.context = context;
        this.patience = patience;
        this.oldRows = oldRows;
        applied = old.applied();
        left = Span.of(old.range());
        dueAt = context.now();
    }

    /** Gives an empty page at the end, and null if no replica gave it. */
    void next(Consumer<@Nullable List<RowChange>> done) {
        reader = done;
        if (!pieces.isEmpty()) {
            tick();
        }
    }

    void tick() {
        if (reader == null || (question != null && !isAnswered && !takeAnswer(question))) {
            return;
        } else if (!pieces.isEmpty()) {
            read(pieces.remove(), reader);
            return;
        }
        close();
        if (context.now() >= dueAt) {
            ask();
        }
    }

    /** Returns false if there is none yet. */
    private boolean takeAnswer(Question asked) {
        MendAnswer answer = asked.answer();
        if (answer == null) {
            return false;
        }
        isAnswered = true;
        dueAt = context.now() + 1000 * asked.bytes() / CopyPace.steadyBytesPerSecond(context.settings);
        if (answer.getVerdict() == Verdict.SOUND && asked.lacksThrough() == 0) {
            failures = 0;
            left = left.startingAt(asked.span().to());
            context.raiseSafePoint(answer.getSafePoint(), answer.getDeletionsFrom());
            pieces.addAll(asked.rows(_ -> true));
        } else {
            failures++;
        }
        return true;
    }

    private void read(Parcel.Piece piece, Consumer<@Nullable List<RowChange>> waiting) {
        reader = null;
        context.rows.inBulk(
                _ -> piece.get(),
                (List<RowChange> page) -> {
                    if (page.isEmpty()) {
                        next(waiting);
                    } else {
                        waiting.accept(page);
                    }
                },
                _ -> waiting.accept(null));
    }

    void close() {
        if (question != null) {
            question.close();
        }
        question = null;
        isAnswered = false;
    }

    private void ask() {
        while (!left.isEmpty()) {
            long position = Keys.position(left.from());
            int bucket = context.layout.owner(Long.reverse(position));
            Placement owner = context.layout.placement(bucket);
            List<Integer> others = owner == null ? List.of() : oldRows.othersToAsk(owner, applied);
            if (failures < others.size()) {
                send(others.get(failures), bucket);
                return;
            } else if (owner == null || !others.isEmpty()) {
                deliver(null);
                return;
            }
            long last = position | Range.of(0, owner.getLevel()).last();
            left = left.startingAt(Span.of(new Range(position, last)).to());
        }
        deliver(List.of());
    }

    private void send(int node, int bucket) {
        MendRequest.Builder request = MendRequest.newBuilder()
                .setBucket(bucket)
                .setFrom(left.from())
                .setTo(left.to())
                .setApplied(applied)
                .setThrough(Long.MAX_VALUE);
        question = new Question(context, patience, node, request);
    }

    void receive(MendAnswer part) {
        if (question != null) {
            question.receive(part);
            tick();
        }
    }

    private void deliver(@Nullable List<RowChange> page) {
        Consumer<@Nullable List<RowChange>> waiting = reader;
        reader = null;
        if (waiting != null) {
            waiting.accept(page);
        }
    }
}
