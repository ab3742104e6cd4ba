package io.lhstore.storage.memory;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.record.FlatKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitBoundsTest {
    private final CommitBounds bounds = new CommitBounds(10);

    @Test
    void noBoundIsBelowItsKeysNewestCommit() {
        assertThat(bounds.raise(row(-1), 1)).isEqualTo(10);
        int keys = 100_000;
        IntStream.range(0, keys).forEach(i -> bounds.raise(row(i), 2 * keys - i));
        assertThat(IntStream.range(0, keys).filter(i -> bounds.raise(row(i), 1) < 2 * keys - i))
                .isEmpty();
    }

    @Test
    void theLaterCommitsOfOtherKeysSeldomCostALookup() {
        IntStream.range(0, 5000).forEach(i -> bounds.raise(row(i), 30));
        assertThat(IntStream.range(5000, 25_000).filter(i -> bounds.raise(row(i), 20) > 20))
                .hasSizeLessThan(100);
    }

    private static FlatKey row(int number) {
        return new FlatKey(key("row" + number, ""));
    }
}
