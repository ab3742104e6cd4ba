package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.Columns;
import io.lhstore.client.Key;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
    private static final int ELEMENTS = 200_000;
    private static final int ELEMENTS_PER_BATCH = 64;

    private final List<Request.Scan> asked = new ArrayList<>();

    @Test
    void listingsSideBySideShareTheirBytesAndKeys() {
        RowPages pages = open(Columns.all().oneOf(128));
        pages.next();
        pages.next();

        assertThat(asked).hasSize(3).allSatisfy(page -> {
            assertThat(128 * page.getBytes()).isBetween(1, 8 << 20);
            assertThat(128 * page.getLimit()).isBetween(1, 32_768);
        });
    }

    @Test
    void eachAsksForItsShareOfTheLimitAndForMoreOnlyWhenThatIsUsedUp() {
        RowPages pages = open(Columns.all().limit(1000).oneOf(128));
        pages.next();
        assertThat(asked).singleElement().returns(19, Request.Scan::getLimit);

        int keys = 19;
        for (List<Response.Entry> page; (page = pages.next()) != null; ) {
            keys += page.size();
        }
        assertThat(keys).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aParallelStreamHoldsFewBatchesAndKeepsItsOrder(int threads) {
        AtomicInteger held = new AtomicInteger();
        AtomicInteger mostHeld = new AtomicInteger();
        BoundedSplits<Integer> source =
                new BoundedSplits<>(BoundedSplits.ORDERED, number -> 1 << 20, (long) ELEMENTS_PER_BATCH << 20) {
                    int next;

                    @Override
                    public boolean tryAdvance(Consumer<? super Integer> action) {
                        if (next == ELEMENTS) {
                            return false;
                        }
                        mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max);
                        action.accept(next++);
                        return true;
                    }
                };
        ForkJoinPool pool = new ForkJoinPool(threads);

        List<Integer> all = pool.submit(() -> StreamSupport.stream(source, true)
                        .map(number -> {
                            held.decrementAndGet();
                            return number;
                        })
                        .toList())
                .join();

        pool.shutdown();
        assertThat(all).isEqualTo(IntStream.range(0, ELEMENTS).boxed().toList());
        assertThat(mostHeld).hasValueBetween(ELEMENTS_PER_BATCH, (10 + threads) * ELEMENTS_PER_BATCH);
    }

    /** Of a row without an end. */
    private RowPages open(Columns columns) {
        ByteString row = Key.of("row").encoded();
        RowPages pages = new RowPages(row, columns.in(Key.of("row").row()).orElseThrow(), columns, (from, scan) -> {
            asked.add(scan.build());
            return CompletableFuture.completedFuture(
                    new Page(Collections.nCopies(scan.getLimit(), Response.Entry.getDefaultInstance()), row));
        });
        pages.open(0);
        return pages;
    }
}
