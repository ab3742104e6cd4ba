package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Settlement;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the table's {@link Doubt}s imply. Later tables only narrow a rule, so one that is old refuses too much. */
public final class Doubts {
    /** The {@code reason} of the answer INVALID to a read of a key that is in doubt. */
    public static final String REASON = "in_doubt";

    /** That of the answer RETRY to a recovery's check of a primary of which no replica has a sound copy. */
    public static final String OUTCOME_LOST = "outcome_lost";

    /** The names of the holds that backups take for themselves begin with this. */
    public static final String BACKUP_HOLD = "backup-";

    private static final Pattern BACKUPS_HOLD = Pattern.compile(BACKUP_HOLD + "\\p{XDigit}{16}(-since)?");

    private Doubts() {}

    public static boolean isBackupsHold(String name) {
        return BACKUPS_HOLD.matcher(name).matches();
    }

    /** For the next version of the table. */
    public static RecoveryPlan.Builder add(RecoveryPlan.Builder plan, Doubt.Builder doubt, Layout table) {
        return plan.addDoubts(doubt.setId(table.version() + 1));
    }

    public static DoubtRange.Builder over(Range range) {
        return DoubtRange.newBuilder().setFirst(range.first()).setLast(range.last());
    }

    public static Range range(DoubtRange range) {
        return new Range(range.getFirst(), range.getLast());
    }

    public static boolean overlaps(Doubt doubt, Range range) {
        return doubt.getRangesList().stream().map(Doubts::range).anyMatch(range::overlaps);
    }

    /** Whether buckets have yet to mark the keys for it. */
    public static boolean awaitsReview(Doubt doubt) {
        return doubt.getCause() == Doubt.Cause.TORN && doubt.getReviewed() == 0;
    }

    public static boolean awaitReview(RecoveryPlan plan) {
        return plan.getDoubtsList().stream().anyMatch(Doubts::awaitsReview);
    }

    /** The doubts up to this id are void at that snapshot. */
    public static long settledAt(RecoveryPlan plan, long snapshot) {
        return settledAfter(plan, snapshot)
                .mapToLong(Settlement::getSettled)
                .min()
                .orElse(plan.getDoubtsSettled());
    }

    /** The table's rules for that snapshot. */
    public static List<Doubt> at(RecoveryPlan plan, long snapshot) {
        return plan.getSettlementsCount() == 0
                ? plan.getDoubtsList()
                : Stream.concat(
                                settledAfter(plan, snapshot).flatMap(each -> each.getDoubtsList().stream()),
                                plan.getDoubtsList().stream())
                        .toList();
    }

    private static Stream<Settlement> settledAfter(RecoveryPlan plan, long snapshot) {
        return plan.getSettlementsList().stream().filter(each -> snapshot < each.getTimestamp());
    }

    /** The rule that the recovery with that timestamp has added, unless it is settled. */
    public static Optional<Doubt> ofRecovery(RecoveryPlan last, long timestamp) {
        return last.getDoubtsList().stream()
                .filter(doubt -> doubt.getCause() == Doubt.Cause.TORN && doubt.getUntil() == timestamp)
                .findFirst();
    }

    /** Whether it says that this transaction has lost a write. */
    public static boolean tears(Doubt doubt, long start, long commit, ByteString footprint) {
        if (doubt.getCause() != Doubt.Cause.TORN || start >= doubt.getUntil()) {
            return false;
        }
        for (DoubtRange lost : doubt.getRangesList()) {
            if (lacks(lost, start, commit, footprint)) {
                return true;
            }
        }
        return false;
    }

    private static boolean lacks(DoubtRange lost, long start, long commit, ByteString footprint) {
        return commit >= lost.getSince()
                && Footprints.touches(footprint, range(lost))
                && Collections.binarySearch(lost.getWholeList(), start) < 0;
    }

    /** Where it says that this transaction may have lost its writes. */
    public static Stream<Range> lostHalves(Doubt doubt, long start, long commit, ByteString footprint) {
        return doubt.getRangesList().stream()
                .filter(lost -> start < doubt.getUntil() && lacks(lost, start, commit, footprint))
                .flatMap(lost -> Footprints.within(footprint, range(lost)).stream());
    }

