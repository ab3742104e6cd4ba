package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.control.Controller;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that seeds found, scripted so that they stay covered when a change gives those seeds another course. */
class RegressionTest extends Script {
    private static final Request.Builder TRUST =
            Request.newBuilder().setAdmin(AdminRequest.newBuilder().setTrust(true));

    /** Seed 6390 */
    @Test
    void trustThatCommitsASplitEndsNoNode() {
        controlNodes = 3;
        start(3, 1);
        String key = keyIn(1, 2, "child");
        put(key, "kept");
        List<Host> holders = new ArrayList<>(followers(0));
        holders.add(leader(0));
        Hold<RaftMessage> split = hold(
                RaftMessage.class,
                sent -> sent.getGroup() == 0 && sent.getEntriesList().stream().anyMatch(Script::isSplit));
        for (int i = 0; !split.hasCaught(); i++) {
            put("filler" + i + "/", ".".repeat(10_000));
            world.runUntil(split::hasCaught, 2000 * MILLI);
        }
        Hold<RaftMessage> answers =
                hold(RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getKind() == RaftMessage.Kind.APPENDED);
        split.release();
        world.run(50 * MILLI);
        BenchScript.restart(holders);
        IntSupplier elected = () -> replica(holders.getFirst(), 0).orElseThrow().getLeader();
        until("a leader is elected", () -> elected.getAsInt() != 0);
        Host leader = cluster.host(elected.getAsInt());
        holders.remove(leader);
        await(ask(holders.getFirst(), TRUST));
        answers.from(holders.getLast().port());
        world.run(500 * MILLI);
        assertThat(replica(leader, 1)).isEmpty();

        assertThat(await(ask(leader, TRUST)).getCode()).isEqualTo(Response.Code.OK);

        assertThat(replica(leader, 1)).isPresent();
        answers.stopCatching();
        assertThat(get(key)).isEqualTo("kept");
    }

    @Test
    void restingGroupsKeepTheirLeadersOnNodesWhoseBeatsAreLate() {
        settings = settings.with(Setting.TICK_MILLIS, 80);
        start(3, 12);
        long elections = counter("elections_won");
        seconds(30);

        assertThat(counter("elections_won")).isEqualTo(elections);
    }

    @Test
    void theTailsOfManyBucketsGoToTheDiskTogether() {
        settings = settings.with(Setting.TAIL_BYTES, 1);
        start(3, 200);
        cluster.host(3).crash();
        seconds(3);
        cluster.host(1).hang(List.of(Lane.WRITE));
        await(write(someone, "v", IntStream.range(0, 400).mapToObj(i -> i + "/").toArray(String[]::new)));
        seconds(1);
        cluster.host(1).hang(List.of());

        // The time for 30 tasks.
        world.run(3 * MILLI);
        long spilled = counter("tail_bytes_spilled");
        world.run(50 * MILLI);
        assertThat(counter("tail_bytes_spilled")).isPositive().isEqualTo(spilled);
        cluster.host(3).start();
    }

    @Test
    void aCopyThatSkippedAMembersAbsenceStillTellsOthersOfItsReturn() {
        start(3, 1);
        Table whole = cluster.layout.since(0);
        Member up = whole.getMembers(0);
        Table.Builder next = whole.toBuilder().setSince(whole.getVersion()).clearMembers();
        Layout sawIt = new Layout();
        sawIt.apply(whole);
        sawIt.apply(next.clone()
                .setVersion(whole.getVersion() + 1)
                .addMembers(up.toBuilder().setState(Member.State.DOWN))
                .build());
        Layout skippedIt = new Layout();
        skippedIt.apply(whole);
        skippedIt.apply(
                next.clone().setVersion(whole.getVersion() + 2).addMembers(up).build());

        sawIt.apply(skippedIt.since(sawIt.version()));
        assertThat(sawIt.member(up.getId())).isEqualTo(up);
    }

    @Test
    void aControllerThatIsOutOfDateIgnoresBucketsOnNodesThatItDoesNotKnow() {
        start(3, 1);
        Controller deposed = new Controller(cluster.layout, settings, new Random(1), 0);
        GroupFact.Builder moved = GroupFact.newBuilder()
                .setConfigIndex(1000)
                .setConfiguration(Configuration.newBuilder().addAllVoters(List.of(1, 2, 4)));
        deposed.onReport(
                Report.newBuilder()
                        .setMember(cluster.layout.member(1))
                        .addGroups(moved)
                        .build(),
                0);

        assertThat(deposed.nextChange(0)).isNull();
    }

