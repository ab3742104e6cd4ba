package io.lhstore.core.mend;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.io.Mending;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.Span;
import io.lhstore.core.pace.CopyPace;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Condition;
import io.lhstore.protocol.wire.CopyAnswer;
import io.lhstore.protocol.wire.CopyQuestion;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.MendRequest;
import io.lhstore.protocol.wire.RecoveryPlan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which hole is mended next, one page at a time for the whole node, and remembers what could not be. The rows own
 * the holes, so nothing here outlasts a restart or knows of splits and moves.
 */
public final class Mender implements Mending {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    private static final int MOST_HASTENED = 64;
    private static final int LOSSES_SHOWN = 5;

    /** What is lost is asked for again after so many election periods. */
    private static final int PERIODS_IF_LOST = 8;

    private final Context context;
    private final Replicas replicas;
    private final Reserve reserve;
    private final Patience patience;
    private final Donor donor;
    private final RowCheck check;
    /** A recovery deletes all other copies, so a reading that was made for a snapshot before it will not do. */
    private final RowCheck survivorCheck;

    private final Voucher voucher;
    private final OldRows oldRows;
    private final Keeper keeper;
    private final long periodMillis;
    private final SequencedSet<ByteString> hastened = new LinkedHashSet<>();

    private Holes holes = Holes.NONE;

    /** What no replica gave, with the time of the next try in place of a timestamp. */
    private Holes resting = Holes.NONE;

    /** What no replica has. Later damage to the same keys is not, until that has been asked for too. */
    private Holes lost = Holes.NONE;

    /** What another replica's disk may read again. A move would delete it there. */
    private Holes awaited = Holes.NONE;

    /** What only a replica has that can't catch up before a recovery deletes it. */
    private Holes outdated = Holes.NONE;

    private @Nullable Fetch fetch;
    private boolean isWriting;
    private long nextAt;
    private long writes;
    private long flushedWrites;
    private boolean isFlushing;

    public Mender(Context context, Replicas replicas, Reserve reserve) {
        this.reserve = reserve;
        this.context = context;
        this.replicas = replicas;
        check = new RowCheck(context);
        survivorCheck = new RowCheck(context);
        voucher = new Voucher(context, replicas);
        oldRows = new OldRows(context, this::isRemoved);
        patience = new Patience(context);
        keeper = new Keeper(context, replicas, reserve, oldRows, patience);
        donor = new Donor(context, replicas, oldRows, keeper);
        periodMillis = context.settings.get(Setting.ELECTION_MILLIS);
    }

    public void tick() {
        donor.tick();
        voucher.tick();
        keeper.tick();
        oldRows.tick();
        proceed();
    }

    public void receive(int from, MendRequest request) {
        donor.receive(from, request);
    }

    public void receive(int from, MendAnswer answer) {
        patience.observe(from, answer.getId());
        keeper.receive(answer);
        if (fetch != null) {
            fetch.receive(answer);
            proceed();
        }
    }

    public void receive(int from, CopyQuestion question) {
        voucher.receive(from, question);
    }

    public void receive(int from, CopyAnswer answer) {
        oldRows.receive(from, answer);
    }

    public void describe(Condition.Builder condition) {
        condition.setHoles(context.rows.holes().list().size());
        lost.list().stream().limit(LOSSES_SHOWN).forEach(hole -> condition.addLostKeys(KeyText.of(hole.span())));
    }

    @Override
    public void hasten(ByteString key) {
        if (hastened.size() < MOST_HASTENED) {
            hastened.add(key);
        }
    }

    @Override
    public String name(ByteString key) {
        Hole hole = context.rows.holes().at(key);
        return KeyText.of(hole == null || Keys.isValid(key) ? Span.of(key) : hole.span());
    }

    @Override
    public List<Span> lostIn(Span span) {
        return stillLost(span).stream().map(Hole::span).toList();
    }

    @Override
    public boolean isLost(Span span) {
        return firstBeyond(stillLost(span), span) == null;
    }

