package io.lhstore.core.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopySlotsTest {
    private record Leader(int bucket, boolean isOver) implements CopySlots.Taker {}

    private final List<Integer> started = new ArrayList<>();

    @Test
    void theSmallestNodeFetchesTwoPagesAtATime() {
        CopySlots slots = askedByAll((208 << 20) / 12);
        assertThat(started).containsExactly(0, 1);

        slots.free(new Leader(1, false));
        assertThat(started).containsExactly(0, 1, 2);
    }

    @Test
    void aLargeNodeFetchesEnoughToHideALongRoundTrip() {
        askedByAll(128 << 20);
        assertThat(started).hasSize(30);
    }

    private CopySlots askedByAll(long backlogBytes) {
        CopySlots slots = new CopySlots(backlogBytes);
        IntStream.range(0, 100).forEach(n -> slots.take(new Leader(n, false), false, () -> started.add(n)));
        return slots;
    }
}
