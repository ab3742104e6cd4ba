package io.lhstore.client.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Store;
import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameEncoder;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stand-ins of several feature levels, which answer OK to all that they are asked. */
class OldNodesTest {
    private static final String PLACE = "file:///backup";
    private static final String ADVICE = "finish upgrading the nodes";

    private final EventLoopGroup loop = Transport.newLoops(1, "stand-in");
    /** The level of the node that got each administrative request. */
    private final List<Integer> ordered = new CopyOnWriteArrayList<>();

    private volatile Table table = Table.getDefaultInstance();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void anEmptyAnswerIsNoListOfChanges() {
        try (Store store = cluster(1)) {
            assertThatThrownBy(() -> store.admin()
                            .copying()
                            .changes(1, 2, Scan.all(), false)
                            .next())
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining(ADVICE);
        }
    }

    /** It could leave no mark, and an import after the upgrade would bring the row back. */
    @Test
    void noRowIsDeletedWholeBeforeTheUpgradeHasEnded() {
        try (Store store = cluster(FeatureLevel.OLDEST, FeatureLevel.SUPPORTED)) {
            assertThatThrownBy(() -> store.transact(tx -> tx.deleteRow("row")))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining(FeatureLevel.advice(RowMarks.LEVEL));
        }
    }

    @Test
    void anOrderReachesNoNodeThatIsTooOld() {
        try (Store store = cluster(FeatureLevel.OLDEST - 1)) {
            assertThatThrownBy(() -> store.admin().holds().keepDeletions("h", 2, Duration.ofHours(1)))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining(ADVICE);
            assertThatThrownBy(() -> store.admin().backups().restore(PLACE))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining(ADVICE);
            assertThat(ordered).isEmpty();
        }
    }

    @Test
    void onlyTheNewestNodesDirectABackup() {
        try (Store store = cluster(FeatureLevel.OLDEST, FeatureLevel.OLDEST, FeatureLevel.SUPPORTED)) {
            for (int i = 0; i < 20; i++) {
                store.admin().backups().resuming(i % 2 == 0).save(PLACE);
            }
            assertThat(ordered).containsOnly(FeatureLevel.SUPPORTED);
        }
    }

    private Store cluster(int... levels) {
        Table.Builder first = Table.newBuilder()
                .setVersion(1)
                .setBuckets(1)
                .setFeatureLevel(IntStream.of(levels).min().orElseThrow())
                .setParameters(Parameters.newBuilder().setCluster(7))
                .addPlacements(Placement.newBuilder().addReplicas(1));
        for (int i = 0; i < levels.length; i++) {
            first.addMembers(Member.newBuilder()
                    .setId(i + 1)
                    .setAddress("127.0.0.1:" + listen(i))
                    .setFeatureLevel(levels[i]));
        }
        table = first.build();
        return Store.builder()
                .addresses(table.getMembers(0).getAddress())
                .timeout(Duration.ofMinutes(2))
                .connect();
    }

    private Frame answer(Member self, Frame frame) {
        Frame.Builder reply = Frame.newBuilder()
                .setFrom(self.getId())
                .setTableVersion(1)
                .setSupportedLevel(self.getFeatureLevel())
                .setClusterLevel(table.getFeatureLevel());
        for (Request request : frame.getRequestsList()) {
            if (request.getAdmin().hasErrand()
                    || !request.getAdmin().getHold().getName().isEmpty()) {
                ordered.add(self.getFeatureLevel());
            }

            reply.addResponses(Response.newBuilder()
                    .setId(request.getId())
                    .setTable(table)
                    .setErrand(ErrandState.newBuilder().setDone(true))
                    .setInfo(NodeInfo.newBuilder()
                            .setCluster(7)
                            .setTableVersion(1)
                            .setMember(self)));
        }
        return reply.build();
    }

    private int listen(int index) {
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), new StandIn(index));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private final class StandIn extends SimpleChannelInboundHandler<Frame> {
        private final int index;

        StandIn(int index) {
            this.index = index;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            var unused = context.writeAndFlush(answer(table.getMembers(index), frame));
        }
    }
}
