package io.lhstore.simulator.recovery;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery's search for commits may take long, but the command does not wait for one that can't end. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class SecondLossTest extends Script {
    private Rescuer rescuer;
    private Host survivor;
    private Recovery.Plan plan;
    private Hold<Request> searches;
    private long stranded;

    @BeforeEach
    void beginToSearch() {
        controlNodes = 3;
        start(3, 1);
        stranded = timestamp();
        send(prewrite("k/", stranded, "k/", "v"));
        survivor = leader(0);
        List<Host> doomed = followers(0);
        doomed.forEach(Host::destroy);
        searches = hold(
                Request.class, request -> request.getAdmin().getRecoveryReport().getStep() == Stage.SEARCHING_VALUE);
        rescuer = new Rescuer(cluster);
        plan = rescuer.recovery.plan(doomed.stream().map(this::id).toList()).orElseThrow();
        rescuer.begin(plan);
        eventually("it searches", () -> cluster.layout.recovery().getStage() == Stage.SEARCHING);
        rescuer.killAt(world.now() + 200 * SECOND);
    }

    @Test
    void theCommandEndsIfTheSurvivorsDiskIsLostToo() {
        restartEmpty(survivor);
        searches.stopCatching();

        assertThatThrownBy(() -> rescuer.await(plan)).hasMessageContaining("stands still");
        rescuer.recover();
        rescuer.openEmpty();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
        assertThat(cluster.layout.recovery().getStage()).isEqualTo(Stage.DONE);
        put("k/", "new");
        assertThat(get("k/")).isEqualTo("new");
    }

    @Test
    void theCommandWaitsOutASlowSearch() {
        assertThatThrownBy(() -> rescuer.await(plan)).hasMessageContaining("killed");
        searches.stopCatching();
        rescuer.killAt(Long.MAX_VALUE);
        rescuer.await(plan);
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
        assertThat(rescuer.casualties).extracting(Casualty::start).containsExactly(stranded);
    }
}
