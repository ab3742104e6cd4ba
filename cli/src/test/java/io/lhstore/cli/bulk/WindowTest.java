package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.protocol.Keys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class WindowTest {
    @Test
    void aBatchHasKeysOfFewBucketsAndTheNextIsFarAway() {
        Window window = new Window();
        for (int i = 0; i < 64_000; i++) {
            window.add(new Cell(Key.of("row" + i), new byte[0]), Bookmark.Place.START);
        }
        List<List<Long>> buckets = new ArrayList<>();
        window.batches(1 << 20)
                .forEachRemaining(batch -> buckets.add(batch.stream()
                        .map(cell -> Keys.position(cell.key().encoded()) >>> 54)
                        .distinct()
                        .toList()));

        assertThat(buckets).hasSize(64).allMatch(some -> some.size() <= 20);
        assertThat(buckets.get(1).getFirst() - buckets.get(0).getFirst()).isGreaterThan(400);
    }

    @Test
    void theLastCellOfEachKeyIsSentLastHoweverTheWindowsFall() throws Exception {
        Windows windows = new Windows(new Width());
        Map<Key, String> expected = new HashMap<>();
        Map<Key, String> sent = new HashMap<>();
        Random random = new Random(1);
        try (var thread = Executors.newSingleThreadExecutor()) {
            Future<Integer> lines = thread.submit(() -> sendAll(windows, sent));
            try {
                for (int line = 1; line <= 100_000; line++) {
                    byte[] value =
                            line % 5 == 0 ? null : (line + " ").repeat(line % 7).getBytes(UTF_8);
                    Cell cell = new Cell(Key.of("row" + random.nextInt(100), "c" + random.nextInt(100)), value);
                    expected.put(cell.key(), text(cell));
                    assertThat(windows.add(cell, Bookmark.Place.START)).isTrue();
                    if (line % 25_000 == 0) {
                        assertThat(windows.await()).isTrue();
                        assertThat(sent).isEqualTo(expected);
                    }
                }
            } finally {
                windows.close();
            }
            assertThat(lines.get()).isEqualTo(100_000);
        }
    }

    private static int sendAll(Windows windows, Map<Key, String> sent) throws IOException {
        int lines = 0;
        for (Windows.Taken taken; (taken = windows.take()) != null; ) {
            taken.window()
                    .batches(10_000)
                    .forEachRemaining(batch -> batch.forEach(cell -> sent.put(cell.key(), text(cell))));
            lines += taken.window().end().lines();
            if (taken.isAwaited()) {
                windows.committed();
            }
        }
        return lines;
    }

    private static String text(Cell cell) {
        return new String(Objects.requireNonNullElse(cell.value(), new byte[] {'-'}), UTF_8);
    }
}
