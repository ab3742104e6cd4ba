package io.lhstore.core.recovery;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.Settlement;
import io.lhstore.protocol.wire.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes that the control group makes to the table's rules for torn transactions. */
final class DoubtRules {
    private DoubtRules() {}

    /** Once the plan has its timestamp. A range with no survivor gets its rule when it is known what fills it. */
    static RecoveryPlan.Builder open(RecoveryPlan.Builder plan, Layout table) {
        if (StandbyPlans.isUnopened(table.jobs())
                || plan.getGroupsList().stream().noneMatch(lost -> Groups.isBucket(lost.getGroup()))) {
            return plan;
        }
        Doubt.Builder rule = Doubt.newBuilder().setUntil(plan.getTimestamp());
        for (LostGroup lost : plan.getGroupsList()) {
            if (RecoveryPlans.mayLackLocks(lost) && lost.getHost() != 0 && lost.getSurvivor() != 0) {
                rule.addRanges(
                        Doubts.over(Range.of(lost.getGroup(), lost.getLevel())).setSince(lost.getSince()));
            }
        }
        return Doubts.add(plan, rule, table);
    }

    /** @param survived what the survivors have reported, by first position */
    static RecoveryPlan.Builder narrow(RecoveryPlan.Builder plan, Map<Long, DoubtRange> survived) {
        for (Doubt.Builder rule : plan.getDoubtsBuilderList()) {
            if (Doubts.awaitsReview(rule.build()) && rule.getUntil() == plan.getTimestamp()) {
                List<DoubtRange> ranges = rule.getRangesList();
                rule.clearRanges();
                ranges.forEach(range -> rule.addRanges(survived.getOrDefault(range.getFirst(), range)));
            }
        }
        return plan;
    }

    /** Joins the survivors' rules, since each version of the table adds only one. */
    static RecoveryPlan.Builder outdate(RecoveryPlan.Builder plan, Collection<Doubt> needed, Layout table) {
        Doubt.Builder rule = needed.iterator().next().toBuilder().clearRanges();
        for (Doubt each : needed) {
            rule.addAllRanges(each.getRangesList()).setUntil(Math.max(rule.getUntil(), each.getUntil()));
        }
        return Doubts.add(plan, rule, table);
    }

    /** The rule for a refill that opens with this change, if there is one. It also does if there is no backup. */
    static Doubt.@Nullable Builder ofRefill(@Nullable Table change, Layout table) {
        ClusterJob job = change == null ? null : Restorations.running(change.getJobsList());
        if (job == null
                || !isOpening(job)
                || table.featureLevel() < FeatureLevel.DOUBTS
                || table.jobs().stream().anyMatch(shown -> shown.getId() == job.getId() && isOpening(shown))) {
            return null;
        }
        // The ranges have taken no lock since they were lost.
        long until = RecoveryPlans.all(table.recovery())
                .mapToLong(RecoveryPlan::getTimestamp)
                .max()
                .orElseThrow();
        Doubt.Builder rule = Doubt.newBuilder().setUntil(until);
        long since = firstLacked(job.getRestore(), table);
        Restorations.ranges(job.getRestore())
                .forEach(range -> rule.addRanges(Doubts.over(range).setSince(since)));
        return until == 0 ? null : rule;
    }

    /** A restore of the same backup has undone the commits between the two in all buckets, so those are not torn. */
    private static long firstLacked(RestorePlan refill, Layout table) {
        RestorePlan origin = Restorations.origin(table.jobs());
        return origin != null && origin.getBackup().equals(refill.getBackup())
                ? origin.getTimestamp() + 1
                : refill.getBackupTimestamp();
    }

    private static boolean isOpening(ClusterJob job) {
        return job.getRestore().getPhase() == RestorePlan.Phase.OPENING && !Restorations.isWhole(job.getRestore());
    }

    /** If no key is in doubt by the rules that were reviewed, they go. */
    static RecoveryPlan.Builder reviewed(RecoveryPlan plan, Findings findings, long timestamp, Layout table) {
        RecoveryPlan.Builder next = plan.toBuilder().clearDoubts();
        for (Doubt rule : plan.getDoubtsList()) {
            if (!Doubts.awaitsReview(rule)) {
                next.addDoubts(rule);
            } else if (findings.found) {
                next.addDoubts(rule.toBuilder().setReviewed(timestamp));
            }
        }
        findings.lostHalves.rule(plan.getDoubtsList(), timestamp).forEach(rule -> Doubts.add(next, rule, table));
        return next;
    }

    /** A key that was overwritten before {@code timestamp} has a torn version which nobody has accepted. */
    static RecoveryPlan.Builder settled(RecoveryPlan plan, long through, long timestamp) {
        RecoveryPlan.Builder next = plan.toBuilder().clearDoubts().setDoubtsSettled(through);
        Settlement.Builder ended =
                Settlement.newBuilder().setSettled(plan.getDoubtsSettled()).setTimestamp(timestamp);
        for (Doubt rule : plan.getDoubtsList()) {
            if (rule.getId() > through) {
                next.addDoubts(rule);
            } else {
                ended.addDoubts(rule);
            }
        }
        return next.addSettlements(ended);
    }

    /** Without the oldest settlement, once no snapshot from before it can be read. Else null. */
    static @Nullable RecoveryPlan tidied(RecoveryPlan plan, long safePoint) {
        return plan.getSettlementsCount() > 0 && plan.getSettlements(0).getTimestamp() <= safePoint
                ? plan.toBuilder().removeSettlements(0).build()
                : null;
    }
}
