package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several disks of one group are emptied. It may then give the right answer, or none. */
class LostMajorityFaultsTest extends Script {
    @ParameterizedTest(name = "{0} replicas, {1} buckets")
    @CsvSource({"3, 1", "3, 2", "4, 1", "5, 1", "7, 1"})
    void aBucketWaitsForItsLostMajority(int count, int buckets) {
        controlNodes = 3;
        replicas = count;
        start(count, 1);
        List<Host> holders = holders(0);
        List<Host> majority = holders.subList(0, count / 2 + 1);
        String key = keyIn(buckets - 1, buckets, "k");
        put(key, "old");
        holders.subList(majority.size(), count).forEach(Host::crash);
        growTo(buckets);
        put(key, "acknowledged");
        Runnable disksAreFound = empty(majority);
        holders.forEach(Host::start);

        assertNoAnswer(key);
        for (Host host : holders) {
            await(ask(
                    host,
                    Request.newBuilder().setAdmin(AdminRequest.newBuilder().setTrust(true))));
        }
        assertNoAnswer(key);
        disksAreFound.run();
        assertThat(get(key)).isEqualTo("acknowledged");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void emptiedDisksCompleteNoQuorumForAnOldOne(int count) {
        controlNodes = 3;
        replicas = count;
        start(count, 1);
        put("k/", "old");
        List<Host> holders = holders(0);
        List<Host> majority = holders.subList(0, count / 2 + 1);
        holders.subList(majority.size(), count).forEach(Host::crash);
        Disk copy = majority.getFirst().disk().copy();
        put("k/", "acknowledged");
        Runnable disksAreFound = empty(majority);
        majority.getFirst().replaceDisk(copy);
        holders.forEach(Host::start);

        assertNoAnswer("k/");
        disksAreFound.run();
        assertThat(get("k/")).isEqualTo("acknowledged");
    }

    @Test
    void theChildOfAnEmptiedBucketWaitsToo() {
        controlNodes = 3;
        start(3, 1);
        growTo(2);
        awaitRest();
        List<Host> holders = holders(1);
        String key = keyIn(1, 2, "k");
        holders.getLast().crash();
        put(key, "acknowledged");
        Runnable disksAreFound = empty(holders.subList(0, 2));
        holders.forEach(Host::start);

        assertNoAnswer(key);
        disksAreFound.run();
        assertThat(get(key)).isEqualTo("acknowledged");
    }

    @Test
    void theControlGroupAndTheOracleWaitToo() {
        controlNodes = 3;
        start(3, 1);
        List<Host> holders = holders(Groups.ORACLE);
        holders.getLast().crash();
        seconds(10);
        put("k/", "acknowledged");
        Runnable disksAreFound = empty(holders.subList(0, 2));
        holders.forEach(Host::start);
        seconds(10);

        assertThat(cluster.leader(Groups.ORACLE)).isEmpty();
        assertThat(cluster.leader(Groups.CONTROL)).isEmpty();
        disksAreFound.run();
        assertThat(get("k/")).isEqualTo("acknowledged");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void anEmptiedMinorityLosesNothing(int count) {
        controlNodes = 3;
        replicas = count;
        start(count, 1);
        List<Host> holders = holders(0);
        holders.subList(count / 2 + 1, count).forEach(Host::crash);
        put("k/", "acknowledged");
        Runnable resume = holders.get(count / 2).pause();
        empty(holders.subList(0, count / 2));
        holders.forEach(Host::start);

        assertNoAnswer("k/");
        resume.run();
        trustBesideEmptied(_ -> true);
        assertThat(get("k/")).isEqualTo("acknowledged");
    }

    /** A deposed leader that does not know it yet fills them with its own past. */
    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(ints = {1, 1 << 20})
    void aRestartInMidRefillForgetsNothingOfTheLoss(int checkpointBytes) {
        controlNodes = 3;
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        start(3, 1);
        put("k/", "old");
        seconds(1);
        Host deposed = leader(0);
        List<Host> majority = followers(0);
        deposed.clock().setRate(0);
        Runnable reconnect = isolate(deposed.port());
        seconds(5);
        put("k/", "acknowledged");
        Hold<RaftMessage> campaigns =
                hold(RaftMessage.class, message -> message.getKind() == RaftMessage.Kind.PRE_VOTE);
        Runnable disksAreFound = empty(majority);
        majority.forEach(Host::start);
        seconds(2);
        reconnect.run();
        deposed.clock().setRate(100);
        eventually(
                "both have a snapshot",
                () -> majority.stream().allMatch(host -> replica(host, 0).isPresent()));
        seconds(1);
        majority.forEach(Host::crash);
        majority.forEach(Host::start);
        campaigns.stopCatching();

        assertNoAnswer("k/");
        disksAreFound.run();
        assertThat(get("k/")).isEqualTo("acknowledged");
    }

    @Test
    void aReplicaThatOnlyMissedTheSplitIsNotTakenForEmptied() {
        controlNodes = 3;
        settings = settings.with(Setting.TAIL_BYTES, 1);
        start(3, 1);
        Host absent = followers(0).getFirst();
        Host emptied = followers(0).getLast();
        restartEmpty(absent);
        seconds(2);
        awaitRest();
        absent.crash();
        growTo(2);
        String key = keyIn(1, 2, "k");
        put(key, "acknowledged");
        restartEmpty(emptied);
        absent.start();
        trustBesideEmptied(absent::equals);

        assertThat(get(key)).isEqualTo("acknowledged");
    }

    private List<Host> holders(int group) {
        return cluster.layout.replicas(group).stream().map(cluster::host).toList();
    }

    /** Leaves them stopped. Returns what puts their disks back. */
    private static Runnable empty(List<Host> hosts) {
        hosts.forEach(Host::crash);
        List<Disk> disks = hosts.stream().map(Host::disk).toList();
        hosts.forEach(host -> host.replaceDisk(Disk.empty()));
        return () -> {
            hosts.forEach(Host::crash);
            hosts.forEach(host -> host.replaceDisk(disks.get(hosts.indexOf(host))));
            hosts.forEach(Host::start);
        };
    }

    private void assertNoAnswer(String key) {
        assertThatThrownBy(() -> await(read(client(impatient(10_000)), key))).isInstanceOf(UnavailableException.class);
    }
}
