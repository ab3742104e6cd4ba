package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.transport.FrameEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class WireDecoderTest {
    @Provide
    Arbitrary<List<Frame>> frames() {
        Arbitrary<ByteString> bytes =
                Arbitraries.bytes().array(byte[].class).ofMaxSize(300).map(ByteString::copyFrom);
        Arbitrary<Request> request = Combinators.combine(Arbitraries.longs(), bytes, bytes)
                .as((id, key, value) -> Request.newBuilder()
                        .setId(id)
                        .setKey(key)
                        .setPrewrite(Request.Prewrite.newBuilder().setValue(value))
                        .build());
        return request.list()
                .ofMaxSize(4)
                .map(requests -> Frame.newBuilder().addAllRequests(requests).build())
                .list()
                .ofMinSize(1)
                .ofMaxSize(5);
    }

    @Property(seed = "1", tries = 300)
    void framesSurviveBeingCutAnywhere(
            @ForAll("frames") List<Frame> frames, @ForAll @IntRange(min = 1, max = 999) int piece) {
        assertThat(WireDecoderFuzzer.decode(encode(frames), piece)).isEqualTo(frames);
    }

    @Property(seed = "2", tries = 500)
    void aFlippedBitNeverYieldsAnotherFrame(
            @ForAll("frames") List<Frame> frames, @ForAll @IntRange(min = 0, max = 1 << 20) int position) {
        byte[] stream = encode(frames);
        stream[position / 8 % stream.length] ^= (byte) (1 << (position % 8));
        List<Frame> decoded = WireDecoderFuzzer.decode(stream, 50);
        assertThat(decoded).hasSizeLessThan(frames.size()).isEqualTo(frames.subList(0, decoded.size()));
    }

    @Property(seed = "3", tries = 2000)
    void anyBytesAreDecodedOrRefused(@ForAll byte[] bytes) {
        WireDecoderFuzzer.fuzzerTestOneInput(bytes);
    }

    @Example
    void aFrameOfMillionsOfEmptyMessagesIsRefusedBeforeItIsParsed() {
        RaftMessage.Builder nested =
                RaftMessage.newBuilder().addAllEntries(Collections.nCopies(2_000_000, LogEntry.getDefaultInstance()));
        assertThat(WireDecoderFuzzer.decode(
                        encode(List.of(Frame.newBuilder().addRaft(nested).build())), 1 << 20))
                .isEmpty();
    }

    @Example
    void aLongFrameOfMessagesDeepInEachOtherIsRefused() {
        ByteString inner = ByteString.copyFrom(new byte[3 << 20]);
        for (int i = 0; i < 50_000; i++) {
            inner = field(Errand.Read.LINKS_FIELD_NUMBER, field(Errand.Read.Link.FILES_FIELD_NUMBER, inner));
        }
        ByteString order = field(AdminRequest.ERRAND_FIELD_NUMBER, field(Errand.READ_FIELD_NUMBER, inner));
        ByteString frame = field(Frame.REQUESTS_FIELD_NUMBER, field(Request.ADMIN_FIELD_NUMBER, order));
        assertThat(WireDecoderFuzzer.decode(WireDecoderFuzzer.greeted(Caller.framed(frame.toByteArray())), 1 << 20))
                .isEmpty();
    }

    /** By hand, since the library needs a call on the stack for each level. */
    private static ByteString field(int number, ByteString message) {
        // Without its own tag, each of these is a bare number.
        ByteString tag = UInt32Value.of(number << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)
                .toByteString();
        ByteString length = UInt32Value.of(message.size()).toByteString();
        return tag.substring(1).concat(length.substring(1)).concat(message);
    }

    @Example
    void fieldsOfANewerVersionAreKeptButCounted() {
        assertThat(WireDecoderFuzzer.decode(encode(withUnknownFields(3)), 50)).isEqualTo(withUnknownFields(3));
        assertThat(WireDecoderFuzzer.decode(encode(withUnknownFields(2_000_000)), 1 << 20))
                .isEmpty();
    }

    private static List<Frame> withUnknownFields(int count) {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        IntStream.range(0, count).forEach(field::addVarint);
        Request.Builder request = Request.newBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(999, field.build())
                        .build());
        return List.of(Frame.newBuilder().addRequests(request).build());
    }

    @Example
    void theLongestFramesPassAndLongerOnesAreNotSent() {
        Request large = Request.newBuilder()
                .setKey(ByteString.copyFrom(new byte[8 << 20]))
                .build();
        Frame.Builder frame = Frame.newBuilder().addAllRequests(Collections.nCopies(3, large));
        assertThat(WireDecoderFuzzer.decode(encode(List.of(frame.build())), 1 << 20)
                        .equals(List.of(frame.build())))
                .isTrue();
        assertThatThrownBy(() -> encode(List.of(frame.addRequests(large).build())))
                .hasMessageContaining("limit");
    }

    private static byte[] encode(List<Frame> frames) {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameEncoder());
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (Frame frame : frames) {
            channel.writeOutbound(frame);
            ByteBuf bytes = channel.readOutbound();
            stream.writeBytes(ByteBufUtil.getBytes(bytes));
            bytes.release();
        }
        return stream.toByteArray();
    }
}
