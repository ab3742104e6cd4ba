package io.lhstore.simulator.recovery;

import static io.lhstore.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.LostSweepsScript;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys in doubt beside refills, sweeps, holds, observers and clean-up. Each bucket has one replica, on a node of its own. */
@NullMarked
class DoubtsBesideOtherWorkFaultsTest extends LostSweepsScript {
    private static final int BUCKETS = 4;
    private static final String LOG = keyIn(0, BUCKETS, "log");
    private static final String PAGE = keyIn(1, BUCKETS, "site");
    private static final String OLDER = keyIn(1, BUCKETS, "older");

    private record Backup(long timestamp, List<Response.Entry> entries) {}

    @BeforeEach
    void haveOneReplica() {
        controlNodes = 3;
        replicas = 1;
        retentionMillis = 600_000;
    }

    @Test
    void aRefillKeepsTheUndecidedWriteOfAKeyThatItFindsTorn() {
        start(BUCKETS, BUCKETS);
        write("old", PAGE);
        Backup backup = backUp();
        delete(PAGE, LOG);
        loseBesideLocks(backup, Recorded.encode(PAGE));

        assertThat(keptAside()).containsExactly("new");
    }

    @Test
    void anUndecidedTransactionsLostWriteIsRefusedToo() {
        start(BUCKETS, BUCKETS);
        write("old", LOG);
        loseBesideLocks(backUp(), Recorded.encode(PAGE));

        assertThat(verdicts(List.of(LOG, PAGE))).containsOnly(IN_DOUBT);
    }

    @Test
    void aRuleGoesByTheAgeOfTheUndecidedWrite() {
        start(BUCKETS, BUCKETS);
        write("old", PAGE);
        Backup backup = backUp();
        seconds(100);
        loseBesideLocks(backup, Recorded.encode(PAGE));
        expireOnce(90_000);
        assertThat(keptAside()).containsExactly("new");

        world.await(300 * SECOND, () -> keptAside().isEmpty() ? null : "it has yet to expire");
        assertThat(verdicts(List.of(PAGE))).containsExactly(ABSENT);
    }

    @Test
    void aDeletionTakesAKeyThatOnlyAnUndecidedWriteWouldAdd() {
        start(BUCKETS, BUCKETS);
        loseBesideLocks(backUp(), Recorded.encode(PAGE));
        assertThat(keptAside()).containsExactly("new");
        end(submit(task(Action.DELETE)));

        assertThat(keptAside()).isEmpty();
        assertThat(verdicts(List.of(PAGE))).containsExactly(ABSENT);
    }

    @ParameterizedTest(name = "after the word to keep all: {0}")
    @ValueSource(booleans = {false, true})
    void aRewindDoesNotBringBackATornValue(boolean keepsAll) {
        String sound = keyIn(1, BUCKETS, "site-sound");
        tear();
        long torn = timestamp();
        write("repaired", PAGE, sound);
        if (keepsAll) {
            keepAll();
        }
        ClusterJob rewind =
                reach(submit(task(Action.REWIND).setTo(torn)), now -> now.getState() != ClusterJob.State.RUNNING);

        assertThat(verdicts(List.of(PAGE, sound))).containsExactly("repaired", ABSENT);
        assertThat(rewind.getFailure()).contains("were in doubt");
    }

    @Test
    void keepingAllAcceptsNothingForAHoldFromBeforeARepair() {
        retentionMillis = 2000;
        tear();
        long held = hold("before");
        write("repaired", PAGE);
        keepAll();
        seconds(20);

        assertThat(verdicts(List.of(PAGE, LOG))).containsExactly("repaired", "old");
        assertThatThrownBy(() -> send(getAt(PAGE, held))).hasMessageContaining("in doubt");
        assertThatThrownBy(() -> send(changesAt(held))).hasMessageContaining("in doubt");
        Rescuer operator = new Rescuer(cluster);
        world.await(300 * SECOND, () -> cluster.layout.safePoint() > held + (60_000L << 20) ? null : "it is held");
        assertThat(operator.look(Request.Inspect.getDefaultInstance())
                        .layout()
                        .recovery()
                        .toString())
                .doesNotContain("settlements");
    }

