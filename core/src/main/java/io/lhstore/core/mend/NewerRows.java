package io.lhstore.core.mend;

import io.lhstore.core.io.KeptRows.Copy;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.pace.CopyPace;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Fetches what the other replicas have in place of some old rows, a page at a time, each from any that is sound there. */
@NullMarked
final class NewerRows {
    private final Context context;
    private final OldRows oldRows;
    private final long applied;
    private Span left;
    private @Nullable Consumer<@Nullable List<RowChange>> reader;

    /** Of the question that is out, or 0. */
    private long id;

    /** When that is given up, or else when the next may go. */
    private long dueAt;

    /** How many replicas have failed to give this page. */
    private int failures;

    NewerRows(Context context, OldRows oldRows, Copy old) {
        this.context = context;
        this.oldRows = oldRows;
        applied = old.applied();
        left = Span.of(old.range());
        dueAt = context.now();
    }

    /** Gives an empty page at the end, and null if no replica gave it. */
    void next(Consumer<@Nullable List<RowChange>> done) {
        reader = done;
    }

    void tick() {
        if (reader != null && context.now() >= dueAt) {
            failures += id == 0 ? 0 : 1;
            ask();
        }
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
        id = context.random.nextLong() | 1;
        dueAt = context.now() + Fetch.PATIENCE * context.settings.get(Setting.ELECTION_MILLIS);
        MendRequest.Builder request = MendRequest.newBuilder()
                .setId(id)
                .setBucket(bucket)
                .setFrom(left.from())
                .setTo(left.to())
                .setApplied(applied)
                .setThrough(Long.MAX_VALUE);
        context.outbox.send(
                node, PeerMessage.newBuilder().setMendRequest(request).build());
    }

    void receive(MendAnswer answer) {
        if (id == 0 || answer.getId() != id) {
            return;
        }
        dueAt = context.now() + 1000L * answer.getRows().size() / CopyPace.steadyBytesPerSecond(context.settings);
        if (answer.getVerdict() == MendAnswer.Verdict.SOUND) {
            id = 0;
            failures = 0;
            left = left.startingAt(answer.getTo());
            context.raiseSafePoint(answer.getSafePoint(), answer.getDeletionsFrom());
            if (!answer.getRows().isEmpty()) {
                deliver(RowChunks.decode(answer.getRows()));
            }
        }
    }

    private void deliver(@Nullable List<RowChange> page) {
        Consumer<@Nullable List<RowChange>> waiting = reader;
        reader = null;
        id = 0;
        if (waiting != null) {
            waiting.accept(page);
        }
    }
}
