package io.lhstore.simulator.disk;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node with a full or stuck disk costs no more than a dead one, and the cluster says what stands still. */
class BadDiskTest extends Script {
    private static final int BUCKETS = 8;

    private final String[] everyBucket =
            IntStream.range(0, BUCKETS).mapToObj(b -> keyIn(b, BUCKETS, "k")).toArray(String[]::new);

    BadDiskTest() {
        settings = settings.with(Setting.REPAIR_MILLIS, 10_000).with(Setting.MOVE_PATIENCE_MILLIS, 9000);
    }

    @Test
    void bucketsGoOnWithoutAFullDiskAndMoveAway() {
        start(6, BUCKETS);
        await(write(someone, "before", everyBucket));
        // Nodes that have only just started take nothing over.
        seconds(3);
        Host full = leader(0);
        full.disk().log().setFull(true);
        seconds(1);

        assertThat(full.inspect().getLeadsList()).isEmpty();
        long applied = replica(full, 0).orElseThrow().getApplied();
        assertWritesAreQuick();
        assertThat(replica(full, 0).orElseThrow().getApplied())
                .as("its reserve is not used up")
                .isEqualTo(applied);
        eventually("its buckets have moved", () -> full.inspect().getReplicaCount() == 0);

        full.disk().log().setFull(false);
        eventually("it is used again", () -> full.inspect().getLeaderCount() > 0);
    }

