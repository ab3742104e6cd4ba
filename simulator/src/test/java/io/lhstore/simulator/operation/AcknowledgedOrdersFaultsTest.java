package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.engine.Orders;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An order is acknowledged only when the nodes have it on their disks, so that it outlives the control group. */
@NullMarked
class AcknowledgedOrdersFaultsTest extends SweepScript {
    private static final long DAY_MILLIS = 86_400_000;
    private static final AdminRequest DEFINE = AdminRequest.newBuilder()
            .setDefineObserver(ObserverDefinition.newBuilder().setName("index"))
            .build();

    enum Kind {
        OBSERVER,
        HOLD,
        SETTING,
        REVOCATION,
        FEED,
        RULE,
        DRAIN
    }

    @ParameterizedTest
    @EnumSource
    void itOutlivesTheControlGroupAndAPowerLossAtThatMoment(Kind kind) {
        controlNodes = 3;
        start(4, 1);
        AdminRequest.Builder order = AdminRequest.newBuilder();
        Predicate<Layout> stands = fillIn(order, kind);

        await(give(order.build()));
        loseControlNodes();
        assertThat(stands.test(cluster.layout)).isTrue();
    }

    private Predicate<Layout> fillIn(AdminRequest.Builder order, Kind kind) {
        return switch (kind) {
            case OBSERVER -> {
                order.mergeFrom(DEFINE);
                yield table -> table.observers().getObserversCount() == 1;
            }
            case HOLD -> {
                order.getHoldBuilder()
                        .setName("audit")
                        .setTimestamp(timestamp())
                        .setMillis(DAY_MILLIS);
                yield table ->
                        table.holds().stream().anyMatch(hold -> hold.getName().equals("audit"));
            }
            case SETTING -> {
                order.getConfigureBuilder().setRetentionMillis(DAY_MILLIS);
                yield table -> table.parameters().getRetentionMillis() == DAY_MILLIS;
            }
            case REVOCATION -> {
                order.getConfigureBuilder().addRevoke("abc");
                yield table -> table.parameters().getRevokedList().contains("abc");
            }
            case FEED -> {
                order.getFeedBuilder()
                        .setName("copy")
                        .setGeneration(cluster.layout.parameters().getCluster())
                        .getCreateBuilder()
                        .setTimestamp(timestamp())
                        .setLimitMillis(DAY_MILLIS);
                yield table -> table.feeds().size() == 1;
            }
            case RULE -> {
                JobOrder.Builder job = order.getJobBuilder();
                job.getSubmitBuilder()
                        .getSweepBuilder()
                        .setTask(task(Action.EXPIRE).setName("old").setAfterMillis(DAY_MILLIS));
                yield table -> table.recovery().getStoppedCount() == 1;
            }
            case DRAIN -> {
                int node = id(cluster.hosts().getLast());
                order.setDrain(node);
                yield table -> table.member(node).getState() == Member.State.DRAINING;
            }
        };
    }

    @Test
    void itWaitsForTheDisksAndNotOnlyForTheTable() {
        controlNodes = 3;
        start(3, 1);
        List<Runnable> repairs = dataNodes().stream()
                .map(host -> host.slowLog(700 * World.MILLI))
                .toList();

        await(give(DEFINE));
        repairs.forEach(Runnable::run);
        loseControlNodes();
        assertThat(cluster.layout.observers().getObserversCount()).isOne();
    }

    @Test
    void noSweepBeginsBeforeTheyHaveIt() {
        controlNodes = 3;
        start(3, 1);
        List<String> keys = keys("site", 10);
        store("old", keys);
        List<Hold<PeerMessage>> news = dataNodes().stream()
                .filter(host -> host != leader(0))
                .map(this::holdTables)
                .toList();
        AdminRequest.Builder order = AdminRequest.newBuilder();
        order.getJobBuilder().getSubmitBuilder().getSweepBuilder().setTask(task(Action.DELETE));

        CompletableFuture<?> answer = give(order.build());
        seconds(1);
        assertThat(values(keys)).containsOnly("old");
        news.forEach(Hold::stopCatching);
        await(answer);
        eventually("they are deleted", () -> !values(keys).contains("old"));
    }

    @Test
    void itWaitsWhileMostNodesLackItAndSaysSo() {
        controlNodes = 3;
        start(3, 1);
        List<Hold<PeerMessage>> news =
                dataNodes().stream().map(this::holdTables).toList();

        assertThatThrownBy(() -> await(give(DEFINE, 8000)))
                .hasMessageContaining(
                        "the order is recorded, but not yet on the disks of node 4 and node 5 and node 6");
        news.forEach(Hold::stopCatching);
        await(give(DEFINE));
    }

    @Test
    void neitherANodeThatGetsNoTableNorOneThatIsDownHoldsItUp() {
        controlNodes = 3;
        start(4, 1);
        Hold<PeerMessage> news = holdTables(dataNodes().getFirst());
        dataNodes().getLast().crash();

        await(give(DEFINE, 5000));
        news.stopCatching();
        dataNodes().getLast().start();
    }

    /** Each try of the order is sent back before the nodes have reported, and by then the table has changed again. */
    @ParameterizedTest
    @EnumSource(names = {"OBSERVER", "HOLD"})
    void itIsAcknowledgedThoughReportsAreRareAndTheTableKeepsChanging(Kind kind) {
        settings = settings.with(Setting.REPORT_MILLIS, 2000).with(Setting.DOWN_MILLIS, 30_000);
        start(3, 1);
        AdminRequest.Builder order = AdminRequest.newBuilder();
        var _ = fillIn(order, kind);
        CompletableFuture<?> answer = give(order.build(), 15_000);
        for (int i = 1; !answer.isDone(); i++) {
            AdminRequest.Builder other = AdminRequest.newBuilder();
            other.getConfigureBuilder().setRetentionMillis(DAY_MILLIS + i);
            var _ = give(other.build());
            world.run(300 * World.MILLI);
        }
        await(answer);
    }

    private CompletableFuture<?> give(AdminRequest order) {
        return give(order, 30_000);
    }

    private CompletableFuture<?> give(AdminRequest order, long timeoutMillis) {
        return on(someone, () -> new Orders(someone.engine, timeoutMillis).give(order, world.newDice()));
    }

    private Hold<PeerMessage> holdTables(Host host) {
        return hold(PeerMessage.class, message -> message.getDirective().hasTable())
                .to(host.port());
    }

    private List<Host> dataNodes() {
        return cluster.hosts().stream().skip(controlNodes).toList();
    }

    /** The others lose their power at the same moment. */
    private void loseControlNodes() {
        List<Host> doomed = List.copyOf(cluster.hosts().subList(0, controlNodes));
        List<Integer> lost = doomed.stream().map(this::id).toList();
        List<Host> rest = dataNodes();
        doomed.forEach(Host::destroy);
        rest.forEach(Host::crash);
        rest.forEach(Host::start);
        seconds(2);
        new Rescuer(cluster).recover(lost);
        awaitRest();
    }
}
