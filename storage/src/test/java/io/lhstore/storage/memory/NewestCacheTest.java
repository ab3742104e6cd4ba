package io.lhstore.storage.memory;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NewestCacheTest {
    private static final FlatKey READ = row(-1);
    private static final FlatKey UNREAD = row(-2);

    @AutoClose
    private final NewestCache cache = new NewestCache(9 << 20);

    private static FlatKey row(int number) {
        return new FlatKey(key("row" + number, ""));
    }

    private void write(FlatKey key, int value, boolean isNew) {
        cache.written(key, ByteBuffer.wrap(new byte[] {(byte) value}), isNew);
    }

    private void writeAndRead(FlatKey key, int value) {
        writeAndRead(key, ByteBuffer.wrap(new byte[] {(byte) value}));
    }

    private void writeAndRead(FlatKey key, ByteBuffer value) {
        cache.written(key, value, true);
        cache.get(key, true);
    }

    @Test
    void anEntryOnTrialFollowsWritesOnlyOnceItWasRead() {
        write(READ, 1, true);
        write(UNREAD, 1, true);
        assertThat(cache.get(READ, true)).containsExactly(1);
        assertThat(cache.get(UNREAD, false)).containsExactly(1);
        write(READ, 2, false);
        write(UNREAD, 2, false);
        assertThat(cache.get(READ, true)).containsExactly(2);
        assertThat(cache.get(UNREAD, true)).isNull();
    }

    @Test
    void anEntryThatStaysOnTrialIsWrittenOverAndDoesNotTurnTheRing() {
        write(READ, 1, true);
        for (int i = 0; i < 1_000_000; i++) {
            write(UNREAD, i % 100, true);
        }
        assertThat(cache.get(READ, false)).containsExactly(1);
        assertThat(cache.get(UNREAD, false)).containsExactly(99);
    }

    @Test
    void anEntryThatIsReadOutlivesLapsOfTheRing() {
        writeAndRead(READ, 1);
        writeAndRead(UNREAD, 1);
        for (int i = 0; i < 30_000; i++) {
            writeAndRead(row(i), ByteBuffer.allocate(1000));
            if (i % 500 == 0) {
                assertThat(cache.get(READ, true)).containsExactly(1);
            }
        }
        assertThat(cache.get(UNREAD, true)).isNull();
    }

    @Test
    void overwritesDoNotPushOtherEntriesOut() {
        writeAndRead(UNREAD, 1);
        for (int i = 0; i < 30_000; i++) {
            writeAndRead(READ, ByteBuffer.allocate(1000).putInt(0, i));
        }
        assertThat(ByteBuffer.wrap(cache.get(READ, true)).getInt()).isEqualTo(29_999);
        assertThat(cache.get(UNREAD, true)).containsExactly(1);
    }

    @Test
    void aLookupDuringOverwritesSeesOneWholeValueAndNeverAnOlderOne() {
        long last = 300_000;
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            ByteBuffer value = ByteBuffer.allocate(1000);
            for (long version = 1; version <= last; version++) {
                writeAndRead(READ, value.putLong(0, version).putLong(992, version));
                // These turn the ring, so that the entry is also renewed.
                writeAndRead(row((int) version), value);
            }
        });
        long seen = 0;
        for (boolean done = false; !done; ) {
            done = writing.isDone();
            byte[] value = cache.get(READ, true);
            if (value != null) {
                ByteBuffer bytes = ByteBuffer.wrap(value);
                assertThat(bytes.getLong(0)).isEqualTo(bytes.getLong(992)).isGreaterThanOrEqualTo(seen);
                seen = bytes.getLong(0);
            }
        }
        assertThat(seen).isEqualTo(last);
    }

    @Test
    void aClearVoidsOnlyItsRangeAndManyClearsVoidAtLeastTheirs() {
        for (int round = 0; round < 100; round++) {
            Range range = Range.of(round % 4, 2);
            for (int i = 0; i < 50; i++) {
                writeAndRead(row(i), round);
            }
            cache.clear(range);
            for (int i = 0; i < 50; i++) {
                if (range.contains(row(i).position)) {
                    assertThat(cache.get(row(i), true)).isNull();
                } else if (round < 4) {
                    assertThat(cache.get(row(i), true)).containsExactly(round);
                }
            }
        }
    }

    @Test
    void refusesWhatWasLookedUpBeforeAWrite() {
        int ticket = cache.ticket(READ);
        write(READ, 2, false);
        cache.fill(READ, ticket, new byte[] {1});
        assertThat(cache.get(READ, true)).isNull();
    }
}