    @Test
    void aStuckMoveOfTheControlGroupGoesOnWithoutItsSilentNodes() {
        start(5, 1);
        Table.Builder table = cluster.layout.since(0).toBuilder();
        table.getPlacementsBuilderList().stream()
                .filter(placement -> placement.getGroup() == Groups.CONTROL)
                .forEach(control ->
                        control.clearReplicas().addAllReplicas(List.of(1, 2, 3)).addAllTarget(List.of(1, 5, 4, 3, 2)));
        // Node 2 was voted out early in the move, which the table does not show. It can't be voted in again.
        table.getMembersBuilder(1).setState(Member.State.DOWN);
        Layout layout = new Layout();
        layout.apply(table.build());
        Controller controller = new Controller(layout, settings, new Random(1), 0);
        for (long now = 0; now < 1.5 * settings.get(Setting.MOVE_PATIENCE_MILLIS); now += 100) {
            for (int node : List.of(1, 3, 4, 5)) {
                controller.onReport(
                        Report.newBuilder().setMember(layout.member(node)).build(), now);
            }
            Optional.ofNullable(controller.nextChange(now)).ifPresent(layout::apply);
        }

        assertThat(layout.placement(Groups.CONTROL).getTargetList()).containsExactlyInAnyOrder(1, 3, 4, 5);
    }

    @Test
    void aNodeThatOnlyWaitedForLostOnesStaysInTheMovesNextTarget() {
        controlNodes = 3;
        start(5, 1);
        Table.Builder table = cluster.layout.since(0).toBuilder();
        table.getPlacementsBuilderList().stream()
                .filter(placement -> placement.getGroup() == 0)
                .forEach(bucket ->
                        bucket.clearReplicas().addAllReplicas(List.of(4, 6)).addAllTarget(List.of(5, 6, 8)));
        List.of(6, 7, 8)
                .forEach(node -> table.getMembersBuilder(node - 1)
                        .setState(Member.State.DOWN)
                        .setLost(true));
        Layout layout = new Layout();
        layout.apply(table.build());
        Controller controller = new Controller(layout, settings, new Random(1), 0);
        long patience = settings.get(Setting.MOVE_PATIENCE_MILLIS);
        for (long now = 0; now < 2.5 * patience; now += 100) {
            // The node that completes the target comes only once the move is overdue.
            for (int node : now < 1.5 * patience ? List.of(1, 2, 3, 4, 5) : List.of(1, 2, 3, 4, 5, 7)) {
                controller.onReport(
                        Report.newBuilder().setMember(layout.member(node)).build(), now);
            }
            Optional.ofNullable(controller.nextChange(now)).ifPresent(layout::apply);
        }

        assertThat(layout.placement(0).getTargetList()).containsExactlyInAnyOrder(4, 5, 7);
    }

    @Test
    void anEmptyNodeThatADrainCountsOnIsNotDrainedToo() {
        start(3, 1);
        Controller controller = new Controller(cluster.layout, settings, new Random(1), 0);
        Member.Builder joining =
                Member.newBuilder().setAddress("n4:7400").setMachine("fourth").setFeatureLevel(FeatureLevel.SUPPORTED);
        controller.onReport(Report.newBuilder().setMember(joining).build(), 0);
        controller.onReport(
                Report.newBuilder()
                        .setMember(joining.setId(4))
                        .setDiskFull(true)
                        .build(),
                0);
        controller.nextChange(0);

        assertThat(controller
                        .onAdmin(AdminRequest.newBuilder().setDrain(3).build())
                        .getCode())
                .isEqualTo(Response.Code.OK);
        assertThat(controller
                        .onAdmin(AdminRequest.newBuilder().setDrain(4).build())
                        .getDetail())
                .contains("add a node first");
    }

    @Test
    void aTransactionThatFillsTheMemoryForLocksByItselfCommits() {
        settings = settings.with(Setting.LOCK_BYTES, 1000);
        start(3, 1);
        Hold<Request> last = hold(Request.class, prewriteOf("c/"));
        CompletableFuture<Long> commit = write(client(), ".".repeat(800), "a/", "b/", "c/");
        seconds(1);
        last.release();

        assertThat(await(commit)).isPositive();
    }

