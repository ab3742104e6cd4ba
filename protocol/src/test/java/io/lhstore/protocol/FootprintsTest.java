package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootprintsTest {
    @ParameterizedTest(name = "{0} rows of {1} keys take {2} bytes, and are exact at level {3}")
    @CsvSource({"2, 1, 6, 16", "16, 3, 48, 16", "3, 16, 9, 16", "17, 1, 32, 8", "300, 2, 32, 8", "5000, 1, 1, 0"})
    void itNamesEveryBucketThatWasWritten(int rows, int columns, int bytes, int exactLevel) {
        List<ByteString> keys = keys(rows, columns).toList();
        ByteString footprint = Footprints.of(keys);

        assertThat(footprint.size()).isEqualTo(bytes);
        for (int bucket = 0; bucket < 1 << exactLevel; bucket++) {
            Range range = Range.of(bucket, exactLevel);
            long written = keys.stream()
                    .filter(key -> range.contains(Keys.position(key)))
                    .count();
            assertThat(Footprints.keysIn(footprint, range))
                    .isEqualTo(written == 0 || (rows <= 16 && columns <= 15) ? written : Integer.MAX_VALUE);
        }
        assertThat(keys)
                .allMatch(key -> Footprints.touches(footprint, new Range(Keys.position(key), Keys.position(key))));
    }

    @ParameterizedTest
    @CsvSource({"17, 1", "2, 16", "1000, 1"})
    void linksShowWhetherARangeHasAllLocksOfALargeTransaction(int rows, int columns) {
        List<ByteString> keys = keys(rows, columns).toList();
        long[] links = LockChains.of(keys, Footprints.of(keys));
        for (int bucket = 0; bucket < 8; bucket++) {
            Range range = Range.of(bucket, 3);
            List<Long> all = IntStream.range(0, keys.size())
                    .filter(index -> range.contains(Keys.position(keys.get(index))))
                    .mapToObj(index -> links[index])
                    .toList();
            for (long missing : all) {
                assertThat(LockChains.areAll(all, range)).isTrue();
                assertThat(LockChains.areAll(
                                all.stream().filter(link -> link != missing).toList(), range))
                        .isFalse();
            }
        }
    }

    @Test
    void oneRowTakesNoBytesEvenWithAStandIn() {
        assertThat(Footprints.of(Stream.concat(keys(1, 1000), Stream.of(ReservedRows.standIn(7)))
                        .toList()))
                .isEmpty();
    }

    private static Stream<ByteString> keys(int rows, int columns) {
        return IntStream.range(0, rows * columns)
                .mapToObj(i -> Keys.encode(("row" + i % rows).getBytes(UTF_8), ("" + i).getBytes(UTF_8)));
    }
}
