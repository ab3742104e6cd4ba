package io.lhstore.client.engine.reads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.ScanPart;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class CountRoundTest {
    private static final long TABLE = TableIds.ordered(1);

    /** A limited certificate would be shown another key in its place. */
    @Test
    void noPartBeginsOutsideTheFiltersRows() {
        assertThat(partsFrom("")).map(ScanPart::getFrom).containsExactly(ByteString.EMPTY);
        assertThat(partsFrom("org")).map(ScanPart::getFrom).containsExactly(ByteString.EMPTY);
        assertThat(partsFrom("org.")).map(ScanPart::getFrom).containsExactly(key("org."));
        assertThat(partsFrom("org.a")).map(ScanPart::getFrom).containsExactly(key("org.a"));
        assertThat(partsFrom("org/")).isEmpty();
    }

    private static List<ScanPart> partsFrom(String row) {
        ScanFilter filter = ScanFilter.newBuilder()
                .setTable(TABLE)
                .setRowPrefix(ByteString.copyFromUtf8("org."))
                .build();
        return CountRound.inOrder(new Layout(), filter, Range.ALL, key(row));
    }

    private static ByteString key(String row) {
        return RowOrder.startOf(TABLE, ByteString.copyFromUtf8(row));
    }
}
