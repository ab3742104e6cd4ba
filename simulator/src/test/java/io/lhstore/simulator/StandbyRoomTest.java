package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A standby of one node copies only what leaves a promotion its room. Its measured free space does not fall by itself. */
class StandbyRoomTest extends Script {
    private Host node;
    private Sites sites;

    @Test
    void bucketsThatCopyAtOnceAreNotPromisedTheSameRoom() {
        String[] keys = IntStream.range(0, 2).mapToObj(i -> keyIn(i, 2, "k")).toArray(String[]::new);
        found(2);
        await(write(someone, largeValue(), keys));
        followWithRoom(100_000);

        assertItWaitsForRoom(await(write(someone, null, keys)));
    }

    @Test
    void aPageNeedsRoomForItselfToo() {
        found(1);
        followWithRoom(50_000);

        assertItWaitsForRoom(await(write(someone, largeValue(), "k/")));
    }

    @Test
    void smallKeysNeedRoomForTheirTimestamps() {
        found(1);
        followWithRoom(60_000);
        String[] keys = IntStream.range(0, 1000).mapToObj(i -> i + "/").toArray(String[]::new);

        assertItWaitsForRoom(await(write(someone, "v", keys)));
    }

    @Test
    void aPageThatDidNotFitIsNotFetchedAgainAndAgain() {
        found(1);
        followWithRoom(50_000);
        await(write(someone, largeValue(), "k/"));
        seconds(3);
        AtomicInteger fetches = new AtomicInteger();
        sites.cut = request -> {
            fetches.addAndGet(request.hasChanges() ? 1 : 0);
            return false;
        };
        seconds(3);

        assertThat(fetches).hasValue(0);
    }

    private void found(int buckets) {
        start(3, 1);
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        node = standby.add(Member.Role.ANY);
        standby.init(cluster.layout.parameters().toBuilder().setReplicas(1).setInitialBuckets(buckets));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, World.MILLI);
    }

    private void followWithRoom(long bytes) {
        sites.start();
        sites.awaitCaughtUp();
        seconds(3);
        node.disk().log().setFreeBytes(settings.get(Setting.DISK_RESERVE_BYTES) + bytes);
        seconds(1);
    }

    private void assertItWaitsForRoom(long commit) {
        seconds(5);
        assertThat(StandbyPlans.whole(sites.job())).isLessThan(commit);
        node.disk().log().setFreeBytes(1L << 40);
        sites.awaitCaughtUp();
        sites.promote();
    }

    /** 80 kB, or 60 if it is compressed. */
    private static String largeValue() {
        byte[] noise = new byte[60_000];
        new SplittableRandom(1).nextBytes(noise);
        return Base64.getEncoder().encodeToString(noise);
    }
}
