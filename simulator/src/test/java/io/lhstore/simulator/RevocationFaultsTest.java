package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How far the list of revoked certificates gets. The simulator has no certificates themselves. */
class RevocationFaultsTest extends Script {
    private static final List<String> MOST =
            IntStream.rangeClosed(1, 256).mapToObj(Integer::toHexString).toList();

    @Test
    void aStandbyRecordsItsSourcesRevocationsBeforeItHasALaterSnapshot() {
        start(3, 1);
        Cluster standby = standby(List.of());
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);

        revoke(List.of("a1"));
        sites.start();
        sites.awaitCaughtUp();
        assertThat(standby.layout.parameters().getRevokedList()).containsExactly("a1");

        revoke(List.of("b2"));
        long after = timestamp();
        eventually(
                "the feed passes the revocation",
                () -> cluster.layout.feeds().getFirst().getKeptFrom() > after);
        assertThat(standby.layout.parameters().getRevokedList()).containsExactly("a1", "b2");
    }

    @Test
    void aNodeSaysThatARevocationIsNotOnItsDiskYet() {
        start(3, 1);
        Host slow = followers(Groups.CONTROL).getFirst();
        slow.hang(List.of(Lane.LOG));
        revoke(List.of("a1"));
        seconds(1);
        assertThat(isUnsynced(slow)).isTrue();

        slow.hang(List.of());
        seconds(1);
        assertThat(isUnsynced(slow)).isFalse();
    }

    @Test
    void aStandbyTakesOverRevocationsBeyondItsOwnLimit() {
        start(3, 1);
        Cluster standby = standby(MOST);
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        revoke(List.of("fff"));
        sites.start();
        sites.awaitCaughtUp();
        assertThat(standby.layout.parameters().getRevokedList())
                .containsAll(MOST)
                .contains("fff");
    }

    @KnownIssue("one more revocation")
    void anyNumberOfCertificatesCanBeRevoked() {
        start(3, 1);
        assertThat(revoke(MOST)).isEqualTo(Response.Code.OK);
        assertThat(revoke(List.of("fff"))).as("one more revocation").isEqualTo(Response.Code.OK);
    }

    private Cluster standby(List<String> revoked) {
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().addAllRevoked(revoked));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        return standby;
    }

    private boolean isUnsynced(Host host) {
        Request.Builder inspect = Request.newBuilder().setInspect(Request.Inspect.getDefaultInstance());
        return await(ask(host, inspect)).getInfo().getCondition().getRevocationUnsynced();
    }

    private Response.Code revoke(List<String> serials) {
        AdminRequest.Configure.Builder change =
                AdminRequest.Configure.newBuilder().addAllRevoke(serials);
        return await(ask(
                        leader(Groups.CONTROL),
                        Request.newBuilder().setAdmin(AdminRequest.newBuilder().setConfigure(change))))
                .getCode();
    }
}
