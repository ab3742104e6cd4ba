package io.lhstore.core.bucket;

import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.OutcomeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists the transactions that have committed with their primaries in a bucket, so that their owners can ask long after
 * clean-up has taken the versions. Full {@linkplain OutcomePage pages} lie at the bucket's first position, which no split
 * takes away. See journal/long-outcomes.md.
 */
public final class KeptOutcomes {
    private final long position;
    private final Consumer<RowChange> rows;
    private final List<OutcomeState.Place> inherited;
    private OutcomePage open;
    private long committedBelow;
    private long wholeFrom;
    private long listedFrom;

    /** An image of an earlier release has none of this, so the worst is assumed of its past. */
    KeptOutcomes(BucketState image, long position, Consumer<RowChange> rows) {
        this.position = position;
        this.rows = rows;
        OutcomeState saved = image.getOutcomes();
        committedBelow = image.hasOutcomes() ? saved.getCommittedBelow() : image.getNewest();
        wholeFrom = image.hasOutcomes() ? saved.getWholeFrom() : image.getHorizon();
        listedFrom = image.hasOutcomes() ? saved.getListedFrom() : image.getNewest();
        inherited = List.copyOf(saved.getInheritedList());
        open = OutcomePage.decode(saved.getOpen());
    }

    /** No commit of a transaction that started at this or later has been cleared with an undone restore. */
    public long wholeFrom() {
        return wholeFrom;
    }

    /** The commit of each transaction that started at this or later is listed, until clean-up takes its page. */
    public long listedFrom(long safePoint) {
        return Math.max(listedFrom, Plants.isOn("outcome-trusts-expired-pages") ? 0 : safePoint - OutcomePage.KEPT);
    }

    public OutcomePage open() {
        return open;
    }

    /** Where the commit of a transaction that started then would be listed: here, or in a bucket that this one came from. */
    public List<OutcomeState.Place> placesOf(long start, int level) {
        List<OutcomeState.Place> places = new ArrayList<>(inherited);
        places.removeIf(place -> start >= place.getBelow() || Plants.isOn("outcome-ignores-parent"));
        places.add(place(level));
        return places;
    }

    private OutcomeState.Place place(int level) {
        return OutcomeState.Place.newBuilder()
                .setPosition(position)
                .setLevel(level)
                .setBelow(committedBelow)
                .build();
    }

    /** Of a primary. */
    void committed(HeldLock lock, long commit) {
        long start = lock.start();
        committedBelow = Math.max(committedBelow, start + 1);
        if (!KeyKind.of(lock.key()).keepsOutcome()) {
            return;
        } else if (!lock.hasFootprint()) {
            // It is from below feature level 7. Some replicas would list nothing, and could mend the others' pages
            // away.
            listedFrom = Math.max(listedFrom, Plants.isOn("outcome-trusts-unlisted") ? 0 : start + 1);
            return;
        } else if (!open.hasRoomFor(start)) {
            closePage();
        }
        open.add(start, commit, OutcomePage.nameOf(lock.key()));
    }

    private void closePage() {
        if (!open.isEmpty()) {
            rows.accept(open.asMarker(position));
            open = new OutcomePage();
        }
    }

    /** Clean-up never sees the open page, which would keep the hashes of deleted keys until the next commit. */
    void fenced(long fence) {
        if (!open.isEmpty() && open.highest() + OutcomePage.KEPT < fence) {
            listedFrom = Math.max(listedFrom, open.highest() + 1);
            open = new OutcomePage();
        }
    }

    /** The rows go. */
    void clear() {
        wholeFrom = Math.max(wholeFrom, Plants.isOn("outcome-outlives-clearing") ? 0 : committedBelow);
    }

    /** The state of the upper half, once this bucket has that level. */
    OutcomeState splitOff(int level) {
        OutcomeState.Builder child = save().toBuilder().clearOpen();
        return (listedFrom < committedBelow ? child.addInherited(place(level)) : child).build();
    }

    OutcomeState save() {
        return OutcomeState.newBuilder()
                .setCommittedBelow(committedBelow)
                .setWholeFrom(wholeFrom)
                .setListedFrom(listedFrom)
                .addAllInherited(inherited)
                .setOpen(open.encode())
                .build();
    }
}
