package io.lhstore.core.control.retention;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.RecoveryPlan;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Which old snapshots every bucket can still answer. Buckets say so themselves, and the table speaks for silent ones. */
public final class Horizons {
    private final Layout layout;
    private final LongSupplier fence;
    private final BooleanSupplier allHeard;
    private final BitSet closed = new BitSet();
    private long highest;

    public Horizons(Layout layout, LongSupplier fence, BooleanSupplier allHeard) {
        this.layout = layout;
        this.fence = fence;
        this.allHeard = allHeard;
    }

    public void hear(GroupFact fact) {
        if (Groups.isBucket(fact.getGroup())) {
            highest = Math.max(highest, fact.getHorizon());
            closed.set(fact.getGroup(), fact.getClosed());
        }
    }

    /** As the table's next version has it. */
    public long fence() {
        return fence.getAsLong();
    }

    /** A new leader has yet to hear from the buckets. */
    public boolean areKnown() {
        return allHeard.getAsBoolean();
    }

    /** Below this, a restore or a recovery has ended the history of some bucket. */
    public long highest() {
        return RecoveryPlans.all(layout.recovery())
                .filter(plan -> plan.getGroupsList().stream().anyMatch(lost -> Groups.isBucket(lost.getGroup())))
                .mapToLong(RecoveryPlan::getTimestamp)
                .reduce(highest, Math::max);
    }

    /** Why some bucket can't answer that snapshot, or null. */
    public @Nullable String lack(long snapshot) {
        long oldest = Math.max(fence.getAsLong(), highest());
        if (snapshot < oldest) {
            return "timestamp " + snapshot + " is too old: history is kept from " + oldest
                    + " on. A hold keeps more of it, though not through a restore or a recovery";
        }
        return closed.isEmpty()
                ? null
                : Groups.name(closed.nextSetBit(0)) + " serves no keys, and will have no history when it does";
    }
}
