package io.lhstore.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.RefusedException;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes of an older release are lost. With no nodes of their own, the control group and the oracle are lost too. */
@NullMarked
class RecoveryInUpgradeTest extends Script {
    private static final String LOW = keyIn(0, 2, "k");
    private static final String HIGH = keyIn(1, 2, "k");
    private static final List<Integer> LOST = List.of(1, 2);

    @Override
    @AfterEach
    public void everyPromiseHolds() {}

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.OLDEST, FeatureLevel.SUPPORTED - 1})
    void itIsRefusedWhileASurvivorRunsAnOlderRelease(int level) {
        featureLevel = level;
        start(3, 2);
        LOST.forEach(id -> cluster.host(id).destroy());
        seconds(5);

        assertThatThrownBy(() -> new Rescuer(cluster).recover(LOST))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("nothing was changed", "node 3");
    }

    @ParameterizedTest(name = "from level {0}, with {1} control nodes")
    @CsvSource({"6, 0", "6, 3", "7, 0", "7, 3"})
    void theLevelRisesBeforeAnythingServesAndHalfATransactionIsRefused(int level, int control) {
        List<Integer> lost = tearATransaction(level, control);
        Set<Integer> levels = new HashSet<>();
        cluster.wires.tap((_, _, frame) -> {
            frame.getResponsesList().stream()
                    .map(Response::getTable)
                    .filter(table -> table.getRecovery().getStage() != RecoveryPlan.Stage.GAUGING)
                    .forEach(table -> levels.add(table.getFeatureLevel()));
            return frame;
        });
        Rescuer rescuer = new Rescuer(cluster);

        rescuer.recover(lost);

        assertHalfIsRefused(rescuer);
        assertThat(levels).containsOnly(FeatureLevel.SUPPORTED);
    }

    @Test
    void itStandsStillBesideANodeThatHasGoneBackSinceThePlan() {
        List<Integer> lost = tearATransaction(FeatureLevel.OLDEST, 3);
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = rescuer.recovery.plan(lost).orElseThrow();
        Host late = cluster.running().getLast();
        restart(late, FeatureLevel.OLDEST);

        rescuer.begin(plan);
        seconds(20);

        assertThat(rescuer.recovery.last().orElseThrow().toString()).contains("waiting until every node");
        restart(late, FeatureLevel.SUPPORTED);
        rescuer.await(plan);
        assertHalfIsRefused(rescuer);
    }

    private static void assertHalfIsRefused(Rescuer rescuer) {
        rescuer.showDoubts((_, doubts) ->
                assertThat(doubts).map(doubt -> doubt.key().encoded()).contains(Recorded.encode(HIGH)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anOlderCommandIsRefused(int control) {
        List<Integer> lost = tearATransaction(FeatureLevel.SUPPORTED - 1, control);
        cluster.wires.tap((_, _, frame) -> {
            var older = frame.toBuilder();
            older.getRequestsBuilderList().stream()
                    .filter(request -> request.getAdmin().hasRecover()
                            || request.getAdmin().hasRebuildControl())
                    .forEach(request -> planIn(request.getAdminBuilder()).setPlannerLevel(FeatureLevel.SUPPORTED - 1));
            return older.build();
        });

        assertThatThrownBy(() -> new Rescuer(cluster).recover(lost)).hasMessageContaining("too old to recover");
        assertThat(RecoveryPlans.isRunning(cluster.layout.recovery())).isFalse();
    }

    private static RecoveryPlan.Builder planIn(AdminRequest.Builder order) {
        return order.hasRecover() ? order.getRecoverBuilder() : order.getRebuildControlBuilder();
    }

    /** The survivor lacks the lower key's write. All nodes that are left have been upgraded. */
    private List<Integer> tearATransaction(int level, int control) {
        featureLevel = level;
        controlNodes = control;
        start(3, 2);
        await(write(someone, "old", LOW, HIGH));
        seconds(2);
        Host survivor = followers(0).getFirst();
        List<Integer> lost = cluster.layout.replicas(0).stream()
                .filter(id -> id != id(survivor))
                .toList();
        Hold<RaftMessage> news = hold(RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getEntriesCount() > 0)
                .to(survivor.port());
        await(write(someone, "new", LOW, HIGH));
        seconds(2);
        lost.forEach(id -> cluster.host(id).destroy());
        news.stopCatching();
        cluster.running().forEach(host -> restart(host, FeatureLevel.SUPPORTED));
        return lost;
    }

    private void restart(Host host, int level) {
        host.terminate();
        host.install(level);
        host.start();
        seconds(5);
    }
}
