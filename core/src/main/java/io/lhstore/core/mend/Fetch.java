package io.lhstore.core.mend;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.MendRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Mends the beginning of one hole, for which it asks the bucket's other replicas in turn.
 *
 * <p>The bucket goes on meanwhile. So this notes every change to the span from its own beginning on, and takes only rows
 * that are at least as new as that beginning. Once this replica has applied as much as they show, they and the noted
 * changes are exactly what the span must hold now.
 */
final class Fetch implements SharedRows.Watcher {
    sealed interface Outcome {}

    record Mended(long bytes) implements Outcome {}

    /**
     * The other replicas have said that they have no sound copy either, except for the unheard.
     *
     * @param mayReturn whether the disk of one may read it again
     */
    record Failed(Span span, long through, List<Integer> unheard, boolean mayReturn) implements Outcome {}

    /** Only a replica that can't catch up has rows there, and the table has yet to put those keys in doubt. */
    record Outdated(Span span, long through) implements Outcome {}

    /** The bucket has been split, cleared or replaced, or has given the keys up. */
    record Overtaken() implements Outcome {}

    private record Damaged(int node, long through) {}

    private record Behind(int node, long applied) {}

    /** If so much is written to the keys while an answer's parts arrive, it spares the heap and is tried again. */
    private static final long MOST_NOTED_BYTES = Limits.FRAME_BYTES;

    private final Context context;
    private final Patience patience;
    private final IntPredicate isRemoved;
    private final Replica replica;
    private final @Nullable Machine machine;
    private final @Nullable Range range;
    private final long through;
    private final long appliedAtFirst;
    private final Deque<Integer> unasked;

    /** If nobody is whole, these are asked again for what they have, first the one whose hole ends first. */
    private final List<Damaged> damaged = new ArrayList<>();

    /** Before a rebuilding, those that can't catch up any more, with the furthest first. */
    private final List<Behind> behind = new ArrayList<>();

    private boolean isLastResort;
    private boolean takesOlderRows;
    private boolean mayReturn;

    private final List<Integer> unheard = new ArrayList<>();
    private final List<Supplier<List<RowChange>>> noted = new ArrayList<>();
    private long notedBytes;
    private Span span;
    private boolean isCleared;
    private @Nullable Question question;

    // Once the question has brought rows: what is made of them, and until when this replica may catch up with them.
    private @Nullable Splice splice;
    private long deadline;

    Fetch(Context context, Patience patience, Replica replica, Hole hole, IntPredicate isRemoved) {
        this.isRemoved = isRemoved;
        this.context = context;
        this.patience = patience;
        this.replica = replica;
        machine = replica.machine();
        range = replica.range();
        span = hole.span();
        through = hole.through();
        appliedAtFirst = replica.raft().applied();
        Configuration members = replica.raft().configuration();
        unasked = new ArrayDeque<>(members.getVotersList().stream()
                .sorted(Comparator.comparingLong(patience::lastWaitFor)
                        .thenComparingLong(node -> -context.peers.heardAt(node)))
                .toList());
        unasked.addAll(members.getLearnersList());
        unasked.remove(context.self());
        unasked.removeAll(RecoveryPlans.givenUp(context.layout.recovery()));
        context.rows.watch(this);
    }

    @Override
    public void changed(RowChange change) {
        if (change instanceof RowChange.Clear clear) {
            isCleared |= Span.of(clear.range()).overlaps(span);
        } else if (change instanceof Hole hole) {
            isCleared |= hole.span().overlaps(span);
        } else if (RowChunks.isIn(span, change)) {
            noted.add(() -> List.of(change));
            boolean isAmidParts = question != null && question.bytes() > 0;
            notedBytes += isAmidParts && change instanceof Version version ? version.bytes() : 0;
        }
    }

    @Override
    public void changedLater(Supplier<List<RowChange>> changes) {
        noted.add(changes);
    }

    @Override
    public boolean watches(Range range) {
        return span.overlaps(Span.of(range));
    }

    void receive(MendAnswer part) {
        if (question != null) {
            question.receive(part);
        }
    }

    /** Null while it goes on. */
    @Nullable
    Outcome advance() {
        Outcome outcome = step();
        if (outcome != null) {
            context.rows.watch(null);
            context.rows.afterWritten(this::closeQuestion);
        }
        return outcome;
    }

