package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.changes;
import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With real times and enough versions for many epochs, which the model's runs have not. */
class ChangeIndexTest {
    private final TestFolder folder = new TestFolder();
    private final TreeMap<ByteString, Version> newest = new TreeMap<>(Keys.ORDER);
    private final Random random = new Random(1);

    @TempDir
    Path path;

    private Rows rows;
    private long now = Timestamps.ofMillis(1_800_000_000_000L);
    private long sequence;

    @BeforeEach
    void open() {
        rows = folder.reopen(path).rows();
    }

    @AfterEach
    void close() {
        folder.close();
    }

    @Test
    void onlyChangedRowsAreLookedAtWhereverTheyAre() {
        write(50_000, 50_000);
        now += Timestamps.ofMillis(100);
        long since = now;
        write(500, 50_000);
        assertThat(keysLookedAt(since)).as("in a stage").isLessThanOrEqualTo(500);
        for (int drain = 0; drain < 5; drain++) {
            write(20, 50_000);
            rows.flush();
        }
        assertThat(keysLookedAt(since)).as("after drains").isLessThanOrEqualTo(600);
        open();
        assertThat(keysLookedAt(since)).as("after a start").isLessThanOrEqualTo(600);
        assertThat(changes(rows, Range.ALL, since, now + 1, 7)).isEqualTo(expected(Range.ALL, since));
    }

    @Test
    void changesAreExactAlsoBeyondWhatTheIndexHolds() {
        List<Long> times = new ArrayList<>();
        for (int round = 0; round < 28; round++) {
            times.add(now);
            // Rows of the first rounds are never written again.
            write(30_000, 150_000 - 3000 * round);
            if (round == 15) {
                rows.keepDeletionsFrom(times.get(2));
                rows.collect(now);
            }
        }
        for (long since : times.subList(2, times.size())) {
            Range range = Range.of(random.nextInt(16), 4);
            assertThat(changes(rows, range, since, now + 1, 1000)).isEqualTo(expected(range, since));
        }
        assertThat(keysLookedAt(times.get(2))).as("the oldest epochs are gone").isEqualTo(newest.size());
        assertThat(keysLookedAt(times.get(26))).isLessThan(newest.size() / 2);
    }

    private void write(int versions, int rowCount) {
        for (int i = 0; i < versions; i++) {
            now += Timestamps.ofMillis(1);
            ByteString value = i % 10 == 0 && rowCount < 50_000 ? null : ByteString.copyFromUtf8("v");
            Version version = new Version(key("row" + random.nextInt(rowCount), ""), now - 1, now, value);
            rows.write(++sequence, List.of(version));
            newest.put(version.key(), version);
        }
    }

    private List<Version> expected(Range range, long since) {
        return newest.values().stream()
                .filter(version -> version.commit() >= since && range.contains(Keys.position(version.key())))
                .toList();
    }

    private int keysLookedAt(long since) {
        AtomicInteger keys = new AtomicInteger();
        for (ByteString from = Keys.startOf(0); from != null; ) {
            from = rows.changes(new Rows.Query(
                            since,
                            0,
                            now + 1,
                            from,
                            ByteString.EMPTY,
                            -1,
                            10_000,
                            1 << 20,
                            true,
                            _ -> keys.incrementAndGet() > 0))
                    .resume();
        }
        return keys.get();
    }
}
