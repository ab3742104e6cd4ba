package io.lhstore.core.recovery;

import io.lhstore.core.replica.Rebuilder;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.RecoveryReport;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.StrandedTransaction;
import io.lhstore.protocol.wire.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the table's recovery from stage to stage, for one tenure of the control group's leader. All that must last is
 * in the table: nodes repeat their reports, so any later leader carries on.
 */
public final class RecoveryJob {
    private final Layout layout;
    private final Tenure tenure;
    private final PeerContext context;

    private @Nullable RecoveryPlan ordered;

    /** The step to which all that follows belongs. */
    private RecoveryPlan heardFor = RecoveryPlan.getDefaultInstance();

    private Findings findings = new Findings();

    private final Set<Integer> reporters = new HashSet<>();

    /** By series, how many transactions its pages have brought without a gap. */
    private final Map<Long, Integer> paged = new HashMap<>();

    /** The next step, which waits until the table has the rest of its list. */
    private RecoveryPlan.@Nullable Builder concluded;

    private List<StrandedTransaction> unlisted = List.of();
    private long settling;
    private long highest;
    private long timestamp;
    private boolean askingOracle;
    private boolean mustGaugeAgain;

    /** The caller keeps {@code layout} at the applied table. */
    public RecoveryJob(Layout layout, Tenure tenure) {
        this.layout = layout;
        this.tenure = tenure;
        context = tenure.context();
    }

    public void serve(Call call) {
        if (call.request().getAdmin().hasRecover()) {
            order(call);
        } else if (call.request().getAdmin().hasSettleDoubts()) {
            settle(call);
        } else {
            hear(call);
        }
    }

    /** OK means that a coming change will show the plan, unless another is recorded or this leader deposed first. */
    private void order(Call call) {
        RecoveryPlan plan = call.request().getAdmin().getRecover();
        if (RecoveryPlans.id(plan) == RecoveryPlans.id(layout.recovery())) {
            call.reply(Code.OK);
        } else if (RecoveryPlans.isFromOlderCommand(plan, layout)) {
            call.reply(Code.INVALID, RecoveryPlans.OLDER_COMMAND);
        } else if (isNext(plan)) {
            ordered = plan;
            call.reply(Code.OK);
        } else {
            call.reply(Code.INVALID, "another recovery has begun since this one was planned: run the command again");
        }
    }

    /** OK means that a coming change will show it, unless a recovery begins or this leader is deposed first. */
    private void settle(Call call) {
        long through = call.request().getAdmin().getSettleDoubts();
        if (through < 0 || through > layout.version() || !layout.recovery().hasLineage()) {
            call.reply(Code.INVALID, "there are no such doubts");
        } else if (layout.featureLevel() < FeatureLevel.DOUBTS) {
            call.reply(Code.UNSUPPORTED, FeatureLevel.advice(FeatureLevel.DOUBTS));
        } else if (RecoveryPlans.hasWork(layout.recovery())) {
            call.reply(Code.RETRY, RecoveryPlans.describe(layout.recovery(), layout));
        } else {
            settling = Math.max(settling, through);
            call.reply(Code.OK);
        }
    }

    private boolean isNext(RecoveryPlan plan) {
        RecoveryPlan last = layout.recovery();
        return RecoveryPlans.id(plan) != RecoveryPlans.id(last)
                && Lineages.includes(plan.getLineage(), context.generation())
                && (!last.hasLineage() || Lineages.includes(plan.getLineage(), RecoveryPlans.id(last)));
    }

    private void hear(Call call) {
        RecoveryReport report = call.request().getAdmin().getRecoveryReport();
        RecoveryPlan plan = current();
        if (report.getId() == RecoveryPlans.id(plan) && report.getStep() == plan.getStep()) {
            if (report.getSkipped() > paged.getOrDefault(report.getSeries(), 0)) {
                call.reply(Code.CONFLICT);
                return;
            }
            paged.merge(report.getSeries(), report.getSkipped() + report.getTransactionsCount(), Math::max);
            reporters.add(report.getNode());
            highest = Math.max(highest, report.getHighest());
            mustGaugeAgain |= plan.getStage() == Stage.TIMING && report.getHighest() != 0;
            report.getSurvivedList().forEach(range -> findings.survived.put(range.getFirst(), range));
            findings.outdated.addAll(report.getOutdatedList());
            findings.found |= report.getFound();
            findings.lostHalves.addEncoded(report.getLostHalvesList());
            findings.done.addEncoded(report.getRangesList());
            report.getTransactionsList().forEach(findings::add);
        }
        call.reply(Code.OK);
    }

