package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Gap;
import io.lhstore.client.Key;
import io.lhstore.protocol.Range;
import org.junit.jupiter.api.Test;

class PartGapsTest {
    @Test
    void keysAreNamedWithinThePartsShareAndThenCoveredByOneRange() {
        PartGaps gaps = new PartGaps(Range.of(0, 4));
        gaps.add(new Gap(5, 9, null));
        for (int position = 10; position < 40; position++) {
            gaps.add(longKeyAt(position));
        }
        assertThat(gaps.list()).hasSize(31).endsWith(longKeyAt(39));

        for (int position = 40; position < 8000; position++) {
            gaps.add(longKeyAt(position));
        }
        assertThat(gaps.list()).containsExactly(new Gap(5, 7999, null));
    }

    private static Gap longKeyAt(long position) {
        return new Gap(position, position, Key.of("r".repeat(8000), "c" + position));
    }
}
