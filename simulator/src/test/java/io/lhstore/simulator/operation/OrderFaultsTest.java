package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Orders;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order takes effect at most once, and never after a later one about the same thing. */
class OrderFaultsTest extends Script {
    private static final long DAY = 86_400_000;

    private final Random ids = new Random(1);

    @BeforeEach
    void fourNodes() {
        start(4, 4);
    }

    @Test
    void aLateReleaseLeavesTheNextHoldOfThatName() {
        give(hold("h", timestamp(), DAY));
        Request release = withLateCopy(hold("h", 0, 0));
        long second = timestamp();
        give(hold("h", second, DAY));
        assertThat(deliver(release).getHoldsList()).map(NamedHold::getTimestamp).containsExactly(second);
    }

    /** {@code Holds.release} answers by the table that its order was stamped with. */
    @Test
    void ofTwoReleasesAtOnceOnlyOneEndsTheHold() {
        give(hold("h", timestamp(), DAY));
        List<CompletableFuture<Orders.Answer>> releases = IntStream.range(0, 2)
                .mapToObj(_ -> on(
                        someone,
                        () -> new Orders(someone.engine, 30_000)
                                .give(hold("h", 0, 0).build(), ids)))
                .toList();

        assertThat(releases.stream()
                        .map(this::await)
                        .filter(answer -> answer.before().getHoldsCount() > 0)
                        .count())
                .as("the releases that ended the hold")
                .isEqualTo(1);
    }

    @Test
    void soItIsWithACrowdOfThem() {
        give(hold("h", timestamp(), DAY));
        List<CompletableFuture<Orders.Answer>> releases = IntStream.range(0, 1000)
                .mapToObj(_ -> on(
                        someone,
                        () -> new Orders(someone.engine, 3000)
                                .give(hold("h", 0, 0).build(), ids)))
                .toList();

        assertThat(releases.stream().map(this::await))
                .filteredOn(answer -> answer.before().getHoldsCount() > 0)
                .hasSize(1);
    }

    @Test
    void aLateCreationRevivesNoHoldUnderTheNextLeader() {
        Request create = withLateCopy(hold("h", timestamp(), DAY));
        give(hold("h", 0, 0));
        Host leader = leader(Groups.CONTROL);
        leader.crash();
        seconds(5);
        leader.start();
        assertThat(deliver(create).getHoldsList()).isEmpty();
    }

    @Test
    void aLateDropLeavesTheNextObserverOfThatName() {
        give(define("a"));
        Request drop = withLateCopy(AdminRequest.newBuilder().setDropObserver("o"));
        give(define("b"));
        assertThat(deliver(drop).getObservers().getObserversList())
                .containsExactly(define("b").getDefineObserver());
    }

    @Test
    void aDropThatTimedOutDoesNotFollowARepeatedDefinition() {
        give(define("a"));
        Request drop = timedOut(AdminRequest.newBuilder().setDropObserver("o"));
        give(define("a"));
        assertThat(deliver(drop).getObservers().getObserversList()).hasSize(1);
    }

    @Test
    void aCrowdThatGivesTheSameOrderIsServedAtOnce() {
        give(hold("h", timestamp(), DAY));
        List<CompletableFuture<Response>> renewals = IntStream.range(0, 300)
                .mapToObj(_ -> begin(hold("h", 0, 2 * DAY), 3000))
                .toList();

        renewals.forEach(this::await);
        assertThat(table().getHolds(0).getLeftMillis()).isGreaterThan(DAY);
    }

    @Test
    void lateParametersDoNotReplaceLaterOnes() {
        Request first = withLateCopy(configure(2000, DAY));
        give(configure(DAY, 0));
        Table table = deliver(first);
        assertThat(table.getParameters().getRetentionMillis()).isEqualTo(DAY);
        assertThat(table.getParameters().getMaintenanceMillis()).isZero();
    }

    @Test
    void aDrainThatTimedOutDoesNotFollowItsCancellation() {
        Request drain = timedOut(AdminRequest.newBuilder().setDrain(4));
        give(AdminRequest.newBuilder().setUndrain(4));
        deliver(drain);
        assertThat(cluster.layout.member(4).getState()).isEqualTo(Member.State.UP);
    }

