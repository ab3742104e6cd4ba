package io.lhstore.core.runtime;

import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a table of another cluster from one that this node has yet to hear of, by asking the control group. Nobody knows an
 * id before that group does, so one that it lacks later can only come with a restore or a standby.
 */
final class ForeignTables {
    private static final int MOST = 1024;
    private static final long GAP_MILLIS = 100;

    private final PeerContext context;
    private final Set<Long> foreign = new HashSet<>();
    private final Set<Long> suspects = new LinkedHashSet<>();
    private long askAt = Long.MIN_VALUE;

    ForeignTables(PeerContext context) {
        this.context = context;
    }

    /** False until that is known, so the caller must ask again. */
    boolean contains(long id) {
        if (Restorations.running(context.layout.jobs()) != null) {
            return false;
        } else if (foreign.contains(id)) {
            return true;
        } else if (suspects.size() < MOST) {
            suspects.add(id);
        }
        if (context.now() >= askAt) {
            ask();
        }
        return false;
    }

    private void ask() {
        List<Long> asked = List.copyOf(suspects);
        suspects.clear();
        askAt = Long.MAX_VALUE;
        context.questions.add(new PeerContext.Question(StandbyPlans.HEADER, answer -> {
            askAt = context.now() + GAP_MILLIS;
            Table header = answer.getTable();
            if (answer.getCode() == Response.Code.OK && Restorations.running(header.getJobsList()) == null) {
                if (foreign.size() >= MOST) {
                    foreign.clear();
                }
                asked.stream()
                        .filter(new Catalog(header.getTables())::isTooOldFor)
                        .forEach(foreign::add);
            }
        }));
    }
}
