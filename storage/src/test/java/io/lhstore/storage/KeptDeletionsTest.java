package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.changes;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that is used as a queue or a stack, while a hold keeps all deletions. */
class KeptDeletionsTest {
    private static final ByteString ROW = key("queue", "");
    private static final long AGE = 1L << 40;

    private final TestFolder folder = new TestFolder();
    private Rows rows;
    private long sequence;
    private long clock = AGE;
    private final AtomicInteger passed = new AtomicInteger();

    /** If so, the items are numbered from the high end of the row, and listed from there. */
    private boolean backwards;

    @BeforeEach
    void open(@TempDir Path path) {
        rows = folder.reopen(path).rows();
        rows.keepDeletionsFrom(1);
    }

    @AfterEach
    void close() {
        folder.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingDoesNotPassTheOldDeletionsAgain(boolean backwards) {
        this.backwards = backwards;
        Version first = version(item(0), ++clock, "first");
        rows.write(++sequence, List.of(first));
        for (int round = 0; round < 3; round++) {
            deleteAndAge(1 + round * 25_000, 25_000);
            assertThat(list()).containsExactly(first);

            assertThat(list()).containsExactly(first);
            assertThat(passed.get()).isLessThan(10);
        }
        assertThat(changes(rows, Range.ALL, AGE, Long.MAX_VALUE, 10_000)).hasSize(75_001);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itemsThatStayDoNotPushOutTheLongestRun(boolean backwards) {
        this.backwards = backwards;
        deleteAndAge(0, 60_000);
        List<Version> stuck = stick(10, 1000);
        // The long run is not the last one.
        stuck.add(version(item(60_000), ++clock, "late"));
        rows.write(++sequence, List.of(stuck.getLast()));
        deleteAndAge(60_001, 600);

        assertThat(passedOnceSettled(stuck)).isLessThan(5000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEndOfAQueueIsJumpedOverBehindRunsThatAreLongerThanAPage(boolean backwards) {
        this.backwards = backwards;
        deleteAndAge(0, 8 * 12_000 + 1);
        List<Version> stuck = stick(8, 12_000);
        passedOnceSettled(stuck);
        deleteAndAge(8 * 12_000 + 1, 50_000);

        assertThat(passedOnceSettled(stuck)).isLessThan(15_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pushesOntoAStackDoNotLoseTheRunsBelowThem(boolean backwards) {
        this.backwards = backwards;
        int top = 900_000;
        List<Version> stack = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            top -= 20_000;
            deleteAndAge(top, 20_000);
            passedOnceSettled(stack);
            for (int i = 0; i < 20; i++) {
                stack.addFirst(version(item(--top), ++clock, "pushed"));
                rows.write(++sequence, List.of(stack.getFirst()));
            }

            assertThat(list()).isEqualTo(stack);
            assertThat(passed).hasValue(stack.size());
        }
    }

    private List<Version> stick(int count, int apart) {
        List<Version> stuck = new ArrayList<>();
        for (int i = 1; i <= count; i++) {
            stuck.add(version(item(i * apart), ++clock, "stuck"));
            rows.write(++sequence, List.of(stuck.getLast()));
        }
        rows.flush();
        return stuck;
    }

    /** A page learns of one run at most. */
    private int passedOnceSettled(List<Version> live) {
        for (int i = 0; i < 12; i++) {
            assertThat(list()).isEqualTo(live);
        }
        return passed.get();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingHasWhatIsWrittenAmongTheDeletions(boolean backwards) {
        this.backwards = backwards;
        int count = 30_000;
        Random random = new Random(1);
        for (int round = 0; round < 5; round++) {
            deleteAndAge(0, count);
            TreeMap<Integer, Version> live = new TreeMap<>();
            for (int i = 0; i < 10; i++) {
                CompletableFuture<?> beside = CompletableFuture.runAsync(this::list);
                for (int written = 0; written < 20; written++) {
                    int at = random.nextInt(count + 2);
                    live.put(at % count, version(item(at % count), ++clock, "again"));
                    rows.write(++sequence, List.of(live.get(at % count)));
                }
                beside.join();
                rows.flush();

                assertThat(list()).containsExactlyElementsOf(live.values());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotFromBeforeTheDeletionsStillListsTheColumns(boolean backwards) {
        this.backwards = backwards;
        writeAll(0, 5000, i -> version(item(i), AGE + 1, "v"));
        writeAll(0, 5000, i -> version(item(i), 3 * AGE, null));
        rows.flush();
        rows.collect(2 * AGE);

        assertThat(list()).isEmpty();
        assertThat(list(2 * AGE)).hasSize(5000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recentDeletionsAreJumpedOverByTheSnapshotsThatHaveThem(boolean backwards) {
        this.backwards = backwards;
        writeAll(0, 20_000, i -> version(item(i), AGE, "v"));
        long step = Timestamps.ofMillis(100);
        for (int round = 1; round <= 199; round++) {
            long commit = AGE + round * step;
            writeAll(100 * round - 100, 100, i -> version(item(i), commit, null));
            assertThat(first(commit + 1)).isEqualTo(item(100 * round));
            assertThat(passed.get()).isLessThan(700);
            for (int back = 1; back <= Math.min(round, 20); back += 9) {
                assertThat(first(commit - (back - 1) * step)).isEqualTo(item(100 * (round - back)));
                assertThat(passed.get()).isLessThan(3000);
            }
        }
        // The older states of a span must not hide what comes among its keys.
        long late = AGE + 199 * step + 1;
        writeAll(5, 1, i -> version(item(i), late, "overdue"));
        writeAll(5, 1, i -> version(item(i), late + 2, null));
        assertThat(first(late + 3)).isEqualTo(item(19_900));
        assertThat(first(late + 1)).isEqualTo(item(5));
    }

    private ByteString first(long before) {
        passed.set(0);
        Rows.Page page = new Rows.Page(List.of(), start());
        while (page.versions().isEmpty()) {
            page = page(page.resume(), before, 1);
        }
        return page.versions().getFirst().key();
    }

    @Test
    void aListingBackwardsJumpsToo() {
        deleteAndAge(0, 5000);
        List<Version> stuck = stick(2, 2000);
        passedOnceSettled(stuck);
        passed.set(0);
        Rows.Query query = new Rows.Query(
                0,
                0,
                Long.MAX_VALUE,
                ROW,
                ROW,
                -1,
                9,
                1 << 20,
                false,
                _ -> passed.incrementAndGet() > 0,
                ByteString.EMPTY,
                true);
        assertThat(rows.changes(query).versions()).isEqualTo(stuck.reversed());
        assertThat(passed).hasValue(2);
    }

    @Test
    void soDoesASearchForChanges() {
        deleteAndAge(0, 5000);
        passedOnceSettled(List.of());
        long since = ++clock;
        List<Version> late = List.of(version(item(100), ++clock, null), version(item(9000), clock, "tail"));
        rows.write(++sequence, List.copyOf(late));
        // With fewer, the stages alone would tell what has changed.
        writeAll(9001, 5000, i -> version(item(i), clock, "tail"));
        rows.flush();

        passed.set(0);
        Rows.Query query = new Rows.Query(
                since, 0, Long.MAX_VALUE, ROW, ROW, -1, 2, 1 << 20, false, _ -> passed.incrementAndGet() > 0);
        assertThat(rows.changes(query).versions()).isEqualTo(late);
        assertThat(passed).hasValue(2);
    }

    @Test
    void aPageOfAnOldSnapshotEndsAfterSoManySearchesOfHistories() {
        long snapshot = ++clock;
        writeAll(0, 3000, i -> version(item(i), snapshot + 1, "newer"));
        rows.flush();
        assertThat(rows.scan(ROW, ROW, -1, snapshot, 10, 1 << 20).resume()).isNull();
        writeAll(0, 3000, i -> version(item(i), snapshot + 3, "newest"));
        rows.flush();

        assertThat(rows.scan(ROW, ROW, -1, snapshot, 10, 1 << 20)).isEqualTo(new Rows.Page(List.of(), item(1000)));
    }

    @Test
    void anExportPassesTheDeletionsNotesInStepsAndMissesNoMarkerAfterThem() {
        deleteAndAge(0, 5000);
        RowChange marker = new RowChange.RollbackMarker(item(5000), clock + 1);
        rows.write(++sequence, List.of(marker));

        List<RowChange> exported = new ArrayList<>();
        int fruitless = 0;
        try (Rows.Export export = rows.export(Range.ALL)) {
            for (List<RowChange> chunk; (chunk = export.tryNext(10_000)) == null || !chunk.isEmpty(); ) {
                fruitless += chunk == null ? 1 : 0;
                exported.addAll(chunk == null ? List.of() : chunk);
            }
        }

        assertThat(fruitless).isGreaterThan(10);
        assertThat(exported).hasSize(5001).endsWith(marker).isEqualTo(RowsContract.drain(rows.export(Range.ALL)));
    }

    private ByteString item(int number) {
        return key("queue", "%06d".formatted(backwards ? 999_999 - number : number));
    }

    private void deleteAndAge(int first, int count) {
        long commit = ++clock;
        writeAll(first, count, i -> version(item(i), commit, null));
        clock += AGE;
        rows.flush();
        rows.collect(clock);
    }

    private void writeAll(int first, int count, IntFunction<RowChange> change) {
        rows.write(
                ++sequence,
                IntStream.range(first, first + count).mapToObj(change).toList());
    }

    private List<Version> list() {
        return list(Long.MAX_VALUE);
    }

    private List<Version> list(long before) {
        List<Version> all = new ArrayList<>();
        passed.set(0);
        for (ByteString from = start(); from != null; ) {
            Rows.Page page = page(from, before, 1000);
            all.addAll(page.versions());
            from = page.resume();
        }
        return all;
    }

    private ByteString start() {
        return backwards ? ByteString.EMPTY : ROW;
    }

    private Rows.Page page(ByteString resume, long before, int limit) {
        ByteString from = backwards ? ROW : resume;
        ByteString end = backwards ? resume : ByteString.EMPTY;
        return rows.changes(new Rows.Query(
                0, 0, before, from, ROW, -1, limit, 1 << 20, false, _ -> passed.incrementAndGet() > 0, end, backwards));
    }
}
