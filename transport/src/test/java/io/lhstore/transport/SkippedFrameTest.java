package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippedFrameTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("\b".repeat(150));
    private static final Frame NEXT = Frame.newBuilder().setCluster(9).build();
    private static final Frame SKIPPED = Frame.newBuilder()
            .setCluster(7)
            .addRequests(Request.newBuilder().setId(-1).setKey(KEY))
            .addRequests(Request.newBuilder().setKey(KEY))
            .addRequests(Request.newBuilder())
            .addRequests(Request.newBuilder().setId(5))
            .setToLoop(3)
            .build();
    private static final int BODY_AT = Wire.PREAMBLE_BYTES + Wire.HEADER_BYTES;
    private static final int END = BODY_AT + SKIPPED.getSerializedSize();

    @Test
    void itsIdsAndTheNextFrameAreReadWhereverTheSkippingBegins() throws Exception {
        Frame outline = Frame.newBuilder()
                .addRequests(Request.newBuilder().setId(-1))
                .addRequests(Request.newBuilder().setId(5))
                .setToLoop(3)
                .build();
        for (int from = Wire.PREAMBLE_BYTES + 1; from < END; from++) {
            for (int step : List.of(1, 7, 33, 1000)) {
                assertThat(read(stream(), from, step)).containsExactly(new FrameDecoder.Skipped(outline), NEXT);
            }
        }
    }

    @Test
    void aDamagedOneIsNotAnswered() throws Exception {
        for (int at = BODY_AT; at < END; at++) {
            ByteBuf bytes = stream();
            bytes.setByte(at, ~bytes.getByte(at));
            assertThatThrownBy(() -> read(bytes, BODY_AT, 50)).isInstanceOf(CorruptedFrameException.class);
        }
    }

    private static ByteBuf stream() throws IOException {
        ByteBuf bytes = Unpooled.buffer();
        FrameEncoder encoder = new FrameEncoder();
        encoder.append(SKIPPED, bytes);
        encoder.append(NEXT, bytes);
        return bytes;
    }

    private static List<Object> read(ByteBuf bytes, int skipFrom, int step) throws Exception {
        List<Object> seen = new ArrayList<>();
        FrameDecoder decoder = new FrameDecoder();
        EmbeddedChannel channel = new EmbeddedChannel(decoder, new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                seen.add(event);
            }
        });
        channel.writeInbound(bytes.readRetainedSlice(skipFrom));
        assertThat(decoder.skipUnfinished(channel.pipeline())).isTrue();
        while (bytes.isReadable()) {
            assertThat(decoder.isSkipping() ? decoder.heldBytes() : 0).isZero();
            channel.writeInbound(bytes.readRetainedSlice(Math.min(step, bytes.readableBytes())));
        }
        seen.addAll(channel.inboundMessages());
        return seen;
    }
}