    @Test
    void aReplicaThatInstallsASnapshotForwardsStraightToItsLeader() {
        start(3, 2);
        String key = keyIn(1, 2, "k");
        put(key, "value");
        // Until both followers have it, so that either could be elected.
        seconds(1);
        Host emptied = leader(1);
        Hold<PeerMessage> rows = hold(
                PeerMessage.class,
                message -> message.getSnapshotPart().getGroup() == 1
                        && message.getSnapshotPart().getNumber() > 0);
        // The table names this one first, so it must not be the one that is elected.
        Host next = followers(1).stream()
                .filter(host -> id(host) == cluster.layout.replicas(1).get(1))
                .findFirst()
                .orElseThrow();
        Hold<RaftMessage> campaign = hold(
                        RaftMessage.class,
                        message -> message.getGroup() == 1 && message.getKind() == RaftMessage.Kind.PRE_VOTE)
                .from(next.port());
        restartEmpty(emptied);
        until("the install begins", rows::hasCaught);
        campaign.stopCatching();
        assertThat(id(leader(1))).isEqualTo(cluster.layout.replicas(1).getLast());

        assertThat(await(ask(emptied, getAt(key, timestamp()))).getForwards()).isEqualTo(1);
        rows.release();
    }

    @Test
    void aSlowSnapshotCatchesUpWithABusyBucket() {
        settings = settings.with(Setting.TAIL_BYTES, 1)
                .with(Setting.BATCH_BYTES, 1000)
                .with(Setting.SNAPSHOT_BYTES_PER_SECOND, 10_000);
        start(3, 1);
        IntStream.range(0, 10).forEach(i -> put("k" + i + "/", ".".repeat(1000)));
        Host emptied = followers(0).getFirst();
        restartEmpty(emptied);

        for (int i = 0; i < 300; i++) {
            put("busy/", "v" + i);
            world.run(20 * MILLI);
        }
        assertThat(replica(emptied, 0).orElseThrow().getProven()).isTrue();
    }

    @Test
    void trustRescuesAChildWhoseOtherReplicaMissedTheSplit() {
        controlNodes = 3;
        settings = settings.with(Setting.TAIL_BYTES, 1).with(Setting.TAIL_DISK_BYTES, 0);
        start(3, 1);
        Host lagging = followers(0).getFirst();
        Hold<RaftMessage> parent =
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(lagging.port());
        Hold<PeerMessage> child =
                hold(PeerMessage.class, message -> message.getSnapshotPart().getGroup() == 1);
        growTo(2);
        String key = keyIn(1, 2, "k");
        put(key, "kept");
        lagging.crash();
        lagging.start();
        parent.stopCatching();
        eventually(
                "the parent arrives already split",
                () -> replica(lagging, 0)
                        .filter(at -> at.getLevel() == 1 && at.getProven())
                        .isPresent());
        Host dead = leader(1);
        dead.crash();
        child.stopCatching();
        seconds(5);
        assertThat(cluster.leader(1)).isEmpty();

        assertThat(await(ask(lagging, TRUST.clone())).getCode()).isEqualTo(Code.OK);
        assertThat(get(key)).isEqualTo("kept");
        dead.start();
    }

    @Test
    void aNodeThatIsStillRefillingCannotBeTrusted() {
        start(3, 1);
        Host emptied = followers(0).getFirst();
        Hold<PeerMessage> snapshots = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        restartEmpty(emptied);
        until("it has joined", snapshots::hasCaught);

        assertThat(await(ask(emptied, TRUST.clone())).getCode()).isEqualTo(Code.INVALID);
        snapshots.stopCatching();
    }

    @Test
    void aNodeThatAnAbandonedMoveMadeAVoterIsNotShutOut() {
        controlNodes = 3;
        start(5, 1);
        put("k/", "kept");
        Hold<RaftMessage> promotion = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0
                        && message.getEntriesList().stream()
                                .anyMatch(entry -> entry.getConfiguration().getVotersCount() == 4));
        drain(followers(0).getFirst());
        until("the newcomer is promoted", promotion::hasCaught);
        int newcomer = promotion
                .caught
                .getFirst()
                .message()
                .getEntries(0)
                .getConfiguration()
                .getVoters(3);
        Hold<RaftMessage> bucket = hold(RaftMessage.class, message -> message.getGroup() == 0);
        promotion.release();
        cluster.host(newcomer).crash();
        until(
                "the move has another target",
                () -> cluster.layout.member(newcomer).getState() == Member.State.DOWN
                        && !Layout.names(cluster.layout.placement(0), newcomer));

        assertThat(send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setRemove(newcomer)))
                        .getCode())
                .isEqualTo(Code.OK);
        seconds(5);
        assertThat(cluster.layout.member(newcomer).getState()).isNotEqualTo(Member.State.REMOVED);

        bucket.stopCatching();
        until("it is removed", () -> cluster.layout.member(newcomer).getState() == Member.State.REMOVED);
        assertThat(get("k/")).isEqualTo("kept");
    }
}
