package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many nodes want a large table at once. What one node sends in one write of its sockets, it has held in memory. */
class TableCrowdTest extends Script {
    private static final int BATCH_BYTES = 2048;
    private static final int NODES = 40;
    private static final int BUCKETS = 200;

    private int largestPage;
    private long mostAtOnce;
    private long atOnce;
    private String lastTurn = "";

    private void found() {
        cluster = new Cluster(world, settings.with(Setting.BATCH_BYTES, BATCH_BYTES), () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, NODES).forEach(i -> cluster.add(i < 3 ? Role.CONTROL : Role.ANY));
        cluster.wires.tap((from, to, frame) -> {
            frame.getPeerList().forEach(message -> count(from.number() + " at " + world.now(), message));
            return frame;
        });
        cluster.init(Parameters.newBuilder()
                .setReplicas(3)
                .setInitialBuckets(BUCKETS)
                .setBucketBytes(100_000)
                .setRetentionMillis(retentionMillis));
        awaitRest();
    }

    @Test
    void atInit() {
        found();
        assertFewPagesAtOnce();
    }

    @Test
    void whenManyComeBackEmptyAndAStalledNodeReadsAllTheirRequests() {
        found();
        List<Host> joiners =
                IntStream.range(0, NODES).mapToObj(i -> cluster.add(Role.RELAY)).toList();
        awaitRest();
        Hold<PeerMessage> requests = hold(
                PeerMessage.class,
                message -> message.hasJoin() && message.getJoin().getId() == 0);
        joiners.forEach(Script::restartEmpty);
        seconds(2);
        mostAtOnce = 0;
        List<Runnable> resumes = cluster.hosts().stream().map(Host::pause).toList();
        requests.release();
        world.run(10 * World.MILLI);
        resumes.forEach(Runnable::run);
        seconds(3);
        assertThat(joiners).allMatch(host -> host.inspect().getTableVersion() > 0);
        assertFewPagesAtOnce();
    }

    /** Reports keep their phase, so a node that came last in a tick would do so every time. */
    @Test
    void aPageThatHasLeftMakesRoomWithinTheTick() {
        // So that all report to one node.
        settings = settings.with(Setting.NODES_PER_RELAY, NODES);
        found();
        Host control = leader(Groups.CONTROL);
        Hold<PeerMessage> reports =
                hold(PeerMessage.class, PeerMessage::hasReport).to(control.port());
        until("most have reported", () -> reports.caught.size() >= NODES - 10);
        reports.stopCatching();
        Hold<PeerMessage> pages = hold(
                PeerMessage.class, message -> message.getDirective().getTable().getSerializedSize() >= BATCH_BYTES);

        for (Hold.Caught<PeerMessage> report : reports.caught) {
            Frame.Builder behind = report.frame().toBuilder();
            behind.getPeerBuilder(0).getReportBuilder().clearTableVersion();
            cluster.wires.inject(report.from(), report.to(), behind.build());
            world.run(World.MILLI);
        }
        world.run(10 * World.MILLI);
        pages.stopCatching();

        assertThat(pages.caught.stream().map(Hold.Caught::to))
                .containsAll(reports.caught.stream().map(Hold.Caught::from).toList());
    }

    private void count(String turn, PeerMessage message) {
        Table table = message.hasWelcome()
                ? message.getWelcome()
                : message.getDirective().getTable();
        if (table.getSerializedSize() >= BATCH_BYTES) {
            atOnce = (turn.equals(lastTurn) ? atOnce : 0) + table.getSerializedSize();
            lastTurn = turn;
            mostAtOnce = Math.max(mostAtOnce, atOnce);
            largestPage = Math.max(largestPage, table.getSerializedSize());
        }
    }

    private void assertFewPagesAtOnce() {
        assertThat(mostAtOnce).isPositive().isLessThanOrEqualTo(8L * BATCH_BYTES + largestPage);
    }
}