    @SuppressWarnings("ReferenceEquality") // Each snapshot that is installed has a machine of its own.
    private @Nullable Outcome step() {
        if (isCleared || replica.machine() != machine || range == null || !range.equals(replica.range())) {
            return new Overtaken();
        } else if (question == null) {
            return askNext();
        }
        MendAnswer answer = question.answer();
        span = question.span();
        mayReturn |= answer != null && answer.getVerdict() == Verdict.UNABLE && answer.getThrough() != 0;
        if (answer == null) {
            return notedBytes > MOST_NOTED_BYTES ? new Failed(span, through, List.of(context.self()), mayReturn) : null;
        } else if (answer.getVerdict() == Verdict.SOUND
                || answer.getVerdict() == Verdict.EARLIER
                || !answer.getRows().isEmpty()) {
            return take(question, answer);
        } else if (answer.getThrough() == 0) {
            noteUnable(question.node, answer);
        } else if (!isLastResort && answer.getThrough() < (span.isOneKey() ? Long.MAX_VALUE : through)) {
            damaged.add(new Damaged(question.node, answer.getThrough()));
            damaged.sort(Comparator.comparingLong(Damaged::through));
        }
        return askNext();
    }

    /** No leader will bring a replica of a lost bucket up to date, so this one has to. */
    private void noteUnable(int node, MendAnswer answer) {
        long applied = answer.getBehind().getApplied();
        long term = answer.getBehind().getTerm();
        if (!answer.hasBehind()
                || takesOlderRows
                || !isBeforeRebuilding()
                || (term != 0 && replica.shareCommitted(node, applied, term))) {
            unheard.add(node);
        } else if (!span.isOneKey() && !Generations.isReplaced(applied, appliedAtFirst)) {
            behind.add(new Behind(node, applied));
            behind.sort(Comparator.comparingLong(Behind::applied).reversed());
        }
    }

    private boolean isBeforeRebuilding() {
        return RecoveryPlans.readsSurvivor(context.layout, context.self(), Keys.position(span.from()));
    }

    private @Nullable Outcome askNext() {
        closeQuestion();
        isLastResort = unasked.isEmpty();
        boolean areAllHeard = unheard.stream().allMatch(isRemoved::test);
        if (isLastResort && !areAllHeard) {
            // A single value would leave a hole that a replica which returns, and is behind, can't mend.
            damaged.removeIf(other -> other.through >= through);
        }
        takesOlderRows = isLastResort && damaged.isEmpty();
        if (takesOlderRows && (behind.isEmpty() || !areAllHeard)) {
            return new Failed(span, through, unheard, mayReturn);
        } else if (takesOlderRows && !isInDoubt() && !Plants.isOn("older-rows-without-doubt")) {
            return new Outdated(span, through);
        }
        MendRequest.Builder request = MendRequest.newBuilder()
                .setBucket(replica.group())
                .setFrom(span.from())
                .setTo(span.to())
                .setApplied(appliedAtFirst)
                .setThrough(through)
                .setTakesEarlierHole(isLastResort && !takesOlderRows)
                .setTakesOlderRows(takesOlderRows);
        int node = takesOlderRows
                ? behind.removeFirst().node
                : isLastResort ? damaged.removeFirst().node : unasked.remove();
        question = new Question(context, patience, node, request);
        return null;
    }

    private boolean isInDoubt() {
        return Doubts.areOutdated(context.layout.recovery(), span.positions(), through);
    }

    private void closeQuestion() {
        if (question != null) {
            question.close();
        }
        if (splice != null) {
            splice.close();
        }
        splice = null;
    }

    private @Nullable Outcome take(Question donor, MendAnswer answer) {
        if (splice == null) {
            splice = new Splice(context, donor, answer.getVerdict(), through, takesOlderRows);
            deadline = context.now() + patience.leastMillis();
        }
        if (splice.state() == Splice.State.READING) {
            return null;
        } else if (splice.state() == Splice.State.LACKING) {
            noteUnable(donor.node, answer);
            return askNext();
        } else if (splice.state() == Splice.State.NO_USE) {
            unheard.add(donor.node);
            return askNext();
        } else if (replica.raft().applied() < answer.getApplied()) {
            return context.now() > deadline ? new Failed(span, through, List.of(context.self()), mayReturn) : null;
        }
        context.raiseSafePoint(answer.getSafePoint(), answer.getDeletionsFrom());
        mendWith(splice.rows(), donor.bytes());
        return new Mended(donor.bytes());
    }

    private void mendWith(List<Parcel.Piece> pieces, long bytes) {
        UnaryOperator<List<RowChange>> received = context.rows.receiver();
        Span mended = span;
        List<Parcel.Piece> all = new ArrayList<>();
        pieces.forEach(piece -> all.add(() -> received.apply(piece.get())));
        for (Supplier<List<RowChange>> since : noted) {
            all.add(() -> since.get().stream()
                    .filter(change -> RowChunks.isIn(mended, change))
                    .toList());
        }
        RowChange mend = new RowChange.Mend(
                mended,
                () -> all.stream().flatMap(piece -> piece.get().stream()).iterator());
        context.rows.changeLater(1, (int) Math.min(bytes, Limits.FRAME_BYTES), () -> List.of(mend));
    }
}