    @Override
    public boolean awaitsMend(Span span) {
        return context.rows.mayRegain(span)
                || !awaited.within(span).isEmpty()
                || !context.rows.holes().within(span).stream().allMatch(hole -> isLost(hole.span()));
    }

    @Override
    public boolean vouchesFor(Range range) {
        return !awaitsMend(Span.of(range)) && check.isRecent(range, () -> {}) && areMendsDurable();
    }

    @Override
    public @Nullable List<Hole> mendSurvivor(Range range, Runnable then) {
        if (!survivorCheck.isRecent(range, then)) {
            return null;
        }
        Holes left = new Holes(context.rows.holes().within(Span.of(range)));
        List<Hole> older = outdated.within(Span.of(range)).stream()
                .filter(hole -> !Doubts.areOutdated(
                        context.layout.recovery(), hole.span().positions(), hole.through()))
                .toList();
        for (Hole hole : older) {
            left = left.without(hole.span());
        }
        return left.list().stream().allMatch(hole -> isLost(hole.span())) && areMendsDurable() ? older : null;
    }

    /** A mend is in no log, so a crash takes it back until the rows have been flushed. If need be, this begins that. */
    private boolean areMendsDurable() {
        if (flushedWrites < writes && !isFlushing) {
            isFlushing = true;
            long covered = writes;
            context.rows.afterWritten(() -> context.rows.inBulk(
                    rows -> {
                        rows.flush();
                        return covered;
                    },
                    (Long flushed) -> {
                        flushedWrites = flushed;
                        isFlushing = false;
                    }));
        }
        return flushedWrites == writes && !isWriting;
    }

    @Override
    public boolean mayGiveUp(Range range, long applied) {
        return oldRows.areSpare(range, applied);
    }

    @Override
    public Keeping keep(Range range, long applied, long oldBytes, long newBytes, Runnable then) {
        return keeper.isHomeIn(range) ? keeper.keep(range, applied, oldBytes, newBytes, then) : Keeping.SAFE;
    }

    @Override
    public boolean isKept(Range range, long applied) {
        return keeper.isKept(range, applied);
    }

    @Override
    public void shrinkKept(Range bucket, long bytes) {
        keeper.shrink(bucket, bytes);
    }

    private void proceed() {
        refresh();
        Fetch.Outcome outcome = fetch == null ? null : fetch.advance();
        if (outcome != null) {
            fetch = null;
            conclude(outcome);
        }
        if (fetch == null
                && !isWriting
                && !holes.isEmpty()
                && context.now() >= nextAt
                && reserve.hasRoomForNextPart()) {
            beginNext();
        }
    }

    @SuppressWarnings(
            "ReferenceEquality") // This runs at every tick, and the rows give the same object until they change.
    private void refresh() {
        Holes current = context.rows.holes();
        if (current != holes) {
            if (holes.isEmpty() != current.isEmpty()) {
                LOG.warn(
                        current.isEmpty()
                                ? "no rows are damaged any more"
                                : "some rows are damaged: mending them from the other replicas");
            }
            holes = current;
            resting = stillDamaged(resting);
            awaited = stillDamaged(awaited);
            outdated = stillDamaged(outdated);
            lost = new Holes(stillLost(Span.of(Range.ALL)));
        }
    }

    /** It goes by the rows, whose holes may have grown since the last tick. */
    private List<Hole> stillLost(Span span) {
        return context.rows.holes().within(span).stream()
                .flatMap(hole -> lost.within(hole.span()).stream().filter(gone -> gone.through() >= hole.through()))
                .toList();
    }

    private Holes stillDamaged(Holes noted) {
        return new Holes(holes.list().stream()
                .flatMap(hole -> noted.within(hole.span()).stream())
                .toList());
    }

    private void beginNext() {
        while (!hastened.isEmpty()) {
            ByteString key = hastened.removeFirst();
            Hole hole = holes.at(key);
            if (hole != null && begin(hole.span().startingAt(key), hole.through())) {
                return;
            }
        }
        for (Hole hole : holes.list()) {
            if (begin(hole.span(), hole.through())) {
                return;
            }
        }
    }

