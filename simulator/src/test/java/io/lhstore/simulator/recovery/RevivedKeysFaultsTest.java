package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that returns from a backup or with a survivor has the fate that it would have had in the lost bucket. */
@NullMarked
class RevivedKeysFaultsTest extends LostSweepsScript {
    private static final List<String> REWOUND =
            KEYS.stream().filter(key -> key.startsWith("site1")).toList();
    private static final List<String> OTHERS =
            KEYS.stream().filter(key -> !REWOUND.contains(key)).toList();

    private long backup;
    private List<Response.Entry> entries = List.of();

    @Test
    void keysOfTheRestoredBackupAreAsOldAsTheRestore() {
        startAndBackUp();
        end(submit(task(Action.DELETE)));
        seconds(100);
        finishLoading(beginRestore(backup), entries);
        expireOnce(90_000);
        loseWithoutSurvivor();

        refill(backup, entries);
        seconds(15);
        assertThat(values(KEYS)).containsOnly("old");
        seconds(90);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void soTheyStayExpiredThoughThatBackupIsAnotherClusters() {
        startAndBackUp();
        end(submit(task(Action.DELETE)));
        ownBackups = false;
        finishLoading(beginRestore(backup), entries);
        seconds(100);
        stop(expireOnce(90_000));
        loseWithoutSurvivor();

        refill(backup, entries);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void refilledKeysExpireWhenTheyWouldHave() {
        startAndBackUp();
        long written = world.now();
        expireOnce(100_000);
        seconds(50);
        store("new", REWOUND);
        backUp();
        loseWithoutSurvivor();
        refill(backup, entries);

        runUntil(written, 95);
        assertThat(values(OTHERS)).containsOnly("old");
        runUntil(written, 120);
        assertThat(values(OTHERS)).containsOnly(ABSENT);
        runUntil(written, 145);
        assertThat(values(REWOUND)).containsOnly("new");
        runUntil(written, 165);
        assertThat(values(REWOUND)).containsOnly(ABSENT);
    }

    @Test
    void refilledKeysThatHaveExpiredStayOutOfTheNextRefill() {
        startAndBackUp();
        seconds(100);
        loseWithoutSurvivor();
        refill(backup, entries);
        backUp();
        assertThat(entries).hasSameSizeAs(KEYS);
        stop(expireOnce(90_000));
        assertThat(values(KEYS)).containsOnly(ABSENT);
        loseWithoutSurvivor();

        refill(backup, entries);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    private void runUntil(long start, int seconds) {
        world.run(start + seconds * 1000L * World.MILLI - world.now());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefillNeverShowsTheKeysOfARunningSweepEvenIfThatIsStoppedLater(boolean rule) {
        startAndBackUp();
        seconds(100);
        Hold<Request> starts = holdStarts();
        ClusterJob sweep =
                submit(rule ? task(Action.EXPIRE).setName("old").setAfterMillis(90_000) : task(Action.DELETE));
        reach(sweep, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        loseWithoutSurvivor();
        Set<ByteString> deleted = watchDeletions();

        refill(backup, entries);
        assertThat(values(KEYS)).containsOnly(ABSENT);
        store("new", REWOUND);
        stop(reach(sweep, _ -> true));
        assertThat(values(OTHERS)).containsOnly(ABSENT);
        starts.release();
        eventually(
                "transactions delete them",
                () -> OTHERS.stream().map(Recorded::encode).allMatch(deleted::contains));
        assertThat(values(REWOUND)).containsOnly("new");
    }

    @Test
    void aSurvivorKeepsOnlyTheRewoundPartOfADeletion() {
        loseBucketAfter(this::deleteAndRewindSome).release();
        assertOnlyRewoundKeysLive();
        seconds(10);
        assertOnlyRewoundKeysLive();
    }

    @Test
    void soDoesARefill() {
        startAndBackUp();
        deleteAndRewindSome();
        loseWithoutSurvivor();

        refill(backup, entries);
        assertOnlyRewoundKeysLive();
    }

    @Test
    void aRewindOfOtherColumnsExcusesNoKeyOfADeletionOfRows() {
        startAndBackUp();
        end(submit(task(Action.DELETE)));
        end(submit(
                task(Action.REWIND).setTo(backup).clearRowPrefix().setColumnPrefix(ByteString.copyFromUtf8("links:"))));
        loseWithoutSurvivor();

        refill(backup, entries);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void norDoesARewindThatChangedNothingExcuseExpiredKeys() {
        ageSeconds = 30;
        loseBucketAfter(() -> {
                    ClusterJob rule = expireOnce(20_000);
                    end(submit(task(Action.REWIND).setTo(timestamp())));
                    stop(rule);
                })
                .release();

        assertThat(values(KEYS)).containsOnly(ABSENT);
        assertThat(new Rescuer(cluster).recovery.last().orElseThrow().repeatedDeletions())
                .containsExactly("(what the rule old had expired) --row-prefix \"site\"");
    }

    private void deleteAndRewindSome() {
        long before = timestamp();
        end(submit(task(Action.DELETE)));
        end(submit(task(Action.REWIND).setTo(before).setRowPrefix(ByteString.copyFromUtf8("site1"))));
    }

    private void assertOnlyRewoundKeysLive() {
        assertThat(values(REWOUND)).containsOnly("old");
        assertThat(values(OTHERS)).containsOnly(ABSENT);
    }

    @Test
    void aStoppedDeletionKeepsTheBucketsThatItHadFinishedAndNoOthers() {
        controlNodes = 3;
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 60_000);
        start(3, 2);
        store("old", KEYS);
        seconds(2);
        List<Host> doomed = List.copyOf(cluster.hosts().subList(3, 5));
        Host survivor = cluster.hosts().getLast();
        survivor.crash();
        seconds(8);
        String locked = keyIn(1, 2, "site-locked");
        long start = timestamp();
        send(prewrite(locked, start, locked, "in the way"));
        ClusterJob deletion = submit(task(Action.DELETE));
        stop(reach(deletion, now -> now.getSweep().getPosition() != 0));
        send(rollback(locked, start));
        assertThat(values(KEYS)).contains("old", ABSENT);
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();

        for (int wait : List.of(0, 20)) {
            seconds(wait);
            assertThat(verdicts(KEYS))
                    .isEqualTo(KEYS.stream()
                            .map(key -> bucketOf(key) == 0 ? ABSENT : IN_DOUBT)
                            .toList());
        }
        keepAll();
        assertThat(values(KEYS))
                .isEqualTo(KEYS.stream()
                        .map(key -> bucketOf(key) == 0 ? ABSENT : "old")
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soItDoesWhatItHadDoneOfTheOthersToTheRow(int buckets) {
        controlNodes = 3;
        start(3, buckets);
        String row = keyIn(0, buckets, "site-wide");
        List<String> columns =
                IntStream.range(1000, 4000).mapToObj(column -> row + column).toList();
        List<String> keys = Stream.concat(columns.stream(), KEYS.stream()).toList();
        store("old", keys);
        seconds(2);
        List<Host> doomed = List.copyOf(cluster.hosts().subList(3, 5));
        Host survivor = cluster.hosts().getLast();
        survivor.crash();
        seconds(8);
        Set<ByteString> deleted = watchDeletions();
        ByteString first = Recorded.encode(columns.getFirst());
        Hold<RaftMessage> steps = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0 && message.getEntriesCount() > 0 && deleted.contains(first));
        ClusterJob deletion = submit(task(Action.DELETE));
        eventually("its first step is done", steps::hasCaught);
        seconds(1);
        order(JobOrder.newBuilder().setRound(deletion.getRound()).setAbandon(true));
        seconds(1);
        steps.release();
        stop(deletion);
        List<String> left = values(KEYS);
        assertThat(values(columns)).contains("old", ABSENT);
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();

        // The table keeps no name, so the row in which it stopped is in doubt as a whole.
        assertThat(verdicts(KEYS)).doesNotContain("old");
        assertThat(verdicts(List.of(columns.getFirst(), columns.getLast()))).doesNotContain("old", ABSENT);
        keepAll();
        for (int wait : List.of(0, 20)) {
            seconds(wait);
            assertThat(values(KEYS)).isEqualTo(left);
            assertThat(values(columns)).containsOnly("old");
        }
    }

    @Test
    void soItDoesThoseThatAreReportedAfterTheOrderToStop() {
        loseAStoppedDeletion(true);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void whatARewindLeftOfADeletionIsInDoubt() {
        loseARewindToBefore(OTHERS);
        assertThat(values(REWOUND)).containsOnly("old");
        assertThat(verdicts(OTHERS)).containsOnly(IN_DOUBT);
    }

    @Test
    void aRecoveryDeletesNoKeyThatARewindBroughtBackWithAnEarlierVersion() {
        loseARewindToBefore(KEYS);
        assertThat(verdicts(REWOUND)).containsOnly(IN_DOUBT);
        keepAll();
        assertThat(values(REWOUND)).containsOnly("old");
    }

    /** The survivor misses a deletion of all keys, and a rewind of all to before those were written. */
    private void loseARewindToBefore(List<String> written) {
        controlNodes = 3;
        start(5, 1);
        store("old", REWOUND);
        long before = timestamp();
        store("old", written);
        seconds(2);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        Host survivor = followers(0).getFirst();
        survivor.crash();
        end(submit(task(Action.DELETE)));
        end(submit(task(Action.REWIND).setTo(before)));
        assertOnlyRewoundKeysLive();
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();
    }

    @Test
    void whatAStoppedDeletionDidNotReportIsInDoubt() {
        loseAStoppedDeletion(false);
        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
    }

    private void loseAStoppedDeletion(boolean reported) {
        loseBucketAfter(() -> {
                    Hold<PeerMessage> reports = hold(
                            PeerMessage.class, message -> message.getReport().getSweepsCount() > 0);
                    ClusterJob deletion = submit(task(Action.DELETE));
                    eventually("they are gone", () -> values(KEYS).stream().allMatch(ABSENT::equals));
                    order(JobOrder.newBuilder().setRound(deletion.getRound()).setAbandon(true));
                    if (reported) {
                        reports.stopCatching();
                    }
                    stop(deletion);
                    reports.stopCatching();
                })
                .release();
    }

    private void startAndBackUp() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        backUp();
    }

    private void backUp() {
        backup = timestamp();
        entries = scan(backup);
    }
}