    @Test
    void anOrderThatWasRefusedStaysRefused() {
        give(hold("h", timestamp(), 3000));
        Hold<Request> copies = copies();
        CompletableFuture<Response> refused = begin(hold("h", timestamp(), DAY), 30_000);
        Request late = first(copies);
        assertThatThrownBy(() -> await(refused)).isInstanceOf(RefusedException.class);
        seconds(5);
        assertThatThrownBy(() -> deliver(late)).isInstanceOf(RefusedException.class);
        assertThat(table().getHoldsList()).isEmpty();
    }

    @Test
    void anOrderOlderThanAllReceiptsIsNotCarriedOutAgain() {
        Request create = withLateCopy(hold("h", timestamp(), DAY));
        give(hold("h", 0, 0));
        for (int batch = 0; batch < 10; batch++) {
            IntStream.range(0, 420)
                    .mapToObj(i -> begin(hold("other" + i, 0, 0), 30_000))
                    .toList()
                    .forEach(this::await);
        }
        assertThat(send(create.toBuilder()).getCode()).isEqualTo(Response.Code.TOO_OLD);
        assertThat(deliver(create).getHoldsList()).isEmpty();
    }

    @Test
    void manyOrdersAtOnceAllGetThrough() {
        long timestamp = timestamp();
        IntStream.range(0, 100)
                .mapToObj(i -> begin(i < 80 ? hold("h" + i, timestamp, DAY) : configure(DAY + i, 0), 10_000))
                .toList()
                .forEach(this::await);
        assertThat(table().getHoldsList()).hasSize(80);
    }

    @Test
    void oneOrderReplacesARule() {
        long first = submit(rule(DAY)).getId();
        long second = submit(rule(2 * DAY)).getId();
        assertThat(second).isGreaterThan(first);
        seconds(10);
        assertThat(table().getJobsList())
                .filteredOn(job -> job.getState() == ClusterJob.State.RUNNING)
                .map(ClusterJob::getId)
                .containsExactly(second);
        give(AdminRequest.newBuilder().setJob(JobOrder.newBuilder().setDropRule("r")));
        seconds(10);
        assertThat(table().getJobsList()).noneMatch(job -> job.getState() == ClusterJob.State.RUNNING);
    }

