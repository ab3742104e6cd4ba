package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.MendAnswer;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.MemoryRows;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the size of a mend, nor its speed, nor other damage to the same key makes sound data count as lost. */
class LargeMendsTest extends Script {
    private static final String KEY = "a/";
    private static final Span SPAN = Span.of(Recorded.encode(KEY));
    private static final Span EVERYTHING = Span.of(Range.ALL);
    private static final int VALUE_BYTES = 40_000;
    private static final String NOISE =
            new String(new Random(1).ints(VALUE_BYTES, '!', '~').toArray(), 0, VALUE_BYTES);

    /** Over a third of a frame, and more than a node keeps in memory. */
    private static final int MANY = 400;

    /** A seed for the rot of one key. */
    private static final long TAKES_THE_NEWEST = 2;

    private static MemoryRows rows(Host host) {
        return host.disk().rows();
    }

    private static boolean isSound(Host host) {
        return !rows(host).isDamagedIn(EVERYTHING);
    }

    private static List<RowChange> contents(Host host) {
        return rows(host).everything(Range.ALL);
    }

    private static List<Version> versions(Host host) {
        return contents(host).stream()
                .filter(row -> row instanceof Version && RowChunks.isIn(SPAN, row))
                .map(Version.class::cast)
                .toList();
    }

    private List<Version> startWithHistory(int length) {
        controlNodes = 3;
        start(3, 1);
        for (int i = 0; i < length; i++) {
            put(KEY, NOISE + i);
        }
        awaitRest();
        seconds(1);
        return versions(leader(0));
    }

    private static void lose(Host host, Version version) {
        List<RowChange> left = new ArrayList<>(versions(host));
        left.remove(version);
        left.add(new Hole(SPAN, version.commit()));
        rows(host).write(0, List.of(new RowChange.Mend(SPAN, left)));
    }

    private static void loseATable(Host host) {
        rows(host).rot(EVERYTHING, 1);
        rows(host).scrub();
    }

    private void assertIsMendedTo(Host host, List<RowChange> before) {
        eventually("it is mended", () -> {
            assertThat(host.inspect().getCondition().getLostKeysList()).isEmpty();
            return isSound(host);
        });
        assertThat(contents(host).containsAll(before)).as("it has all again").isTrue();
    }

    @Test
    void aLongHistoryIsMendedWholeAlsoBesideADeadNode() {
        List<Version> history = startWithHistory(MANY);
        Host dead = followers(0).getFirst();
        dead.crash();
        lose(leader(0), history.getLast());
        assertIsMendedTo(leader(0), List.copyOf(history));
        dead.start();
    }

    @Test
    void aWideHoleCutsNoHistory() {
        List<Version> history = startWithHistory(MANY);
        loseATable(leader(0));
        assertIsMendedTo(leader(0), List.copyOf(history));
    }

    @Test
    void aKeyWithVeryManyMarkersIsMended() {
        startWithHistory(1);
        String contended = NOISE.replace('/', '-').substring(0, 7000) + "/";
        for (int i = 0; i < 1300; i++) {
            Request.Builder abort = request(contended, timestamp());
            abort.getCheckBuilder().setAbort(Request.Check.Abort.ALWAYS);
            send(abort);
        }
        seconds(1);
        List<RowChange> before = contents(leader(0));
        assertThat(before).hasSizeGreaterThan(1300);
        loseATable(leader(0));
        assertIsMendedTo(leader(0), before);
    }

