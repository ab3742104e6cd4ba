package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a recovery does to orders, sweeps and rewinds. These tests read and write behind the history's back. */
class ForgottenOrdersFaultsTest extends Script {
    private static final long DAY_MILLIS = 86_400_000;
    private static final String ABSENT = "absent";
    private static final List<String> KEYS =
            IntStream.range(0, 60).mapToObj(i -> "site" + i + "/").toList();

    @ParameterizedTest
    @EnumSource(names = {"DELETE", "REWIND", "EXPIRE"})
    void aSweepWhoseStopIsForgottenDoesNotGoOn(Action action) {
        controlNodes = 3;
        start(3, 3);
        long empty = timestamp();
        store("kept");
        Hold<Request> starts =
                hold(Request.class, request -> request.getTimestamps().getCount() > 100);
        ClusterJob job = submit(task(action).setTo(empty).setName("rule").setAfterMillis(1000));
        seconds(1);

        Recovery.Plan done = forget(() -> {
            order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));
            assertThat(end(job).getState()).isEqualTo(State.ABANDONED);
        });
        starts.release();
        seconds(40);

        assertThat(values()).containsOnly("kept");
        if (action == Action.EXPIRE) {
            assertThat(ExpiryRules.pausedIn(cluster.layout.jobs()))
                    .containsExactly(job.getSweep().getTask());
        } else {
            assertThat(end(job).getFailure()).contains("control group was recovered");
        }
        assertThat(done.stoppedSweeps()).singleElement().asString().contains("--row-prefix \"site\"");
    }

    @Test
    void theHistoryOfAForgottenHoldStaysUntilTheOperatorHasLooked() {
        controlNodes = 3;
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(3, 3);
        store("held");
        long held = timestamp();
        forget(() -> orderHold(
                HoldOrder.newBuilder().setName("audit").setTimestamp(held).setMillis(3_600_000)));
        store("later");
        seconds(30);
        assertThat(send(getAt(KEYS.getFirst(), held)).getValue().toStringUtf8()).isEqualTo("held");

        orderHold(HoldOrder.newBuilder().setName("recovery"));
        eventually("clean-up goes on", () -> cluster.layout.safePoint() > held);
    }

    @Test
    void aLongerTimeForRestorePointsIsAcknowledgedOnlyOnceTheNodesHaveIt() {
        controlNodes = 3;
        start(3, 1);
        ClusterJob.Builder backup = ClusterJob.newBuilder();
        backup.getContinuousBuilder()
                .setUrl("s3://b/live")
                .setEveryMillis(60_000)
                .setKeepMillis(DAY_MILLIS);
        order(JobOrder.newBuilder().setSubmit(backup));
        seconds(2);
        backup.getContinuousBuilder().setKeepMillis(90 * DAY_MILLIS);
        JobOrder.Builder longer = JobOrder.newBuilder()
                .setRound(cluster.layout.jobs().getFirst().getRound())
                .setJoin(backup);
        Hold<PeerMessage> news =
                hold(PeerMessage.class, message -> message.getDirective().hasTable());

        CompletableFuture<Response> answer = ask(
                leader(Groups.CONTROL),
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(longer)));
        world.run(400 * World.MILLI);

        assertThat(answer).isNotDone();
        news.release();
        assertThat(await(answer).getCode()).isEqualTo(Response.Code.OK);
    }

    @Test
    void theReportSaysSinceWhenOrdersMayBeForgotten() {
        controlNodes = 3;
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(3, 1);
        seconds(10);
        long ordered = leader(Groups.CONTROL).clock().wallMillis();

        Loss control = forget(() -> seconds(5)).losses().stream()
                .filter(loss -> loss.group() == Groups.CONTROL)
                .findAny()
                .orElseThrow();
        assertThat(control.sinceMillis()).isBetween(ordered - 3000, ordered);
    }

    @Test
    void theOrdersThatOnlyASurvivingControlReplicaHasAreKept() {
        controlNodes = 3;
        start(3, 1);
        List<Host> doomed =
                List.of(leader(Groups.CONTROL), followers(Groups.CONTROL).getLast());

        assertThat(loseAfterOrders(doomed, () -> {}).forgottenOrders()).isEmpty();
        assertThat(admin(AdminRequest.newBuilder().setHold(HoldOrder.getDefaultInstance()))
                        .getHoldsList())
                .extracting(NamedHold::getName)
                .containsExactlyInAnyOrder("kept", "audit", "recovery");
        assertThat(cluster.layout.observers().getObserversList())
                .extracting(ObserverDefinition::getName)
                .containsExactly("index");
        assertThat(cluster.layout.parameters().getRetentionMillis()).isEqualTo(DAY_MILLIS);
    }

    @Test
    void thoseThatItDoesNotKnowToBeCommittedAreNamed() {
        controlNodes = 5;
        replicas = 5;
        start(5, 1);
        List<Host> doomed = new ArrayList<>(followers(Groups.CONTROL).subList(1, 4));
        doomed.add(leader(Groups.CONTROL));
        Host survivor = followers(Groups.CONTROL).getFirst();
        Runnable hideCommits = () -> cluster.wires.tap((_, to, frame) -> {
            Frame.Builder told = frame.toBuilder();
            told.getRaftBuilderList().stream()
                    .filter(message -> to.equals(survivor.port()) && message.getGroup() == Groups.CONTROL)
                    .forEach(RaftMessage.Builder::clearCommit);
            return told.build();
        });

        assertThat(loseAfterOrders(doomed, hideCommits).forgottenOrders())
                .containsExactly("the hold audit", "the observer index", "the retention time");
    }

    /** No node's table hears of the last three orders, so they are committed and not acknowledged. */
    private Recovery.Plan loseAfterOrders(List<Host> doomed, Runnable beforeThose) {
        HoldOrder.Builder day = HoldOrder.newBuilder().setTimestamp(timestamp()).setMillis(DAY_MILLIS);
        orderHold(day.setName("kept"));
        seconds(2);
        List<Integer> lost = doomed.stream().map(this::id).toList();
        beforeThose.run();
        Hold<PeerMessage> news =
                hold(PeerMessage.class, message -> message.getDirective().hasTable());
        for (AdminRequest.Builder order : List.of(
                AdminRequest.newBuilder().setHold(day.setName("audit")),
                AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("index")),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(DAY_MILLIS)))) {
            var _ = ask(leader(Groups.CONTROL), Request.newBuilder().setAdmin(order));
        }
        world.run(200 * World.MILLI);
        doomed.forEach(Host::destroy);
        news.stopCatching();
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover(lost);
        return rescuer.recovery.last().orElseThrow();
    }

    @Test
    void aRewindToBeforeAnEarlierRecoveryChangesNothing() {
        controlNodes = 3;
        replicas = 2;
        start(4, 8);
        store("good");
        long before = timestamp();
        store("bad");
        recover(List.of(hostWithout(0)));
        awaitRest();
        recover(cluster.hosts().subList(0, 2));

        assertRewindChangesNothing(before);
    }

    @Test
    void aRewindToBeforeABucketGotItsDataBackChangesNothing() {
        controlNodes = 3;
        replicas = 1;
        start(3, 6);
        Rescuer rescuer = recover(List.of(hostWithout(0)));
        long before = timestamp();
        seconds(2);
        assertThatThrownBy(() -> submit(task(Action.REWIND).setTo(before))).hasMessageContaining("serves no keys");
        rescuer.openEmpty();
        store("bad");

        assertRewindChangesNothing(before);
    }

    @Test
    void theReportNamesTheFinishedSweepsThatASurvivorMayLack() {
        controlNodes = 3;
        start(5, 1);
        end(submit(task(Action.DELETE).setColumnPrefix(ByteString.copyFromUtf8("earlier"))));
        seconds(20);
        store("old");
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        Host survivor = followers(0).getFirst();
        seconds(1);
        survivor.crash();
        end(submit(task(Action.DELETE)));
        end(submit(task(Action.REWIND).setTo(timestamp())));
        submit(task(Action.EXPIRE).setName("dropped").setAfterMillis(3_600_000));
        seconds(2);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setJob(JobOrder.newBuilder().setDropRule("dropped"))));
        seconds(8);
        doomed.forEach(Host::destroy);
        survivor.start();

        Rescuer rescuer = recover(doomed);
        assertThat(values()).containsOnly(ABSENT);
        Recovery.Plan done = rescuer.recovery.last().orElseThrow();
        assertThat(done.repeatedDeletions())
                .containsExactly(
                        "delete --row-prefix \"site\" --column-prefix \"earlier\"",
                        "delete --row-prefix \"site\"",
                        "(what the rule dropped had expired) --row-prefix \"site\"");
        assertThat(done.undoneSweeps()).singleElement().asString().startsWith("rewind");
    }

    private void assertRewindChangesNothing(long to) {
        try {
            assertThat(end(submit(task(Action.REWIND).setTo(to))).getFailure()).contains("too old");
        } catch (RefusedException e) {
            assertThat(e).hasMessageContaining("too old");
        }
        assertThat(values()).containsOnly("bad");
    }

    /** Only the control nodes hear of the orders, and then all three are lost. */
    private Recovery.Plan forget(Runnable orders) {
        List<Hold<PeerMessage>> news = cluster.hosts().stream()
                .skip(controlNodes)
                .map(host -> hold(
                                PeerMessage.class,
                                message -> message.getDirective().hasTable())
                        .to(host.port()))
                .toList();
        orders.run();
        List<Host> doomed = List.copyOf(cluster.hosts().subList(0, controlNodes));
        doomed.forEach(Host::destroy);
        news.forEach(Hold::stopCatching);
        return recover(doomed).recovery.last().orElseThrow();
    }

    private Rescuer recover(List<Host> doomed) {
        List<Integer> lost = doomed.stream().map(this::id).toList();
        doomed.forEach(Host::destroy);
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover(lost);
        return rescuer;
    }

    /** So the lowest bucket, where a sweep begins, keeps its history. */
    private Host hostWithout(int bucket) {
        return cluster.hosts().stream()
                .skip(controlNodes)
                .filter(host -> !cluster.layout.replicas(bucket).contains(id(host)))
                .findFirst()
                .orElseThrow();
    }

    private static SweepTask.Builder task(Action action) {
        return SweepTask.newBuilder().setAction(action).setRowPrefix(ByteString.copyFromUtf8("site"));
    }

    private void store(String value) {
        Writes writes = new Writes();
        KEYS.forEach(key -> writes.put(Recorded.encode(key), ByteString.copyFromUtf8(value)));
        await(on(someone, () -> someone.engine.begin().commit(writes)));
    }

    private List<String> values() {
        Txn snapshot = someone.engine.begin();
        return await(on(
                        someone,
                        () -> snapshot.get(KEYS.stream().map(Recorded::encode).toList())
                                .whenComplete((_, _) -> snapshot.close())))
                .stream()
                .map(value -> value.map(ByteString::toStringUtf8).orElse(ABSENT))
                .toList();
    }

    private Response admin(AdminRequest.Builder order) {
        return send(Request.newBuilder().setAdmin(order));
    }

    private void orderHold(HoldOrder.Builder order) {
        admin(AdminRequest.newBuilder().setHold(order));
    }

    private List<ClusterJob> order(JobOrder.Builder order) {
        return admin(AdminRequest.newBuilder().setJob(order)).getJobsList();
    }

    private ClusterJob submit(SweepTask.Builder task) {
        JobOrder.Builder order = JobOrder.newBuilder();
        order.setRound(
                order(order).stream().mapToLong(ClusterJob::getRound).max().orElse(0));
        order.getSubmitBuilder().getSweepBuilder().setTask(task);
        return order(order).getLast();
    }

    private ClusterJob end(ClusterJob job) {
        for (long end = world.now() + Cluster.PATIENCE; ; seconds(1)) {
            ClusterJob now = order(JobOrder.newBuilder()).stream()
                    .filter(any -> any.getId() == job.getId())
                    .findAny()
                    .orElseThrow();
            if (now.getState() != State.RUNNING) {
                return now;
            }
            assertThat(world.now()).as(now.toString()).isLessThan(end);
        }
    }
}