    @Test
    void whereAFullDiskIsNeededOnlyDeletionsGoOn() {
        controlNodes = 3;
        start(3, 1);
        Host full = followers(0).getFirst();
        Host dead = followers(0).getLast();
        full.disk().log().setFull(true);
        seconds(1);
        put("k/", "written without it");
        dead.crash();
        seconds(2);

        assertThatThrownBy(() -> await(write(client(impatient(2000)), "refused", "k/")))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("disk of node " + id(full));
        await(on(someone, begin(someone).write("k/", null)::commit));
        assertThat(get("k/")).isNull();

        full.disk().log().setFull(false);
        put("k/", "again");
        dead.start();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOG", "WRITE", "READ"})
    void bucketsGoOnWithoutAStuckDiskAndMoveAway(Lane lane) {
        start(6, BUCKETS);
        Host stuck = leader(0);
        stuck.hang(List.of(lane));
        await(write(someone, "first", everyBucket));
        // An old outcome is not known in memory, so this needs a read.
        var _ = ask(stuck, request(everyBucket[0], 1).setCheck(Request.Check.getDefaultInstance()));
        seconds(5);

        assertThat(stuck.inspect().getCondition().getDiskStuck()).isTrue();
        assertThat(stuck.inspect().getLeadsList()).isEmpty();
        assertWritesAreQuick();
        eventually("its buckets have moved", () -> placedOn(stuck) == 0);

        stuck.hang(List.of());
        eventually("it is used again", () -> stuck.inspect().getLeaderCount() > 0);
    }

    @Test
    void aDrainWithNowhereToGoSaysSo() {
        start(4, BUCKETS);
        List<Host> hosts = cluster.hosts();
        hosts.subList(0, 3).forEach(host -> host.disk().log().setFull(true));
        seconds(1);
        drain(hosts.get(3));

        assertThat(holdup(Holdup.Work.DRAIN)).contains("node 4 still holds replicas", "free some space");
        hosts.forEach(host -> host.disk().log().setFull(false));
    }

    @Test
    void cleanUpAndRepairNameTheBucketThatHasNoMajority() {
        controlNodes = 3;
        retentionMillis = 1000;
        start(4, 1);
        List<Host> followers = followers(0);
        followers.forEach(Host::crash);

        assertThat(holdup(Holdup.Work.CLEAN_UP)).startsWith("bucket 0 has no majority without node ");
        assertThat(holdup(Holdup.Work.REPAIR)).contains("still holds replicas, because bucket 0 has no majority");
        followers.forEach(Host::start);
        awaitRest();
        seconds(5);
        assertThat(holdups()).isEmpty();
    }

    @Test
    void cleanUpNamesTheSnapshotThatHoldsItUp() {
        retentionMillis = 1000;
        start(3, 1);
        Recorded snapshot = begin(someone);

        assertThat(holdup(Holdup.Work.CLEAN_UP)).contains("snapshot at timestamp " + await(snapshot.start()));
        await(on(someone, () -> {
            snapshot.close();
            return snapshot.start();
        }));
    }

    @Test
    void aNodeKnowsWhenTheControlGroupIsSilent() {
        controlNodes = 3;
        start(3, 1);
        Host storage = leader(0);
        assertThat(storage.inspect().getCondition().getControlSilent()).isFalse();
        List<Host> control = cluster.hosts().subList(0, 3);
        control.forEach(Host::crash);
        seconds(4);

        assertThat(storage.inspect().getCondition().getControlSilent()).isTrue();
        control.forEach(Host::start);
    }

    @Test
    void aDiskOnWhichScansHangIsNamed() {
        start(3, 1);
        put("row/", "value");
        Host stuck = leader(0);
        stuck.hang(List.of(Lane.BULK));
        Request.Builder scan = request("row/", timestamp()).setScan(Request.Scan.getDefaultInstance());
        assertThat(await(ask(stuck, scan)).getCode()).isEqualTo(Response.Code.RETRY);
        boolean named = false;
        for (int second = 0; second < 600 && !named; second++) {
            seconds(1);
            named = stuck.inspect().getCondition().getDiskStuck();
        }
        stuck.hang(List.of());
        assertThat(send(scan).getCode()).isEqualTo(Response.Code.OK);

        assertThat(named).as("the disk is called stuck").isTrue();
    }

    @Test
    void soIsOneOnWhichOneScanHangsWhileOthersEnd() {
        start(3, 1);
        put("row/", "value");
        Host stuck = leader(0);
        stuck.hang(List.of(Lane.BULK));
        Request.Builder scan = request("row/", timestamp()).setScan(Request.Scan.getDefaultInstance());
        assertThat(await(ask(stuck, scan)).getCode()).isEqualTo(Response.Code.RETRY);
        stuck.hangNoMore();
        for (int minute = 0; minute < 4; minute++) {
            seconds(60);
            assertThat(await(ask(stuck, scan)).getCode()).isEqualTo(Response.Code.OK);
        }
        assertThat(stuck.inspect().getCondition().getDiskStuck()).isFalse();

        seconds(70);
        boolean named = stuck.inspect().getCondition().getDiskStuck();
        stuck.hang(List.of());

        assertThat(named).as("the disk is called stuck").isTrue();
        eventually("it is well again", () -> !stuck.inspect().getCondition().getDiskStuck());
    }

    @Test
    void noSnapshotIsBlamedAfterAPowerLoss() {
        start(3, 1);
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        List<String> causes = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            seconds(1);
            holdups().forEach(holdup -> causes.add(holdup.getCause()));
        }

        assertThat(causes).as("what holds up clean-up").noneMatch(cause -> cause.contains("snapshot at timestamp"));
    }

    private void assertWritesAreQuick() {
        for (int i = 0; i < 5; i++) {
            long began = world.now();
            await(write(someone, "value " + i, everyBucket));
            assertThat(world.now() - began).isLessThan(SECOND / 10);
        }
    }

    private long placedOn(Host host) {
        return IntStream.range(0, BUCKETS)
                .filter(bucket -> cluster.layout.replicas(bucket).contains(id(host)))
                .count();
    }

    private List<Holdup> holdups() {
        return leader(Groups.CONTROL).inspect().getCondition().getHoldupsList();
    }

    private String holdup(Holdup.Work work) {
        eventually(work + " stands still", () -> holdups().stream().anyMatch(holdup -> holdup.getWork() == work));
        return holdups().stream()
                .filter(holdup -> holdup.getWork() == work)
                .findFirst()
                .orElseThrow()
                .getCause();
    }
}
