package io.lhstore.core.mend;

import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.KeptRows.Copy;
import io.lhstore.core.io.Mending.Keeping;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's rows aside before they are cleared for a snapshot, since the other replicas may go bad before that has
 * arrived. The copy stays until each part of it has a replica on this node again, or has left the node.
 */
@NullMarked
final class Keeper {
    /** In election periods: how long a copy waits to be asked for, while the rows that it was made of are still there. */
    private static final int PERIODS_UNUSED = 10;

    private static final class Kept {
        final Copy copy;
        Keeping state;
        Runnable then = () -> {};
        long awaitedUntil = Long.MIN_VALUE;

        Kept(Copy copy, Keeping state) {
            this.copy = copy;
            this.state = state;
        }
    }

    private final Context context;
    private final Replicas replicas;
    private final Reserve reserve;
    private final OldRows oldRows;
    private final Period review;

    /** Oldest first. */
    private final List<Kept> all = new ArrayList<>();

    private long lastNumber;

    Keeper(Context context, Replicas replicas, Reserve reserve, OldRows oldRows) {
        this.context = context;
        this.replicas = replicas;
        this.reserve = reserve;
        this.oldRows = oldRows;
        review = context.every(Setting.HEARTBEAT_MILLIS);
        for (Copy copy : context.rows.keptAtStart()) {
            all.add(new Kept(copy, Keeping.SAFE));
            lastNumber = copy.number();
        }
    }

    Keeping keep(Range range, long applied, long bytes, Runnable then) {
        for (Kept kept : all) {
            if (kept.copy.range().equals(range) && kept.copy.applied() == applied) {
                kept.then = then;
                kept.awaitedUntil = Long.MIN_VALUE;
                return kept.state;
            }
        }
        long copying =
                all.stream().filter(kept -> kept.state == Keeping.COPYING).count();
        if (!reserve.canSpare(bytes)) {
            return Keeping.NO_ROOM;
        } else if (copying >= 2 * context.settings.get(Setting.SNAPSHOTS_AT_ONCE)) {
            return Keeping.BUSY;
        }
        Kept kept = new Kept(new Copy(++lastNumber, range, applied), Keeping.COPYING);
        kept.then = then;
        all.add(kept);
        context.rows.export(Span.of(range), export -> copyNext(kept, export));
        return Keeping.COPYING;
    }

    private void copyNext(Kept kept, Rows.Export export) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        boolean hasRoom = !context.disk.isFull();
        context.rows.inBulk(
                rows -> {
                    List<RowChange> chunk = export.next(bytes);
                    boolean isStored = hasRoom && rows.kept().append(kept.copy, chunk);
                    if (isStored && !chunk.isEmpty()) {
                        return Keeping.COPYING;
                    }
                    export.close();
                    return isStored ? Keeping.SAFE : Keeping.NO_ROOM;
                },
                (Keeping state) -> {
                    kept.state = state;
                    if (state == Keeping.COPYING) {
                        copyNext(kept, export);
                    } else {
                        kept.awaitedUntil =
                                context.now() + PERIODS_UNUSED * context.settings.get(Setting.ELECTION_MILLIS);
                        kept.then.run();
                    }
                });
    }

    /** The newest that has any of these keys. */
    @Nullable
    Copy copyOf(Span span) {
        return all.reversed().stream()
                .filter(kept ->
                        kept.state == Keeping.SAFE && Span.of(kept.copy.range()).overlaps(span))
                .map(kept -> kept.copy)
                .findFirst()
                .orElse(null);
    }

    void tick() {
        if (!all.isEmpty() && review.isDue()) {
            all.removeIf(this::release);
        }
    }

    private boolean release(Kept kept) {
        Copy copy = kept.copy;
        if (kept.state == Keeping.COPYING || context.now() < kept.awaitedUntil) {
            return false;
        } else if (kept.state == Keeping.SAFE && awaitsRowsIn(copy.range(), replicas::holding) && !makesRoom(copy)) {
            oldRows.noteKept();
            return false;
        }
        // The snapshot that replaces it may not be durable yet.
        context.log.afterSync(() -> context.rows.inBulk(rows -> rows.kept().remove(copy), () -> {}));
        return true;
    }

    /** Else it could keep out the very snapshot that it waits for. */
    private boolean makesRoom(Copy copy) {
        return context.disk.isFull() && context.rows.mending().mayGiveUp(copy.range(), copy.applied());
    }

    /** Whether the table gives any part of the range to this node. */
    boolean isHomeIn(Range range) {
        return awaitsRowsIn(range, _ -> null);
    }

    private boolean awaitsRowsIn(Range range, LongFunction<@Nullable Replica> holders) {
        for (long position = range.first(); ; ) {
            Replica holder = holders.apply(position);
            Range settled = holder == null ? null : holder.range();
            if (settled == null) {
                Placement owner = context.layout.placement(context.layout.owner(Long.reverse(position)));
                if (owner == null || Layout.names(owner, context.self())) {
                    return true;
                }
                settled = new Range(
                        position, position | Range.of(0, owner.getLevel()).last());
            }
            if (Long.compareUnsigned(settled.last(), range.last()) >= 0) {
                return false;
            }
            position = settled.last() + 1;
        }
    }
}
