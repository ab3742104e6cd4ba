package io.lhstore.storage.log;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.replay;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/**
 * Whatever the segments hold, a replay either reports damage, or gives batches in sequence and leaves a log that can go
 * on. {@link #fuzzerTestOneInput} is the target for Jazzer; docs/internals/testing.md has the command.
 */
public class LogFuzzTest {
    private static final long SALT = 7;
    private static final int STEP_BYTES = 4;

    @Property(tries = 400, seed = "1")
    void anySegmentsReplayOrAreDamaged(@ForAll @Size(max = 60) byte[] script) throws IOException {
        fuzzerTestOneInput(script);
    }

    /** The input is a script that builds segments, since a fuzzer would never get past a checksum by chance. */
    public static void fuzzerTestOneInput(byte[] script) throws IOException {
        Path folder = Files.createTempDirectory("lhstore-fuzz");
        try {
            writeSegments(folder, script);
            check(folder, script.length % STEP_BYTES);
        } finally {
            Disk.deleteTree(folder);
        }
    }

    private static void writeSegments(Path folder, byte[] script) throws IOException {
        byte[][] segments = new byte[3][8 * LogFrame.BLOCK];
        int[] lengths = new int[segments.length];
        for (int at = 0; at + STEP_BYTES <= script.length; at += STEP_BYTES) {
            int segment = Math.floorMod(script[at], segments.length);
            int offset = Math.floorMod(script[at + 1], 3) * LogFrame.BLOCK;
            int a = Byte.toUnsignedInt(script[at + 2]);
            int b = Byte.toUnsignedInt(script[at + 3]);
            ByteBuffer frame = ByteBuffer.wrap(segments[segment]).slice(offset, 4 * LogFrame.BLOCK);
            switch (script[at] >> 4 & 7) {
                case 0 -> frame.put(a, (byte) b);
                case 1 -> lengths[segment] = offset + a * b % LogFrame.BLOCK;
                case 2 -> seal(frame.put((a % 40 < 20 ? 8 : LogFrame.PAYLOAD_AT) + a % 20, (byte) b));
                default -> {
                    LogBatch batch = batch(1 + a % 5, b * 20);
                    LogFrame.encode(batch, SALT, frame);
                    lengths[segment] = Math.max(lengths[segment], offset + LogFrame.span(batch.getSerializedSize()));
                }
            }
        }
        for (int i = 0; i < segments.length; i++) {
            Files.write(folder.resolve(i + ".segment"), Arrays.copyOf(segments[i], lengths[i]));
        }
    }

    /** Gives a spoiled frame checksums that match. */
    private static void seal(ByteBuffer frame) {
        int length = Math.clamp(frame.getInt(16) & Integer.MAX_VALUE, 0, frame.limit() - LogFrame.PAYLOAD_AT);
        frame.putInt(20, crc(frame.slice(LogFrame.PAYLOAD_AT, length)));
        frame.putInt(24, crc(frame.slice(0, 24)));
    }

    private static int crc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static void check(Path folder, long after) throws IOException {
        LogEnd.create(folder.resolve("end"), SALT);
        try (SegmentedLog log = new SegmentedLog(folder, folder.resolve("end"), SALT, new Disk(folder))) {
            List<LogBatch> replayed;
            try {
                replayed = replay(log, after);
            } catch (UncheckedIOException refusal) {
                assertThat(refusal).hasMessageContaining("intact, but");
                return;
            } catch (DamagedException allowed) {
                return;
            }
            for (int i = 0; i < replayed.size(); i++) {
                assertThat(replayed.get(i).getSequence()).isEqualTo(after + i + 1);
            }
            log.append(batch(after + replayed.size() + 1, 10));
        }
    }
}