    /** The plan that the table should have next, together with that change, or null. It must apply before the next call. */
    public @Nullable RecoveryPlan nextChange(@Nullable Table change) {
        RecoveryPlan next = advance(change);
        Doubt.Builder refill = DoubtRules.ofRefill(change, layout);
        if (refill == null) {
            return next;
        }
        RecoveryPlan plan = next != null ? next : current();
        return Doubts.add(plan.toBuilder(), refill, layout)
                .setStep(plan.getStep() + 1)
                .build();
    }

    private @Nullable RecoveryPlan advance(@Nullable Table change) {
        RecoveryPlan order = ordered;
        ordered = null;
        if (order != null && isNext(order)) {
            return RecoveryPlans.succeed(layout, sparingNewcomers(order, change));
        }
        RecoveryPlan plan = current();
        if (!RecoveryPlans.hasWork(plan)) {
            return settling > plan.getDoubtsSettled() ? settled(plan) : DoubtRules.tidied(plan, layout.safePoint());
        } else if (context.generation() != RecoveryPlans.id(plan) || RecoveryPlans.awaitsLevel(plan, layout)) {
            return null;
        }
        RecoveryPlan.Builder next = next(plan);
        return next == null ? null : next.setStep(plan.getStep() + 1).build();
    }

    /** It is a step, so that the next takes a timestamp of its own. */
    private @Nullable RecoveryPlan settled(RecoveryPlan plan) {
        askOracle(plan);
        return timestamp == 0
                ? null
                : DoubtRules.settled(plan, settling, timestamp)
                        .setStep(plan.getStep() + 1)
                        .build();
    }

    /** The piece that the table should gain if {@link #nextChange} had no plan, or null. It too must apply first. */
    public Listing.@Nullable Builder nextListing() {
        if (unlisted.isEmpty()) {
            return null;
        }
        List<StrandedTransaction> page = StrandedList.page(unlisted, context.settings.getInt(Setting.BATCH_BYTES));
        unlisted = unlisted.subList(page.size(), unlisted.size());
        return Listing.newBuilder()
                .setNumber(layout.listings().size())
                .setRecovery(RecoveryPlans.id(heardFor))
                .addAllTransactions(page);
    }

    /** Nodes may have joined since the plan was made, and may hold replicas by now. Nobody has named them as lost. */
    private RecoveryPlan sparingNewcomers(RecoveryPlan order, @Nullable Table change) {
        RecoveryPlan.Builder plan = order.toBuilder();
        Generation.Builder newest =
                plan.getLineageBuilder().getGenerationsBuilderList().getLast();
        Stream.concat(layout.members().stream(), change == null ? Stream.of() : change.getMembersList().stream())
                .forEach(member -> newest.setLastMember(Math.max(newest.getLastMember(), member.getId())));
        return plan.build();
    }

    private RecoveryPlan current() {
        if (!RecoveryPlans.isSameStep(heardFor, layout.recovery())) {
            findings = new Findings();
            reporters.clear();
            paged.clear();
            concluded = null;
            unlisted = List.of();
            timestamp = 0;
            mustGaugeAgain = false;
        }
        heardFor = layout.recovery();
        return heardFor;
    }

