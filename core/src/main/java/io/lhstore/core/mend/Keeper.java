package io.lhstore.core.mend;

import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.KeptRows.Copy;
import io.lhstore.core.io.Mending.Keeping;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.FullDisks;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's rows aside before they are cleared for a snapshot, since the other replicas may go bad before that has
 * arrived. A disk that is short of room copies their rows instead, if those are smaller. The copy stays until each part of it
 * has a replica on this node again, or has left the node.
 */
@NullMarked
final class Keeper {
    /** In election periods: how long a copy waits to be asked for while its replica is still there, or one that failed rests. */
    private static final int PERIODS_UNUSED = 10;

    private static final class Kept {
        final Copy copy;
        Keeping state;
        Runnable then = () -> {};
        long awaitedUntil = Long.MIN_VALUE;
        long renewableAt = Long.MIN_VALUE;

        /** What has been written. That of an earlier run is unknown. */
        long bytes;

        boolean isOfEarlierRun;

        /** What it may take. */
        long room;

        Kept(Copy copy, Keeping state) {
            this.copy = copy;
            this.state = state;
        }
    }

    private final Context context;
    private final Replicas replicas;
    private final Reserve reserve;
    private final OldRows oldRows;
    private final Patience patience;
    private final Period review;

    /** Oldest first. */
    private final List<Kept> all = new ArrayList<>();

    private long lastNumber;

    /** One at a time, since a donor keeps only each node's last request. */
    private @Nullable NewerRows fetching;

    Keeper(Context context, Replicas replicas, Reserve reserve, OldRows oldRows, Patience patience) {
        this.patience = patience;
        this.context = context;
        this.replicas = replicas;
        this.reserve = reserve;
        this.oldRows = oldRows;
        review = context.every(Setting.HEARTBEAT_MILLIS);
        for (Copy copy : context.rows.keptAtStart()) {
            all.add(new Kept(copy, Keeping.SAFE));
            all.getLast().isOfEarlierRun = true;
            lastNumber = copy.number();
        }
    }

    Keeping keep(Range range, long applied, long oldBytes, long newBytes, Runnable then) {
        Kept kept = find(range, applied);
        if (kept != null) {
            kept.then = then;
            kept.awaitedUntil = kept.state == Keeping.SAFE ? Long.MIN_VALUE : kept.awaitedUntil;
            return kept.state;
        }
        boolean isRoomy = !context.disk.isFull() && reserve.canSpare(oldBytes + newBytes);
        long bytes = Math.min(oldBytes, newBytes);
        if (copying() >= (isRoomy ? 2 * context.settings.get(Setting.SNAPSHOTS_AT_ONCE) : 1)) {
            return Keeping.LATER;
        } else if (bytes > room()) {
            reserve.lacksRoomFor(bytes);
            return Keeping.LATER;
        }
        Kept begun = begin(range, applied);
        begun.then = then;
        if (isRoomy || oldBytes < newBytes) {
            context.rows.export(Span.of(range), export -> copyNext(begun, export));
        } else {
            fetch(begun);
        }
        return Keeping.COPYING;
    }

    boolean isKept(Range range, long applied) {
        Kept kept = find(range, applied);
        return kept != null && kept.state == Keeping.SAFE;
    }

    /** Else a copy could fill the disk for good, and keep out the very snapshot that it waits for. */
    void shrink(Range bucket, long bucketBytes) {
        Kept kept = newestIn(Span.of(bucket));
        if (kept == null || context.now() < kept.renewableAt || copying() > 0) {
            return;
        }
        Range range = kept.copy.range();
        int splits = Long.bitCount(range.last() - range.first()) - Long.bitCount(bucket.last() - bucket.first());
        long bytes = bucketBytes << Math.max(0, splits);
        if ((kept.isOfEarlierRun || FullDisks.isLarger(kept.bytes, bytes)) && bytes <= room()) {
            kept.renewableAt = context.now() + context.settings.get(Setting.REPAIR_MILLIS);
            fetch(begin(range, kept.copy.applied()));
        }
    }

    private @Nullable Kept find(Range range, long applied) {
        return all.stream()
                .filter(kept -> kept.copy.range().equals(range) && kept.copy.applied() == applied)
                .findFirst()
                .orElse(null);
    }

    private long copying() {
        return all.stream().filter(kept -> kept.state == Keeping.COPYING).count();
    }

