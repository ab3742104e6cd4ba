package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.node.LastChanges;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a rescue makes of the log of a node that has stopped. */
class LastChangesTest extends LostSweepsScript {
    private static final ByteString KEY = Recorded.encode("a/");

    private static LastChanges afterCrash(Host host) {
        host.crash();
        return LastChanges.replay(host.disk().rows().checkpoint(), host.disk().log()::replay, Range.ALL);
    }

    @Test
    void aLockedKeyIsUnsettled() {
        start(3, 1);
        put("a/", "old");
        send(prewrite("a/", timestamp(), "a/", "new"));
        seconds(1);
        Host leader = leader(0);
        assertThat(afterCrash(leader).unsettled()).containsExactly(KEY);
        leader.start();
    }

    @Test
    void aRestoreIsNamedUntilItHasEnded() {
        start(3, 1);
        ClusterJob restore = beginRestore(timestamp());
        assertThat(unfinished()).singleElement().asString().contains("restore");
        finishLoading(restore, List.of());
        assertThat(unfinished()).isEmpty();
    }

    @Test
    void soIsADeletionThatIsRepeated() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        var steps = loseBucketAfter(() -> end(submit(task(SweepTask.Action.DELETE))));
        assertThat(unfinished()).singleElement().asString().contains("deletion");
        steps.stopCatching();
        seconds(30);
        assertThat(unfinished()).isEmpty();
    }

    private List<String> unfinished() {
        seconds(2);
        var disk = leader(0).disk();
        return LastChanges.replay(disk.rows().checkpoint(), disk.log()::replay, Range.ALL)
                .unfinished()
                .toList();
    }

    @Test
    void aMajorityGivesOrNamesTheVeryLastCommit() {
        start(3, 1);
        put("a/", "new");
        List<LastChanges> all =
                cluster.hosts().stream().map(LastChangesTest::afterCrash).toList();
        assertThat(all)
                .filteredOn(last -> Stream.concat(
                                last.unsettled(), last.values().stream().map(Version::key))
                        .anyMatch(KEY::equals))
                .hasSizeGreaterThan(1);
        cluster.hosts().forEach(Host::start);
    }

    @Test
    void itFollowsSplitsAndSnapshots() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 1L << 30);
        start(3, 1);
        put("a/", "old");
        growTo(2);
        Host host = followers(0).getFirst();
        restartEmpty(host);
        awaitRest();
        growTo(4);
        put("a/", "new");
        awaitRest();
        seconds(2);
        List<Version> stored = host.disk().rows().keys().stream()
                .flatMap(key -> Stream.ofNullable(host.disk().rows().read(key, Long.MAX_VALUE)))
                .toList();
        assertThat(afterCrash(host).values()).isNotEmpty().isEqualTo(stored);
        host.start();
    }
}
