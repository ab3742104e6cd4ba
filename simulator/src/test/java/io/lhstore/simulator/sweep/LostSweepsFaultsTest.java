package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.lhstore.client.admin.Recovery;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sweep has done stays done when a bucket loses its writes. */
@NullMarked
class LostSweepsFaultsTest extends LostSweepsScript {
    private static final List<String> TAKEN = KEYS.subList(2, KEYS.size());

    /** These are written while a deletion runs: two again, and one for the first time. */
    private static final List<String> SPARED = List.of(KEYS.get(0), KEYS.get(1), "site-late/");

    private static final long RECORDING = 1500 * World.MILLI;
    private static final long COMMAND = 7;

    @Test
    void aSurvivorNeverShowsTheKeysOfADeletionThatItMissed() {
        Hold<Request> starts = loseBucketAfter(() -> {
            end(submit(task(Action.DELETE)));
            pushOutOfTable();
        });

        long early = timestamp();
        assertThat(values(KEYS)).containsOnly(ABSENT);
        List<ByteString> scanned = new ArrayList<>();
        for (ByteString from = Keys.startOf(0); !from.isEmpty(); ) {
            Response page = send(
                    Request.newBuilder().setKey(from).setTimestamp(early).setScan(Request.Scan.getDefaultInstance()));
            page.getEntriesList().forEach(entry -> scanned.add(entry.getKey()));
            from = page.getResume();
        }
        assertThat(scanned).containsExactly(Recorded.encode("other/"));
        store("new", KEYS.subList(0, 1));
        Set<ByteString> deleted = new HashSet<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && version.value() == null && version.commit() > early) {
                deleted.add(version.key());
            }
        });
        starts.release();
        eventually(
                "they leave the disks",
                () -> KEYS.stream().skip(1).map(Recorded::encode).allMatch(deleted::contains));
        assertThat(values(List.of(KEYS.getFirst(), "other/"))).containsExactly("new", "old");

        end(submit(task(Action.REWIND).setTo(early)));
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void aDeletionThatWasRewoundIsNotRepeated() {
        loseBucketAfter(() -> {
                    long before = timestamp();
                    end(submit(task(Action.DELETE)));
                    end(submit(task(Action.REWIND).setTo(before)));
                })
                .release();

        seconds(10);
        assertThat(values(KEYS)).containsOnly("old");
    }

    @Test
    void aDeletionThatEndsWhileTheRecoveryIsRecordedIsNotForgotten() {
        controlNodes = 3;
        start(9, 2);
        store("old", KEYS);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        List<Integer> ids = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        seconds(2);
        survivor.crash();
        Hold<Request> slow = holdStarts().from(leader(1).port());
        ClusterJob deletion = submit(task(Action.DELETE));
        List<String> first = KEYS.stream().filter(key -> bucketOf(key) == 0).toList();
        eventually("one bucket is done", () -> values(first).stream().allMatch(ABSENT::equals));
        seconds(2);
        doomed.forEach(Host::destroy);
        survivor.start();
        Rescuer rescuer = new Rescuer(cluster);
        Recovery.Plan plan = rescuer.recovery.plan(ids).orElseThrow();
        Hold<RaftMessage> recording = hold(RaftMessage.class, LostSweepsFaultsTest::recordsRecovery);
        cluster.wires.tap((_, _, frame) -> {
            if (recording.hasCaught() && slow.hasCaught()) {
                slow.release();
                world.after(RECORDING, recording::release);
            }
            return frame;
        });

        rescuer.begin(plan);
        rescuer.await(plan);

        assertThat(slow.caught).isEmpty();
        end(deletion);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    private static boolean recordsRecovery(RaftMessage message) {
        try {
            return message.getGroup() == Groups.CONTROL
                    && message.getEntriesCount() > 0
                    && Table.parseFrom(message.getEntriesList().getLast().getCommand())
                            .hasRecovery();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void aDeletionWhoseEndTheNodesHaveHeardOfOutlastsTheControlGroup() {
        loseBucketAfter(
                () -> {
                    end(submit(task(Action.DELETE)));
                    seconds(2);
                },
                true);

        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @Test
    void aDeletionOutlastsTheControlGroupToo() {
        loseBucketAfter(() -> end(submit(task(Action.DELETE))), true).release();

        seconds(10);
        assertThat(values(KEYS)).as("the deleted keys").containsOnly(ABSENT);
    }

    @Test
    void soDoesOneWhoseEndCouldReachNoOtherNode() {
        loseBucketAfter(this::deleteWithoutNewsOfItsEnd, true).release();

        seconds(10);
        assertThat(values(KEYS)).as("the deleted keys").containsOnly(ABSENT);
    }

    @Test
    void aDeletionIsNotDoneWhileOnlyTheControlGroupKnowsItsEnd() {
        controlNodes = 3;
        start(5, 1);
        store("old", KEYS);
        Hold<PeerMessage> ends = hold(
                PeerMessage.class,
                message -> message.getDirective().getTable().getJobsList().stream()
                        .anyMatch(job -> job.getSweep().getEnded() != 0));
        ClusterJob deletion = submit(task(Action.DELETE));
        until("it is whole", ends::hasCaught);
        seconds(20);
        assertThat(reach(deletion, _ -> true).getState()).isEqualTo(State.RUNNING);

        List<Host> down = cluster.hosts().stream().skip(controlNodes).toList();
        down.forEach(Host::crash);
        ends.stopCatching();
        seconds(30);
        assertThat(reach(deletion, _ -> true).getState())
                .as("with all others down")
                .isEqualTo(State.RUNNING);

        down.stream().skip(1).forEach(Host::start);
        assertThat(end(deletion).getProgress().getKeys()).isEqualTo(KEYS.size());
        down.getFirst().start();
    }

    @Test
    void oneThatTheNodesKnowToBeWholeIsNotStoppedByARecoveryOfTheControlGroup() {
        loseBucketAfter(this::deleteWithoutNewsOfItsEnd, true).release();

        order(JobOrder.newBuilder()).forEach(this::end);
    }

    @Test
    void soDoesOneThatHasLeftTheTable() {
        loseBucketAfter(
                        () -> {
                            end(submit(task(Action.DELETE)));
                            pushOutOfTable();
                        },
                        true)
                .release();

        seconds(10);
        assertThat(values(KEYS)).as("the deleted keys").containsOnly(ABSENT);
        assertThat(values(List.of("other/"))).containsExactly("old");
    }

    @Test
    void butNotOneWhoseRewindHasLeftTheTableToo() {
        loseBucketAfter(
                        () -> {
                            long before = timestamp();
                            end(submit(task(Action.DELETE)));
                            pushOutOfTable();
                            end(submit(task(Action.REWIND).setTo(before)));
                            pushOutOfTable();
                        },
                        true)
                .release();

        seconds(10);
        assertThat(values(KEYS)).containsOnly("old");
    }

    @Test
    void norOneThatWasStopped() {
        loseBucketAfter(
                        () -> {
                            Hold<Request> starts = holdStarts();
                            ClusterJob deletion = submit(task(Action.DELETE));
                            reach(deletion, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
                            stop(deletion);
                            starts.release();
                            pushOutOfTable();
                        },
                        true)
                .release();

        seconds(10);
        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
        keepAll();
        assertThat(values(KEYS)).containsOnly("old");
    }

    @Test
    void anOldDeletionOutlastsTwoControlGroupsAndARestartOfAllNodesButTakesNoLaterKey() {
        controlNodes = 5;
        start(3, 1);
        store("old", KEYS);
        store("old", List.of("other/"));
        long early = timestamp();
        List<Response.Entry> before = scan(early);
        end(submit(task(Action.DELETE)));
        store("new", SPARED);
        long late = timestamp();
        List<Response.Entry> after = scan(late);
        pushOutOfTable();
        seconds(5);
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();

        for (int loss = 0; loss < 2; loss++) {
            List<Host> doomed = new ArrayList<>(followers(Groups.CONTROL));
            doomed.add(leader(Groups.CONTROL));
            doomed.forEach(Script::restartEmpty);
            seconds(5);
            new Rescuer(cluster).recover();
            awaitRest();
            assertSparedKeysLive();
        }

        loseWithoutSurvivor();
        refill(late, after);
        assertSparedKeysLive();
        loseWithoutSurvivor();
        refill(early, before);
        assertThat(values(KEYS)).containsOnly(ABSENT);
        assertThat(values(List.of("other/"))).containsExactly("old");
    }

    private void deleteWithoutNewsOfItsEnd() {
        Hold<PeerMessage> ends = hold(
                PeerMessage.class,
                message -> message.getDirective().getTable().getJobsList().stream()
                        .anyMatch(job -> job.getState() == State.DONE));
        end(submit(task(Action.DELETE)));
        ends.stopCatching();
    }

    @Test
    void theReportNamesALostBackfillThatHasLeftTheTable() {
        loseBucketAfter(() -> {
                    send(Request.newBuilder()
                            .setAdmin(AdminRequest.newBuilder()
                                    .setDefineObserver(
                                            ObserverDefinition.newBuilder().setName("index"))));
                    end(submit(task(Action.BACKFILL).setName("index")));
                    pushOutOfTable();
                })
                .release();

        assertThat(new Rescuer(cluster).recovery.last().orElseThrow().undoneSweeps())
                .singleElement()
                .asString()
                .contains("backfill index");
    }

    private void pushOutOfTable() {
        IntStream.range(0, 8).forEach(_ -> end(submit(task(Action.DELETE).setDryRun(true))));
    }

    @Test
    void aRepeatedDeletionCannotBeStopped() {
        Hold<Request> starts = loseBucketAfter(() -> end(submit(task(Action.DELETE))));
        Set<ByteString> deleted = watchDeletions();
        seconds(1);
        ClusterJob repeat = order(JobOrder.newBuilder()).getLast();
        assertThat(repeat.getSweep().getTask().getAgain()).isTrue();

        assertThatThrownBy(() ->
                        order(JobOrder.newBuilder().setRound(repeat.getRound()).setAbandon(true)))
                .hasMessageContaining("can't be stopped");

        starts.release();
        end(repeat);
        eventually(
                "they leave the disks",
                () -> KEYS.stream().map(Recorded::encode).allMatch(deleted::contains));
    }

    @Test
    void aRepeatedDeletionGoesBeyondALostStretchAndEndsOnlyWhenThatIsBack() {
        assertThat(repeatBesideALostStretch()).isEqualTo(State.RUNNING);
    }

    @KnownIssue("the repeated deletion")
    void itEndsWithoutThatStretchAndStillKeepsItsKeysDeleted() {
        assertThat(repeatBesideALostStretch()).as("the repeated deletion").isNotEqualTo(State.RUNNING);
    }

    /** Returns its state before the stretch is mended. */
    private State repeatBesideALostStretch() {
        Hold<Request> starts = loseBucketAfter(() -> end(submit(task(Action.DELETE))));
        seconds(10);
        ClusterJob repeat = order(JobOrder.newBuilder()).getLast();
        List<ByteString> keys =
                KEYS.stream().map(Recorded::encode).sorted(Keys.ORDER).toList();
        Span lost = Span.of(Span.of(keys.getFirst()).positions());
        List<Host> holders =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        RowChange mend = new RowChange.Mend(lost, leader(0).disk().rows().everything(lost.positions()));
        holders.forEach(host -> host.disk().rows().rot(lost, 1));
        Set<ByteString> deleted = watchDeletions();
        starts.release();
        seconds(30);

        assertThat(deleted).containsAll(keys.subList(1, keys.size())).doesNotContain(keys.getFirst());
        State whileLost = reach(repeat, _ -> true).getState();

        holders.forEach(host -> host.disk().rows().write(0, List.of(mend)));
        assertThat(end(repeat).getProgress().getKeys()).isEqualTo(keys.size());
        eventually("the last key leaves the disks", () -> deleted.contains(keys.getFirst()));
        assertThat(values(KEYS)).containsOnly(ABSENT);
        return whileLost;
    }

    @Test
    void aRepeatedDeletionGoesOnAfterARecoveryOfTheControlGroup() {
        Hold<Request> starts = loseBucketAfter(() -> end(submit(task(Action.DELETE))));

        assertThat(deletedAfterLossOfControl(starts))
                .containsAll(KEYS.stream().map(Recorded::encode).toList());
    }

    @Test
    void soDoThoseThatHadYetToBegin() {
        Hold<Request> starts = loseBucketAfter(() -> IntStream.range(0, 10)
                .forEach(i -> end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("site" + i))))));

        assertThat(deletedAfterLossOfControl(starts))
                .containsAll(KEYS.stream().map(Recorded::encode).toList());
    }

    @Test
    void aNewSweepIsRecordedThoughRepeatsHaveBegunSinceItsSenderLooked() {
        JobOrder.Builder submit = submitOvertakenByRepeats();

        assertThat(order(submit)).as("the jobs").anyMatch(job -> job.getCommand() == COMMAND);
        eventually("it is done", () -> values(List.of("other/")).contains(ABSENT));

        pushOutOfTable();
        store("new", List.of("other/"));
        order(submit);
        seconds(10);
        assertThat(values(List.of("other/"))).as("after a late copy").containsExactly("new");
    }

    @Test
    void butNotIfAnotherWasOrderedSinceEvenIfRepeatsHavePushedThatOutOfTheTable() {
        Hold<Request> starts = loseBucketAfterManyDeletions();
        JobOrder.Builder late = submitAtNewestRound();
        ClusterJob other = submit(task(Action.DELETE).setDryRun(true));
        starts.release();
        seconds(60);
        assertThat(order(JobOrder.newBuilder())).noneMatch(job -> job.getId() == other.getId());

        assertThat(order(late)).noneMatch(job -> job.getCommand() == COMMAND);
        Runnable reconnect = isolate(leader(Groups.CONTROL).port());
        seconds(5);
        reconnect.run();
        assertThat(order(late)).as("at a new leader").noneMatch(job -> job.getCommand() == COMMAND);
    }

    private JobOrder.Builder submitOvertakenByRepeats() {
        Hold<Request> starts = loseBucketAfterManyDeletions();
        JobOrder.Builder submit = submitAtNewestRound();
        starts.release();
        eventually(
                "more repeats begin",
                () -> order(JobOrder.newBuilder()).stream().anyMatch(job -> job.getRound() > submit.getRound()));
        return submit;
    }

    private Hold<Request> loseBucketAfterManyDeletions() {
        Hold<Request> starts = loseBucketAfter(() -> IntStream.range(0, 20)
                .forEach(i -> end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("site" + i))))));
        seconds(1);
        return starts;
    }

    private JobOrder.Builder submitAtNewestRound() {
        SweepTask.Builder task = task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("other"));
        return JobOrder.newBuilder()
                .setRound(order(JobOrder.newBuilder()).stream()
                        .mapToLong(ClusterJob::getRound)
                        .max()
                        .orElseThrow())
                .setSubmit(ClusterJob.newBuilder()
                        .setCommand(COMMAND)
                        .setSweep(SweepPlan.newBuilder().setTask(task)));
    }

    private Set<ByteString> deletedAfterLossOfControl(Hold<Request> starts) {
        Set<ByteString> deleted = watchDeletions();
        seconds(10);
        List<Host> doomed = cluster.hosts().subList(0, 2);
        List<Integer> ids = doomed.stream().map(this::id).toList();
        doomed.forEach(Host::destroy);
        new Rescuer(cluster).recover(ids);
        starts.release();
        seconds(30);
        assertThat(values(KEYS)).containsOnly(ABSENT);
        assertThat(values(List.of("other/"))).containsExactly("old");
        return deleted;
    }

    @Test
    void aRefillLeavesOutWhatWasDeletedSinceItsBackup() {
        controlNodes = 3;
        start(3, 1);
        end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("earlier"))));
        List<String> kept = List.of("earlier/", "other/");
        List<String> all = List.of("earlier/", "other/", "site1/", "site2/");
        store("old", all);
        long backup = timestamp();
        end(submit(task(Action.DELETE)));
        loseWithoutSurvivor();

        refill(Range.ALL, backup, all);

        assertThat(values(kept)).containsOnly("old");
        assertThat(values(all.subList(2, 4))).containsOnly(ABSENT);
    }

    @Test
    void aDeletionThatMadeRoomForARestoreTakesNothingFromItsRefill() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        long backup = timestamp();
        end(submit(task(Action.DELETE)));
        ClusterJob restore = beginRestore(backup);
        load(restore, KEYS);
        List.of(leader(0), followers(0).getFirst(), followers(0).getLast()).forEach(Script::restartEmpty);
        order(JobOrder.newBuilder().setRound(restore.getRound()).setFinish(JobProgress.getDefaultInstance()));
        seconds(5);
        new Rescuer(cluster).recover();
        reach(restore, now -> now.getState() == State.FAILED);

        refill(Range.ALL, backup, KEYS);

        assertThat(values(KEYS)).containsOnly("old");
    }

    @Test
    void aRestoreUndoesOnlyTheDeletionsAfterItsBackup() {
        controlNodes = 3;
        start(3, 1);
        List<String> all = List.of("secret/", "site1/");
        store("old", all);
        long monday = timestamp();
        end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("secret"))));
        long tuesday = timestamp();
        end(submit(task(Action.DELETE)));
        finishRefill(beginRestore(tuesday), List.of("site1/"));
        loseWithoutSurvivor();

        refill(Range.ALL, monday, all);

        assertThat(values(all)).containsExactly(ABSENT, "old");
    }

    @Test
    void theRefilledKeysThatADeletionTookStayGoneThroughTheNextRecovery() {
        controlNodes = 3;
        start(5, 1);
        store("old", KEYS);
        long backup = timestamp();
        loseWithoutSurvivor();
        Hold<Request> starts = holdStarts();
        ClusterJob deletion = submit(task(Action.DELETE));
        reach(deletion, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        refill(Range.ALL, backup, KEYS);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        List<Integer> ids = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        seconds(2);
        survivor.crash();
        starts.release();
        end(deletion);
        doomed.forEach(Host::destroy);
        survivor.start();
        starts = holdStarts();
        new Rescuer(cluster).recover(ids);

        assertThat(values(KEYS)).containsOnly(ABSENT);
        Set<ByteString> deleted = watchDeletions();
        starts.release();
        eventually(
                "they leave the disks",
                () -> KEYS.stream().map(Recorded::encode).allMatch(deleted::contains));
    }

    @Test
    void aRefillLeavesOutWhatWasBeingDeletedDuringItsBackup() {
        Backup backup = backUpDuringDeletion();
        finishDeletion(backup);
        loseWithoutSurvivor();

        refill(backup);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).as("the deleted keys").containsOnly(ABSENT);
    }

    @Test
    void soItDoesAfterSplitsAndInEachOfSeveralRecoveries() {
        Backup backup = backUpDuringDeletion();
        finishDeletion(backup);
        keys("large", 20).forEach(key -> store(".".repeat(10_000), List.of(key)));
        eventually("it splits", () -> cluster.layout.buckets() > 1);
        awaitRest();
        for (int recovery = 0; recovery < 2; recovery++) {
            loseWithoutSurvivor();
            refill(backup);

            assertSparedKeysLive();
            assertThat(values(TAKEN)).containsOnly(ABSENT);
        }
    }

    @Test
    void aBackupWithoutCommitsLosesNoKeyToADeletionThatWasUnderWay() {
        Backup backup = backUpDuringDeletion();
        finishDeletion(backup);
        loseWithoutSurvivor();

        refill(
                backup.timestamp,
                backup.entries.stream()
                        .map(entry -> entry.toBuilder().clearCommit().build())
                        .toList());

        assertSparedKeysLive();
    }

    @Test
    void aDeletionThatWasStoppedAfterTheBackupTakesNothingFromItsRefill() {
        Backup backup = backUpDuringDeletion();
        stop(backup.deletion);
        backup.starts.release();
        loseWithoutSurvivor();

        refill(backup);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly("old");
    }

    @Test
    void norDoesOneThatWasRewound() {
        Backup backup = backUpDuringDeletion();
        finishDeletion(backup);
        end(submit(task(Action.REWIND).setTo(backup.timestamp)));
        loseWithoutSurvivor();

        refill(backup);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly("old");
    }

    @Test
    void norDoesOneThatARestoreOfThatBackupHasUndone() {
        Backup backup = backUpDuringDeletion();
        finishDeletion(backup);
        end(submit(task(Action.DELETE)));
        end(submit(task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("other"))));
        finishLoading(beginRestore(backup.timestamp), backup.entries);
        assertThat(values(TAKEN)).containsOnly("old");
        loseWithoutSurvivor();

        refill(backup);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly("old");
    }

    @Test
    void aDeletionThatLastsFromTheBackupUntilTheRefillTakesItsKeys() {
        Backup backup = backUpDuringDeletion();
        loseWithoutSurvivor();

        refill(backup);
        backup.starts.release();
        end(backup.deletion);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).as("the deleted keys").containsOnly(ABSENT);
    }

    @Test
    void itCountsThoseKeysAndTakesNoneThatOnlyALaterDeletionCovers() {
        Backup backup = backUpDuringDeletion();
        store("new", List.of("site-later/"));
        SweepTask.Builder wider = task(Action.DELETE).setRowPrefix(ByteString.copyFromUtf8("sit"));
        ClusterJob later = submit(wider);
        reach(later, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        long timestamp = timestamp();
        List<Response.Entry> entries = scan(timestamp);
        loseWithoutSurvivor();

        ClusterJob refill = beginRefill(Range.ALL, timestamp);
        stop(reach(later, now -> now.getSweep().getRefillsCount() > 0));
        finishLoading(refill, entries);
        assertThat(values(TAKEN)).containsOnly(ABSENT);
        backup.starts.release();

        assertThat(end(backup.deletion).getProgress().getKeys()).isEqualTo(TAKEN.size());
        assertThat(verdicts(SPARED)).containsOnly(IN_DOUBT);
        keepAll();
        assertSparedKeysLive();
        assertThat(values(List.of("site-later/"))).containsOnly("new");
        assertThat(values(TAKEN)).containsOnly(ABSENT);
    }

    @Test
    void keysThatHadExpiredExpireAgainAfterARefill() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        store("old", List.of("other/"));
        seconds(100);
        store("new", SPARED);
        long backup = timestamp();
        List<Response.Entry> entries = scan(backup);
        ClusterJob rule = submit(task(Action.EXPIRE).setName("old").setAfterMillis(90_000));
        reach(rule, now -> now.getSweep().getStage() == SweepPlan.Stage.RESTING);
        assertThat(values(TAKEN)).containsOnly(ABSENT);
        loseWithoutSurvivor();

        refill(backup, entries);
        seconds(5);

        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly(ABSENT);
    }

    @Test
    void soTheyDoAtOnceInASurvivorThatMissedThat() {
        ageSeconds = 601;
        loseBucketAfter(() -> {
                    ClusterJob rule = submit(task(Action.EXPIRE).setName("old").setAfterMillis(600_000));
                    reach(rule, now -> now.getSweep().getStage() == SweepPlan.Stage.RESTING);
                })
                .release();

        seconds(5);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expiredKeysStayGoneThoughTheirRuleIsDropped(boolean beforeTheLoss) {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        store("old", List.of("other/"));
        seconds(100);
        store("new", SPARED);
        long backup = timestamp();
        List<Response.Entry> entries = scan(backup);
        ClusterJob rule = expireOnce(90_000);
        if (beforeTheLoss) {
            stop(rule);
        }
        loseWithoutSurvivor();
        Hold<Request> starts = holdStarts();

        refill(backup, entries);
        if (!beforeTheLoss) {
            stop(reach(rule, _ -> true));
        }
        starts.release();

        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly(ABSENT);
    }

    @Test
    void soTheyDoInASurvivorThatMissedTheDroppedRule() {
        ageSeconds = 91;
        loseBucketAfter(() -> stop(expireOnce(90_000))).release();

        assertThat(values(KEYS)).containsOnly(ABSENT);
        seconds(5);
        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soTheyDoBeforeTheNextPassOfARuleInForce(boolean withControl) {
        ageSeconds = 91;
        Hold<Request> starts = loseBucketAfter(
                () -> {
                    expireOnce(90_000);
                    seconds(2);
                },
                withControl);

        assertThat(values(KEYS)).containsOnly(ABSENT);
        starts.release();
        seconds(10);
        assertThat(values(KEYS)).containsOnly(ABSENT);
        assertThat(values(List.of("other/"))).containsExactly("old");
    }

    private record Backup(long timestamp, List<Response.Entry> entries, ClusterJob deletion, Hold<Request> starts) {}

    /** The deletion has begun, and takes no step until the hold is released. */
    private Backup backUpDuringDeletion() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        store("old", List.of("other/"));
        Hold<Request> starts = holdStarts();
        ClusterJob deletion = submit(task(Action.DELETE));
        reach(deletion, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        store("new", SPARED);
        long timestamp = timestamp();
        List<Response.Entry> entries = scan(timestamp);
        assertThat(entries).hasSize(TAKEN.size() + SPARED.size() + 1);
        return new Backup(timestamp, entries, deletion, starts);
    }

    private void finishDeletion(Backup backup) {
        backup.starts.release();
        end(backup.deletion);
        assertSparedKeysLive();
        assertThat(values(TAKEN)).containsOnly(ABSENT);
    }

    private void assertSparedKeysLive() {
        assertThat(values(SPARED)).containsOnly("new");
        assertThat(values(List.of("other/"))).containsOnly("old");
    }

    private void refill(Backup backup) {
        refill(backup.timestamp, backup.entries);
    }

    @Test
    void aBackfillThatWaitsForARefillNotifiesOfItsKeys() {
        assertThat(sweepBesideRefill(task(Action.BACKFILL).setName("index"))).isEqualTo(3);
    }

    @Test
    void aDeletionThatWaitsForARefillDeletesItsKeysAsAnyOthers() {
        Set<ByteString> deleted = new HashSet<>();

        assertThat(sweepBesideRefill(task(Action.DELETE), deleted)).isEqualTo(3);
        assertThat(deleted)
                .containsAll(keys("site", 3).stream().map(Recorded::encode).toList());
        assertThat(values(keys("site", 4))).containsExactly(ABSENT, ABSENT, ABSENT, "new");
    }

    private long sweepBesideRefill(SweepTask.Builder task) {
        return sweepBesideRefill(task, new HashSet<>());
    }

    /** Of four refilled keys, one is written before the sweep gets to it. Returns the sweep's count. */
    private long sweepBesideRefill(SweepTask.Builder task, Set<ByteString> deleted) {
        controlNodes = 3;
        start(3, 1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY))));
        List<String> keys = keys("site", 4);
        store("old", keys);
        long backup = timestamp();
        loseWithoutSurvivor();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && version.value() == null) {
                deleted.add(version.key());
            }
        });
        Hold<Request> starts = holdStarts();
        ClusterJob sweep = submit(task);
        reach(sweep, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        refill(Range.ALL, backup, keys);
        store("new", keys.subList(3, 4));
        starts.release();
        return end(sweep).getProgress().getKeys();
    }

    @Test
    void aRefillKeepsTheKeysOfADeletionThatIsStopped() {
        controlNodes = 3;
        start(3, 1);
        List<String> keys = List.of("site1/", "site2/");
        store("old", keys);
        long backup = timestamp();
        loseWithoutSurvivor();
        ClusterJob deletion = submit(task(Action.DELETE));
        ClusterJob refill = beginRefill(Range.ALL, backup);
        seconds(1);
        load(refill, keys);

        order(JobOrder.newBuilder()
                .setRound(reach(deletion, _ -> true).getRound())
                .setAbandon(true));
        reach(deletion, now -> now.getState() == ClusterJob.State.ABANDONED);
        seconds(1);
        finishRefill(reach(refill, now -> now.getRestore().getPhase() == RestorePlan.Phase.LOADING), keys);

        assertThat(verdicts(keys)).containsOnly(IN_DOUBT);
        keepAll();
        assertThat(values(keys)).containsOnly("old");
    }

    @Test
    void aRewindThatLosesOneBucketsHistoryFinishesTheOthers() {
        controlNodes = 3;
        replicas = 1;
        start(4, 4);
        store("good", KEYS);
        long before = timestamp();
        store("bad", KEYS);
        seconds(3);
        Host lost = leader(0);
        Hold<Request> starts = holdStarts();
        ClusterJob job = submit(task(Action.REWIND).setTo(before));
        seconds(2);
        List<Integer> ids = List.of(id(lost));
        lost.destroy();
        new Rescuer(cluster).recover(ids);
        Host slow = IntStream.range(1, 4)
                .mapToObj(this::leader)
                .filter(host -> !host.equals(leader(0)))
                .findFirst()
                .orElseThrow();
        Hold<Request> slowStarts = holdStarts().from(slow.port());
        refill(
                Range.of(0, 2),
                before,
                KEYS.stream().filter(key -> bucketOf(key) == 0).limit(1).toList());
        starts.release();
        seconds(10);
        slowStarts.release();

        assertThat(reach(job, now -> now.getState() != State.RUNNING).getFailure())
                .contains("history");
        assertThat(values(KEYS.stream().filter(key -> bucketOf(key) != 0).toList()))
                .containsOnly("good");
    }
}