    @Test
    void aReplicaThatIsBehindMendsTheBeginningOfALongHistory() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        Version first = startWithHistory(1).getFirst();
        Host leader = leader(0);
        Host dead = followers(0).getFirst();
        Runnable reconnect = isolate(followers(0).getLast().port());
        Hold<PeerMessage> questions = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        rows(leader).rot(SPAN, 1);
        rows(leader).scrub();
        for (int i = 0; i <= Limits.FRAME_BYTES / (2 * VALUE_BYTES); i++) {
            put(KEY, NOISE + NOISE + i);
        }
        seconds(1);
        List<RowChange> before = contents(leader);
        dead.crash();
        assertThat(rows(leader).holes().list()).containsExactly(Hole.ofValue(first.key(), first.commit()));
        reconnect.run();
        questions.stopCatching();
        assertIsMendedTo(leader, before);
        dead.start();
    }

    @Test
    void aMendThatIsCutShortRemovesNothingAndHoldsNoExportOpen() {
        List<Version> history = startWithHistory(MANY);
        Host damaged = leader(0);
        Hold<PeerMessage> lastParts =
                hold(PeerMessage.class, message -> message.getMendAnswer().getVerdict() == MendAnswer.Verdict.SOUND);
        lose(damaged, history.getLast());
        until("all but the last part has arrived", lastParts::hasCaught);
        Hold<PeerMessage> parts = hold(PeerMessage.class, PeerMessage::hasMendAnswer);
        seconds(10);
        assertThat(versions(damaged)).hasSize(MANY - 1);

        lastParts.stopCatching();
        parts.stopCatching();
        assertIsMendedTo(damaged, List.copyOf(history));
        eventually(
                "the exports are closed",
                () -> followers(0).stream().allMatch(host -> rows(host).openExports() == 0));
    }

    @Test
    void answersThatAlwaysTakeTenSecondsMendToo() {
        List<Version> history = startWithHistory(1);
        Host damaged = leader(0);
        lose(damaged, history.getLast());
        Queue<Hold<PeerMessage>> travelling = new ArrayDeque<>();
        for (int second = 0; second < 90 && !isSound(damaged); second++) {
            Hold<PeerMessage> answers = hold(PeerMessage.class, PeerMessage::hasMendAnswer);
            seconds(1);
            answers.stopCatching();
            travelling.add(answers);
            if (travelling.size() > 10) {
                travelling.remove().release();
            }
        }
        assertThat(isSound(damaged)).isTrue();
    }

    @Test
    void aReplicaThatGivesNothingIsNotAskedFirstForEachValue() {
        startWithHistory(1);
        for (int i = 0; i < 100; i++) {
            put("row" + i + "/", "kept");
        }
        seconds(1);
        Host damaged = leader(0);
        for (Host useless : followers(0)) {
            Hold<PeerMessage> questions =
                    hold(PeerMessage.class, PeerMessage::hasMendRequest).to(useless.port());
            rows(damaged).keys().forEach(key -> rows(damaged).rot(Span.of(key), 1));
            rows(damaged).scrub();
            eventually("it is mended", () -> isSound(damaged) || questions.caught.size() > 1);
            questions.stopCatching();
            assertThat(questions.caught).hasSizeLessThan(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norIsOneThatIsBehindAndGivesItsValuesLate(int follower) {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        startWithHistory(0);
        for (int i = 0; i < 100; i++) {
            put("row" + i + "/", "kept");
        }
        seconds(1);
        Host damaged = leader(0);
        List<ByteString> keys = rows(damaged).keys();
        Runnable reconnect = isolate(followers(0).get(follower).port());
        put(KEY, NOISE);
        put(KEY, NOISE + "again");
        seconds(5);
        Hold<PeerMessage> copies = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        reconnect.run();
        seconds(1);
        keys.forEach(key -> rows(damaged).rot(Span.of(key), 1));
        rows(damaged).scrub();
        seconds(5);
        copies.stopCatching();
        assertThat(isSound(damaged)).isTrue();
    }

    @Test
    void aMendOnAFullDiskLeavesRoomForCleanUp() {
        long reserve = 10L * VALUE_BYTES;
        settings = settings.with(Setting.DISK_RESERVE_BYTES, reserve).with(Setting.BATCH_BYTES, 4000);
        startWithHistory(1);
        for (int i = 0; i < 60; i++) {
            put("row" + i + "/", NOISE);
            put("row" + i + "/", "small");
        }
        Host damaged = followers(0).getFirst();
        seconds(2);
        damaged.disk().log().setFreeBytes(reserve / 2);
        seconds(2);
        loseATable(damaged);
        seconds(10);
        long mended = counter("mended_bytes");
        damaged.disk().log().setFull(false);
        assertThat(mended).isLessThan(reserve / 2);
    }

    @Test
    void aLostOldVersionDoesNotTakeANewerOneWithIt() {
        retentionMillis = 60_000;
        List<Version> history = startWithHistory(2);
        Host leader = leader(0);
        cluster.layout.replicas(0).forEach(node -> lose(cluster.host(node), history.getFirst()));
        eventually("the old one is lost", () -> leader.inspect().getCondition().getLostKeysCount() > 0);
        Hold<PeerMessage> questions = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        seconds(1);
        lose(leader, history.getLast());
        seconds(1);
        List<String> calledLost = leader.inspect().getCondition().getLostKeysList();
        questions.release();
        seconds(10);
        List<Hole> left = rows(leader).holes().list();
        List<Version> mended = versions(leader);
        put(KEY, "again");

        assertThat(left).containsExactly(new Hole(SPAN, history.getFirst().commit()));
        assertThat(mended).containsExactly(history.getLast());
        assertThat(calledLost).as("before anybody was asked").isEmpty();
    }

    @Test
    void aDonorsHoleRemovesNoVersionThatTheAskerHas() {
        List<Version> history = startWithHistory(3);
        Host leader = leader(0);
        Host dead = followers(0).getFirst();
        dead.crash();
        lose(followers(0).getLast(), history.getFirst());
        lose(leader, history.getLast());
        seconds(20);
        List<Version> mended = versions(leader);
        dead.start();
        assertThat(mended.equals(history)).isTrue();
    }

    @Test
    void replicasThatHaveEachLostAnotherVersionGetAllOfThemBack() {
        retentionMillis = 60_000;
        startWithHistory(0);
        List<Host> holders =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        Hold<PeerMessage> questions = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        List<Version> history = new ArrayList<>();
        for (Host host : holders) {
            put(KEY, "version " + history.size());
            seconds(1);
            history.add(versions(host).getLast());
            rows(host).rot(SPAN, TAKES_THE_NEWEST);
            rows(host).scrub();
            assertThat(versions(host)).doesNotContain(history.getLast());
        }
        questions.stopCatching();
        seconds(20);
        for (Host host : holders) {
            for (Version version : history) {
                assertThat(rows(host).read(version.key(), version.commit() + 1)).isEqualTo(version);
            }
        }
    }

    @Test
    void theWordOfTheLastReleaseMakesNoKeyLost() {
        List<Version> history = startWithHistory(1);
        Host leader = leader(0);
        Wires.Tap tooLong = rewrite(message -> {
            if (message.hasMendAnswer()) {
                message.setMendAnswer(MendAnswer.newBuilder()
                        .setId(message.getMendAnswer().getId())
                        .setVerdict(MendAnswer.Verdict.DAMAGED)
                        .setTo(SPAN.to()));
            }
        });
        lose(leader, history.getLast());
        seconds(10);
        cluster.wires.untap(tooLong);
        assertIsMendedTo(leader, List.copyOf(history));
    }

    @Test
    void aLearnerGivesTheLastSoundCopy() {
        controlNodes = 3;
        start(4, 1);
        put(KEY, "kept");
        seconds(1);
        Host leader = leader(0);
        List<Host> voters =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        Host learner = cluster.running().stream()
                .skip(controlNodes)
                .filter(host -> !voters.contains(host))
                .findAny()
                .orElseThrow();
        Hold<?> progress =
                hold(RaftMessage.class, _ -> !versions(learner).isEmpty()).from(learner.port());
        drain(followers(0).getFirst());
        until("it has its copy", () -> !versions(learner).isEmpty());
        seconds(1);
        voters.forEach(host -> rows(host).rot(SPAN, 1));
        voters.forEach(host -> rows(host).scrub());
        seconds(2);
        boolean isMended = isSound(leader);
        progress.release();
        assertThat(isMended).isTrue();
    }

    private Wires.Tap rewrite(Consumer<PeerMessage.Builder> change) {
        Wires.Tap tap = (_, _, frame) -> {
            Frame.Builder changed = frame.toBuilder();
            changed.getPeerBuilderList().forEach(change);
            return changed.build();
        };
        cluster.wires.tap(tap);
        return tap;
    }
}