    /** A standby, a feed or a backup repeats its request until the keys are settled. */
    @Test
    void butItLetsAReaderOfChangesGoOn() {
        tear();
        long stuck = timestamp();
        assertThatThrownBy(() -> send(changesAt(stuck))).hasMessageContaining("in doubt");
        keepAll();

        assertThat(send(changesAt(stuck)).getEntriesList())
                .extracting(Response.Entry::getKey)
                .contains(Recorded.encode(PAGE));
    }

    @KnownIssue("the changes")
    void withoutATornValueThatWasRepaired() {
        tear();
        long stuck = timestamp();
        write("repaired", PAGE);
        keepAll();

        assertThat(send(changesAt(stuck)).getEntriesList())
                .as("the changes")
                .noneMatch(entry -> entry.getValue().toStringUtf8().endsWith("torn"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"before", "backup-before-release"})
    void anOperatorsHoldIsNoBackupsWhateverItsName(String name) {
        tear();
        long held = hold(name);
        write("repaired", PAGE);
        keepAll();

        assertThatThrownBy(() -> send(changesAt(held))).hasMessageContaining("in doubt");
    }

    @Test
    void theRowThatLostItsWriteIsRefusedUntilItIsWritten() {
        tear();
        assertThat(verdicts(List.of(LOG, PAGE, keyIn(0, BUCKETS, "other"))))
                .containsExactly(IN_DOUBT, IN_DOUBT, ABSENT);

        write("repaired", LOG);
        assertThat(verdicts(List.of(LOG))).containsExactly("repaired");
    }

    /** Its {@code doubts delete --all} would delete them all, and it looks each key up before it does. */
    @Test
    void aClientOfLevelSevenCannotSettleTheKeysOfThatRow() {
        tear();

        assertThat(send(lookUpDoubt(PAGE)).getDoubtfulList()).hasSize(1);
        assertThatThrownBy(() -> send(lookUpDoubt(LOG))).hasMessageContaining("0.8.0");
        assertThat(new Rescuer(cluster).recovery.doubts().find(Key.of(LOG.replace("/", "")), timestamp()))
                .isPresent();
    }

    @Test
    void aLateRefillFindsATornValueThatWasOverwritten() {
        overwriteWhileTheBucketAwaitsItsData(0);

        assertThat(verdicts(List.of(PAGE))).containsExactly(IN_DOUBT);
    }

    @KnownIssue("the overwritten key")
    void alsoOneFromLongBeforeTheLoss() {
        overwriteWhileTheBucketAwaitsItsData(60);

        assertThat(verdicts(List.of(PAGE))).as("the overwritten key").containsExactly(IN_DOUBT);
    }

    @ParameterizedTest(name = "the newer backup is used first: {0}")
    @ValueSource(booleans = {false, true})
    void aBackupsKeyIsRefusedIfAnotherBucketLacksItsTime(boolean newerFirst) {
        refillFromTwoBackups(newerFirst);

        assertThat(verdicts(List.of(PAGE))).containsExactly(IN_DOUBT);
        assertThat(new Rescuer(cluster).doubts(timestamp()))
                .anyMatch(doubt -> doubt.cause() == KeyInDoubt.Cause.STALE && isOfPage(doubt));
        assertThat(verdicts(List.of(OLDER))).containsExactly(newerFirst ? IN_DOUBT : "old");
    }

    @KnownIssue("the key that lost its write")
    void soIsItsOtherHalf() {
        refillFromTwoBackups(true);

        assertThat(verdicts(List.of(LOG))).as("the key that lost its write").containsExactly(IN_DOUBT);
    }

    @KnownIssue("the deleted key")
    void soIsAKeyThatOnlyTheNewerBackupShowsAsDeleted() {
        start(BUCKETS, BUCKETS);
        write("old", LOG, PAGE);
        refillFromBackupsAround(true, () -> delete(LOG, PAGE));

        assertThat(verdicts(List.of(LOG, PAGE))).as("the deleted key").endsWith(IN_DOUBT);
    }

    @Test
    void soIsABackupsKeyInANamedTable() {
        start(BUCKETS, BUCKETS);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setTable(TableOrder.newBuilder()
                                .setName("pages")
                                .setCreate(true)
                                .setNow(timestamp()))));
        seconds(2);
        long table = cluster.layout.catalog().named("pages").orElseThrow().getId();
        String page = keyIn(1, BUCKETS, "@%016x:site".formatted(table));
        refillFromBackupsAround(true, () -> write("new", LOG, page));

