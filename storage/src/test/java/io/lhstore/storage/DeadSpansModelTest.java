package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Listings that jump over deletions, against a model: at old snapshots, in both directions, and after a copy has come. */
@NullMarked
class DeadSpansModelTest {
    private static final int COLUMNS = 2000;
    private static final ByteString ROW = key("queue", "");
    private static final List<ByteString> KEYS = IntStream.rangeClosed(0, COLUMNS)
            .mapToObj(i -> key("queue", "%04d".formatted(i)))
            .toList();

    private final TestFolder folder = new TestFolder();
    private final Random random = new Random(1);
    private final List<TreeMap<Long, Version>> model =
            KEYS.stream().map(_ -> new TreeMap<Long, Version>()).toList();
    private final List<Long> commits = new ArrayList<>(List.of(1L << 40));
    private int passed;
    private int jumpingListings;

    @AfterEach
    void close() {
        folder.close();
    }

    @Test
    void everyListingIsThatOfTheModel(@TempDir Path path) {
        Rows rows = folder.reopen(path).rows();
        long sequence = 1;
        rows.write(sequence, commit(0, COLUMNS, false));
        for (int step = 0; step < 50; step++) {
            boolean puts = random.nextBoolean();
            List<RowChange> changes = commit(random.nextInt(COLUMNS), puts ? 1 << random.nextInt(7) : 900, puts);
            if (step % 20 == 19) {
                // The replica misses some commits, and gets all versions from another.
                random.ints(8, 0, COLUMNS).forEach(column -> commit(column, 1, true));
                rows.write(++sequence, List.of(new RowChange.Clear(Range.ALL)));
                rows.expectCopy(Range.ALL);
                changes = model.stream()
                        .<RowChange>flatMap(key -> key.values().stream())
                        .toList();
            }
            rows.write(++sequence, changes);
            if (random.nextInt(25) == 0) {
                rows.flush();
            }
            for (int back : List.of(0, 0, 1, random.nextInt(5), random.nextInt(40))) {
                check(rows, commits.get(Math.max(0, commits.size() - 1 - back)) + random.nextInt(2));
                checkChanges(rows, commits.get(Math.max(0, commits.size() - 1 - back)) + step % 2);
            }
        }
        assertThat(jumpingListings).isGreaterThan(50);
    }

    private List<RowChange> commit(int first, int count, boolean puts) {
        long commit = commits.getLast() + Timestamps.ofMillis(1 + random.nextInt(1500));
        commits.add(commit);
        List<RowChange> changes = new ArrayList<>();
        for (int i = first; i < first + count; i++) {
            Version version = version(KEYS.get(i % COLUMNS), commit, puts ? "v" : null);
            model.get(i % COLUMNS).put(commit, version);
            changes.add(version);
        }
        return changes;
    }

    private void checkChanges(Rows rows, long since) {
        Rows.Query query = new Rows.Query(since, 0, Long.MAX_VALUE, ROW, ROW, -1, COLUMNS, 1 << 20, false, _ -> true);
        assertThat(rows.changes(query).versions())
                .isEqualTo(model.stream()
                        .filter(key -> key.ceilingKey(since) != null)
                        .map(key -> key.lastEntry().getValue())
                        .toList());
    }

    private void check(Rows rows, long snapshot) {
        int low = random.nextInt(2) * random.nextInt(COLUMNS);
        int high = COLUMNS - random.nextInt(2) * random.nextInt(COLUMNS - low);
        boolean backwards = random.nextInt(3) == 0;
        List<Version> listed = new ArrayList<>();
        passed = 0;
        for (ByteString resume = KEYS.get(backwards ? high : low); resume != null; ) {
            ByteString from = backwards ? KEYS.get(low) : resume;
            ByteString end = backwards ? resume : KEYS.get(high);
            Rows.Page page = rows.changes(new Rows.Query(
                    0, 0, snapshot, from, ROW, -1, 30, 1 << 20, false, _ -> ++passed > 0, end, backwards));
            listed.addAll(page.versions());
            resume = page.resume();
        }
        jumpingListings += passed < high - low ? 1 : 0;
        assertThat(backwards ? listed.reversed() : listed)
                .isEqualTo(model.subList(low, high).stream()
                        .map(key -> key.lowerEntry(snapshot))
                        .filter(Objects::nonNull)
                        .map(Map.Entry::getValue)
                        .filter(version -> version.value() != null)
                        .toList());
    }
}
