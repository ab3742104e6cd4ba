package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Span;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.AdminRequest.Configure;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the number of replicas, and of settings, on a running cluster. */
class ResizeFaultsTest extends Script {
    private Response order(Configure.Builder change) {
        return await(ask(
                leader(Groups.CONTROL),
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setConfigure(change))));
    }

    private void configure(Configure.Builder change) {
        assertThat(order(change).getCode()).isEqualTo(Code.OK);
        seconds(1);
        awaitRest();
    }

    /** All copies but one have damage that nobody has read. */
    @ParameterizedTest
    @CsvSource({"1, 0, false", "1, 1, false", "2, 0, false", "2, 1, false", "1, 0, true", "1, 1, true"})
    void fewerReplicasKeepTheLastSoundCopy(int wanted, int soundFollower, boolean isCached) {
        controlNodes = 3;
        start(3, 1);
        put("a/", "kept");
        seconds(1);
        for (Host host : List.of(leader(0), followers(0).get(1 - soundFollower))) {
            Span key = Span.of(Recorded.encode("a/"));
            if (isCached) {
                host.disk().rows().rotBelowCache(key);
            } else {
                host.disk().rows().rot(key, 1);
            }
        }
        assertThat(order(Configure.newBuilder().setReplicas(wanted)).getCode()).isEqualTo(Code.OK);
        eventually("it has shrunk", () -> cluster.layout.replicas(0).size() == wanted);
        cluster.hosts().forEach(host -> host.disk().rows().scrub());
        assertThat(get("a/")).isEqualTo("kept");

        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        cluster.hosts().forEach(host -> host.disk().rows().scrub());
        assertThat(get("a/")).as("after a crash").isEqualTo("kept");
    }

    @Test
    void afterGrowingToFiveAnyTwoNodesMayFailEvenThoseOfTheControlGroup() {
        controlNodes = 3;
        start(5, 4);
        put("a/", "old");
        configure(Configure.newBuilder().setReplicas(5));

        for (List<Host> failed :
                List.of(cluster.hosts().subList(0, 2), cluster.hosts().subList(3, 5))) {
            failed.forEach(Host::crash);
            for (int bucket = 0; bucket < 4; bucket++) {
                put(keyIn(bucket, 4, "k"), "new");
            }
            assertThat(get("a/")).isEqualTo("old");
            failed.forEach(Host::start);
            awaitRest();
        }
    }

    @Test
    void aDiskFromWhenItsBucketHadNoOtherReplicaAnswersNothing() {
        replicas = 1;
        start(3, 1);
        put("a/", "old");
        Host sole = leader(0);
        Disk old = sole.disk().copy();
        configure(Configure.newBuilder().setReplicas(3));
        put("a/", "new");
        long now = timestamp();

        Runnable repair = isolate(sole.port());
        sole.crash();
        sole.replaceDisk(old);
        sole.start();
        seconds(3);

        assertValueOrRetry(await(ask(sole, getAt("a/", now))), "new");
        repair.run();
        assertThat(get("a/")).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aPowerLossAsALoneNodeGrowsNeedsNoOperator(int wanted) {
        replicas = 1;
        controlNodes = 0;
        start(1, 1);
        put("a/", "old");
        Hold<?> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        for (int nodes = 1; nodes < wanted; nodes++) {
            cluster.add(Member.Role.ANY);
        }
        seconds(2);
        Code early = order(Configure.newBuilder().setReplicas(wanted)).getCode();
        seconds(1);
        cluster.hosts().forEach(Host::crash);
        copies.stopCatching();
        cluster.hosts().forEach(Host::start);

        assertThat(get("a/")).isEqualTo("old");
        assertThat(early).isEqualTo(wanted == 2 ? Code.OK : Code.RETRY);
        awaitRest();
        configure(Configure.newBuilder().setReplicas(wanted));
    }

    @Test
    void aSettingReachesANodeThatJoinsLaterAndOutlastsARestartOfAll() {
        replicas = 1;
        start(3, 1);
        configure(Configure.newBuilder().putSet("lock-expiry-millis", 600_000));
        List<Host> founders = cluster.hosts();
        founders.forEach(_ -> cluster.add(Member.Role.ANY));
        seconds(5);
        founders.forEach(this::drain);
        eventually("a newcomer has the bucket", () -> !founders.contains(leader(0)));
        seconds(5);
        awaitRest();
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);

        assertThat(send(prewrite("a/", timestamp(), "a/", "never")).getCode()).isEqualTo(Code.OK);
        seconds(20);
        assertThat(locks()).isOne();

        assertThat(order(Configure.newBuilder().addUnset("lock-expiry-millis")).getCode())
                .isEqualTo(Code.OK);
        world.run(5 * World.SECOND);
        assertThat(locks()).isZero();
    }
}
