package io.lhstore.simulator.recovery;

import static io.lhstore.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Writes;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery can't vouch for is refused, and nothing else is. Bucket 0 is lost. The history hears of no key here. */
class DoubtFaultsTest extends Script {
    private static final int BUCKETS = 16;
    private static final String REFUSED = "(in doubt)";
    private static final String DELETED = "";

    private Host survivor;
    private List<Host> doomed;
    private int safe;
    private Rescuer rescuer;

    @BeforeEach
    void cleanUpQuickly() {
        controlNodes = 3;
        retentionMillis = 2000;
    }

    @Test
    void whatIsLeftOfATransactionIsRefusedAndNothingElse() {
        begin();
        write("whole", lost("a"), safe("a"));
        seconds(1);
        survivor.crash();
        write("torn", lost("b"), safe("b"));
        write("elsewhere", safe("c"), safe("d"));
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).containsExactly("TORN " + safe("b"));
        assertThat(peek(lost("a"), safe("a"), lost("b"), safe("b"), safe("c")))
                .containsExactly("whole", "whole", REFUSED, REFUSED, "elsewhere");
        assertThat(peek(lost("c"))).containsExactly(DELETED);
    }

    @Test
    void soAreListingsScansAndChangesThatPassIt() {
        tear();
        ByteString key = Recorded.encode(safe("torn"));
        Request.Scan listing = Request.Scan.newBuilder().setPrefix(key).build();
        Request.Scan.Builder backwards = listing.toBuilder().setBackwards(true);
        Request.Scan.Builder skipping = Request.Scan.newBuilder();
        skipping.getFilterBuilder().setSkipUndecided(true);

        assertThat(List.of(
                        request(safe("torn"), timestamp()).setScan(listing),
                        request(safe("torn"), timestamp()).setScan(backwards),
                        fromTheStartOf(key).setScan(Request.Scan.getDefaultInstance()),
                        fromTheStartOf(key).setChanges(Request.Scan.newBuilder().setKeysOnly(true))))
                .allSatisfy(read -> assertThat(answer(read)).isEqualTo(REFUSED));
        Response skipped = send(fromTheStartOf(key).setScan(skipping));
        assertThat(skipped.getEntriesList()).isEmpty();
        assertThat(skipped.getGapsList())
                .singleElement()
                .matches(gap -> gap.getKey().equals(key));
    }

    @Test
    void aTornDeletionAndAnOverwrittenValueAreFoundLongAfterTheLoss() {
        begin();
        write("old", safe("deleted"));
        seconds(1);
        survivor.crash();
        write(DELETED, lost("a"), safe("deleted"));
        long last = write("torn", lost("b"), safe("overwritten"));
        doomed.forEach(Host::destroy);
        write("based on it", safe("overwritten"));
        world.await(600 * SECOND, () -> cluster.layout.safePoint() > last ? null : "clean-up waits");
        seconds(30);
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).containsExactlyInAnyOrder("TORN " + safe("deleted"), "TORN " + safe("overwritten"));
        assertThat(peek(safe("deleted"), safe("overwritten"))).containsOnly(REFUSED);
        assertThat(answer(fromTheStartOf(Recorded.encode(safe("deleted"))).setScan(Request.Scan.getDefaultInstance())))
                .isEqualTo(REFUSED);
    }

    @Test
    void aCommitThatAReaderHasSeenIsRefusedUntilItIsApplied() {
        begin();
        String key = lost("seen");
        loseTheCommitOf(key);

        assertThat(peek(key)).containsExactly(REFUSED);
        KeyInDoubt doubt = rescuer.doubts(timestamp()).getFirst();
        assertThat(doubt.cause()).isEqualTo(KeyInDoubt.Cause.UNDECIDED);
        assertThat(new String(doubt.undecidedWrite().orElseThrow(), UTF_8)).isEqualTo("seen");
        write("seen", key);
        assertThat(peek(key)).containsExactly("seen");
    }

    @ParameterizedTest(name = "the survivor has {0} of its 2 locks")
    @ValueSource(ints = {1, 2})
    void locksAloneMakeATransactionWholeIfAllAreThere(int locks) {
        begin();
        List<String> keys = List.of(safe("p"), lost("a") + "1", lost("a") + "2");
        ByteString footprint = Footprints.of(keys.stream().map(Recorded::encode).toList());
        long start = timestamp();
        for (int i = 0; i < keys.size(); i++) {
            Request.Builder lock = prewrite(keys.get(i), start, keys.getFirst(), "\0v");
            lock.getPrewriteBuilder().setFootprint(footprint);
            send(lock);
            if (i == locks) {
                world.run(SECOND / 5);
                survivor.crash();
            }
        }
        send(commit(keys.getFirst(), start, timestamp()));
        recoverFromTheReturningSurvivor();

        assertThat(peek(keys.get(0), keys.get(1))).containsOnly(locks == 2 ? "v" : REFUSED);
    }

    @Test
    void aTransactionThatTheRecoveryCompletesLeavesNothingInDoubt() {
        begin();
        List<String> keys = List.of(lost("p"), safe("committed"), safe("locked"));
        ByteString footprint = Footprints.of(keys.stream().map(Recorded::encode).toList());
        long start = timestamp();
        for (String key : keys) {
            Request.Builder lock = prewrite(key, start, keys.getFirst(), "\0v");
            lock.getPrewriteBuilder().setFootprint(footprint);
            send(lock);
        }
        world.run(SECOND / 5);
        survivor.crash();
        long commit = timestamp();
        send(commit(keys.getFirst(), start, commit));
        send(request(keys.get(1), start)
                .setCommit(Request.Commit.newBuilder().setCommit(commit).setSecondary(true)));
        recoverFromTheReturningSurvivor();

        assertThat(rescuer.casualties).extracting(Casualty::fate).containsExactly(Casualty.Fate.COMPLETED);
        assertThat(doubts()).isEmpty();
        assertThat(peek(keys.toArray(String[]::new))).containsOnly("v");
    }

    @ParameterizedTest(name = "{0} rows")
    @ValueSource(ints = {16, 17, 300})
    void largeTransactionsAreToldApartToo(int rows) {
        begin();
        survivor.crash();
        write("sound", rowsOfSafe("sound", rows).toArray(String[]::new));
        write(
                "torn",
                Stream.concat(rowsOfSafe("torn", rows - 1), Stream.of(lost("a")))
                        .toArray(String[]::new));
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).hasSize(rows - 1).allMatch(doubt -> doubt.startsWith("TORN torn"));
    }

    @Test
    void soIsOneOfWhichTheSurvivorHasOnlyLocks() {
        begin();
        Stream<String> rows = IntStream.range(0, 10).mapToObj(row -> lost("longer-than-the-primary" + row + "-"));
        write("whole", Stream.concat(rowsOfSafe("a", 20), rows).toArray(String[]::new));
        doomed.forEach(Host::destroy);
        recover();

        assertThat(doubts()).isEmpty();
    }

    @Test
    void aVersionThatNamesNoOtherRowsIsRefusedOnlyIfItIsFromTheTimeInDoubt() {
        begin();
        commitAsAnOldClient(safe("early"));
        seconds(6);
        survivor.crash();
        commitAsAnOldClient(safe("late"));
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).containsExactly("TORN " + safe("late"));
    }

    @Test
    void aCommitTimestampThatWasTakenLongBeforeItsLockIsNotUsed() {
        retentionMillis = 600_000;
        begin();
        String slow = lost("slow");
        // Only a leader that serves reads lets a client use the timestamp that it took early.
        for (int i = 0; i < 20; i++) {
            peek(lost("other"), safe("other"));
            world.run(SECOND / 20);
        }
        Hold<Request> late = hold(Request.class, prewriteOf(slow));
        var commit = on(someone, () -> someone.engine.begin().commit(writes("torn", slow, safe("p"))));
        until("the prewrite is held", late::hasCaught);
        for (int i = 0; i < 40; i++) {
            world.run(SECOND / 20);
            write("other", lost("other"));
            peek(lost("other"));
        }
        world.run(SECOND / 5);
        survivor.crash();
        late.release();
        await(commit);
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).containsExactly("TORN " + safe("p"));
    }

    @Test
    void aRecoveryThatLeavesNothingInDoubtLeavesNoRule() {
        begin();
        write("whole", lost("a"), safe("a"));
        seconds(1);
        doomed.forEach(Host::destroy);
        recover();

        assertThat(peek(lost("a"), safe("a"))).containsOnly("whole");
        assertThat(rescuer.look(Request.Inspect.getDefaultInstance())
                        .layout()
                        .recovery()
                        .getDoubtsList())
                .isEmpty();
    }

    @Test
    void theRefusalOutlastsCleanUpRestartsSplitsAndMoves() {
        List<String> keys = tearInEveryWay();
        long recovered = timestamp();
        eventually("clean-up has passed", () -> cluster.layout.safePoint() > recovered);
        growTo(2 * BUCKETS);
        drain(leader(safe));
        awaitRest();
        cluster.running().forEach(Host::crash);
        cluster.hosts().stream().filter(host -> !host.isDestroyed()).forEach(Host::start);
        awaitRest();

        assertThat(peek(keys.toArray(String[]::new))).containsOnly(REFUSED);
        assertThat(doubts()).hasSameSizeAs(keys);
    }

    @ParameterizedTest(name = "its survivor has missed the first: {0}")
    @ValueSource(booleans = {false, true})
    void andASecondRecovery(boolean stale) {
        retentionMillis = 600_000;
        begin();
        List<String> keys = List.of(safe("torn"), safe("deleted"), safe("undecided"));
        write("old", safe("deleted"));
        long start = timestamp();
        List.of(lost("p"), safe("undecided")).forEach(key -> send(prewrite(key, start, lost("p"), "\0v")));
        world.run(SECOND / 5);
        survivor.crash();
        write("torn", lost("a"), safe("torn"));
        write(DELETED, lost("b"), safe("deleted"));
        doomed.forEach(Host::destroy);
        survivor.start();
        Host second = followers(safe).getFirst();
        Hold<RaftMessage> missed = hold(RaftMessage.class, message -> stale && message.getGroup() == safe)
                .to(second.port());
        recover();
        List<Host> others = cluster.layout.replicas(safe).stream()
                .map(cluster::host)
                .filter(host -> host != second)
                .toList();
        others.forEach(Host::destroy);
        missed.stopCatching();
        others.forEach(_ -> cluster.add(Member.Role.ANY));
        recover();
        rescuer.openEmpty();

        assertThat(rescuer.rebuilt).anyMatch(loss -> loss.group() == safe && loss.survivor() == id(second));
        assertThat(peek(keys.toArray(String[]::new))).containsOnly(REFUSED);
    }

    @Test
    void aWriteSettlesOneKeyButNotForEarlierSnapshots() {
        retentionMillis = 600_000;
        List<String> keys = tearInEveryWay();
        long before = timestamp();
        for (String key : keys) {
            assertThat(peek(key)).containsExactly(REFUSED);
            write("settled", key);
            assertThat(peek(key)).containsExactly("settled");
            assertThat(answer(getAt(key, before))).isEqualTo(REFUSED);
        }
        assertThat(doubts()).isEmpty();
    }

    @Test
    void aDeletionSettlesOneForGood() {
        List<String> keys = tearInEveryWay();
        long deleted = write(DELETED, keys.toArray(String[]::new));
        eventually("the deletions are cleaned up", () -> cluster.layout.safePoint() > deleted);
        seconds(20);

        assertThat(peek(keys.toArray(String[]::new))).containsOnly(DELETED);
    }

    @Test
    void allAreSettledAtOnce() {
        List<String> keys = tearInEveryWay();
        rescuer.keepAll();

        assertThat(peek(keys.toArray(String[]::new))).containsExactly("torn", DELETED, "based on it", DELETED);
        assertThat(doubts()).isEmpty();
    }

    @Test
    void aSnapshotThatHasShownOneHalfIsNotShownThatTheOtherIsGone() {
        retentionMillis = 600_000;
        begin();
        survivor.crash();
        write("torn", lost("a"), safe("a"));
        write("based on it", safe("a"));
        doomed.forEach(Host::destroy);
        survivor.start();
        trustAll();
        Hold<Request> reports = hold(
                Request.class, request -> request.getAdmin().getRecoveryReport().getRangesCount() > 0);
        rescuer = new Rescuer(cluster);
        var plan = rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow();
        rescuer.begin(plan);
        until("it has its timestamp", reports::hasCaught);
        long snapshot = timestamp();
        assertThat(answer(getAt(safe("a"), snapshot))).isEqualTo("based on it");
        reports.release();
        var other = on(
                someone,
                () -> someone.engine.call(null, getAt(lost("a"), snapshot).build(), 30_000));
        rescuer.await(plan);

        assertThat(await(other).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void aRangeThatIsOpenedEmptyTearsTheTransactionsThatWroteThere() {
        begin();
        write("torn", lost("a"), safe("a"));
        write("elsewhere", safe("b"), safe("c"));
        seconds(1);
        restartEmpty(survivor);
        doomed.forEach(Script::restartEmpty);
        recover();
        assertThat(peek(safe("a"))).as("while the range waits").containsExactly("torn");
        rescuer.openEmpty();

        assertThat(doubts()).containsExactly("TORN " + safe("a"));
    }

    @ParameterizedTest(name = "it has its lock by then: {0}")
    @ValueSource(booleans = {false, true})
    void aTransactionThatHasReadATornKeyBeforeTheSearchDoesNotSettleIt(boolean locked) {
        retentionMillis = 600_000;
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 60_000);
        begin();
        write("torn", lost("a"), safe("a"));
        seconds(1);
        restartEmpty(survivor);
        doomed.forEach(Script::restartEmpty);
        recover();
        long start = timestamp();
        assertThat(answer(getAt(safe("a"), start))).isEqualTo("torn");
        Request.Builder lock = prewrite(safe("a"), start, safe("a"), "\0based on it");
        lock.getPrewriteBuilder().setFootprint(Footprints.ONE_ROW);
        if (locked) {
            send(lock);
        }
        rescuer.openEmpty();
        if (locked || send(lock).getCode() == Code.OK) {
            assertThat(send(commit(safe("a"), start, timestamp())).getCode()).isEqualTo(Code.OK);
        }

        assertThat(peek(safe("a"))).containsExactly(REFUSED);
    }

    @Test
    void aSurvivorThatHasMissedItsMarksAndCleanedUpTheirHistoryServesNoneOfThoseKeys() {
        begin();
        List<String> keys = List.of(safe("overwritten"), safe("deleted"));
        write("old", safe("deleted"));
        survivor.crash();
        write("torn", lost("a"), safe("overwritten"));
        write(DELETED, lost("b"), safe("deleted"));
        doomed.forEach(Host::destroy);
        long last = write("based on it", safe("overwritten"));
        survivor.start();
        world.await(600 * SECOND, () -> cluster.layout.safePoint() > last ? null : "clean-up waits");
        seconds(30);
        Host second = followers(safe).getFirst();
        Hold<RaftMessage> missed =
                hold(RaftMessage.class, message -> message.getGroup() == safe).to(second.port());
        recover();
        assertThat(peek(keys.toArray(String[]::new))).containsOnly(REFUSED);
        List<Host> others = cluster.layout.replicas(safe).stream()
                .map(cluster::host)
                .filter(host -> host != second)
                .toList();
        seconds(20);
        others.forEach(Host::destroy);
        missed.stopCatching();
        others.forEach(_ -> cluster.add(Member.Role.ANY));
        recover();
        rescuer.openEmpty();

        assertThat(rescuer.rebuilt).anyMatch(loss -> loss.group() == safe && loss.survivor() == id(second));
        assertThat(peek(keys.toArray(String[]::new))).containsOnly(REFUSED);
        write("settled", keys.getFirst());
        assertThat(peek(keys.toArray(String[]::new))).containsExactly("settled", REFUSED);
        rescuer.keepAll();
        assertThat(peek(keys.toArray(String[]::new))).containsExactly("settled", DELETED);
    }

    @KnownIssue("the keys in doubt")
    void aLargeTransactionThatWroteInNoLostBucketIsNotInDoubt() {
        begin();
        // Only its footprint is that of a transaction which has written in all other buckets.
        List<ByteString> rows = IntStream.range(0, 2000)
                .mapToObj(row -> Recorded.encode(keyIn(1 + row % (BUCKETS - 1), BUCKETS, "row" + row + "-")))
                .toList();
        survivor.crash();
        long start = timestamp();
        Request.Builder lock = prewrite(safe("a"), start, safe("a"), "\0v");
        lock.getPrewriteBuilder().setFootprint(Footprints.of(rows));
        send(lock);
        send(commit(safe("a"), start, timestamp()));
        recoverFromTheReturningSurvivor();

        assertThat(doubts()).as("the keys in doubt").isEmpty();
    }

    @KnownIssue("the rebuilt bucket's answer")
    void aRebuiltBucketServesWhileOthersAreSearched() {
        begin();
        write("sound", lost("a"));
        seconds(1);
        doomed.forEach(Host::destroy);
        trustAll();
        rescuer = new Rescuer(cluster);
        hold(Request.class, request -> isSearching() && request.getAdmin().hasRecoveryReport());
        rescuer.begin(rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow());
        eventually("it searches", this::isSearching);

        assertThat(catchThrowable(() -> peek(lost("a"))))
                .as("the rebuilt bucket's answer")
                .isNull();
    }

    private boolean isSearching() {
        return !RecoveryPlans.isRunning(cluster.layout.recovery()) && Doubts.awaitReview(cluster.layout.recovery());
    }

    private void begin() {
        start(8, BUCKETS);
        survivor = followers(0).getFirst();
        doomed = List.of(leader(0), followers(0).getLast());
        // It loses at most one replica, and can do without the survivor.
        safe = IntStream.range(0, BUCKETS)
                .filter(bucket -> cluster.layout.replicas(bucket).stream()
                                .filter(cluster.layout.replicas(0)::contains)
                                .count()
                        <= 1)
                .findFirst()
                .orElseThrow();
    }

    private void tear() {
        begin();
        survivor.crash();
        write("torn", lost("a"), safe("torn"));
        recoverFromTheReturningSurvivor();
    }

    /** Returns a torn value, a torn deletion, an overwritten torn value and an undecided key. */
    private List<String> tearInEveryWay() {
        begin();
        write("old", safe("deleted"));
        long start = timestamp();
        send(prewrite(lost("undecided"), start, lost("undecided"), "\0v"));
        world.run(SECOND / 5);
        survivor.crash();
        write("torn", lost("a"), safe("torn"), safe("overwritten"));
        write(DELETED, lost("b"), safe("deleted"));
        write("based on it", safe("overwritten"));
        recoverFromTheReturningSurvivor();
        return List.of(safe("torn"), safe("deleted"), safe("overwritten"), lost("undecided"));
    }

    private void loseTheCommitOf(String key) {
        long start = timestamp();
        send(prewrite(key, start, key, "\0seen"));
        world.run(SECOND / 5);
        survivor.crash();
        send(commit(key, start, timestamp()));
        assertThat(peek(key)).containsExactly("seen");
        recoverFromTheReturningSurvivor();
    }

    private void commitAsAnOldClient(String key) {
        long start = timestamp();
        send(prewrite(key, start, key, "\0v"));
        send(commit(key, start, timestamp()));
    }

    private String lost(String name) {
        return keyIn(0, BUCKETS, name);
    }

    private String safe(String name) {
        return keyIn(safe, BUCKETS, name);
    }

    private Stream<String> rowsOfSafe(String name, int rows) {
        return IntStream.range(0, rows).mapToObj(row -> safe(name + row + "-"));
    }

    /** Returns its commit timestamp. */
    private long write(String value, String... keys) {
        return await(on(someone, () -> someone.engine.begin().commit(writes(value, keys))));
    }

    private static Writes writes(String value, String... keys) {
        Writes writes = new Writes();
        for (String key : keys) {
            if (value.equals(DELETED)) {
                writes.delete(Recorded.encode(key));
            } else {
                writes.put(Recorded.encode(key), ByteString.copyFromUtf8("\0" + value));
            }
        }
        return writes;
    }

    private void recoverFromTheReturningSurvivor() {
        doomed.forEach(Host::destroy);
        survivor.start();
        recover();
    }

    private void recover() {
        trustAll();
        rescuer = new Rescuer(cluster);
        rescuer.recover();
    }

    private void trustAll() {
        cluster.running()
                .forEach(host -> cluster.admin(host, AdminRequest.newBuilder().setTrust(true)));
    }

    private List<String> doubts() {
        List<String> all = new ArrayList<>();
        rescuer.doubts(timestamp())
                .forEach(doubt ->
                        all.add(doubt.cause() + " " + FrameText.key(doubt.key().encoded())));
        return all;
    }

    private Request.Builder fromTheStartOf(ByteString key) {
        return Request.newBuilder().setKey(Keys.startOf(Keys.position(key))).setTimestamp(timestamp());
    }

    private List<String> peek(String... keys) {
        return Arrays.stream(keys).map(key -> answer(getAt(key, timestamp()))).toList();
    }

    private String answer(Request.Builder read) {
        List<Response> answers = new ArrayList<>();
        Throwable failure = catchThrowable(() -> answers.add(send(read)));
        if (failure == null) {
            assertThat(answers.getFirst().getCode()).isEqualTo(Code.OK);
            return answers.getFirst().getValue().toStringUtf8().replace("\0", "");
        }
        assertThat(Engine.cause(failure))
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.reason()).hasValue(Doubts.REASON))
                .hasMessageContaining("lhstore doubts");
        return REFUSED;
    }
}
