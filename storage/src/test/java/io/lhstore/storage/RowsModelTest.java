package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Clear;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Stored;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded runs of everything that a node does to its rows, against a map. {@code -Dseeds=N} runs more. */
class RowsModelTest {
    /** Keeps all history. */
    private static final class Model {
        final TreeMap<ByteString, TreeMap<Long, Version>> versions = new TreeMap<>(Keys.ORDER);
        final Set<RollbackMarker> markers = new HashSet<>();

        void apply(RowChange change) {
            switch (change) {
                case Version version ->
                    versions.computeIfAbsent(version.key(), _ -> new TreeMap<>())
                            .put(version.commit(), version);
                case RollbackMarker marker -> markers.add(marker);
                case RowChange.CommitMarker _, RowChange.Hole _, RowChange.Mend _ ->
                    throw new AssertionError("the model makes none");
                case Clear(Range range) -> {
                    versions.keySet().removeIf(key -> range.contains(Keys.position(key)));
                    markers.removeIf(marker -> range.contains(Keys.position(marker.key())));
                }
                case SaveCheckpoint _ -> {}
            }
        }

        Version live(ByteString key, long before) {
            var entry = versions.getOrDefault(key, new TreeMap<>()).lowerEntry(before);
            return entry == null ? null : unlessDeletion(entry.getValue());
        }

        List<Version> liveUnder(ByteString prefix, Range range, long before) {
            return versions.tailMap(prefix).keySet().stream()
                    .takeWhile(key -> key.startsWith(prefix))
                    .filter(key -> range.contains(Keys.position(key)))
                    .map(key -> live(key, before))
                    .filter(Objects::nonNull)
                    .toList();
        }

        List<RowChange> contents(Range range) {
            List<RowChange> all = new ArrayList<>();
            versions.forEach(
                    (key, history) -> all.addAll(range.contains(Keys.position(key)) ? history.values() : List.of()));
            markers.stream()
                    .filter(marker -> range.contains(Keys.position(marker.key())))
                    .forEach(all::add);
            return all;
        }
    }

    private record OpenExport(Rows.Export export, List<RowChange> contents, long safePoint) {}

    private final TestFolder folder = new TestFolder();
    private final Model model = new Model();
    private final List<List<RowChange>> log = new ArrayList<>();
    private final List<OpenExport> exports = new ArrayList<>();

    @TempDir
    Path path;

