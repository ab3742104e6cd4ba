package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.NodeInfo.Replica;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows that rot. {@code DamagedRowsTest} has the real files. */
class MendFaultsTest extends Script {
    private static final Span EVERYTHING = Span.of(Range.ALL);
    private static final String STAYS = "the last sound copy stays";
    private static final int LARGE_BYTES = 40_000;
    private static final String LARGE =
            new String(new Random(1).ints(LARGE_BYTES, '!', '~').toArray(), 0, LARGE_BYTES);

    private static void rot(Host host, String key) {
        rot(host, Span.of(Recorded.encode(key)));
    }

    private static void rot(Host host, Span span) {
        host.disk().rows().rot(span, 1);
        host.disk().rows().scrub();
        assertThat(host.disk().rows().holes().within(span)).isNotEmpty();
    }

    private void startWith(int nodes, String... keys) {
        start(nodes, 1);
        for (String key : keys) {
            put(key, "kept");
        }
        awaitRest();
        seconds(1);
    }

    private List<Host> holders() {
        return cluster.layout.replicas(0).stream().map(cluster::host).toList();
    }

    private static boolean isSound(Host host) {
        return !host.disk().rows().isDamagedIn(EVERYTHING);
    }

    @Test
    void replicasThatAreDamagedInDifferentKeysHealBesideADeadNode() {
        startWith(5, "a/", "b/");
        Host leader = leader(0);
        List<Host> followers = followers(0);
        followers.getLast().crash();
        rot(leader, "a/");
        rot(followers.getFirst(), "b/");

        assertThat(get("a/")).isEqualTo("kept");
        assertThat(get("b/")).isEqualTo("kept");
        assertThat(leader(0)).isEqualTo(leader);
        eventually("both are mended", () -> isSound(leader) && isSound(followers.getFirst()));
        assertThat(counter("mends")).isEqualTo(2);
        followers.getLast().start();
    }

    @Test
    void aKeyWithNoSoundCopyIsNamedAndMovesAndCanBeWrittenAgain() {
        retentionMillis = 5000;
        startWith(5, "a/", "b/");
        List<Host> first = holders();
        first.forEach(host -> rot(host, "a/"));
        assertIsLost();
        assertThat(get("b/")).isEqualTo("kept");

        Host leaving = leader(0);
        drain(leaving);
        eventually("the bucket has moved", () -> !holders().contains(leaving));
        assertThat(holders()).noneMatch(MendFaultsTest::isSound);
        holders().forEach(Host::crash);
        holders().forEach(Host::start);
        assertIsLost();

        put("a/", "again");
        assertThat(get("a/")).isEqualTo("again");
    }

