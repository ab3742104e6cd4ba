package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.SweptSpan;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class SweptSpansTest {
    @Test
    void aUnionJoinsWhatTouchesAndKeepsTheGaps() {
        SweptSpan rest = SweptSpans.of(-9, ByteString.EMPTY);
        assertThat(SweptSpans.union(
                        Stream.of(span(-5, -3), rest, span(5, 7), span(1, 5), span(2, 3), span(8, 8), span(9, 10))))
                .containsExactly(span(1, 7), span(9, 10), rest);
    }

    @Test
    void aSpanEndsBeforeTheRowOfItsEndAndSoHasNoName() {
        ByteString end = Keys.encode(Keys.utf8("somebody@example.org"), Keys.utf8("m"));
        long position = Keys.position(end);
        assertThat(SweptSpans.of(position - 1, end)).isEqualTo(span(position - 1, position));
    }

    @Test
    void aStoredSpanThatEndsWithinARowHasTheColumnsBeforeItsEnd() {
        ByteString row = Keys.encode(new byte[] {1}, new byte[0]);
        ByteString end = row.concat(ByteString.copyFromUtf8("m"));
        List<SweptSpan> spans = List.of(
                SweptSpan.newBuilder().setFirst(Keys.position(row)).setEnd(end).build());
        assertThat(Stream.of(Keys.startOf(Keys.position(row) - 1), row, end))
                .filteredOn(key -> SweptSpans.include(spans, key))
                .containsExactly(row);
    }

    @Test
    void thereAreNeverMany() {
        assertThat(SweptSpans.union(LongStream.range(0, 1000).mapToObj(i -> span(2 * i, 2 * i + 1))))
                .hasSize(256);
    }

    private static SweptSpan span(long first, long end) {
        return SweptSpans.of(first, Keys.startOf(end));
    }
}
