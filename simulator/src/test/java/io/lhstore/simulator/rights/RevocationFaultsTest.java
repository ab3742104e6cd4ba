package io.lhstore.simulator.rights;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.protocol.Groups;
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

    @Test
    void anyNumberOfCertificatesCanBeRevoked() {
        start(3, 1);
        assertThat(revoke(MOST)).isEqualTo(Response.Code.OK);
        assertThat(revoke(List.of("fff"))).as("one more revocation").isEqualTo(Response.Code.OK);
    }

    @Test
    void aLongListTravelsOnlyWhenItChangesAndReachesEverybody() {
        start(4, 1);
        List<String> many =
                IntStream.rangeClosed(1, 20_000).mapToObj("1%031x"::formatted).toList();
        Host away = followers(Groups.CONTROL).getFirst();
        away.crash();
        seconds(20);
        assertThat(revoke(many)).isEqualTo(Response.Code.OK);

        away.start();
        seconds(5);
        assertThat(configure(AdminRequest.Configure.newBuilder().setRetentionMillis(123_000)))
                .isEqualTo(Response.Code.OK);
        eventually("the table changes again", () -> cluster.layout.parameters().getRetentionMillis() == 123_000);
        assertThat(cluster.layout.page(cluster.layout.version() - 1, 0, 1000).getSerializedSize())
                .isLessThan(2000);

        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();
        assertThat(revoke(List.of("fff"))).isEqualTo(Response.Code.OK);
        Cluster standby = standby(List.of());
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        sites.start();
        sites.awaitCaughtUp();
        assertThat(standby.layout.parameters().getRevokedCount()).isEqualTo(many.size() + 1);
        for (Host host : cluster.hosts()) {
            Request.Builder fetch = Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance());
            assertThat(await(ask(host, fetch)).getTable().getParameters().getRevokedList())
                    .startsWith(many.toArray(String[]::new))
                    .endsWith("fff");
        }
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
        return configure(AdminRequest.Configure.newBuilder().addAllRevoke(serials));
    }

    private Response.Code configure(AdminRequest.Configure.Builder change) {
        return await(ask(
                        leader(Groups.CONTROL),
                        Request.newBuilder().setAdmin(AdminRequest.newBuilder().setConfigure(change))))
                .getCode();
    }
}
