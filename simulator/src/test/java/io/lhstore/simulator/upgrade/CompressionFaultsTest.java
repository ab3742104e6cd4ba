package io.lhstore.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a cluster tells its clients to use zstd. The simulator's clients compress nothing themselves. */
class CompressionFaultsTest extends Script {
    @Test
    void anUpgradedClusterUsesZstdOnlyOnceItIsToldTo() {
        featureLevel = FeatureLevel.OLDEST;
        start(3, 1);
        assertThat(useZstd(true)).isEqualTo(Response.Code.UNSUPPORTED);

        for (Host host : cluster.hosts()) {
            host.crash();
            host.install(FeatureLevel.SUPPORTED);
            host.start();
            awaitRest();
        }
        eventually("the level rises", () -> cluster.layout.featureLevel() == FeatureLevel.SUPPORTED);
        seconds(2);
        assertThat(cluster.layout.parameters().getZstd()).isFalse();

        assertThat(useZstd(true)).isEqualTo(Response.Code.OK);
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();
        for (Host host : cluster.hosts()) {
            Request.Builder fetch = Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance());
            assertThat(await(ask(host, fetch)).getTable().getParameters().getZstd())
                    .isTrue();
        }
    }

    @Test
    void aStandbyFollowsItsSourcesCompressionAcrossCrashes() {
        start(3, 1);
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().setZstd(true));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        sites.start();
        sites.awaitCaughtUp();
        assertThat(standby.layout.parameters().getZstd()).isFalse();

        standby.hosts().forEach(Host::crash);
        assertThat(useZstd(true)).isEqualTo(Response.Code.OK);
        long after = timestamp();
        standby.hosts().forEach(Host::start);
        eventually(
                "the feed passes the change",
                () -> cluster.layout.feeds().getFirst().getKeptFrom() > after);
        assertThat(standby.layout.parameters().getZstd()).isTrue();
    }

    private Response.Code useZstd(boolean zstd) {
        AdminRequest.Builder order = AdminRequest.newBuilder();
        order.getConfigureBuilder().setZstd(zstd);
        return await(ask(leader(Groups.CONTROL), Request.newBuilder().setAdmin(order)))
                .getCode();
    }
}