    /** Returns false if all of the span is resting. */
    private boolean begin(Span damaged, long through) {
        List<Hole> notDue = resting.within(damaged).stream()
                .filter(rest -> rest.through() > context.now())
                .toList();
        Span span = firstBeyond(notDue, damaged);
        if (span == null) {
            return false;
        }
        Replica holder = replicas.holding(Keys.position(span.from()));
        Range range = holder == null ? null : holder.range();
        if (holder != null && range != null) {
            fetch = new Fetch(
                    context, patience, holder, new Hole(span.within(Span.of(range)), through), this::isGivenUp);
            proceed();
        } else {
            clearUnclaimed(span);
        }
        return true;
    }

    /** The first part of the span that is in none of the holes, which are in order and within it. */
    private static @Nullable Span firstBeyond(List<Hole> holes, Span span) {
        for (Hole hole : holes) {
            Span before = span.endingAt(hole.span().from());
            if (!before.isEmpty()) {
                return before;
            }
            span = span.startingAt(hole.span().to());
        }
        return span.isEmpty() ? null : span;
    }

    /** A table that lost a removal may show rows where this node has no bucket. A snapshot's holes wait for its end. */
    private void clearUnclaimed(Span span) {
        Range unclaimed = span.positions();
        for (Replica replica : replicas.all()) {
            Range claim = replica.range();
            if (claim != null && claim.contains(unclaimed.first())) {
                rest(span.within(Span.of(claim)), periodMillis);
                return;
            } else if (claim != null && unclaimed.contains(claim.first())) {
                unclaimed = new Range(unclaimed.first(), claim.first() - 1);
            }
        }
        context.rows.change(new RowChange.Clear(unclaimed));
        awaitWrite();
    }

    private void conclude(Fetch.Outcome outcome) {
        switch (outcome) {
            case Fetch.Mended(long bytes) -> {
                reserve.noteUnlogged(bytes);
                context.count(Counter.MENDS);
                context.counters.add(Counter.MENDED_BYTES, bytes);
                nextAt = context.now() + 1000 * bytes / CopyPace.steadyBytesPerSecond(context.settings);
                awaitWrite();
            }
            case Fetch.Failed(Span span, long through, List<Integer> unheard, boolean mayReturn) -> {
                awaited = mayReturn ? awaited.with(new Hole(span, through)) : awaited.without(span);
                outdated = outdated.without(span);
                boolean isLost = unheard.stream().allMatch(this::isGivenUp);
                if (isLost && lost.at(span.from()) == null) {
                    LOG.error("no replica has a sound copy of {}", KeyText.of(span));
                }
                lost = isLost ? lost.with(new Hole(span, through)) : lost.without(span);
                rest(span, isLost && unheard.isEmpty() ? PERIODS_IF_LOST * periodMillis : periodMillis);
            }
            case Fetch.Outdated(Span span, long through) -> {
                outdated = outdated.with(new Hole(span, through));
                lost = lost.without(span);
                rest(span, periodMillis);
            }
            case Fetch.Overtaken _ -> {}
        }
    }

    /** A node that a recovery names may be up, with its old data set aside. That is not waited for. */
    private boolean isGivenUp(int node) {
        RecoveryPlan plan = context.layout.recovery();
        return isRemoved(node)
                || (plan.getStage() == RecoveryPlan.Stage.SEALING
                        && plan.getLostList().contains(node));
    }

    /**
     * A voter that is only down, slow or behind may have the last sound copy, so it is waited for. An operator's removal of
     * a dead one counts at once, since it is not finished before the bucket has moved.
     */
    private boolean isRemoved(int node) {
        Member member = context.layout.member(node);
        return member != null
                && (member.getState() == Member.State.REMOVED
                        || (member.getLeaving() && member.getState() == Member.State.DOWN));
    }

    private void rest(Span span, long millis) {
        resting = resting.with(new Hole(span, context.now() + millis));
    }

    private void awaitWrite() {
        isWriting = true;
        writes++;
        context.rows.afterWritten(() -> {
            isWriting = false;
            proceed();
        });
        context.rows.writeSoon();
    }
}
