package io.lhstore.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Pins what {@link Encoding#toByteString} assumes of protobuf: a shared piece of its buffer would be written over. */
class EncodingTest {
    private static final int MESSAGE_BYTES = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void smallValuesThatFillTheBufferManyTimesStayIntact() {
        assertIntact(() -> random.nextInt(200), value -> value);
    }

    @Test
    void valuesAroundTheBuffersSizeStayIntact() {
        assertIntact(() -> (random.nextInt(1, 5) << 13) + random.nextInt(-20, 20), value -> value);
    }

    @Test
    void valuesInPiecesStayIntact() {
        assertIntact(() -> random.nextInt(100_000), value -> value.concat(noise(random.nextInt(100_000))));
    }

    @Test
    void valuesOutsideTheHeapStayIntact() {
        assertIntact(() -> random.nextInt(100_000), value -> {
            ByteBuffer direct = ByteBuffer.allocateDirect(value.size());
            value.copyTo(direct);
            return UnsafeByteOperations.unsafeWrap(direct.flip());
        });
    }

    @Test
    void aLargeValueIsNotCopied() {
        byte[] value = new byte[1 << 20];
        ByteString encoded = Encoding.of(Command.newBuilder()
                        .setValue(UnsafeByteOperations.unsafeWrap(value))
                        .build())
                .toByteString();
        Arrays.fill(value, (byte) 1);
        assertThat(encoded.byteAt(encoded.size() / 2)).isEqualTo((byte) 1);
    }

    private void assertIntact(IntSupplier sizes, UnaryOperator<ByteString> form) {
        Commands.Builder commands = Commands.newBuilder();
        for (int bytes = 0; bytes < MESSAGE_BYTES; ) {
            ByteString value = form.apply(noise(sizes.getAsInt()));
            commands.addCommands(Command.newBuilder().setValue(value));
            bytes += value.size();
        }
        Commands message = commands.build();
        int firstDifference =
                Arrays.mismatch(Encoding.of(message).toByteString().toByteArray(), message.toByteArray());
        assertThat(firstDifference).isEqualTo(-1);
    }

    private ByteString noise(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
