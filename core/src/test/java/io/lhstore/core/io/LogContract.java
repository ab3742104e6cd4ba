package io.lhstore.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What every {@link Log} must do. */
public abstract class LogContract {
    /** Crashes the log that this last returned, if any, and opens the same disk again. It starts out empty. */
    protected abstract Log restart();

    public static LogBatch batch(long sequence, int bytes) {
        byte[] state = new byte[bytes];
        new Random(sequence).nextBytes(state);
        return LogBatch.newBuilder()
                .setSequence(sequence)
                .addRecords(LogRecord.newBuilder()
                        .setInstalled(Snapshot.newBuilder().setState(ByteString.copyFrom(state))))
                .build();
    }

    public static List<LogBatch> batches(long first, long last, int bytes) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(sequence -> batch(sequence, bytes))
                .toList();
    }

    public static List<LogBatch> replay(Log log, long sequence) {
        List<LogBatch> replayed = new ArrayList<>();
        log.replay(sequence, replayed::add);
        return replayed;
    }

    protected final Log started(List<LogBatch> batches) {
        Log log = restart();
        assertThat(replay(log, 0)).isEmpty();
        batches.forEach(log::append);
        return log;
    }

    @Test
    void replaysWhatFollowsTheSequence() {
        started(batches(1, 5, 100));
        for (int sequence = 0; sequence <= 5; sequence++) {
            assertThat(replay(restart(), sequence)).isEqualTo(batches(sequence + 1, 5, 100));
        }
    }

    @Test
    void goesOnAfterEverythingWasDropped() {
        started(batches(1, 20, 300_000)).dropThrough(20);
        Log log = restart();
        assertThat(replay(log, 20)).isEmpty();
        log.append(batch(21, 10));
        assertThat(replay(restart(), 20)).containsExactly(batch(21, 10));
    }

    @Test
    void aLogThatEndsBeforeTheRowsIsDamaged() {
        started(batches(1, 3, 100));
        assertThatThrownBy(() -> replay(restart(), 4)).isInstanceOf(DamagedException.class);
    }

    @Test
    void anEmptyLogBesideRowsIsDamaged() {
        assertThatThrownBy(() -> replay(restart(), 1)).isInstanceOf(DamagedException.class);
    }

    @Test
    void aLogThatDroppedWhatOldRowsNeedIsDamaged() {
        Log log = started(List.of());
        for (LogBatch batch : batches(1, 60, 300_000)) {
            log.append(batch);
            log.dropThrough(batch.getSequence() - 1);
        }
        assertThatThrownBy(() -> replay(restart(), 2)).isInstanceOf(DamagedException.class);
    }

    @Test
    void keepsEveryBatchThroughRandomDropsAndRestarts() {
        Random random = new Random(1);
        Log log = started(List.of());
        List<LogBatch> kept = new ArrayList<>();
        long dropped = 0;
        for (long sequence = 1; sequence <= 400; sequence++) {
            kept.add(batch(sequence, random.nextInt(1 << random.nextInt(21))));
            log.append(kept.getLast());
            if (random.nextInt(20) == 0) {
                int count = random.nextInt(kept.size() + 1);
                kept.subList(0, count).clear();
                dropped += count;
                log.dropThrough(dropped);
            }
            if (random.nextInt(40) == 0) {
                log = restart();
                assertThat(replay(log, dropped)).isEqualTo(kept);
            }
        }
        assertThat(log.freeBytes()).isPositive();
    }
}
