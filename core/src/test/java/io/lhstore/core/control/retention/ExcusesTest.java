package io.lhstore.core.control.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Placement;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExcusesTest {
    private static final long WINDOW = Settings.DEFAULTS.get(Setting.REPAIR_MILLIS);

    private final Excuses excuses = new Excuses(new Layout(), Settings.DEFAULTS);
    private long now = 10 * WINDOW;

    @Test
    void aBucketThatWasAwaitedForAWholeWindowIsExcused() {
        endWindow(2, 0);
        endWindow(2, 0);
        assertThat(excuses.buckets()).containsExactly(1);
    }

    @Test
    void aNewControllerHasNotWaitedForAnybody() {
        endWindow(2, 0);
        assertThat(excuses.buckets()).isEmpty();
    }

    @Test
    void aBucketThatHasJustSplitOffWasNotSilent() {
        endWindow(2, 0, 1);
        endWindow(3, 0, 1);
        assertThat(excuses.buckets()).isEmpty();
    }

    @Test
    void norWasOneThatWasCleanThroughALongRoundAndHadNothingToSay() {
        excuses.hear(1);
        endWindow(2, 0);
        excuses.hear(1);
        endWindow(2);
        assertThat(excuses.buckets()).isEmpty();
    }

    private void endWindow(int buckets, int... cleanOnes) {
        var clean = new BitSet();
        IntStream.of(cleanOnes).forEach(clean::set);
        now += WINDOW;
        excuses.excuseSilent(buckets, _ -> Placement.getDefaultInstance(), clean, 1, now);
    }
}
