package io.lhstore.client.engine.reads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class OverlappingListingsTest {
    private static final int COLUMNS = 12;

    private final Random random = new Random(1);

    @Test
    void eachListedKeyIsCheckedOnceAndNoOtherAtAll() {
        for (int round = 0; round < 2000; round++) {
            List<RowSpan> listed =
                    Stream.generate(this::anySpan).limit(random.nextInt(8)).toList();
            Reads reads = new Reads();
            listed.forEach(reads::listed);
            List<RowSpan> checked = reads.toCheck(Set.of());
            for (int i = 0; i < 2 * COLUMNS; i++) {
                ByteString key = key(i / COLUMNS, i % COLUMNS);
                assertThat(checked.stream().filter(span -> span.contains(key)))
                        .hasSize(listed.stream().anyMatch(span -> span.contains(key)) ? 1 : 0);
            }
        }
    }

    private RowSpan anySpan() {
        int row = random.nextInt(2);
        ByteString end = random.nextInt(5) == 0 ? ByteString.EMPTY : key(row, random.nextInt(COLUMNS));
        return new RowSpan(key(row, random.nextInt(COLUMNS)), end);
    }

    private static ByteString key(int row, int column) {
        return Keys.encode(new byte[] {(byte) ('a' + row)}, new byte[] {(byte) column});
    }
}
