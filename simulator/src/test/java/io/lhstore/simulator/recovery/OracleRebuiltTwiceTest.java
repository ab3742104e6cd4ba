package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node on which a recovery has just rebuilt the oracle goes back in time, while the plan still says to rebuild it. */
class OracleRebuiltTwiceTest extends Script {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void timestampsDoNotGoBack(boolean isEmptied) {
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        Host host = cluster.host(3);
        cluster.hosts().subList(0, 2).forEach(Host::destroy);
        seconds(10);
        Hold<Request> gauges = hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = rescuer.recovery.plan(List.of(1, 2)).orElseThrow();
        rescuer.begin(plan);
        eventually(
                "the control group has spread",
                () -> cluster.layout.replicas(Groups.CONTROL).size() >= 3);
        seconds(2);
        host.crash();
        seconds(5);
        Disk disk = isEmptied ? Disk.empty() : host.disk().copy();
        // The plan stays at its stage while the control group's leader, on another node, gets no timestamp.
        Hold<RaftMessage> moves = hold(RaftMessage.class, sent -> sent.getKind() == RaftMessage.Kind.TAKE_OVER);
        Hold<Response> timing = hold(Response.class, response -> response.getTimestamp() != 0)
                .to(leader(Groups.CONTROL).port());
        host.start();
        seconds(2);
        // Nor does the table learn that the oracle has been rebuilt.
        Hold<PeerMessage> news = hold(
                PeerMessage.class,
                message -> message.getReport().getGroupsList().stream()
                        .anyMatch(group -> group.getGroup() == Groups.ORACLE));
        gauges.release();
        seconds(5);
        long before = timestampFrom(host);
        assertThat(cluster.layout.recovery().getStage()).isEqualTo(RecoveryPlan.Stage.TIMING);

        host.crash();
        news.stopCatching();
        host.replaceDisk(disk);
        host.start();
        long after = timestampFrom(host);
        timing.stopCatching();
        moves.stopCatching();

        assertThat(after).isGreaterThan(before);
        rescuer.await(plan);
        assertThat(get("k/")).isEqualTo("old");
    }

    private long timestampFrom(Host oracle) {
        eventually("it leads the oracle", () -> oracle.inspect().getLeadsList().contains(Groups.ORACLE));
        Request.Builder request = Request.newBuilder();
        request.getTimestampsBuilder().setCount(1);
        long timestamp = await(ask(oracle, request)).getTimestamp();
        assertThat(timestamp).isPositive();
        return timestamp;
    }
}
