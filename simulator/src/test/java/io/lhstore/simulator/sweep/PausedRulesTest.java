package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.checker.History;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The expiry rules that come with a promotion or a restore. */
class PausedRulesTest extends SweepScript {
    private final List<String> keys = keys("site", 10);

    @Test
    void aPromotionBringsThemAlongAndTheyDeleteNothingUntilTheyAreSetAgain() {
        start(3, 2);
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder());
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        submit(rule("gone"));
        sites.start();
        sites.awaitCaughtUp();
        order(JobOrder.newBuilder().setDropRule("gone"));
        submit(rule("old"));
        submit(rule("unwanted"));
        store("kept", keys);
        sites.awaitCaughtUp();
        sites.cut = _ -> true;
        sites.promote();
        cluster = standby;
        someone = new Client(standby, new History(), "promoted", Options.DEFAULT);
        Host control = leader(Groups.CONTROL);
        control.crash();
        control.start();
        seconds(40);

        assertThat(paused())
                .containsExactly(rule("old").build(), rule("unwanted").build());
        assertThat(values(keys)).containsOnly("kept");
        order(JobOrder.newBuilder().setDropRule("unwanted"));
        submit(rule("old"));
        seconds(5);
        assertThat(values(keys)).containsOnly(ABSENT);
        assertThat(order(JobOrder.newBuilder()).stream().filter(SweepPlans::isRunning))
                .singleElement()
                .matches(job -> !job.getSweep().getPaused());
    }

    @Test
    void aRestoreLeavesTheClustersOwnRuleOfThatName() {
        start(3, 2);
        SweepTask own = submit(rule("old").setAfterMillis(3_600_000)).getSweep().getTask();

        end(restore(rule("old"), rule("other")));

        assertThat(ExpiryRules.in(order(JobOrder.newBuilder())))
                .containsExactly(own, rule("other").build());
        assertThat(paused()).containsExactly(rule("other").build());
    }

    @Test
    void aRestoreBringsNoOtherSweepAndNoBadRule() {
        start(3, 2);

        assertThatThrownBy(() -> restore(task(Action.DELETE))).hasMessageContaining("no sweeps but expiry rules");
        assertThatThrownBy(() -> restore(rule("old").clearRowPrefix())).hasMessageContaining("prefix");
    }

    /** Of a backup without keys. */
    private ClusterJob restore(SweepTask.Builder... rules) {
        RestorePlan.Builder plan = RestorePlan.newBuilder().setBackup("empty");
        List.of(rules).forEach(plan::addRules);
        return submit(ClusterJob.newBuilder().setRestore(plan));
    }

    private static SweepTask.Builder rule(String name) {
        return task(Action.EXPIRE).setName(name).setAfterMillis(20_000);
    }

    private List<SweepTask> paused() {
        return ExpiryRules.pausedIn(order(JobOrder.newBuilder()));
    }
}