    private RecoveryPlan.@Nullable Builder next(RecoveryPlan plan) {
        if (plan.getStage() == Stage.GAUGING) {
            return isGauged(plan) ? withGauge(plan).setStage(Stage.TIMING) : null;
        } else if (mustGaugeAgain) {
            return plan.toBuilder().setStage(Stage.GAUGING);
        } else if (plan.getStage() == Stage.TIMING) {
            askOracle(plan);
            return timestamp == 0
                    ? null
                    : DoubtRules.open(plan.toBuilder().setStage(Stage.SEALING).setTimestamp(timestamp), layout);
        } else if (!findings.done.covers(Range.ALL)) {
            return null;
        } else if (!findings.outdated.isEmpty()) {
            // The stage is repeated, and those survivors then take the older rows.
            return DoubtRules.outdate(plan.toBuilder(), findings.outdated, layout);
        } else if (plan.getStage() == Stage.SEALING) {
            return DoubtRules.narrow(plan.toBuilder().setStage(Stage.REBUILDING), findings.survived);
        } else if (plan.getStage() == Stage.DONE) {
            askOracle(plan);
            return timestamp == 0 ? null : DoubtRules.reviewed(plan, findings, timestamp, layout);
        }
        if (concluded == null) {
            concluded = conclude(plan);
        }
        return unlisted.isEmpty() ? concluded.setListings(layout.listings().size()) : null;
    }

    /** A list that the plan has no room for is left in {@link #unlisted}. */
    private RecoveryPlan.Builder conclude(RecoveryPlan plan) {
        // An earlier leader may have begun to list what this step found.
        StrandedList recorded = StrandedList.of(
                plan.toBuilder().setListings(layout.listings().size()).build(), layout.listings());
        recorded.all().forEach(findings::add);
        boolean searched = plan.getStage() == Stage.SEARCHING;
        List<StrandedTransaction> all = findings.transactions().stream()
                .map(each -> searched ? each.toBuilder().setDecided(true).build() : each)
                .toList();
        boolean settled = all.stream().allMatch(StrandedTransaction::getDecided);
        RecoveryPlan.Builder next =
                plan.toBuilder().setStage(searched ? Stage.SETTLING : settled ? Stage.DONE : Stage.SEARCHING);
        long earlierBytes = plan.getEarlierList().stream()
                .mapToLong(earlier -> StrandedList.bytes(earlier.getTransactionsList()))
                .sum();
        if (StrandedList.bytes(all) + earlierBytes <= context.settings.get(Setting.BATCH_BYTES)) {
            return next.clearTransactions().addAllTransactions(all);
        }
        unlisted = all.stream().map(recorded::add).filter(Objects::nonNull).toList();
        return next;
    }

    /** A rebuilt oracle may have begun above the last gauge, though no node has heard of its timestamps. */
    private RecoveryPlan.Builder withGauge(RecoveryPlan plan) {
        long last = RecoveryPlans.all(plan)
                .filter(each -> each.getStage() != Stage.DONE
                        && RecoveryPlans.find(each, Groups.ORACLE).isPresent())
                .mapToLong(each -> Math.max(each.getHighest(), each.getHighestAgain()))
                .max()
                .orElse(0);
        RecoveryPlan.Builder next = plan.toBuilder().setHighest(plan.getHighest() == 0 ? highest : plan.getHighest());
        return last == 0 ? next : next.setHighestAgain(Math.max(highest, last + Rebuilder.ORACLE_MARGIN));
    }

    private boolean isGauged(RecoveryPlan plan) {
        Optional<LostGroup> oracle = RecoveryPlans.find(plan, Groups.ORACLE);
        return oracle.isEmpty()
                || layout.members().stream()
                        .filter(member -> member.getState() != Member.State.REMOVED)
                        .map(Member::getId)
                        .allMatch(id -> reporters.contains(id)
                                || (plan.getLostList().contains(id)
                                        && id != oracle.get().getHost()));
    }

    private void askOracle(RecoveryPlan plan) {
        if (askingOracle || timestamp != 0) {
            return;
        }
        askingOracle = true;
        Request.Builder request = Request.newBuilder();
        request.getTimestampsBuilder().setCount(1);
        context.questions.add(new PeerContext.Question(request.build(), tenure.whileLasting(answer -> {
            askingOracle = false;
            if (answer.getCode() == Code.OK && RecoveryPlans.isSameStep(plan, current())) {
                timestamp = answer.getTimestamp();
            }
        })));
    }
}
