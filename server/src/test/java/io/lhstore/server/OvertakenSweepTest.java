package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Sweep;
import io.lhstore.core.testing.KnownIssue;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** A stand-in for a cluster that records another sender's job just before each try of ours. */
class OvertakenSweepTest {
    private static final String TOO_LATE = "the sweep was still submitted after the timeout";

    private final EventLoopGroup loop = Transport.newLoops(1, "stand-in");

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** On a slow machine a single request can use up a short timeout, which would hide the bug. So longer ones follow. */
    @KnownIssue(TOO_LATE)
    void aStartThatIsAlwaysOvertakenEndsAtItsTimeout() {
        assertThat(Stream.of(1, 5, 60).map(Duration::ofSeconds).anyMatch(this::outlasts))
                .as(TOO_LATE)
                .isFalse();
    }

    private boolean outlasts(Duration timeout) {
        String address = listen(new StandIn(timeout.plusSeconds(1)));
        try (Store store = Store.builder().addresses(address).timeout(timeout).connect()) {
            store.admin().sweeps().start(Sweep.Task.delete().rowPrefix("site"));
            return true;
        } catch (UnavailableException e) {
            return false;
        }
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

    /** It records our sweep only if that is still submitted so long after its first try. */
    @ChannelHandler.Sharable
    private static final class StandIn extends SimpleChannelInboundHandler<Frame> {
        private final Duration busy;
        private long round = 1;
        private long firstTry;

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
                if (round++ == 1) {
                    firstTry = System.nanoTime();
                }
                if (System.nanoTime() - firstTry > busy.toNanos()) {
                    job = order.getSubmit().toBuilder().setState(ClusterJob.State.RUNNING);
                }
            }
            return job.setId(round).setRound(round);
        }
    }
}
