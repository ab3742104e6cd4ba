package io.lhstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Up to 1,024 buckets only a hash's low ten bits matter, so those files are checked for every hash. */
class LhTest {
    private static final int LARGEST = 1024;

    /** The file as splits make it, with none of the arithmetic under test. */
    private static final class File {
        final int[] levels = new int[LARGEST + 1];
        final int[] owners = new int[2 * LARGEST];
        int size = 1;
        int next;

        void split() {
            int bit = 1 << levels[next];
            for (int hash = 0; hash < owners.length; hash++) {
                if (owners[hash] == next && (hash & bit) != 0) {
                    owners[hash] = size;
                }
            }
            levels[size++] = ++levels[next];
            next = size == 2 * bit ? 0 : next + 1;
        }

        static File of(int size) {
            File file = new File();
            while (file.size < size) {
                file.split();
            }
            return file;
        }
    }

    @Test
    void theArithmeticDescribesTheFileThatSplitsMake() {
        for (File file = new File(); file.size <= LARGEST; file.split()) {
            int size = file.size;
            assertThat(Lh.splitPointer(size)).isEqualTo(file.next);
            assertThat(Lh.level(size)).isEqualTo(file.levels[file.next]);
            assertThat(Lh.child(file.next, Lh.level(size))).isEqualTo(size);
            assertThat(Lh.parent(size)).isEqualTo(file.next);
            for (int bucket = 0; bucket < size; bucket++) {
                assertThat(Lh.bucketLevel(bucket, size)).isEqualTo(file.levels[bucket]);
            }
            assertThat(IntStream.range(0, file.owners.length)
                            .map(hash -> Lh.address(hash, size))
                            .toArray())
                    .isEqualTo(file.owners);
        }
    }

    @Test
    void everyImageReachesEveryOwnerWithinTwoForwardsAndIsAdjustedTowardsTheFile() {
        int most = IntStream.rangeClosed(1, LARGEST)
                .parallel()
                .map(size -> mostForwards(File.of(size)))
                .max()
                .orElseThrow();
        assertThat(most).isEqualTo(2);
    }

    private static int mostForwards(File file) {
        int most = 0;
        for (int image = 1; image <= file.size; image++) {
            for (int hash = 0; hash < LARGEST; hash++) {
                int addressed = Lh.address(hash, image);
                int forwards = 0;
                for (int bucket = addressed; bucket != file.owners[hash] && forwards < 3; forwards++) {
                    bucket = Lh.forward(hash, bucket, file.levels[bucket]);
                    if (bucket >= file.size) {
                        fail("file %d, image %d, hash %d: sent to bucket %d", file.size, image, hash, bucket);
                    }
                }
                int adjusted = Lh.adjustedImage(addressed, file.levels[addressed]);
                if (forwards > 2 || adjusted > file.size || (forwards > 0 && adjusted <= image)) {
                    fail(
                            "file %d, image %d, hash %d: %d forwards, then %d",
                            file.size, image, hash, forwards, adjusted);
                }
                most = Math.max(most, forwards);
            }
        }
        return most;
    }

    @Test
    void theBucketsRangesTileAllPositions() {
        for (File file = new File(); file.size <= LARGEST; file.split()) {
            List<Range> ranges = new ArrayList<>();
            for (int bucket = 0; bucket < file.size; bucket++) {
                ranges.add(Range.of(bucket, file.levels[bucket]));
            }
            ranges.sort(Comparator.comparing(Range::first, Long::compareUnsigned));
            long expected = 0;
            for (Range range : ranges) {
                assertThat(range.first()).isEqualTo(expected);
                expected = range.last() + 1;
            }
            assertThat(expected).isZero();
        }
    }

    @Property(seed = "1", tries = 20_000)
    void largeFilesAndWholeHashesObeyTheSameRules(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 1 << 29) int one,
            @ForAll @IntRange(min = 1, max = 1 << 29) int other) {
        long hash = seed * 0x9e37_79b9_7f4a_7c15L;
        int size = Math.max(one, other);
        int bucket = Lh.address(hash, Math.min(one, other));
        for (int forwards = 0; forwards < 2; forwards++) {
            bucket = Lh.forward(hash, bucket, Lh.bucketLevel(bucket, size));
        }
        int level = Lh.bucketLevel(bucket, size);
        assertThat(bucket).isEqualTo(Lh.address(hash, size));
        assertThat(Lh.forward(hash, bucket, level)).isEqualTo(bucket);

        Range whole = Range.of(bucket, level);
        Range kept = Range.of(bucket, level + 1);
        Range given = Range.of(Lh.child(bucket, level), level + 1);
        assertThat(whole.contains(Long.reverse(hash))).isTrue();
        assertThat(kept.contains(Long.reverse(hash))).isNotEqualTo(given.contains(Long.reverse(hash)));
        assertThat(kept.overlaps(given) || given.overlaps(kept)).isFalse();
        assertThat(whole.overlaps(given) && given.overlaps(whole)).isTrue();
    }
}
