package io.lhstore.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.FeatureLevel;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real nodes can't be made to disagree, so two stand-ins hold one bucket. Their pages end at different keys. */
class VerifierTest {
    private static final int COLUMNS = 20;

    private final EventLoopGroup loop = Transport.newLoops(1, "stand-in");
    private final List<NavigableMap<ByteString, ByteString>> rows = new ArrayList<>();
    private final Table.Builder table = Table.newBuilder()
            .setVersion(1)
            .setBuckets(1)
            .setParameters(Parameters.newBuilder().setCluster(7))
            .addPlacements(Placement.newBuilder().addReplicas(1).addReplicas(2));

    VerifierTest() {
        for (int id = 1; id <= 2; id++) {
            rows.add(new ConcurrentSkipListMap<>(Keys.ORDER));
            for (int column = 0; column < COLUMNS; column++) {
                rows.get(id - 1).put(key(column), ByteString.copyFromUtf8("value"));
            }
            table.addMembers(Member.newBuilder().setId(id).setAddress("127.0.0.1:" + listen(id)));
        }
    }

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void equalReplicasPassWithEachKeyCountedOnce() {
        assertThat(verify()).isEqualTo(new Verification(1, COLUMNS, List.of()));
    }

    @Test
    void aChangedValueIsNamed() {
        rows.get(1).put(key(11), ByteString.copyFromUtf8("other"));
        assertThat(verify().problems()).containsExactly("bucket 0: node 2 differs from the leader at (row, 11)");
    }

    @Test
    void aMissingLastKeyIsNamed() {
        rows.get(1).remove(key(COLUMNS - 1));
        assertThat(verify().problems()).containsExactly("bucket 0: node 2 differs from the leader at (row, 19)");
    }

    @Test
    void aKeyUnderTheWrongHashIsFoundEvenOnAllReplicas() {
        ByteString misplaced = Keys.startOf(1).concat(key(0).substring(Keys.POSITION_BYTES));
        rows.forEach(replica -> replica.put(misplaced, ByteString.EMPTY));
        assertThat(verify().problems()).containsExactly("bucket 0: it holds a key that does not hash to it");
    }

    private static ByteString key(int column) {
        return Key.of("row", "%02d".formatted(column)).encoded();
    }

    private Verification verify() {
        try (Store store = Store.connect(table.getMembers(0).getAddress())) {
            return store.admin().verify();
        }
    }

    private Response.Builder answer(int id, Request request) {
        Response.Builder response = Response.newBuilder()
                .setId(request.getId())
                .setTimestamp(1)
                .setAppliedIndex(1)
                .setTable(table)
                .setInfo(NodeInfo.newBuilder().setCluster(7).setTableVersion(1).setMember(table.getMembers(id - 1)));
        int replica = request.getScan().getReplicaIndex() == 0 ? 0 : id - 1;
        for (Map.Entry<ByteString, ByteString> row :
                rows.get(replica).tailMap(request.getKey()).entrySet()) {
            if (response.getEntriesCount() == 7 - 2 * replica) {
                return response.setResume(row.getKey());
            }
            response.addEntries(Response.Entry.newBuilder().setKey(row.getKey()).setValue(row.getValue()));
        }
        return response;
    }

    private final class StandIn extends SimpleChannelInboundHandler<Frame> {
        private final int id;

        StandIn(int id) {
            this.id = id;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            Frame.Builder reply = Frame.newBuilder().setFrom(id).setSupportedLevel(FeatureLevel.SUPPORTED);
            frame.getRequestsList().forEach(request -> reply.addResponses(answer(id, request)));
            var unused = context.writeAndFlush(reply.build());
        }
    }

    private int listen(int id) {
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), new StandIn(id));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }
}
