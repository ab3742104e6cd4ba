package io.lhstore.client.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.StoredValues;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueCodecTest {
    @Test
    void everyValueComesBackAndGrowsByAtMostOneByte() {
        Random random = new Random(1);
        for (int size :
                new int[] {0, 1, 255, 256, 257, 2500, 8191, 8192, 65_536, 256 << 10, (256 << 10) + 1, Limits.VALUE_BYTES
                }) {
            for (int noise : new int[] {0, size / 2, size}) {
                byte[] value = new byte[size];
                for (int i = 0; i < noise; i++) {
                    value[i] = (byte) random.nextInt();
                }
                ByteString given = ByteString.copyFrom(value);
                for (ByteString packed : List.of(ValueCodec.pack(given), ValueCodec.packWithZstd(given))) {
                    assertThat(ValueCodec.unpack(packed)).isEqualTo(value);
                    assertThat(packed.size())
                            .isLessThanOrEqualTo(size >= 2500 && noise < size ? size * 6 / 10 : size + 1);
                }
            }
        }
    }

    @Test
    void onlyLargeValuesGetZstd() {
        assertThat(ValueCodec.packWithZstd(ByteString.copyFrom(new byte[8191])).byteAt(0))
                .isEqualTo(StoredValues.LZ4);
        assertThat(ValueCodec.packWithZstd(ByteString.copyFrom(new byte[8192])).byteAt(0))
                .isEqualTo(StoredValues.ZSTD);
    }

    @Test
    void aFrameThatIsTooLargeOrNotWholeIsRefusedAndHarmsNoLaterOne() {
        byte[] value = "some text".repeat(100_000).getBytes(UTF_8);
        ByteString sound = ByteString.copyFrom(Zstd.compress(value));
        byte[] large = Zstd.compress(new byte[Limits.VALUE_BYTES + 1]);
        byte[] understated = large.clone();
        ByteBuffer.wrap(understated).order(ByteOrder.LITTLE_ENDIAN).putInt(6, 300_000);
        assertThat(Zstd.getFrameContentSize(understated)).isEqualTo(300_000);
        byte[] unsized;
        try (ZstdCompressCtx context = new ZstdCompressCtx()) {
            unsized = context.setContentSize(false).compress(value);
        }
        ByteString form = ByteString.copyFrom(new byte[] {StoredValues.ZSTD});
        for (ByteString frame : List.of(
                ByteString.EMPTY,
                ByteString.copyFromUtf8("junk"),
                sound.substring(0, sound.size() - 1),
                sound.concat(sound),
                ByteString.copyFrom(large),
                ByteString.copyFrom(understated),
                ByteString.copyFrom(unsized))) {
            assertThatThrownBy(() -> ValueCodec.unpack(form.concat(frame))).hasMessageContaining("does not know");
            assertThat(ValueCodec.unpack(form.concat(sound))).isEqualTo(value);
        }
    }

    @Test
    void moreThreadsThanCoresEachGetTheirOwnValues() {
        ExecutorService threads = Executors.newCachedThreadPool();
        List<CompletableFuture<Boolean>> same = IntStream.range(0, 200)
                .mapToObj(i -> ByteString.copyFromUtf8(("value " + i).repeat(50_000)))
                .map(value -> CompletableFuture.supplyAsync(
                        () -> ByteString.copyFrom(ValueCodec.unpack(ValueCodec.packWithZstd(value)))
                                .equals(value),
                        threads))
                .toList();
        threads.shutdown();
        assertThat(same).allMatch(CompletableFuture::join);
    }

    /** Leaves a frame of its own in place of the one that it has read. */
    static final class Application {
        private Application() {}

        public static void main(String[] arguments) throws IOException {
            Path file = Path.of(arguments[0]);
            byte[] value = ValueCodec.unpack(ByteString.copyFrom(Files.readAllBytes(file)));
            Files.write(
                    file, ValueCodec.packWithZstd(ByteString.copyFrom(value)).toByteArray());
        }
    }

    @Test
    void aProgramWithNoUsableTemporaryFolderReadsAndWritesTheSameFrames(@TempDir Path folder) throws Exception {
        ByteString page = ByteString.copyFromUtf8(
                new Random(1).ints(300_000, 0, 5000).mapToObj(i -> "<p>" + i).collect(joining()));
        Path file = Files.write(
                folder.resolve("value"), ValueCodec.packWithZstd(page).toByteArray());
        Process application = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + file,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName(),
                        file.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(application.getInputStream().readAllBytes(), UTF_8);
        assertThat(application.waitFor()).as(output).isZero();

        ByteString written = ByteString.copyFrom(Files.readAllBytes(file));
        assertThat(written.equals(ValueCodec.packWithZstd(page)))
                .as("the native library made it")
                .isFalse();
        assertThat(written.byteAt(0)).isEqualTo(StoredValues.ZSTD);
        assertThat(ValueCodec.unpack(written)).isEqualTo(page.toByteArray());
    }

    @Test
    void anUnknownFormIsRefused() {
        assertThatThrownBy(() -> ValueCodec.unpack(ByteString.copyFromUtf8("raw bytes")))
                .hasMessageContaining("does not know");
    }
}
