package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes of three return to their former disks, after new ones were filled with all groups but one. */
class FormerDisksTest extends Script {
    private static final String FILLED = keyIn(0, 2, "k");
    private static final String UNFILLED = keyIn(1, 2, "k");

    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(ints = {1, 1 << 20})
    void theyAreOldOnlyInTheGroupsThatWereFilled(int checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        startWithValues();
        Hold<RaftMessage> unfilled = holdGroup(1);
        List<Disk> former = replaceInTurn();
        commitWithoutTheThird(FILLED);
        List<Disk> current = swap(former);
        unfilled.stopCatching();

        for (int start = 0; start < 2; start++) {
            restartAll();
            assertNoAnswer(FILLED);
            assertThat(get(UNFILLED)).isEqualTo("old");
        }
        swap(List.of(current.getFirst(), holders().getLast().disk()));
        restartAll();
        trustBesideEmptied(_ -> true);
        assertThat(get(FILLED)).isEqualTo("acknowledged");
    }

    @Test
    void oneIsOldInABucketThatItSplitsOffOnlyAfterItsReturn() {
        startWithValues();
        Host host = followers(0).getFirst();
        Disk former = host.disk();
        host.crash();
        growTo(3);
        Hold<RaftMessage> parent = holdGroup(0).to(host.port());
        host.replaceDisk(Disk.empty());
        host.start();
        seconds(20);
        assertThat(replica(host, 2).orElseThrow().getProven()).isTrue();

        host.crash();
        host.replaceDisk(former);
        parent.stopCatching();
        Hold<RaftMessage> child = holdGroup(2).to(host.port());
        host.start();
        until(
                "it has split",
                () -> replica(host, 2).filter(own -> own.getApplied() > 0).isPresent());

        assertThat(host.inspect().getEmptiedList()).contains(2);
        child.stopCatching();
    }

    /** As after a start without its mount. */
    @Test
    void oneThatReturnsCatchesUpAndThenNeedsNoOperatorAfterAPowerLoss() {
        startWithValues();
        Host host = third();
        Disk former = host.disk();
        Hold<RaftMessage> unfilled = holdGroup(1).to(host.port());
        restartEmpty(host);
        seconds(20);
        put(FILLED, "acknowledged");
        host.crash();
        Disk temporary = host.disk();
        host.replaceDisk(former);
        unfilled.stopCatching();
        host.start();
        seconds(5);
        assertThat(counter("old_copies_caught")).isOne();
        awaitRest();
        put(UNFILLED, "acknowledged");
        seconds(2);

        restartAll();
        assertThat(get(FILLED)).isEqualTo("acknowledged");
        assertThat(counter("old_copies_caught")).isZero();

        host.crash();
        host.replaceDisk(temporary);
        host.start();
        seconds(5);
        assertThat(counter("old_copies_caught"))
                .as("the other folder is old now")
                .isOne();
    }

    private void startWithValues() {
        controlNodes = 3;
        start(3, 2);
        put(FILLED, "old");
        put(UNFILLED, "old");
        seconds(2);
    }

    private Hold<RaftMessage> holdGroup(int group) {
        return hold(RaftMessage.class, sent -> sent.getGroup() == group && sent.getKind() != RaftMessage.Kind.BEAT);
    }

    /** Returns the former disks. */
    private List<Disk> replaceInTurn() {
        List<Disk> former = holders().stream().map(Host::disk).toList();
        for (Host host : holders()) {
            restartEmpty(host);
            seconds(20);
        }
        return former;
    }

    private void commitWithoutTheThird(String key) {
        third().crash();
        put(key, "acknowledged");
    }

    private List<Host> holders() {
        return cluster.layout.replicas(0).stream().limit(2).map(cluster::host).toList();
    }

    private Host third() {
        return cluster.host(cluster.layout.replicas(0).getLast());
    }

    /** Leaves them stopped, and returns the disks that they had. */
    private List<Disk> swap(List<Disk> disks) {
        List<Host> holders = holders();
        holders.forEach(Host::crash);
        List<Disk> before = holders.stream().map(Host::disk).toList();
        holders.forEach(host -> host.replaceDisk(disks.get(holders.indexOf(host))));
        return before;
    }

    private void restartAll() {
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        seconds(5);
    }

    private void assertNoAnswer(String key) {
        assertThatThrownBy(() -> await(read(client(impatient(10_000)), key))).isInstanceOf(UnavailableException.class);
    }
}
