package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a node that missed a split leaves a table without the child. The old disks still have it. */
class ReplacedHistoryFaultsTest extends Script {
    private final String key = keyIn(1, 2, "k");
    private Host survivor;
    private List<Host> emptied;
    private List<Disk> oldDisks;

    @BeforeEach
    void recoverFromBeforeASplit() {
        start(3, 1);
        put(key, "old");
        seconds(1);
        survivor = cluster.host(3);
        emptied = List.of(cluster.host(1), cluster.host(2));
        survivor.crash();
        for (int i = 0; cluster.layout.buckets() < 2; i++) {
            long start = timestamp();
            String filler = "lost" + i + "/";
            send(prewrite(filler, start, filler, ".".repeat(10_000)));
            send(commit(filler, start, timestamp()));
            seconds(1);
        }
        seconds(1);
        emptied.forEach(Host::crash);
        oldDisks = emptied.stream().map(Host::disk).toList();
        emptied.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();
        awaitRest();
        assertThat(cluster.layout.placement(1)).isNull();
        put(key, "new");
    }

    @Test
    void theChildOnAnOldDiskGoesThoughItsNodeIsSentNoParent() {
        Host host = emptied.getFirst();
        Host added = cluster.add(Member.Role.ANY);
        eventually("it has joined", () -> cluster.member(added).isPresent());
        // The child's other voters then have nothing in its way, and its own node is never sent the parent.
        Hold<RaftMessage> parent =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(host.port());
        putBack(host);
        seconds(10);

        assertThat(cluster.running()).noneMatch(each -> replica(each, 1).isPresent());
        parent.stopCatching();
        assertThat(get(key)).isEqualTo("new");
    }

    @Test
    void theChildGetsNoVoteBeforeItsNodeHasTheTable() {
        Host host = emptied.getFirst();
        Hold<PeerMessage> tables = hold(
                        PeerMessage.class, message -> message.hasDirective() || message.hasSnapshotPart())
                .to(host.port());
        Hold<RaftMessage> requests = hold(
                RaftMessage.class,
                message -> message.getGroup() == 1 && message.getKind() == RaftMessage.Kind.PRE_VOTED);
        putBack(host);
        seconds(10);

        assertThat(replica(host, 1)).isPresent();
        assertThat(requests.caught).isEmpty();
        tables.stopCatching();
        requests.stopCatching();
    }

    @ParameterizedTest(name = "they restart: {0}")
    @ValueSource(booleans = {false, true})
    void aNewChildKeepsItsRowsOverTheTombstoneOfTheOldOne(boolean restart) {
        for (Host host : emptied) {
            putBack(host);
            seconds(5);
            awaitRest();
        }
        growTo(2);
        seconds(2);
        assertThat(counter("splits_over_tombstone")).isZero();
        if (restart) {
            emptied.forEach(Host::crash);
            emptied.forEach(Host::start);
            assertThat(emptied)
                    .map(host ->
                            replica(host, 1).map(NodeInfo.Replica::getLastIndex).orElse(0L))
                    .allMatch(index -> Generations.of(index) == 1);
            awaitRest();
        }

        survivor.crash();
        assertThat(get(key)).isEqualTo("new");
        survivor.start();
    }

    @Test
    void theChildsTombstoneDoesNotKeepItsNodeRefilling() {
        Host host = emptied.getFirst();
        seconds(5);
        putBack(host);
        seconds(20);

        assertThat(host.inspect().getEmptiedList()).containsExactly(1);
        assertThat(host.inspect().getRefilling()).isFalse();
    }

    private void putBack(Host host) {
        host.crash();
        host.replaceDisk(oldDisks.get(emptied.indexOf(host)));
        host.start();
    }
}
