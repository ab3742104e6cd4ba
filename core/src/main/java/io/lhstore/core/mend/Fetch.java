package io.lhstore.core.mend;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Mends the beginning of one hole, for which it asks the bucket's other voters in turn.
 *
 * <p>The bucket goes on meanwhile. So this notes every change to the span from its own beginning on, and takes only rows
 * that are at least as new as that beginning. Once this replica has applied as much as they show, they and the noted
 * changes are exactly what the span must hold now.
 */
final class Fetch implements SharedRows.Watcher {
    sealed interface Outcome {}

    record Mended(long bytes) implements Outcome {}

    /** The other voters have said that they have no sound copy either, except for these. */
    record Failed(Span span, List<Integer> unheard) implements Outcome {}

    /** The bucket has been split, cleared or replaced. */
    record Overtaken() implements Outcome {}

    /** In election periods: how long an answer may take, and then this replica to catch up with it. */
    static final int PATIENCE = 4;

    private final Context context;
    private final Replica replica;
    private final @Nullable Machine machine;
    private final @Nullable Range range;
    private final long through;
    private final long appliedAtFirst;
    private final Deque<Integer> voters;
    private final List<Integer> unheard = new ArrayList<>();
    private final List<Supplier<List<RowChange>>> noted = new ArrayList<>();
    private Span span;
    private boolean isCleared;

    // Of the question to the first of the voters, once it has been asked.
    private long id;
    private long deadline;
    private @Nullable MendAnswer answer;

    Fetch(Context context, Replica replica, Hole hole) {
        this.context = context;
        this.replica = replica;
        machine = replica.machine();
        range = replica.range();
        span = hole.span();
        through = hole.through();
        appliedAtFirst = replica.raft().applied();
        voters = new ArrayDeque<>(replica.raft().configuration().getVotersList().stream()
                .filter(node -> node != context.self())
                .sorted(Comparator.comparingLong(node -> -context.peers.heardAt(node)))
                .toList());
        context.rows.watch(this);
    }

    @Override
    public void changed(RowChange change) {
        if (change instanceof RowChange.Clear clear) {
            isCleared |= Span.of(clear.range()).overlaps(span);
        } else if (RowChunks.isIn(span, change)) {
            noted.add(() -> List.of(change));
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

    void receive(int from, MendAnswer received) {
        if (id != 0 && received.getId() == id && voters.element() == from && answer == null) {
            deadline = context.now() + patienceMillis();
            if (received.getVerdict() == MendAnswer.Verdict.EARLIER) {
                splice(from, received);
            } else {
                answer = received;
            }
        }
    }

    private void splice(int from, MendAnswer earlier) {
        Consumer<MendAnswer> done =
                whole -> receive(from, whole.toBuilder().setId(earlier.getId()).build());
        context.rows.export(
                span,
                own -> context.rows.inBulk(
                        rows -> {
                            try (own) {
                                return Splice.of(earlier, through, rows, own);
                            }
                        },
                        done,
                        _ -> done.accept(Splice.NO_USE)));
    }

    /** Null while it goes on. */
    @Nullable
    Outcome advance() {
        Outcome outcome = step();
        if (outcome != null) {
            context.rows.watch(null);
        }
        return outcome;
    }

    @SuppressWarnings("ReferenceEquality") // Each snapshot that is installed has a machine of its own.
    private @Nullable Outcome step() {
        if (isCleared || replica.machine() != machine || range == null || !range.equals(replica.range())) {
            return new Overtaken();
        }
        if (answer != null && answer.getVerdict() != MendAnswer.Verdict.UNABLE) {
            span = span.endingAt(answer.getTo());
        }
        if (answer != null && answer.getVerdict() == MendAnswer.Verdict.SOUND) {
            if (replica.raft().applied() >= answer.getApplied()) {
                return mendWith(answer);
            } else if (context.now() > deadline) {
                return new Failed(span, List.of(context.self()));
            }
        } else if (answer != null || (id != 0 && context.now() > deadline)) {
            passOver(answer != null && answer.getVerdict() == MendAnswer.Verdict.DAMAGED);
        }
        return id == 0 ? askNext() : null;
    }

    private void passOver(boolean isDamaged) {
        int voter = voters.remove();
        if (!isDamaged) {
            unheard.add(voter);
        }
        id = 0;
        answer = null;
    }

    private @Nullable Outcome askNext() {
        if (voters.isEmpty()) {
            return new Failed(span, unheard);
        }
        id = context.random.nextLong() | 1;
        deadline = context.now() + patienceMillis();
        MendRequest.Builder request = MendRequest.newBuilder()
                .setId(id)
                .setBucket(replica.group())
                .setFrom(span.from())
                .setTo(span.to())
                .setApplied(appliedAtFirst)
                .setThrough(through);
        context.outbox.send(
                voters.element(),
                PeerMessage.newBuilder().setMendRequest(request).build());
        return null;
    }

    private Outcome mendWith(MendAnswer sound) {
        context.raiseSafePoint(sound.getSafePoint(), sound.getDeletionsFrom());
        List<RowChange> rows = new ArrayList<>();
        RowChunks.decode(sound.getRows()).forEach(row -> context.rows.receive(row, rows::add));
        Span mended = span;
        List<Supplier<List<RowChange>>> since = List.copyOf(noted);
        context.rows.changeLater(1, sound.getRows().size(), () -> {
            List<RowChange> all = new ArrayList<>(rows);
            since.stream()
                    .flatMap(changes -> changes.get().stream())
                    .filter(change -> RowChunks.isIn(mended, change))
                    .forEach(all::add);
            return List.of(new RowChange.Mend(mended, all));
        });
        return new Mended(sound.getRows().size());
    }

    private long patienceMillis() {
        return PATIENCE * context.settings.get(Setting.ELECTION_MILLIS);
    }
}
