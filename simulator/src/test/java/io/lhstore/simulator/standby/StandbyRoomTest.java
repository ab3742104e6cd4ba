package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby copies only what leaves a promotion its room. Its measured free space does not fall by itself. */
class StandbyRoomTest extends Script {
    private static final long AMPLE = 1L << 40;

    private Cluster standby;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWithRoomWaitsForAMajorityWithRoom(boolean isOtherFollowerDead) {
        found(1, 3);
        await(write(someone, largeValue(), "k/"));
        followWithRoom(AMPLE);
        seconds(30);
        int bucket = standby.layout.owner(Keys.hash(Recorded.encode("k/")));
        Host leader = standby.leader(bucket).orElseThrow();
        List<Host> followers = new ArrayList<>(standby.hosts());
        followers.remove(leader);
        node = followers.getFirst();
        leave(node, 30_000);
        if (isOtherFollowerDead) {
            followers.getLast().kill();
        } else {
            leave(followers.getLast(), 30_000);
        }
        seconds(5);
        assertThat(standby.leader(bucket)).contains(leader);

        assertItWaitsForRoom(await(write(someone, null, "k/")));
    }

    /** Each of three leaders finds room for all of its own deletions, but no disk has it for those of two. */
    @Test
    void leadersOnDifferentNodesAreNotPromisedTheSameRoom() {
        found(4, 3);
        String[] keys =
                IntStream.range(0, 24).mapToObj(i -> keyIn(i % 4, 4, "k" + i)).toArray(String[]::new);
        await(write(someone, largeValue(), keys));
        followWithRoom(AMPLE);
        standby.hosts().forEach(host -> leave(host, 600_000));
        seconds(1);
        await(write(someone, null, keys));
        seconds(20);

        long now = timestamp();
        assertThat(Stream.of(keys)
                        .filter(key -> node.disk()
                                        .rows()
                                        .read(Recorded.encode(key), now)
                                        .value()
                                == null))
                .as("the deletions of 80 kB that were copied")
                .hasSizeBetween(5, 11);
        standby.hosts().forEach(host -> leave(host, AMPLE));
        sites.awaitCaughtUp();
        sites.promote();
    }

    /** Only keys of one row make such a page. Splits part the others. */
    @ParameterizedTest
    @ValueSource(strings = {"k/%d", "%d/"})
    void aPageThatExceedsItsLeadersShareComesInParts(String key) {
        found(1, 3);
        String[] keys = IntStream.range(0, 6).mapToObj(key::formatted).toArray(String[]::new);
        await(write(someone, largeValue(), keys));
        followWithRoom(AMPLE);
        standby.hosts().forEach(host -> leave(host, 600_000));
        seconds(1);
        Recorded mixed = begin(someone);
        IntStream.range(0, 6).forEach(i -> mixed.write(keys[i], i % 2 == 0 ? null : "v"));
        await(on(someone, mixed::commit));

        sites.awaitCaughtUp();
        sites.promote();
    }

    private void found(int buckets) {
        found(buckets, 1);
    }

    private void found(int buckets, int nodes) {
        start(3, 1);
        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, nodes).forEach(_ -> node = standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().setReplicas(nodes).setInitialBuckets(buckets));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, World.MILLI);
    }

    private void followWithRoom(long bytes) {
        sites.start();
        sites.awaitCaughtUp();
        seconds(3);
        leave(node, bytes);
        seconds(1);
    }

    private void leave(Host host, long beyondReserve) {
        host.disk().log().setFreeBytes(settings.get(Setting.DISK_RESERVE_BYTES) + beyondReserve);
    }

    private void assertItWaitsForRoom(long commit) {
        seconds(5);
        assertThat(StandbyPlans.whole(sites.job())).isLessThan(commit);
        leave(node, AMPLE);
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