    private Random random;
    private ByteString noise;
    private Rows rows;
    private int rowCount;
    private int columns = 3;
    private long now = 1000;
    private long safePoint = 1;
    private long deletionsFrom = 1;
    private int flushedWrites;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 4));
    }

    @AfterEach
    void close() {
        folder.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithAMap(long seed) {
        run(seed, () -> {});
    }

    /** The safe point never reaches the stamps after such a commit, so the floor rises only by passes over all versions. */
    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithAMapAfterACommitFarInTheFuture(long seed) {
        run(seed, () -> write(List.of(new Version(key("far", ""), 2, 1L << 61, ByteString.EMPTY))));
    }

    /** What is copied under a hold has stamps that clean-up can't pass, so erasure writes under them. */
    @ParameterizedTest
    @MethodSource("seeds")
    void listingsAgreeWithAMapWhileErasureWorksUnderHolds(long seed) {
        begin(seed, 3, 9000);
        columns = 12;
        long hold = now;
        for (int step = 0; step < 300; step++) {
            switch (random.nextInt(40)) {
                case 0, 1, 2, 3, 4, 5 -> refill();
                case 6 -> hold = Math.max(hold, now - random.nextInt(2000));
                default -> writeSome();
            }
            // An iterator meets later writes only in a memtable that has entries, and an export puts some there.
            drain(rows.export(Range.ALL));
            safePoint = Math.max(safePoint, hold - random.nextInt(500));
            checkListing(key("row" + random.nextInt(rowCount), ""), random.nextInt(4) > 0);
        }
    }

    /** Listings learn the runs from either end, and jump over them. One that is wrong would hide live keys. */
    @ParameterizedTest
    @MethodSource("seeds")
    void listingsAgreeWithAMapBesideLongRunsOfDeletions(long seed) {
        begin(seed, 1, 9000);
        columns = 1500;
        ByteString row = key("row0", "");
        long jumping = 0;
        for (int step = 0; step < 70; step++) {
            switch (random.nextInt(30)) {
                case 0 -> refill();
                case 1 -> rows.flush();
                case 2 -> safePoint = Math.max(safePoint, now - random.nextInt(2000));
                case 3, 4, 5, 6, 7, 8 -> writeRun(520 + random.nextInt(500), null);
                case 9, 10, 11, 12 -> writeRun(1 + random.nextInt(40), null);
                default -> writeRun(1 + random.nextInt(3), noise.substring(0, 9));
            }
            for (int i = 0; i < 3; i++) {
                // Odd seeds learn only backwards.
                int passed = checkListing(row, seed % 2 == 1 || random.nextBoolean());
                jumping += passed < model.versions.size() - 500 ? 1 : 0;
            }
        }
        assertThat(jumping).isGreaterThan(20);
    }

    /** Neighbouring columns, often at an end of the row, or from a column that earlier runs have begun or ended at. Every other is the very next key. */
    private void writeRun(int count, ByteString value) {
        int first = Math.clamp(random.nextInt(17) * 100 - random.nextInt(3) - count * random.nextInt(2), 0, columns);
        now += 4;
        write(IntStream.range(first, first + count)
                .<RowChange>mapToObj(column -> new Version(
                        key("row0", "%04d".formatted(column / 2) + "\0".repeat(column % 2)), now - 2, now, value))
                .toList());
    }

    /** Clean-up and erasure run in the middle of it. Returns how many keys it has passed. */
    private int checkListing(ByteString row, boolean backwards) {
        long time = anyTime();
        int interruptedAt = random.nextInt(3);
        AtomicInteger passed = new AtomicInteger();
        Predicate<ByteString> interrupted = _ -> {
            if (passed.getAndIncrement() == interruptedAt) {
                rows.collect(safePoint);
                rows.erase(now, 200);
            }
            return true;
        };
        List<Version> found = new ArrayList<>();
        for (ByteString resume = backwards ? ByteString.EMPTY : row; resume != null; ) {
            ByteString from = backwards ? row : resume;
            ByteString end = backwards ? resume : ByteString.EMPTY;
            int limit = 1 + random.nextInt(2 * columns);
            Rows.Page page = rows.changes(new Rows.Query(
                    0, 0, time, from, row, Keys.position(row), limit, 1 << 20, false, interrupted, end, backwards));
            found.addAll(page.versions());
            resume = page.resume();
        }
        assertThat(backwards ? found.reversed() : found).isEqualTo(model.liveUnder(row, Range.ALL, time));
        return passed.get();
    }

    private void begin(long seed, int rowsInUse, int longestValue) {
        random = new Random(seed);
        byte[] bytes = new byte[longestValue];
        random.nextBytes(bytes);
        noise = ByteString.copyFrom(bytes);
        rowCount = rowsInUse;
        rows = folder.reopen(path).rows();
    }

    private void run(long seed, Runnable first) {
        begin(seed, 10 << (seed % 4 * 2), 400_000);
        first.run();
        for (int step = 0; step < 3000; step++) {
            switch (random.nextInt(150)) {
                case 0 -> restart();
                case 1 -> refill();
                case 2, 3 -> {
                    write(List.of(new SaveCheckpoint(
                            Encoding.of(Integer.toString(log.size() + 1).getBytes(UTF_8)))));
                    if (random.nextBoolean()) {
                        rows.flush();
                        flushedWrites = log.size();
                    }
                }
                case 4 -> {
                    Range range = range();
                    exports.add(new OpenExport(rows.export(range), model.contents(range), safePoint));
                }
                case 5, 6 -> checkAnExport();
                case 7 -> checkScan(ByteString.EMPTY, range());
                case 14, 15, 16, 17, 18, 19 -> checkChanges(range());
                case 8, 9, 10, 11, 12, 13 -> {
                    safePoint = Math.max(safePoint, now - random.nextInt(1 << random.nextInt(17)));
                    deletionsFrom = Math.max(deletionsFrom, safePoint - random.nextInt(1 << random.nextInt(17)));
                    rows.keepDeletionsFrom(deletionsFrom);
                    rows.collect(safePoint);
                    rows.erase(now, 40_000);
                }
                default -> writeSome();
            }
            checkKey(anyKey());
            checkScan(key("row" + random.nextInt(rowCount), ""), Range.ALL);
        }
    }

    private ByteString anyKey() {
        return key("row" + random.nextInt(1 + random.nextInt(rowCount)), "\0".repeat(random.nextInt(columns)));
    }

    private Range range() {
        int level = random.nextInt(4);
        return Range.of(random.nextInt(1 << level), level);
    }

    private long anyTime() {
        return Math.max(safePoint, now + 1 - random.nextInt(1 << random.nextInt(17)));
    }

    private void writeSome() {
        List<RowChange> changes = new ArrayList<>();
        Map<ByteString, Long> committed = new HashMap<>();
        for (int i = random.nextInt(20); i > 0; i--) {
            ByteString key = anyKey();
            var history = model.versions.get(key);
            long last = committed.getOrDefault(key, history == null ? 0 : history.lastKey());
            now += 4;
            // Commits arrive out of order across keys. Only a marker's start is odd, so that no two starts meet.
            long start = Math.max(last + 2, now - 2 - 2L * random.nextInt(30));
            int size = random.nextInt(random.nextInt(300) == 0 ? noise.size() : random.nextBoolean() ? 50 : 8000);
            int from = random.nextInt(noise.size() - size);
            ByteString value = random.nextInt(8) == 0 ? null : noise.substring(from, from + size);
            if (random.nextInt(10) == 0) {
                changes.add(new RollbackMarker(key, start - 1));
            } else {
                changes.add(new Version(key, start, start + 2, value, noise.substring(0, (int) (start / 2 % 17) * 3)));
                committed.put(key, start + 2);
            }
        }
        write(changes);
    }

    /** Clears a range, and installs what it held a while ago. */
    private void refill() {
        Range range = range();
        long asOf = now - random.nextInt(5000);
        List<RowChange> changes = new ArrayList<>(model.contents(range));
        changes.removeIf(change ->
                change instanceof Version version && (version.commit() > asOf || version.commit() < asOf - 20_000));
        changes.addFirst(new Clear(range));
        int cut = 1 + random.nextInt(changes.size());
        if (cut % 2 == 0) {
            write(List.of(changes.removeFirst()));
            rows.expectCopy(range);
            // An export may repeat its last few.
            write(changes.subList(0, --cut));
        }
        write(changes.subList(0, cut));
        checkKey(anyKey());
        checkScan(key("row0", ""), Range.ALL);
        write(changes.subList(cut, changes.size()));
    }

    private void write(List<RowChange> changes) {
        log.add(changes);
        rows.write(log.size(), changes);
        changes.forEach(model::apply);
    }

    private void restart() {
        exports.clear();
        rows = folder.reopen(path).rows();
        int checkpoint = rows.checkpoint().isEmpty()
                ? 0
                : Integer.parseInt(rows.checkpoint().toStringUtf8());
        assertThat(checkpoint).isBetween(flushedWrites, (int) rows.sequence());
        for (int i = checkpoint; i < log.size(); i++) {
            rows.write(i + 1, log.get(i));
        }
        long live = model.versions.keySet().stream()
                .map(key -> model.live(key, Long.MAX_VALUE))
                .filter(Objects::nonNull)
                .mapToLong(Stored::bytesOf)
                .sum();
        assertThat(rows.sizes(List.of(Range.ALL))[0]).isBetween(live * 99 / 100, live * 101 / 100);
    }

    private static Version unlessDeletion(Version version) {
        return version == null || version.value() == null ? null : version;
    }

    private void checkKey(ByteString key) {
        // The node refuses a time below the safe point only after the call, so any answer will do, but no failure.
        long tooOld = random.nextLong(safePoint);
        if (tooOld % 2 == 0) {
            rows.prepareReads(List.of(key));
        }
        rows.read(key, tooOld);
        rows.outcome(key, tooOld);
        rows.scan(key, key, -1, tooOld, 5, 10_000);
        long time = anyTime();
        Rows.Answer atOnce = rows.readAtOnce(key, time);
        if (atOnce != null) {
            assertThat(unlessDeletion(atOnce.version())).isEqualTo(model.live(key, time));
        }
        assertThat(unlessDeletion(rows.read(key, time))).isEqualTo(model.live(key, time));
        var next = model.versions.getOrDefault(key, new TreeMap<>()).higherEntry(time);
        if (next != null && next.getValue().start() >= safePoint) {
            assertThat(rows.outcome(key, next.getValue().start())).isEqualTo(next.getKey());
            assertThat(rows.read(key, next.getKey() + 1)).isEqualTo(next.getValue());
        }
        long start = time | 1;
        boolean marked = model.markers.contains(new RollbackMarker(key, start));
        assertThat(rows.outcome(key, start)).isEqualTo(marked ? Rows.ROLLED_BACK : Rows.NO_OUTCOME);
        boolean overwritten = next != null && model.versions.get(key).lastKey() > start;
        assertThat(rows.conflicts(key, start)).isEqualTo(marked || overwritten);
    }

    private void checkScan(ByteString prefix, Range range) {
        long time = anyTime();
        List<Version> found = new ArrayList<>();
        for (ByteString from = Keys.startOf(range.first()); from != null; ) {
            Rows.Page page = rows.scan(from, prefix, range.last(), time, 1 + random.nextInt(5), 10_000);
            found.addAll(page.versions());
            from = page.resume();
        }
        assertThat(found).isEqualTo(model.liveUnder(prefix, range, time));
    }

    private void checkChanges(Range range) {
        long time = anyTime();
        long since = Math.max(deletionsFrom, time - random.nextInt(1 << random.nextInt(18)));
        assertThat(RowsContract.changes(rows, range, since, time, 1 + random.nextInt(50)))
                .isEqualTo(model.versions.entrySet().stream()
                        .filter(history -> range.contains(Keys.position(history.getKey())))
                        .map(history -> history.getValue().lowerEntry(time))
                        .filter(last -> last != null && last.getKey() >= since)
                        .map(Map.Entry::getValue)
                        .toList());
    }

    private void checkAnExport() {
        if (exports.isEmpty()) {
            return;
        }
        OpenExport open = exports.removeFirst();
        Model expected = new Model();
        open.contents.forEach(expected::apply);
        Model copy = new Model();
        for (RowChange change : drain(open.export)) {
            if (change instanceof Version version && copy.versions.containsKey(version.key())) {
                assertThat(version.commit())
                        .isGreaterThan(copy.versions.get(version.key()).lastKey());
            }
            copy.apply(change);
        }
        assertThat(expected.versions.keySet().containsAll(copy.versions.keySet()))
                .isTrue();
        expected.versions.forEach((key, history) -> {
            assertThat(copy.live(key, open.safePoint)).isEqualTo(expected.live(key, open.safePoint));
            assertThat(copy.versions.getOrDefault(key, new TreeMap<>()).tailMap(open.safePoint))
                    .isEqualTo(history.tailMap(open.safePoint));
        });
        assertThat(expected.markers.containsAll(copy.markers)).isTrue();
        expected.markers.removeIf(marker -> marker.start() < open.safePoint);
        assertThat(copy.markers.containsAll(expected.markers)).isTrue();
    }
}
