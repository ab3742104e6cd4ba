package io.lhstore.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes and clients of different releases. */
@Tag("quick")
class CompatibilityTest extends Script {
    private static final UnknownFieldSet NEWER_FIELD = UnknownFieldSet.newBuilder()
            .addField(
                    999,
                    UnknownFieldSet.Field.newBuilder()
                            .addLengthDelimited(ByteString.EMPTY)
                            .build())
            .build();

    @Test
    void theLevelRisesOnceEveryMemberSupportsIt() {
        featureLevel = FeatureLevel.OLDEST;
        start(3, 2);
        put("a/", "1");
        List<Host> hosts = cluster.hosts();
        hosts.subList(0, 2).forEach(host -> restartAt(host, FeatureLevel.SUPPORTED));
        hosts.getLast().crash();
        seconds(10);
        assertThat(cluster.layout.recordedLevel())
                .as("with an old member that is down")
                .isEqualTo(FeatureLevel.OLDEST);

        restartAt(hosts.getLast(), FeatureLevel.SUPPORTED);

        assertThat(cluster.layout.featureLevel()).isEqualTo(FeatureLevel.SUPPORTED);
        assertThat(get("a/")).isEqualTo("1");
        assertThat(someone.engine.featureLevel()).isEqualTo(FeatureLevel.SUPPORTED);
    }

    /** As after all nodes of an older cluster were stopped and upgraded, but for one. */
    @Test
    void aTableBelowTheOldestLevelRisesToItBesideAnOlderMember() {
        cluster = new Cluster(world, settings, () -> Hardware.STEADY, 1, zones);
        IntStream.range(0, 4).forEach(_ -> cluster.add(Member.Role.ANY));
        Host left = cluster.hosts().getLast();
        Wires.Tap unheard = (from, _, frame) -> {
            Frame.Builder rest = frame.toBuilder();
            if (from.equals(left.port())) {
                rest.clearPeer();
                frame.getPeerList().stream()
                        .filter(message -> !message.hasJoin() && !message.hasReport())
                        .forEach(rest::addPeer);
            }

            return rest.build();
        };
        cluster.wires.tap(unheard);
        // The running nodes keep their level, and the first table gets this one.
        cluster.hosts().forEach(host -> host.install(FeatureLevel.OLDEST - 1));
        cluster.init(Parameters.newBuilder().setReplicas(3).setInitialBuckets(1).setBucketBytes(1 << 20));
        seconds(10);

        assertThat(cluster.member(left).orElseThrow().getFeatureLevel()).isLessThan(FeatureLevel.OLDEST);
        assertThat(cluster.layout.recordedLevel()).isEqualTo(FeatureLevel.OLDEST);
        cluster.wires.untap(unheard);
    }

    @Test
    void aNodeTooOldForItsFolderStopsAndKeepsIt() {
        start(3, 1);
        put("a/", "1");
        Host host = followers(0).getFirst();

        assertThatThrownBy(() -> restartAt(host, FeatureLevel.OLDEST)).hasMessageContaining("too old");

        restartAt(host, FeatureLevel.SUPPORTED);
        assertThat(host.inspect().getCountersOrThrow("snapshots_installed")).isZero();
    }

    @Test
    void aNodeTooOldForTheClusterStopsAndNeverJoins() {
        start(3, 1);
        Host old = cluster.add(Member.Role.ANY, FeatureLevel.OLDEST);

        assertThatThrownBy(() -> seconds(5)).hasStackTraceContaining("too old");

        old.destroy();
        seconds(2);
        assertThat(cluster.member(old)).isEmpty();
    }

    @Test
    void anUnknownOperationIsUnsupported() {
        start(3, 1);
        Request.Builder unknown = request("a/", 1).setUnknownFields(NEWER_FIELD);
        Request.Builder unknownAction =
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setUnknownFields(NEWER_FIELD));

        assertThat(await(ask(leader(0), unknown)).getCode()).isEqualTo(Response.Code.UNSUPPORTED);
        assertThat(await(ask(leader(0), unknownAction)).getCode()).isEqualTo(Response.Code.UNSUPPORTED);
        assertThat(await(ask(leader(0), Request.newBuilder())).getCode()).isEqualTo(Response.Code.OK);
    }

    @Test
    void anUnknownOperationFromAPeerIsUnsupported() {
        start(3, 1);
        Host peer = followers(0).getFirst();
        Hold<Response> refusal = hold(
                Response.class, response -> response.getId() == 77 && response.getCode() == Response.Code.UNSUPPORTED);
        Frame forwarded = Frame.newBuilder()
                .setCluster(cluster.layout.parameters().getCluster())
                .setFrom(id(peer))
                .setSupportedLevel(FeatureLevel.SUPPORTED + 1)
                .addRequests(request("a/", 1).setId(77).setForwards(1).setUnknownFields(NEWER_FIELD))
                .build();

        cluster.wires.inject(peer.port(), leader(0).port(), forwarded);

        until("the peer is told", refusal::hasCaught);
        refusal.release();
    }

    @Test
    void anUnknownFieldSurvivesForwarding() {
        start(3, 1);
        Hold<Request> forwarded = hold(
                Request.class,
                request ->
                        request.getForwards() == 1 && request.getUnknownFields().equals(NEWER_FIELD));

        var _ = ask(followers(0).getFirst(), getAt("a/", timestamp()).setUnknownFields(NEWER_FIELD));

        until("it is forwarded whole", forwarded::hasCaught);
        forwarded.release();
    }

    private void restartAt(Host host, int level) {
        host.crash();
        host.install(level);
        host.start();
        awaitRest();
        seconds(2);
    }
}