    private long room() {
        return reserve.roomToKeep(all.stream().mapToLong(kept -> kept.bytes).sum());
    }

    private Kept begin(Range range, long applied) {
        Kept kept = new Kept(new Copy(++lastNumber, range, applied), Keeping.COPYING);
        kept.room = room();
        all.add(kept);
        return kept;
    }

    private void copyNext(Kept kept, Rows.Export export) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        context.rows.inBulk(
                _ -> export.next(bytes),
                (List<RowChange> chunk) -> append(
                        kept,
                        chunk,
                        () -> copyNext(kept, export),
                        () -> context.rows.inBulk(_ -> export.close(), () -> {})));
    }

    private void fetch(Kept kept) {
        fetching = new NewerRows(context, patience, oldRows, kept.copy);
        fetchNext(kept, fetching);
    }

    private void fetchNext(Kept kept, NewerRows source) {
        source.next(page -> append(kept, page, () -> fetchNext(kept, source), () -> {
            source.close();
            fetching = null;
        }));
    }

    void receive(MendAnswer answer) {
        if (fetching != null) {
            fetching.receive(answer);
        }
    }

    /** @param chunk empty at the end, and null if it could not be had */
    private void append(Kept kept, @Nullable List<RowChange> chunk, Runnable more, Runnable closeSource) {
        if (chunk == null || !takesRoom(kept, chunk)) {
            closeSource.run();
            end(kept, false);
            return;
        }
        context.rows.inBulk(rows -> rows.kept().append(kept.copy, chunk), (Boolean isStored) -> {
            if (isStored && !chunk.isEmpty()) {
                more.run();
            } else {
                closeSource.run();
                end(kept, isStored);
            }
        });
    }

    /** Sizes are estimates, others write too, and a copy can take the whole reserve between two measurements. */
    private boolean takesRoom(Kept kept, List<RowChange> chunk) {
        long bytes = chunk.stream()
                .mapToLong(row -> row instanceof RowChange.Version version
                        ? version.bytes()
                        : RowChunks.keyOf(row).size())
                .sum();
        boolean fits = bytes <= Math.min(room(), kept.room - kept.bytes);
        kept.bytes += bytes;
        if (!fits) {
            reserve.lacksRoomFor(kept.bytes);
        }
        return fits;
    }

    private void end(Kept kept, boolean isWhole) {
        kept.state = isWhole ? Keeping.SAFE : Keeping.LATER;
        kept.awaitedUntil = context.now() + PERIODS_UNUSED * context.settings.get(Setting.ELECTION_MILLIS);
        kept.renewableAt = context.now() + context.settings.get(Setting.REPAIR_MILLIS);
        if (!isWhole) {
            kept.bytes = 0;
            context.rows.inBulk(rows -> rows.kept().remove(kept.copy), () -> {});
        }
        kept.then.run();
    }

    /** The newest that has any of these keys. */
    @Nullable
    Copy copyOf(Span span) {
        Kept kept = newestIn(span);
        return kept == null ? null : kept.copy;
    }

    private @Nullable Kept newestIn(Span span) {
        return all.reversed().stream()
                .filter(kept ->
                        kept.state == Keeping.SAFE && Span.of(kept.copy.range()).overlaps(span))
                .findFirst()
                .orElse(null);
    }

    void tick() {
        if (fetching != null) {
            fetching.tick();
        }
        if (!all.isEmpty() && review.isDue()) {
            Map<Range, Copy> newest = new HashMap<>();
            all.stream()
                    .filter(kept -> kept.state == Keeping.SAFE)
                    .forEach(kept -> newest.put(kept.copy.range(), kept.copy));
            all.removeIf(kept -> release(kept, kept.copy.equals(newest.get(kept.copy.range()))));
        }
    }

    /** @param isNewest of the whole copies of its range */
    private boolean release(Kept kept, boolean isNewest) {
        Copy copy = kept.copy;
        if (kept.state == Keeping.COPYING || context.now() < kept.awaitedUntil) {
            return false;
        } else if (isNewest && awaitsRowsIn(copy.range(), replicas::holding)) {
            oldRows.noteKept();
            return false;
        }
        // The snapshot that replaces it may not be durable yet.
        context.log.afterSync(() -> context.rows.inBulk(rows -> rows.kept().remove(copy), () -> {}));
        return true;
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
