package io.lhstore.core.txn.view;

import static io.lhstore.core.io.RowsContract.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class CellTableTest {
    private static final int SLICE_KEYS = 50;

    private final CellTable table = new CellTable(SLICE_KEYS);
    private final Set<Cell> model = new HashSet<>();
    private final Random random = new Random(1);
    private int slicings;

    @Test
    void aSpanHasItsCellsWhileTheTableGrowsAndShrinks() {
        // It keeps those of the first round, whose keys have other cells in the second.
        List<Cell> made = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 2000; i++) {
                made.add(table.obtain(anyKey(random.nextInt(10))));
                model.add(made.getLast());
                if (i > 1000 * round) {
                    check();
                }
                if (i % 5 == 0) {
                    Cell gone = made.get(random.nextInt(made.size()));
                    table.remove(gone);
                    model.remove(gone);
                }
            }
            Collections.shuffle(made, random);
            for (Cell cell : made) {
                table.remove(cell);
                model.remove(cell);
                check();
            }
            assertThat(table.isEmpty()).isTrue();
        }
        assertThat(slicings).isGreaterThan(500);
    }

    /** The two endings have one hash code. */
    private ByteString anyKey(int row) {
        return key("row" + row, random.nextInt(200) + (random.nextBoolean() ? "Aa" : "BB"));
    }

    private void check() {
        if (random.nextInt(10) == 0) {
            int row = random.nextInt(10);
            RowSpan span = new RowSpan(anyKey(row), random.nextBoolean() ? anyKey(row) : ByteString.EMPTY);
            boolean backwards = random.nextBoolean();
            Set<Cell> expected =
                    model.stream().filter(cell -> span.contains(cell.key)).collect(Collectors.toSet());
            assertThat(table.within(Span.of(span))).containsExactlyInAnyOrderElementsOf(expected);
            // Cells come and go between the steps of the sorting.
            if (!table.prepareSlices()) {
                return;
            }
            slicings++;
            Set<Cell> found = new HashSet<>();
            for (Span rest = Span.of(span); rest != null; ) {
                Cells.Slice slice = table.slice(rest, backwards);
                assertThat(slice.cells()).hasSizeLessThanOrEqualTo(SLICE_KEYS).noneMatch(found::contains);
                found.addAll(slice.cells());
                rest = slice.rest();
            }
            assertThat(found).isEqualTo(expected);
        }
    }
}
