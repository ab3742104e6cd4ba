package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.FrameDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A target for Jazzer. docs/internals/testing.md has the command. */
public final class WireDecoderFuzzer {
    private WireDecoderFuzzer() {}

    /** Tries the input as a whole stream, as what follows the preamble, and as a frame's body with a good checksum. */
    public static void fuzzerTestOneInput(byte[] input) {
        for (byte[] stream : List.of(input, greeted(input), greeted(Caller.framed(input)))) {
            List<Frame> frames = decode(stream, 7);
            assertThat(decode(stream, Integer.MAX_VALUE / 2)).isEqualTo(frames);
            for (Frame frame : frames) {
                assertThat(decode(greeted(Caller.framed(frame.toByteArray())), 100))
                        .containsExactly(frame);
                if (Role.CLIENT.maySend(frame)) {
                    assertThat(frame.toBuilder().clearCluster().clearRequests().build())
                            .isEqualTo(Frame.getDefaultInstance());
                }
            }
        }
    }

    /** Also checks that the decoder fails at most once, in the one way that it may, and releases every buffer. */
    static List<Frame> decode(byte[] stream, int piece) {
        List<Frame> frames = new ArrayList<>();
        List<Throwable> failures = new ArrayList<>();
        List<ByteBuf> buffers = new ArrayList<>();
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(), new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object frame) {
                frames.add((Frame) frame);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                failures.add(cause);
            }
        });
        for (int from = 0; from < stream.length; from += piece) {
            buffers.add(Unpooled.copiedBuffer(stream, from, Math.min(piece, stream.length - from)));
            channel.writeInbound(buffers.getLast());
        }
        channel.finish();
        assertThat(failures).hasSizeLessThan(2).allMatch(CorruptedFrameException.class::isInstance);
        assertThat(buffers).allMatch(buffer -> buffer.refCnt() == 0);
        return frames;
    }

    static byte[] greeted(byte[] rest) {
        return ByteBuffer.allocate(Caller.PREAMBLE.length + rest.length)
                .put(Caller.PREAMBLE)
                .put(rest)
                .array();
    }
}
