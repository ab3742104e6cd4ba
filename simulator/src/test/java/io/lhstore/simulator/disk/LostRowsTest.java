package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What is open about damage that no current replica is free of. */
class LostRowsTest extends SweepScript {
    private static final Span EVERYTHING = Span.of(Range.ALL);
    private static final String BEYOND = "the keys beyond the lost one";
    private static final String READABLE = "what a replica still has is readable";

    /** Nothing says that they lack different keys, and not all the same later write. */
    @Test
    void keysInHolesOfAllReplicasAreRefusedUntilTheyAreWritten() {
        start(3, 1);
        store("kept", keys("site", 3));
        awaitRest();
        seconds(1);
        long through = timestamp();
        for (int i = 0; i < 3; i++) {
            lose(cluster.hosts().get(i), i, new RowChange.Hole(EVERYTHING, through));
        }
        seconds(20);

        for (String key : keys("site", 3)) {
            Response refusal = await(ask(leader(0), getAt(key, timestamp())));
            assertThat(refusal.getCode()).isNotEqualTo(Response.Code.OK);
            assertThat(refusal.getDetail()).contains("sound copy");
        }
        store("again", keys("site", 3));
        assertThat(values(keys("site", 3))).containsOnly("again");
        giveUp(Range.ALL);
    }

    @KnownIssue(READABLE)
    void aReplicaThatNeedsASnapshotMendsATablesHole() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        start(3, 1);
        store("kept", keys("site", 1));
        seconds(1);
        ByteString key = leader(0).disk().rows().keys().getFirst();
        Host behind = followers(0).getLast();
        behind.crash();
        store("x".repeat(200), keys("later", 40));
        seconds(5);
        cluster.running()
                .forEach(host -> host.disk().rows().rot(Span.of(Span.of(key).positions()), 1));
        behind.start();
        assertBecomesReadable(key, 0);
    }

    @Test
    void aVersionBeforeALostOneStaysReadable() {
        start(3, 1);
        store("first", keys("site", 1));
        long between = timestamp();
        store("second", keys("site", 1));
        seconds(1);
        ByteString key = leader(0).disk().rows().keys().getFirst();
        RowChange.Version first = leader(0).disk().rows().read(key, between);
        // With this seed, the newest value goes.
        cluster.hosts().forEach(host -> host.disk().rows().rot(Span.of(key), 2));
        cluster.hosts().forEach(host -> host.disk().rows().scrub());
        seconds(20);
        restartEmpty(followers(0).getFirst());
        seconds(20);

        String name = keys("site", 1).getFirst();
        assertThat(send(getAt(name, between)).getValue()).isEqualTo(first.value());
        assertThat(await(ask(leader(0), getAt(name, timestamp()))).getDetail()).contains("sound copy");
        assertThat(cluster.hosts())
                .allMatch(host -> first.equals(host.disk().rows().read(key, between)));
        giveUp(Range.ALL);
    }

    private static void lose(Host host, int row, RowChange.Hole hole) {
        List<RowChange> left = new ArrayList<>(host.disk().rows().everything(Range.ALL));
        left.set(row, hole);
        host.disk().rows().write(0, List.of(new RowChange.Mend(hole.span(), left)));
    }

    private void assertBecomesReadable(ByteString key, long commit) {
        cluster.running().forEach(host -> host.disk().rows().scrub());
        seconds(20);
        boolean isReadable = leader(0).disk().rows().holes().isWholeFrom(key, commit);
        giveUp(Range.ALL);
        assertThat(isReadable).as(READABLE).isTrue();
    }

    /** Nothing else would let the cluster come to rest. */
    private void giveUp(Range range) {
        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(range))));
    }

    @Test
    void aDeletionGoesOnBeyondALostStretch() {
        start(3, 1);
        store("old", keys("site", 30));
        assertItGoesBeyond(key -> Span.of(Span.of(key).positions()), task(Action.DELETE));
    }

    @Test
    void anExpiryRuleGoesOnBeyondALostStretch() {
        start(3, 1);
        store("old", keys("site", 30));
        assertItGoesBeyond(
                key -> Span.of(Span.of(key).positions()),
                task(Action.EXPIRE).setName("rule").setAfterMillis(5000));
    }

    @Test
    void aRewindGoesOnBeyondALostValue() {
        start(3, 1);
        long before = timestamp();
        store("new", keys("site", 30));
        assertItGoesBeyond(Span::of, task(Action.REWIND).setTo(before));
    }

    @ParameterizedTest
    @EnumSource(names = {"REWIND", "DELETE"})
    void aSweepTakesWhatWasWrittenIntoALostStretch(Action action) {
        start(3, 1);
        List<String> keys = keys("site", 30).stream()
                .sorted(Comparator.comparing(Recorded::encode, Keys.ORDER))
                .toList();
        List<String> sound = keys.subList(1, keys.size());
        store("lost", keys);
        awaitRest();
        seconds(1);
        RowChange hole = new RowChange.Hole(Span.of(Range.ALL), timestamp());
        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(hole)));
        seconds(20);
        store("good", sound);
        long before = timestamp();
        store("bad", keys);

        boolean rewinds = action == Action.REWIND;
        ClusterJob end =
                reach(submit(task(action).setTo(rewinds ? before : 0)), now -> now.getState() != State.RUNNING);
        List<String> swept = values(sound);

        giveUp(Range.ALL);
        assertThat(end.getFailure()).contains("no replica has a sound copy");
        assertThat(swept).containsOnly(rewinds ? "good" : ABSENT);
    }

    private void assertItGoesBeyond(Function<ByteString, Span> lostAround, SweepTask.Builder task) {
        awaitRest();
        seconds(1);
        List<String> keys = keys("site", 30).stream()
                .sorted(Comparator.comparing(Recorded::encode, Keys.ORDER))
                .toList();
        Span lost = lostAround.apply(Recorded.encode(keys.getFirst()));
        cluster.hosts().forEach(host -> host.disk().rows().rot(lost, 1));
        ClusterJob job = submit(task);
        seconds(20);
        List<String> beyond = values(keys.subList(1, keys.size()));

        giveUp(lost.positions());
        boolean isRule = task.getAction() == Action.EXPIRE;
        ClusterJob end = reach(job, now -> isRule || now.getState() != State.RUNNING);
        assertThat(end.getState()).isEqualTo(isRule ? State.RUNNING : State.FAILED);
        assertThat(end.getFailure().contains("no replica has a sound copy")).isEqualTo(!isRule);
        assertThat(values(keys)).containsOnly(ABSENT);
        assertThat(beyond).as(BEYOND).containsOnly(ABSENT);
    }
}
