package io.lhstore.core.txn;

import static io.lhstore.protocol.Groups.CONTROL;
import static io.lhstore.protocol.Groups.ORACLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.runtime.BareBasics;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A start is from before several recoveries, of which one took over from another. */
class RepeatedStartsTest {
    private static final long FOUNDING = 7;
    private static final long KNOWN = 100;

    private final Basics node = BareBasics.create();
    private Lineage lineage = Lineages.founding(FOUNDING);

    @Test
    void oneThatHadNotGaugedLeavesItToTheNext() {
        record(Stage.GAUGING, 0, ORACLE);
        assertThat(refusals(KNOWN)).containsExactly(Code.RETRY);
        record(Stage.GAUGING, 0, ORACLE);
        assertThat(refusals(KNOWN)).containsExactly(Code.RETRY);
        record(Stage.DONE, KNOWN, ORACLE);

        assertRefusesOnlyAboveWhatWasKnown();
    }

    @Test
    void unlessTheNextHasLostTheTablesThatMaySayOtherwise() {
        record(Stage.GAUGING, 0, ORACLE);
        record(Stage.DONE, KNOWN, ORACLE, CONTROL);

        assertThat(refusals(KNOWN)).containsExactly(Code.TOO_OLD);
    }

    @Test
    void oneThatHadGaugedKeepsItsBoundThoughTheNextKnowsLaterTimestamps() {
        record(Stage.SEALING, KNOWN, ORACLE);
        record(Stage.DONE, 2 * KNOWN, ORACLE, CONTROL);

        assertRefusesOnlyAboveWhatWasKnown();
    }

    @Test
    void oneWhosePlanIsLostLeavesNoBound() {
        beginGeneration(false);
        assertThat(refusals(KNOWN)).as("while its plan may yet come").isEmpty();
        record(Stage.DONE, KNOWN, ORACLE);

        assertThat(refusals(KNOWN)).containsExactly(Code.TOO_OLD);
    }

    @Test
    void andNeedsNoneIfItKeptTheOracle() {
        beginGeneration(true);
        record(Stage.DONE, KNOWN, ORACLE);

        assertRefusesOnlyAboveWhatWasKnown();
    }

    private void assertRefusesOnlyAboveWhatWasKnown() {
        assertThat(refusals(KNOWN)).isEmpty();
        assertThat(refusals(KNOWN + 1)).containsExactly(Code.TOO_OLD);
    }

    private void beginGeneration(boolean keepsOracle) {
        Lineage.Builder next = Lineages.extend(lineage, Lineages.current(lineage) + 1, List.of(), 3).toBuilder();
        next.getGenerationsBuilderList().getLast().setKeepsOracle(keepsOracle);
        lineage = next.build();
        node.setLineage(lineage);
    }

    private void record(Stage stage, long highest, int... rebuilt) {
        beginGeneration(false);
        RecoveryPlan.Builder plan =
                RecoveryPlan.newBuilder().setLineage(lineage).setStage(stage).setHighest(highest);
        IntStream.of(rebuilt)
                .forEach(group -> plan.addGroupsBuilder().setGroup(group).setHost(1));
        node.layout.apply(Table.newBuilder()
                .setVersion(node.layout.version() + 1)
                .setRecovery(RecoveryPlans.succeed(node.layout, plan.build()))
                .build());
    }

    private List<Code> refusals(long start) {
        Check check = new Check(
                Request.newBuilder()
                        .setTimestamp(start)
                        .setCheck(Request.Check.newBuilder().setGeneration(FOUNDING))
                        .build(),
                new ArrayList<>());
        assertThat(RepeatedStarts.refuses(check, node)).isEqualTo(check.isAnswered());
        return check.replies();
    }

    private record Check(Request request, List<Code> replies) implements Call {
        @Override
        public boolean isAnswered() {
            return !replies.isEmpty();
        }

        @Override
        public void reply(Response.Builder response) {
            replies.add(response.getCode());
        }
    }
}