        assertThat(verdicts(List.of(page))).containsExactly(IN_DOUBT);
    }

    @Test
    void aBucketThatIsOpenedEmptyLeavesRestoredKeysInDoubt() {
        start(BUCKETS, BUCKETS);
        finishRefill(beginRestore(1), List.of(PAGE));
        write("later", OLDER);
        lose(0);
        RestorePlan.Builder empty = RestorePlan.newBuilder();
        empty.addRangesBuilder().setLast(Range.of(0, 2).last());
        end(submit(ClusterJob.newBuilder().setAttended(true).setRestore(empty)));

        assertThat(verdicts(List.of(PAGE, OLDER))).containsExactly(IN_DOUBT, "later");
    }

    @Test
    void theNotificationOfAnUndecidedRunIsParkedInASoundBucket() {
        startWithObserver();
        Backup backup = backUp();
        write("placed", PAGE, OLDER);
        seconds(2);
        loseBesideLocks(backup, Notices.notice("bill", Recorded.encode(PAGE)));
        seconds(5);

        assertThat(count(BucketBacklog.Observer::getParked)).isOne();
        assertThat(count(BucketBacklog.Observer::getPending)).isOne();
    }

    @KnownIssue("the parked notifications")
    void soIsTheTriggerOfAnUndecidedTransaction() {
        startWithObserver();
        Backup backup = backUp();
        long start = timestamp();
        loseBesideLocks(backup, start, Notices.trigger("bill", Recorded.encode(PAGE), start), "new");
        seconds(5);

        assertThat(count(BucketBacklog.Observer::getPending)).isZero();
        assertThat(count(BucketBacklog.Observer::getParked))
                .as("the parked notifications")
                .isOne();
    }

    /** The first may have committed, and the second not. */
    @KnownIssue("the writes that are kept aside")
    void bothUndecidedWritesOfAKeyAreKeptAside() {
        start(BUCKETS, BUCKETS);
        Backup backup = backUp();
        for (String value : List.of("first", "second")) {
            loseBesideLocks(backup, timestamp(), Recorded.encode(PAGE), value);
            assertThat(keptAside()).contains(value);
        }

        assertThat(keptAside()).as("the writes that are kept aside").contains("first");
    }

    private void startWithObserver() {
        start(BUCKETS, BUCKETS);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("bill").setColumnPrefix(ByteString.EMPTY))));
        seconds(2);
    }

    private long count(ToLongFunction<BucketBacklog.Observer> notifications) {
        return await(on(someone, () -> Backlogs.ofAll(someone.engine))).stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .mapToLong(notifications)
                .sum();
    }

    private void overwriteWhileTheBucketAwaitsItsData(int secondsBeforeTheLoss) {
        retentionMillis = 20_000;
        start(BUCKETS, BUCKETS);
        Backup backup = backUp();
        write("torn", LOG, PAGE);
        seconds(2 + secondsBeforeTheLoss);
        lose(0);
        write("based on it", PAGE);
        long last = timestamp();
        world.await(600 * SECOND, () -> cluster.layout.safePoint() > last ? null : "clean-up waits");
        seconds(120);
        refill(0, backup);
    }

    private void refillFromTwoBackups(boolean newerFirst) {
        start(BUCKETS, BUCKETS);
        write("old", LOG, PAGE, OLDER);
        refillFromBackupsAround(newerFirst, () -> write("new", LOG, PAGE));
    }

    private void refillFromBackupsAround(boolean newerFirst, Runnable transaction) {
        Backup older = backUp();
        transaction.run();
        Backup newer = backUp();
        for (int bucket : newerFirst ? List.of(1, 0) : List.of(0, 1)) {
            lose(bucket);
            refill(bucket, bucket == 0 ? older : newer);
        }
    }

    private void tear() {
        start(BUCKETS, BUCKETS);
        write("old", LOG, PAGE);
        Backup backup = backUp();
        write("torn", LOG, PAGE);
        seconds(2);
        lose(0);
        refill(0, backup);
    }

    private void loseBesideLocks(Backup backup, ByteString other) {
        loseBesideLocks(backup, timestamp(), other, "new");
    }

    /** The transaction's primary is in the lost bucket. */
    private void loseBesideLocks(Backup backup, long start, ByteString other, String value) {
        List<ByteString> keys = List.of(Recorded.encode(LOG), other);
        for (ByteString key : keys) {
            Request.Builder lock = prewrite(LOG, start, LOG, "\0" + value).setKey(key);
            lock.getPrewriteBuilder().setFootprint(Footprints.of(keys));
            if (!key.equals(Notices.subjectOrSelf(key))) {
                lock.getPrewriteBuilder().clearValue();
            }
            assertThat(send(lock).getCode()).isEqualTo(Response.Code.OK);
        }
        lose(0);
        refill(0, backup);
    }

    private long hold(String name) {
        long held = timestamp();
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setHold(HoldOrder.newBuilder()
                                .setName(name)
                                .setTimestamp(held)
                                .setMillis(60_000))));
        return held;
    }

    private void lose(int bucket) {
        restartEmpty(leader(bucket));
        seconds(5);
        new Rescuer(cluster).recover();
    }

    private Backup backUp() {
        long timestamp = timestamp();
        return new Backup(timestamp, scan(timestamp));
    }

    private void refill(int bucket, Backup backup) {
        Range range = Range.of(bucket, Integer.numberOfTrailingZeros(BUCKETS));
        finishLoading(
                beginRefill(range, backup.timestamp),
                backup.entries.stream()
                        .filter(entry -> range.contains(Keys.position(entry.getKey())))
                        .toList());
        Rescuer operator = new Rescuer(cluster);
        operator.recovery.last().ifPresent(operator::await);
    }

    private void write(String value, String... keys) {
        store(value, List.of(keys));
    }

    private void delete(String... keys) {
        Writes deletion = new Writes();
        List.of(keys).forEach(key -> deletion.delete(Recorded.encode(key)));
        await(on(someone, () -> someone.engine.begin().commit(deletion)));
    }

    private Request.Builder lookUpDoubt(String key) {
        return request(key, timestamp())
                .setChanges(Request.Scan.newBuilder()
                        .setPrefix(Recorded.encode(key))
                        .setDoubts(true));
    }

    private static Request.Builder changesAt(long snapshot) {
        return request(PAGE, snapshot).setChanges(Request.Scan.getDefaultInstance());
    }

    private List<String> keptAside() {
        return new Rescuer(cluster)
                .doubts(timestamp()).stream()
                        .filter(DoubtsBesideOtherWorkFaultsTest::isOfPage)
                        .flatMap(doubt -> doubt.undecidedWrite().stream())
                        .map(value -> new String(value, UTF_8))
                        .toList();
    }

    private static boolean isOfPage(KeyInDoubt doubt) {
        return doubt.key().encoded().equals(Recorded.encode(PAGE));
    }
}