    /** For a rebuilt bucket's locks that earlier recoveries have rolled back undecided. It may have lost their marks. */
    public static List<DoubtMark> rolledBack(List<Command> locks, Layout table) {
        List<DoubtMark> marks = new ArrayList<>();
        List<RecoveryPlan> plans = RecoveryPlans.all(table.recovery()).toList();
        for (int count = 1; count < plans.size(); count++) {
            Optional<Doubt> rule =
                    ofRecovery(table.recovery(), plans.get(count - 1).getTimestamp());
            if (rule.isPresent()) {
                Set<Long> starts = StrandedList.of(plans.subList(0, count), table.listings()).decided().stream()
                        .filter(transaction -> transaction.getCommit() == 0)
                        .map(StrandedTransaction::getStart)
                        .collect(Collectors.toSet());
                locks.stream()
                        .filter(lock -> starts.contains(lock.getStart()) && KeyKind.of(lock.getKey()) == KeyKind.USER)
                        .forEach(lock -> marks.add(undecided(lock, rule.get())));
            }
        }
        return marks;
    }

    /** Whether that survivor has missed an earlier review, and clean-up may have removed the history that it read. */
    public static boolean mayLackMarks(DoubtState survived, Layout table) {
        return table.recovery().getDoubtsList().stream()
                .filter(rule -> rule.getReviewed() != 0 && rule.getId() > survived.getTableVersion())
                .flatMap(rule -> rule.getRangesList().stream())
                .anyMatch(lost -> lost.getSince() < table.safePoint());
    }

    /** Nothing says which keys had those marks, and some were deleted. */
    public static Doubt.Builder ofLostMarks(Range range, long until, Layout table) {
        return Doubt.newBuilder()
                .setId(table.version())
                .setCause(Doubt.Cause.STALE)
                .addRanges(over(range))
                .setUntil(until)
                .setOrigin("its bucket no longer knows which keys an earlier recovery left in doubt");
    }

    /** For a survivor's keys that may lack versions up to that commit, and take an older replica's in their place. */
    public static Doubt.Builder ofOlderRows(Range keys, long through) {
        return Doubt.newBuilder()
                .setCause(Doubt.Cause.STALE)
                .addRanges(over(keys))
                .setUntil(through + 1)
                .setOrigin("the survivor's copy was damaged, and only an older one was left");
    }

    /** Whether the plan has such a rule for all those keys. */
    public static boolean areOutdated(RecoveryPlan plan, Range keys, long through) {
        return plan.getDoubtsList().stream()
                .filter(rule -> isForOlderRows(rule) && rule.getUntil() > through)
                .flatMap(rule -> rule.getRangesList().stream().map(Doubts::range))
                .anyMatch(range -> range.contains(keys.first()) && range.contains(keys.last()));
    }

    /** Whether it has one for any of them. */
    public static boolean isAnyOutdated(RecoveryPlan plan, Range keys) {
        return plan.getDoubtsList().stream().anyMatch(rule -> isForOlderRows(rule) && overlaps(rule, keys));
    }

    /** An absent key of a lost half is refused, unless its record shows that it was deleted from this on. */
    static long deletionsFrom(RecoveryPlan plan) {
        return plan.getDoubtsList().stream()
                .filter(Doubt::getLostHalves)
                .mapToLong(Doubt::getUntil)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static boolean isForOlderRows(Doubt rule) {
        return rule.getCause() == Doubt.Cause.STALE && !rule.getLostHalves();
    }

    /** For people. */
    public static String describe(Doubt.Cause cause) {
        return switch (cause) {
            case TORN -> "a transaction that wrote it has lost its write of another key";
            case UNDECIDED -> "a transaction that may have committed has lost its write of it";
            case REVIVED -> "a sweep may have deleted it";
            case STALE, LOADED, UNRECOGNIZED -> "its bucket has lost writes";
        };
    }

    /** For a lock whose outcome nobody can tell. */
    public static DoubtMark undecided(Command lock, Doubt doubt) {
        DoubtMark.Builder mark = DoubtMark.newBuilder()
                .setKey(lock.getKey())
                .setDoubt(doubt.getId())
                .setCause(Doubt.Cause.UNDECIDED)
                .setTransaction(lock.getStart())
                .setFootprint(lock.hasFootprint() ? lock.getFootprint() : Footprints.ANYWHERE);
        return (lock.hasValue() ? mark.setWrite(lock.getValue()) : mark).build();
    }
}
