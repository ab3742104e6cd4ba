package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.JobOrder;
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
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A stand-in for a cluster that records another sender's job just before each try of ours. */
class OvertakenSweepTest {
    private final EventLoopGroup loop = Transport.newLoops(1, "stand-in");

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aStartThatIsAlwaysOvertakenEndsAtItsTimeout() {
        Duration timeout = Duration.ofSeconds(2);
        String address = listen(new StandIn(timeout));
        long began = System.nanoTime();
        try (Store store = Store.builder().addresses(address).timeout(timeout).connect()) {
            assertThatThrownBy(() ->
                            store.admin().sweeps().start(Sweep.Task.delete().rowPrefix("site")))
                    .isInstanceOf(UnavailableException.class);
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(timeout.dividedBy(2));
        }
    }

    @Test
    void everyTryCarriesATimestampFromBeforeTheFirst() {
        StandIn node = new StandIn(Duration.ofMillis(200));
        try (Store store = Store.builder().addresses(listen(node)).connect()) {
            store.admin().sweeps().start(Sweep.Task.delete().rowPrefix("site"));
        }
        assertThat(node.bounds).containsOnly(Timestamps.ofMillis(1));
    }

    @Test
    void aTryThatAnImportHasOvertakenIsFollowedByOneWithANewTimestamp() {
        StandIn node = new StandIn(Duration.ZERO);
        node.importedBefore = Timestamps.ofMillis(2);
        try (Store store = Store.builder().addresses(listen(node)).connect()) {
            store.admin().sweeps().start(Sweep.Task.delete().rowPrefix("site"));
        }
        assertThat(node.bounds).hasSize(2).contains(Timestamps.ofMillis(1));
    }

    private String listen(StandIn node) {
        return address(new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), node);
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel());
    }

    private static String address(Channel channel) {
        return "127.0.0.1:" + ((InetSocketAddress) channel.localAddress()).getPort();
    }

    /** It records our sweep only at the second try that comes so long after the first. One such may have been on its way. */
    @ChannelHandler.Sharable
    private static final class StandIn extends SimpleChannelInboundHandler<Frame> {
        private final Duration busy;
        private final Set<Long> bounds = ConcurrentHashMap.newKeySet();
        private volatile long importedBefore;
        private long importMillis;
        private long round = 1;
        private long firstTry;
        private int lateTries;

        StandIn(Duration busy) {
            this.busy = busy;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            Member self = Member.newBuilder()
                    .setId(1)
                    .setAddress(address(context.channel()))
                    .setFeatureLevel(FeatureLevel.SUPPORTED)
                    .build();
            Frame.Builder reply = Frame.newBuilder()
                    .setFrom(1)
                    .setTableVersion(1)
                    .setSupportedLevel(FeatureLevel.SUPPORTED)
                    .setClusterLevel(FeatureLevel.SUPPORTED);
            for (Request request : frame.getRequestsList()) {
                reply.addResponses(Response.newBuilder()
                        .setId(request.getId())
                        .setCode(Response.Code.OK)
                        .setTimestamp(Timestamps.ofMillis(round + importMillis))
                        .addJobs(newestAfter(request.getAdmin().getJob()))
                        .setTable(Table.newBuilder()
                                .setVersion(1)
                                .setBuckets(1)
                                .setFeatureLevel(FeatureLevel.SUPPORTED)
                                .setParameters(Parameters.newBuilder().setCluster(7))
                                .addPlacements(Placement.newBuilder().addReplicas(1))
                                .addMembers(self))
                        .setInfo(NodeInfo.newBuilder()
                                .setCluster(7)
                                .setTableVersion(1)
                                .setMember(self)));
            }
            var _ = context.writeAndFlush(reply.build());
        }

        private ClusterJob.Builder newestAfter(JobOrder order) {
            ClusterJob.Builder job = ClusterJob.newBuilder().setState(ClusterJob.State.DONE);
            if (order.hasSubmit()) {
                bounds.add(order.getSubmit().getSweep().getWrittenBefore());
                if (order.getSubmit().getSweep().getWrittenBefore() < importedBefore) {
                    importMillis = Timestamps.millis(importedBefore);
                    return job.setId(round).setRound(round);
                }
                if (round++ == 1) {
                    firstTry = System.nanoTime();
                }
                if (System.nanoTime() - firstTry > busy.toNanos() && ++lateTries > 1) {
                    job = order.getSubmit().toBuilder().setState(ClusterJob.State.RUNNING);
                }
            }
            return job.setId(round).setRound(round);
        }
    }
}
