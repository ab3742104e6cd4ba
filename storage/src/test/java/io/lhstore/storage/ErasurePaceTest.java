package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A large node in small. A real one calls five times a second, so 220 MB with a call every half hour stand for 2 TB.
 * The clock stands still while RocksDB compacts, so this tests the pace, and not the machine.
 */
@NullMarked
class ErasurePaceTest {
    private static final long DAY = 86_400_000;
    private static final long BETWEEN_CALLS = DAY / 48;
    private static final int BYTES = 220_000_000;

    /** With less, a round has so many steps that each gets only two calls. A real step gets a thousand. */
    private static final long MEMORY_BYTES = 1 << 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private long sequence;
    private RocksRows rows;

    @BeforeEach
    void create(@TempDir Path path) throws IOException {
        Files.createDirectory(path.resolve("rows"));
        RocksRows.create(path, MEMORY_BYTES, new Disk(path));
        rows = RocksRows.open(path, MEMORY_BYTES, new Disk(path));
    }

    @AfterEach
    void close() {
        rows.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 20_000})
    void aBusyNodeKeepsTheDeadline(int valueBytes) throws InterruptedException {
        for (int part = 0; part < 50; part++) {
            write("part" + part + "-", BYTES / 50 / valueBytes, valueBytes);
        }
        rows.yieldToTransactions(true);
        long longest = 0;
        for (long now = 1000 * DAY; now < 1001 * DAY + DAY / 2; now += BETWEEN_CALLS) {
            write("hot", 20, valueBytes);
            rows.collect(10 * sequence);
            rows.erase(now, DAY);
            longest = Math.max(longest, rows.metrics().get("erasure_age_seconds"));
            while (rows.metrics().get("erasure_compacting") > 0) {
                Thread.sleep(5);
            }
        }
        assertThat(longest * 1000).isBetween(DAY / 2, DAY * 7 / 8);
    }

    private void write(String prefix, int count, int valueBytes) {
        sequence++;
        List<RowChange> changes = IntStream.range(0, count)
                .<RowChange>mapToObj(i -> {
                    byte[] noise = new byte[valueBytes];
                    random.nextBytes(noise);
                    return new RowChange.Version(
                            key(prefix + i, ""), 10 * sequence - 1, 10 * sequence, ByteString.copyFrom(noise));
                })
                .toList();
        rows.write(sequence, changes);
    }
}
