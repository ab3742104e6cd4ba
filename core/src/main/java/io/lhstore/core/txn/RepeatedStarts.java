package io.lhstore.core.txn;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Response.Code;

/** A primary knows a transaction by its start, and a rebuilt oracle may repeat one that no survivor had heard of. */
final class RepeatedStarts {
    private RepeatedStarts() {}

    /** Answers a check that may name another transaction than the one that is meant. */
    static boolean refuses(Call call, Basics context) {
        long generation = call.request().getCheck().getGeneration();
        if (generation == 0 || Plants.isOn("outcome-of-repeated-start")) {
            return false;
        }
        boolean ungauged = false;
        for (Generation later : Lineages.after(context.lineage(), generation)) {
            if (later.getKeepsOracle()) {
                continue;
            }
            RecoveryPlan plan = RecoveryPlans.all(context.layout.recovery())
                    .filter(each -> RecoveryPlans.id(each) == later.getId())
                    .findFirst()
                    .orElse(null);
            boolean gauged = plan != null && (plan.getStage() != RecoveryPlan.Stage.GAUGING || plan.getHighest() != 0);
            if (!gauged && later.getId() == context.generation()) {
                // The oracle is not rebuilt until this node has heard of the plan, and has reported for it.
                if (plan != null) {
                    call.reply(Code.RETRY, "a recovery has yet to say where the oracle resumes");
                }
                return plan != null;
            }
            // A recovery that was taken over before it had gauged has rebuilt nothing, unless only lost tables say so.
            if (plan == null
                    || (ungauged && rebuilds(plan, Groups.CONTROL))
                    || (gauged
                            && rebuilds(plan, Groups.ORACLE)
                            && call.request().getTimestamp() > plan.getHighest())) {
                call.reply(Code.TOO_OLD, "only lost nodes may have known the transaction, so its outcome is unknown");
                return true;
            }
            if (!gauged && Plants.isOn("takeover-hides-repeated-start")) {
                return false;
            }
            ungauged |= !gauged;
        }
        return false;
    }

    private static boolean rebuilds(RecoveryPlan plan, int group) {
        return RecoveryPlans.find(plan, group).isPresent();
    }
}