    @Test
    void theEndOfASweepIsKnownAfterItHasLeftTheTable() {
        List<Long> sweeps = IntStream.range(0, 8)
                .mapToObj(i -> {
                    long id = submit(task(SweepTask.Action.DELETE)).getId();
                    seconds(5);
                    return id;
                })
                .toList();
        long first = sweeps.getFirst();
        assertThat(table().getJobsList()).noneMatch(job -> job.getId() == first);
        AdminRequest.Builder poll =
                AdminRequest.newBuilder().setJob(JobOrder.newBuilder().setId(first));
        assertThat(send(Request.newBuilder().setAdmin(poll)).getJobsList())
                .anyMatch(job -> job.getId() == first && job.getState() == ClusterJob.State.DONE);
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoTable() {
        Host old = leader(Groups.CONTROL);
        Runnable repair = isolate(old.port());
        Request.FetchTable.Builder fetch =
                Request.FetchTable.newBuilder().setPage(0).setConfirmed(true);
        assertThat(await(ask(old, Request.newBuilder().setFetchTable(fetch))).getCode())
                .isEqualTo(Response.Code.RETRY);
        repair.run();
    }

    @Test
    void anOrderThatTimedOutDoesNotFollowALaterOneAboutAnotherThing() {
        Request shorten = timedOut(configure(2000, 0));
        give(hold("h", timestamp(), DAY));
        assertThat(table().getParameters().getRetentionMillis()).isEqualTo(retentionMillis);

        assertThat(deliver(shorten).getParameters().getRetentionMillis())
                .as("the retention time")
                .isEqualTo(retentionMillis);
    }

    @Test
    void anOrderThatTimedOutIsNotTakenByTheNextLeader() {
        Request shorten = timedOut(configure(2000, 0));
        Host leader = leader(Groups.CONTROL);
        leader.crash();
        seconds(5);
        leader.start();
        give(hold("h", timestamp(), DAY));

        assertThat(deliver(shorten).getParameters().getRetentionMillis()).isEqualTo(retentionMillis);
    }

    @Test
    void theOrderAboutOneThingGoesByNoClock() {
        Request drain = withFarDeadline(timedOut(AdminRequest.newBuilder().setDrain(4)));
        give(AdminRequest.newBuilder().setUndrain(4));
        deliver(drain);
        assertThat(cluster.layout.member(4).getState()).isEqualTo(Member.State.UP);
    }

    @Test
    void aDeadlineByOneLeadersClockIsNotReadByTheNextOnes() {
        Request shorten = withFarDeadline(timedOut(configure(2000, 0)));
        Host leader = leader(Groups.CONTROL);
        leader.crash();
        seconds(5);
        leader.start();

        assertThat(deliver(shorten).getParameters().getRetentionMillis()).isEqualTo(retentionMillis);
    }

    /** As if the clock that reads it were far behind. */
    private static Request withFarDeadline(Request order) {
        Request.Builder changed = order.toBuilder();
        changed.getAdminBuilder().getStampBuilder().getUntilBuilder().setMillis(Long.MAX_VALUE);
        return changed.build();
    }

    private CompletableFuture<Response> begin(AdminRequest.Builder order, long millis) {
        return on(someone, () -> new Orders(someone.engine, millis).give(order.build(), ids))
                .thenApply(Orders.Answer::response);
    }

    private Response give(AdminRequest.Builder order) {
        return await(begin(order, 30_000));
    }

    private Hold<Request> copies() {
        return hold(Request.class, Request::hasAdmin).from(someone.port);
    }

    private Request first(Hold<Request> copies) {
        until("the order is sent", copies::hasCaught);
        copies.stopCatching();
        return copies.caught.getFirst().message();
    }

    /** The client gets its answer by sending the order again. Returns the first copy. */
    private Request withLateCopy(AdminRequest.Builder order) {
        Hold<Request> copies = copies();
        CompletableFuture<Response> answer = begin(order, 30_000);
        Request late = first(copies);
        await(answer);
        return late;
    }

    private Request timedOut(AdminRequest.Builder order) {
        Hold<Request> copies = copies();
        assertThatThrownBy(() -> await(begin(order, 1000))).isInstanceOf(UnavailableException.class);
        return first(copies);
    }

    private Table deliver(Request late) {
        send(late.toBuilder());
        seconds(2);
        return table();
    }

    private Table table() {
        return await(on(someone, () -> new Orders(someone.engine, 30_000).header()));
    }

    private ClusterJob submit(SweepTask.Builder task) {
        long command = ids.nextLong();
        JobOrder.Builder order = JobOrder.newBuilder()
                .setRound(table().getJobsList().stream()
                        .mapToLong(ClusterJob::getRound)
                        .max()
                        .orElse(0))
                .setSubmit(ClusterJob.newBuilder()
                        .setCommand(command)
                        .setSweep(SweepPlan.newBuilder().setTask(task)));
        List<ClusterJob> own = give(AdminRequest.newBuilder().setJob(order)).getJobsList().stream()
                .filter(job -> job.getCommand() == command)
                .toList();
        assertThat(own).hasSize(1);
        return own.getFirst();
    }

    private static SweepTask.Builder task(SweepTask.Action action) {
        return SweepTask.newBuilder().setAction(action).setRowPrefix(ByteString.copyFromUtf8("x"));
    }

    private static SweepTask.Builder rule(long millis) {
        return task(SweepTask.Action.EXPIRE).setName("r").setAfterMillis(millis);
    }

    private static AdminRequest.Builder hold(String name, long timestamp, long millis) {
        return AdminRequest.newBuilder()
                .setHold(HoldOrder.newBuilder()
                        .setName(name)
                        .setTimestamp(timestamp)
                        .setMillis(millis));
    }

    private static AdminRequest.Builder define(String prefix) {
        return AdminRequest.newBuilder()
                .setDefineObserver(
                        ObserverDefinition.newBuilder().setName("o").setColumnPrefix(ByteString.copyFromUtf8(prefix)));
    }

    private static AdminRequest.Builder configure(long retention, long maintenance) {
        return AdminRequest.newBuilder()
                .setConfigure(AdminRequest.Configure.newBuilder()
                        .setRetentionMillis(retention)
                        .setMaintenanceMillis(maintenance));
    }
}