    @Test
    void aScanThatSkipsWhatIsUnavailableNamesWhatHasNoSoundCopy() {
        startWith(3, "a/", "b/", "c/", "d/", "e/");
        List<ByteString> keys = leader(0).disk().rows().keys();
        long position = Keys.position(keys.get(3));
        holders().forEach(host -> rot(host, Span.of(keys.get(1))));
        holders().forEach(host -> rot(host, Span.of(new Range(position, position))));
        seconds(2);
        Request.Builder scan = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(timestamp());
        scan.getScanBuilder();
        assertThat(await(ask(leader(0), scan)).getCode()).isEqualTo(Response.Code.INVALID);

        scan.getScanBuilder().getFilterBuilder().setSkipUndecided(true);
        Response.Builder pages = Response.newBuilder();
        while (!scan.getKey().isEmpty()) {
            Response page = await(ask(leader(0), scan));
            assertThat(page.getCode()).isEqualTo(Response.Code.OK);
            pages.mergeFrom(page);
            scan.setKey(page.getResume());
        }
        assertThat(pages.getEntriesList())
                .map(Response.Entry::getKey)
                .containsExactly(keys.get(0), keys.get(2), keys.get(4));
        assertThat(pages.getGapsList()).map(KeyGap::getFirst).containsExactly(Keys.position(keys.get(1)), position);
        // Nothing else would let the cluster come to rest.
        holders().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(Range.ALL))));
    }

    private void assertIsLost() {
        assertThatThrownBy(() -> get("a/"))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("no replica has a sound copy of row \"a\", column \"\"");
        assertThat(leader(0).inspect().getCondition().getLostKeysList()).containsExactly("row \"a\", column \"\"");
    }

    /** A snapshot with the hole would let the two go on, until the third needs a snapshot too. */
    @Test
    void theLastSoundCopyIsWaitedFor() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        controlNodes = 3;
        startWith(3, "a/");
        Host leader = leader(0);
        Host behind = followers(0).getFirst();
        Host sound = followers(0).getLast();
        behind.crash();
        writeAWhile();
        leader.disk().rows().rot(Span.of(Recorded.encode("a/")), 1);
        Runnable reconnect = isolate(sound.port());
        // Released, the other two would serve.
        hold(Request.class, request -> request.getAdmin().hasClaim());
        behind.start();
        seconds(10);
        assertThatThrownBy(() -> await(read(client(impatient(10_000)), "a/"))).isInstanceOf(UnavailableException.class);
        assertThat(behind.disk().rows().holes().list()).isEmpty();

        reconnect.run();
        assertThat(get("a/")).isEqualTo("kept");
    }

    @Test
    void aSnapshotDoesNotReplaceTheLastSoundCopy() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        retentionMillis = 5000;
        controlNodes = 3;
        startWith(3, "a/");
        Host leader = leader(0);
        Host other = followers(0).getFirst();
        Host behind = followers(0).getLast();
        behind.crash();
        writeAWhile();
        long position = Keys.position(Recorded.encode("a/"));
        rot(leader, Span.of(new Range(position, position)));
        rot(other, Span.of(new Range(position, position)));
        behind.start();
        seconds(30);
        assertThat(behind.disk().rows().holes().list()).isEmpty();
        assertThat(behind.disk().rows().read(Recorded.encode("a/"), Long.MAX_VALUE))
                .isNotNull();
        assertThat(get("b/")).endsWith("39");

        restartEmpty(behind);
        seconds(10);
        assertThatThrownBy(() -> get("a/")).hasMessageContaining("no replica has a sound copy of row \"a\"");
        // Nothing else would let the cluster come to rest.
        holders().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(Range.ALL))));
    }

    @Test
    void norDoesItIfNobodyHasMetTheDamageYet() {
        Host behind = leaveOneBehind("a/");
        assertItKeepsTheLastSoundCopy(behind, "a/");
    }

    @Test
    void norIfTheKeyHasGoneToAnotherBucketMeanwhile() {
        String key = keyIn(1, 2, "a");
        Host behind = leaveOneBehind(key);
        growTo(2);
        writeAWhile();
        assertItKeepsTheLastSoundCopy(behind, key);
    }

    @Test
    void norAfterSeveralSplitsAndARestart() {
        String key = keyIn(3, 4, "a");
        Host behind = leaveOneBehind(key);
        growTo(4);
        writeAWhile();
        rotBeside(behind, key);
        behind.start();
        seconds(5);
        behind.crash();
        behind.start();
        assertItStays(behind, key);
    }

    @Test
    void norIfTheOthersGoBadWhileTheSnapshotIsOnItsWay() {
        assertItOutlastsItsReplacement(leaveOneBehind("a/"), 0, "a/");
    }

    @Test
    void norIfItsDiskIsNearlyFull() {
        Host behind = leaveOneBehind("a/");
        behind.disk().log().setFreeBytes(settings.get(Setting.DISK_RESERVE_BYTES) + LARGE_BYTES);
        put("large/", LARGE);
        seconds(2);
        assertItOutlastsItsReplacement(behind, 0, "a/");
    }

    @Test
    void norIfOnlyTheNewRowsOfItsBucketsFitBesideTheOld() {
        String key = keyIn(1, 2, "a");
        Host behind = leaveOneWithoutRoom(key);
        put("large/", null);
        growTo(2);
        IntStream.range(0, 20).forEach(filler -> put("filler" + filler + "/", null));
        seconds(20);
        assertItOutlastsItsReplacement(behind, 1, key);
    }

    @Test
    void withRoomForNeitherItKeepsItsRowsAndCountsAsFull() {
        Host behind = leaveOneWithoutRoom("a/");
        behind.start();
        seconds(10);
        assertThat(behind.inspect().getCountersOrThrow("snapshots_installed")).isZero();
        assertThat(hasSoundCopy(behind, "a/")).as(STAYS).isTrue();
        assertThat(behind.refill().needsRoom()).isTrue();

        put("large/", null);
        eventually("deleting is enough", () -> behind.inspect().getCountersOrThrow("snapshots_installed") > 0);
    }

    private Host leaveOneWithoutRoom(String key) {
        settings = settings.with(Setting.DISK_RESERVE_BYTES, LARGE_BYTES / 2);
        Host behind = leaveOneBehind(key);
        behind.start();
        put("large/", LARGE);
        awaitRest();
        behind.crash();
        writeAWhile();
        behind.disk().log().setFreeBytes(LARGE_BYTES * 3 / 4);
        return behind;
    }

    @Test
    void norIfTheyDoBetweenTheSnapshotsOfAParentAndItsChild() {
        String key = keyIn(1, 2, "a");
        Host behind = leaveOneBehind(key);
        growTo(2);
        writeAWhile();
        assertItOutlastsItsReplacement(behind, 1, key);
    }

    @Test
    void aParentThatHasMovedAwayLeavesTheRowsOfItsChild() {
        String key = keyIn(1, 2, "a");
        Host behind = leaveOneBehind(4, key);
        growTo(2);
        writeAWhile();
        Hold<PeerMessage> parts =
                hold(PeerMessage.class, message -> message.getSnapshotPart().getGroup() == 1);
        drain(behind);
        eventually("the parent has moved", () -> !holders().contains(behind));
        behind.start();
        eventually(
                "it has given up its rows",
                () -> behind.isUp() && !hostsWith(key).contains(behind));
        assertThat(cluster.layout.replicas(1)).contains(id(behind));
        hostsWith(key).forEach(host -> rot(host, key));
        parts.stopCatching();

        assertThat(get(key)).isEqualTo("kept");
    }

    private void assertItOutlastsItsReplacement(Host behind, int bucket, String key) {
        Hold<PeerMessage> parts = hold(
                        PeerMessage.class,
                        message -> message.getSnapshotPart().getGroup() == bucket
                                && message.getSnapshotPart().getNumber() > 0)
                .to(behind.port());
        behind.start();
        until("it has given up its rows", parts::hasCaught);
        assertThat(hostsWith(key)).hasSize(2).doesNotContain(behind);
        seconds(15);
        behind.crash();
        List<Host> others = hostsWith(key);
        others.forEach(host -> rot(host, key));
        seconds(10);
        parts.stopCatching();
        behind.start();

        assertThat(get(key)).isEqualTo("kept");
        eventually(
                "all have it",
                () -> hasSoundCopy(behind, key) && others.stream().allMatch(MendFaultsTest::isSound));
        eventually(
                "the old rows are gone",
                () -> behind.disk().rows().kept().list().isEmpty());
    }

    @Test
    void norWhileTheOthersHaveNotSaidThatTheirCopiesAreSound() {
        settings = settings.with(Setting.ERASE_MILLIS, 10_000);
        String key = keyIn(1, 2, "a");
        Host behind = leaveOneBehind(key);
        growTo(2);
        put(key, null);
        writeAWhile();
        Hold<PeerMessage> answers = hold(PeerMessage.class, PeerMessage::hasCopyAnswer);
        behind.start();
        seconds(15);
        assertThat(hasSoundCopy(behind, key)).isTrue();
        assertThat(behind.inspect().getCondition().getErasureLate()).isTrue();

        answers.release();
        eventually("the deleted key is gone", () -> hostsWith(key).isEmpty());
        eventually("erasure is on time", () -> !behind.inspect().getCondition().getErasureLate());
    }

    @Test
    void aReplicaThatIsFarBehindGivesALostValueAndRestoresTheMajority() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        controlNodes = 3;
        startWith(3, "a/");
        Host leader = leader(0);
        Host dead = followers(0).getFirst();
        Host behind = followers(0).getLast();
        long before = timestamp();
        Runnable reconnect = isolate(behind.port());
        put("a/", "later");
        writeAWhile();
        dead.crash();
        rot(leader, "a/");
        assertThat(leader.disk().rows().holes().list().getFirst().through()).isLessThan(before);
        reconnect.run();

        put("b/", "with the one that was behind");
        assertThat(send(getAt("a/", before)).getValue().toStringUtf8()).contains("kept");
        assertThat(get("a/")).isEqualTo("later");
        dead.start();
    }

    @Test
    void butItBringsNoDeletedKeyBack() {
        Host behind = leaveOneBehind("a/");
        ByteString key = Recorded.encode("a/");
        RowChange hole = new RowChange.Hole(
                Span.of(key), leader(0).disk().rows().read(key, Long.MAX_VALUE).commit());
        List<Host> others = hostsWith("a/");
        put("a/", null);
        eventually("the deletion is forgotten", () -> hostsWith("a/").isEmpty());
        others.forEach(host -> host.disk().rows().write(0, List.of(hole)));
        behind.start();
        seconds(15);
        assertThat(hostsWith("a/")).containsExactly(behind);
        put("a/", "again");
    }

    /** The children's offers are refused until the parent's is taken, and each time it waits behind them all. */
    @Test
    void aReplicaThatMissedSplitsCatchesUpHoweverSeldomItsOfferComes() {
        Host behind = leaveOneBehind("a/");
        growTo(2);
        writeAWhile();
        behind.start();
        until("it runs", behind::isUp);
        for (int round = 0;
                round < 3 && replica(behind, 0).map(Replica::getLevel).orElse(0) == 0;
                round++) {
            Hold<PeerMessage> question = hold(PeerMessage.class, PeerMessage::hasCopyQuestion);
            until("it has an offer, and asks", question::hasCaught);
            Hold<PeerMessage> offers = hold(PeerMessage.class, MendFaultsTest::isOffer);
            question.release();
            seconds(20);
            offers.stopCatching();
        }
        assertThat(replica(behind, 0).orElseThrow().getLevel()).isPositive();
    }

    @Test
    void aQuestionAboutACopyOutlastsItsReading() {
        Host behind = leaveOneBehind("a/");
        Host asked = followers(0).stream().filter(Host::isUp).findFirst().orElseThrow();
        growTo(2);
        writeAWhile();
        assertThat(leader(1)).isNotEqualTo(asked);
        Hold<PeerMessage> question = hold(PeerMessage.class, PeerMessage::hasCopyQuestion);
        behind.start();
        until("it has an offer, and asks", question::hasCaught);
        Hold<PeerMessage> offers = hold(PeerMessage.class, MendFaultsTest::isOffer);
        asked.hang(List.of(Lane.BULK));
        question.release();
        seconds(2);

        Hold<PeerMessage> answer = hold(PeerMessage.class, PeerMessage::hasCopyAnswer);
        asked.hang(List.of());
        seconds(1);
        assertThat(answer.hasCaught()).isTrue();
        answer.release();
        offers.stopCatching();
    }

    private static boolean isOffer(PeerMessage message) {
        return message.hasSnapshotPart() && message.getSnapshotPart().getNumber() == 0;
    }

    @Test
    void aMoveDoesNotRemoveTheLastSoundCopy() {
        controlNodes = 3;
        startWith(4, "a/");
        Host leader = leader(0);
        Host leaving = followers(0).getFirst();
        Hold<PeerMessage> requests = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        drain(leaving);
        until("the new replica has its copy", () -> hostsWith("a/").size() == 4);
        hostsWith("a/").stream().filter(host -> !host.equals(leaving)).forEach(host -> rot(host, "a/"));
        seconds(10);
        assertThat(isSound(leader)).isFalse();
        assertThat(hasSoundCopy(leaving, "a/")).as(STAYS).isTrue();

        requests.release();
        eventually("the bucket has moved", () -> !holders().contains(leaving));
        assertThat(get("a/")).isEqualTo("kept");
    }

    @Test
    void removingADeadNodeGivesUpItsCopy() {
        controlNodes = 3;
        retentionMillis = 5000;
        startWith(4, "a/");
        Host dead = followers(0).getLast();
        rotBeside(dead, "a/");
        dead.destroy();
        seconds(10);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(id(dead))));

        eventually("the bucket is repaired", () -> !holders().contains(dead));
        assertIsLost();
        put("a/", "again");
    }

    private List<Host> hostsWith(String key) {
        return cluster.running().stream()
                .filter(host -> host.disk().rows().keys().contains(Recorded.encode(key)))
                .toList();
    }

    private Host leaveOneBehind(String key) {
        return leaveOneBehind(3, key);
    }

    private Host leaveOneBehind(int nodes, String key) {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        retentionMillis = 5000;
        controlNodes = 3;
        startWith(nodes, key);
        Host behind = followers(0).getLast();
        behind.crash();
        writeAWhile();
        return behind;
    }

    private void assertItKeepsTheLastSoundCopy(Host behind, String key) {
        rotBeside(behind, key);
        behind.start();
        assertItStays(behind, key);
    }

    private void rotBeside(Host behind, String key) {
        holders().stream()
                .filter(host -> !host.equals(behind))
                .forEach(host -> host.disk().rows().rot(Span.of(Recorded.encode(key)), 1));
    }

    private static boolean hasSoundCopy(Host host, String key) {
        return isSound(host) && host.disk().rows().read(Recorded.encode(key), Long.MAX_VALUE) != null;
    }

    private void assertItStays(Host behind, String key) {
        seconds(30);
        assertThat(hasSoundCopy(behind, key)).as(STAYS).isTrue();
        assertThat(get(key)).isEqualTo("kept");
        holders().forEach(host -> host.disk().rows().scrub());
        eventually("all are mended", () -> holders().stream().allMatch(MendFaultsTest::isSound));
    }

    private void writeAWhile() {
        for (int i = 0; i < 40; i++) {
            put("b/", "x".repeat(200) + i);
        }
        seconds(5);
    }

    @Test
    void whatCommitsDuringAMendIsKept() {
        startWith(3, "a/", "b/");
        Host damaged = followers(0).getFirst();
        Hold<PeerMessage> answer = hold(PeerMessage.class, PeerMessage::hasMendAnswer);
        rot(damaged, EVERYTHING);
        until("the rows are on their way", answer::hasCaught);
        long applied = replica(damaged, 0).orElseThrow().getApplied();
        put("a/", "later");
        eventually("it has applied", () -> replica(damaged, 0).orElseThrow().getApplied() >= applied + 2);
        answer.release();
        awaitRest();
        assertThat(damaged.disk()
                        .rows()
                        .read(Recorded.encode("a/"), Long.MAX_VALUE)
                        .value()
                        .toStringUtf8())
                .contains("later");
    }

    @Test
    void aHoleIsMendedInBothHalvesOfASplit() {
        startWith(3, "a/", "b/", "c/", "d/");
        Hold<PeerMessage> requests = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        Host damaged = followers(0).getFirst();
        rot(damaged, EVERYTHING);
        growTo(4);
        assertThat(isSound(damaged)).isFalse();
        requests.release();
        awaitRest();
        assertThat(isSound(damaged)).isTrue();
    }
}
