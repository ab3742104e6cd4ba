package io.lhstore.core.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Clear;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.SaveCheckpoint;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link Rows} must do. */
public abstract class RowsContract {
    protected static final long NOW = Long.MAX_VALUE;
    protected static final ByteString KEY = key("row", "column");

    protected Rows rows;
    private long sequence;

    /** Crashes the rows that this last returned, if any, and opens the same disk again. It starts out empty. */
    protected abstract Rows restart();

    @BeforeEach
    protected final void openRows() {
        rows = restart();
    }

    public static ByteString key(String row, String column) {
        return Keys.encode(row.getBytes(UTF_8), column.getBytes(UTF_8));
    }

    /** It started just before it committed. */
    public static Version version(ByteString key, long commit, String value) {
        return new Version(key, commit - 1, commit, value == null ? null : ByteString.copyFromUtf8(value));
    }

    public static List<RowChange> drain(Rows.Export export) {
        try (export) {
            List<RowChange> all = new ArrayList<>();
            for (List<RowChange> some = export.next(500); !some.isEmpty(); some = export.next(500)) {
                all.addAll(some);
            }
            return all;
        }
    }

    protected final void write(RowChange... changes) {
        write(List.of(changes));
    }

    protected final void write(List<? extends RowChange> changes) {
        rows.write(++sequence, List.copyOf(changes));
    }

    protected final List<Version> scan(ByteString prefix, Range range, long before, int limit) {
        List<Version> all = new ArrayList<>();
        for (ByteString from = prefix.isEmpty() ? Keys.startOf(range.first()) : prefix; from != null; ) {
            Rows.Page page = rows.scan(from, prefix, range.last(), before, limit, 1 << 20);
            assertThat(page.versions()).hasSizeLessThanOrEqualTo(limit);
            all.addAll(page.versions());
            from = page.resume();
        }
        return all;
    }

    /** In key order. */
    private static List<Version> manyRows(int count, long commit, String value) {
        return IntStream.range(0, count)
                .mapToObj(i -> version(key("row" + i, ""), commit, value))
                .sorted(Comparator.comparing(Version::key, Keys.ORDER))
                .toList();
    }

    private static List<Version> within(Range range, List<Version> versions) {
        return versions.stream()
                .filter(version -> range.contains(Keys.position(version.key())))
                .toList();
    }

    @Test
    void aScanLeavesOutUnwantedKeysAndDoesNotCountThem() {
        ByteString row = key("row", "");
        write(version(key("row", "a"), 10, "1"), version(key("row", "b"), 10, "2"));
        assertThat(rows.scan(row, row, -1, NOW, 1, 1 << 20, key("row", "b")::equals)
                        .versions())
                .containsExactly(version(key("row", "b"), 10, "2"));
    }

    @Test
    void aReadAtOnceAgreesWithAReadOrDeclines() {
        int answered = 0;
        for (RowChange change : List.of(
                version(KEY, 10, "small"),
                version(KEY, 20, "large".repeat(500)),
                version(KEY, 30, null),
                version(KEY, 40, "again"),
                new Clear(Range.ALL))) {
            write(change);
            rows.flush();
            for (long before = 1; before < 50; before++) {
                Rows.Answer answer = rows.readAtOnce(KEY, before);
                assertThat(answer).isIn(null, new Rows.Answer(rows.read(KEY, before)));
                answered += answer == null ? 0 : 1;
            }
        }
        assertThat(answered).isPositive();
    }

    @Test
    void readsTheNewestVersionBelowTheTimestamp() {
        write(version(KEY, 10, "a"), version(KEY, 20, null));
        write(version(KEY, 30, ""));
        assertThat(rows.read(KEY, 10)).isNull();
        assertThat(rows.read(KEY, 11)).isEqualTo(version(KEY, 10, "a"));
        assertThat(rows.read(KEY, 20)).isEqualTo(version(KEY, 10, "a"));
        assertThat(rows.read(KEY, 21)).isEqualTo(version(KEY, 20, null));
        assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, 30, ""));
        assertThat(rows.read(key("row", "colum"), NOW)).isNull();
        assertThat(rows.read(key("row", "column\0"), NOW)).isNull();
    }

    @Test
    void knowsOutcomesAndConflicts() {
        write(version(KEY, 10, "a"), new RollbackMarker(KEY, 15), version(KEY, 20, null), new RollbackMarker(KEY, 25));
        assertThat(rows.outcome(KEY, 9)).isEqualTo(10);
        assertThat(rows.outcome(KEY, 19)).isEqualTo(20);
        assertThat(rows.outcome(KEY, 15)).isEqualTo(Rows.ROLLED_BACK);
        assertThat(rows.outcome(KEY, 12)).isEqualTo(Rows.NO_OUTCOME);
        assertThat(rows.outcome(key("row", ""), 15)).isEqualTo(Rows.NO_OUTCOME);
        assertThat(rows.conflicts(KEY, 12)).isTrue();
        assertThat(rows.conflicts(KEY, 19)).isTrue();
        assertThat(rows.conflicts(KEY, 22)).isFalse();
        assertThat(rows.conflicts(KEY, 25)).isTrue();
        assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, 20, null));
    }

    @Test
    void listsColumnsInOrderWithoutDeletionsOrLaterVersions() {
        List<Version> listed = List.of("a", "a\0", "a\0\0", "a\1", "ab").stream()
                .map(column -> version(key("row", column), 10, column))
                .toList();
        write(listed.reversed());
        write(version(key("row", ""), 10, "x"), version(key("row", "b"), 10, "x"), version(key("rowa", ""), 10, "x"));
        write(version(key("row", "aa"), 10, "x"), version(key("row", "aa"), 20, null));
        write(version(key("row", "a"), 40, "later"), version(key("row", "ac"), 40, "later"));
        write(new RollbackMarker(key("row", "ad"), 5));
        assertThat(scan(key("row", "a"), Range.ALL, 30, 2)).isEqualTo(listed);
    }

    @Test
    void scansExactlyTheRange() {
        List<Version> all = manyRows(200, 10, "v");
        write(all);
        for (Range range : List.of(Range.ALL, Range.of(0, 2), Range.of(1, 2), Range.of(3, 2))) {
            assertThat(scan(ByteString.EMPTY, range, NOW, 7)).isEqualTo(within(range, all));
        }
    }

    @Test
    void anExportIsTheRangeAsItWasWhenOpened() {
        Range range = Range.of((int) (Keys.hash(KEY) & 1), 1);
        List<RowChange> expected = new ArrayList<>(within(range, manyRows(100, 10, "v")));
        List<RowChange> history = List.of(version(KEY, 10, "a"), new RollbackMarker(KEY, 15), version(KEY, 20, null));
        expected.addAll(history);
        write(manyRows(100, 10, "v"));
        write(history);
        Rows.Export export = rows.export(range);
        write(version(KEY, 30, "later"), new RollbackMarker(KEY, 35), new Clear(Range.ALL));
        rows.flush();
        List<RowChange> exported = drain(export);
        assertThat(exported).containsExactlyInAnyOrderElementsOf(expected);

        write(exported);
        assertThat(rows.read(KEY, 11)).isEqualTo(version(KEY, 10, "a"));
        assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, 20, null));
        assertThat(rows.outcome(KEY, 15)).isEqualTo(Rows.ROLLED_BACK);
    }

    @Test
    void aHoldOfDeletionsKeepsNoTrigger() {
        Version deletion = version(KEY, 30, null);
        write(deletion, version(Notices.trigger("observer", KEY, 29), 30, null));
        rows.keepDeletionsFrom(20);
        rows.flush();
        rows.collect(1L << 40);

        assertThat(drain(rows.export(Range.ALL))).containsExactly(deletion);
    }

    @Test
    void aHoldOfDeletionsKeepsTheMarkOfARowsDeletionButNotItsGuard() {
        Version mark = version(RowMarks.deletion(KEY), 30, null);
        write(mark, version(RowMarks.guard(KEY), 30, null));
        rows.keepDeletionsFrom(20);
        rows.flush();
        rows.collect(1L << 40);

        assertThat(drain(rows.export(Range.ALL))).containsExactly(mark);
    }

    @Test
    void aClearedRangeTakesOlderVersions() {
        write(version(KEY, 50, "gone"), new RollbackMarker(KEY, 55));
        rows.flush();
        rows.collect(40);
        write(version(KEY, 60, "gone"), new Clear(Range.ALL), version(KEY, 10, "a"), version(KEY, 20, "b"));
        assertThat(rows.read(KEY, 45)).isEqualTo(version(KEY, 20, "b"));
        assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, 20, "b"));
        assertThat(rows.outcome(KEY, 55)).isEqualTo(Rows.NO_OUTCOME);
        assertThat(rows.outcome(KEY, 49)).isEqualTo(Rows.NO_OUTCOME);
    }

    @Test
    void clearLeavesOtherRangesAlone() {
        List<Version> all = manyRows(200, 10, "v");
        write(all);
        write(new Clear(Range.of(0, 2)), new Clear(Range.of(1, 1)));
        assertThat(drain(rows.export(Range.ALL))).containsExactlyInAnyOrderElementsOf(within(Range.of(2, 2), all));
    }

    @Test
    void aCrashKeepsAPrefixThatIncludesWhatWasFlushed() {
        assertThat(rows.sequence()).isZero();
        assertThat(rows.checkpoint()).isEqualTo(ByteString.EMPTY);
        for (int i = 1; i <= 10; i++) {
            write(version(KEY, i * 10L, "v"), new SaveCheckpoint(Encoding.of(("c" + i).getBytes(UTF_8))));
            if (i == 5) {
                rows.flush();
            }
        }
        rows = restart();
        long survived = rows.sequence();
        assertThat(survived).isBetween(5L, 10L);
        assertThat(rows.checkpoint().toStringUtf8()).isEqualTo("c" + survived);
        assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, survived * 10, "v"));
    }

    @Test
    void changesThatAreMadeAgainChangeNothing() {
        List<RowChange> changes = List.of(
                version(KEY, 10, "a"), new RollbackMarker(KEY, 15), version(KEY, 20, "b"), version(KEY, 30, "c"));
        rows.write(7, changes);
        rows.flush();
        rows = restart();
        for (RowChange change : changes) {
            rows.write(3, List.of(change));
            assertThat(rows.read(KEY, NOW)).isEqualTo(version(KEY, 30, "c"));
        }
        assertThat(rows.read(KEY, 25)).isEqualTo(version(KEY, 20, "b"));
        assertThat(drain(rows.export(Range.ALL))).containsExactlyInAnyOrderElementsOf(changes);
        rows.flush();
        assertThat(restart().sequence()).isEqualTo(7);
    }

    @Test
    void aTailOfVersionsThatComesAgainWithoutARestartChangesNothing() {
        List<Version> versions = List.of(version(KEY, 10, "a"), version(KEY, 20, null), version(KEY, 30, "c"));
        write(versions);
        for (Version again : List.of(versions.get(1), versions.get(2), versions.get(0))) {
            write(again);
            assertThat(rows.read(KEY, NOW)).isEqualTo(versions.getLast());
            rows.flush();
        }
        assertThat(drain(rows.export(Range.ALL))).isEqualTo(versions);
    }

    @Test
    void collectingKeepsWhatIsAskedForFromTheSafePointOn() {
        ByteString deleted = key("deleted", "");
        write(version(KEY, 10, "a"), version(KEY, 20, "b"), version(KEY, 41, "c"), new RollbackMarker(KEY, 30));
        write(version(deleted, 10, "a"), version(deleted, 20, null));
        for (int i = 0; i < 20; i++) {
            rows.collect(30);
            rows.flush();
            assertThat(rows.read(KEY, 30)).isEqualTo(version(KEY, 20, "b"));
            assertThat(rows.outcome(KEY, 40)).isEqualTo(41);
            assertThat(rows.outcome(KEY, 30)).isEqualTo(Rows.ROLLED_BACK);
            assertThat(rows.read(deleted, 30)).isIn(null, version(deleted, 20, null));
        }
    }

    @Test
    void versionsAndMarkersKeepTheirFootprints() {
        ByteString longest = ByteString.copyFromUtf8("f".repeat(Footprints.MOST_BYTES));
        ByteString large = ByteString.copyFromUtf8("v".repeat(5000));
        List<Version> versions = List.of(
                new Version(KEY, 9, 10, large, longest),
                new Version(KEY, 19, 20, null, longest),
                new Version(KEY, 29, 30, ByteString.EMPTY, Footprints.ANYWHERE));
        CommitMarker marker = new CommitMarker(KEY, 3, 4, longest);
        write(versions);
        write(marker);
        rows.flush();
        rows = restart();

        assertThat(versions).allMatch(version -> version.equals(rows.read(KEY, version.commit() + 1)));
        assertThat(drain(rows.commits(Range.ALL)))
                .isEqualTo(versions.stream().map(Version::marker).toList());
        assertThat(drain(rows.history(Range.ALL)))
                .map(row -> row instanceof Version version ? version.marker() : row)
                .containsExactlyInAnyOrder(
                        versions.get(0).marker(),
                        versions.get(1).marker(),
                        versions.get(2).marker(),
                        marker);
    }

    @Test
    void aCommitMarkerOutlastsItsVersionUntilItIsLetGo() {
        write(version(KEY, 10, "a".repeat(100_000)), version(KEY, 20, null), new RollbackMarker(KEY, 25));
        List<RowChange> markers = drain(rows.commits(Range.ALL));
        assertThat(markers).containsExactly(new CommitMarker(KEY, 9, 10), new CommitMarker(KEY, 19, 20));
        write(markers);
        rows.flush();
        rows = restart();
        collectOften(100);
        assertThat(rows.outcome(KEY, 9)).isEqualTo(10);
        assertThat(drain(rows.export(Range.ALL))).containsExactlyElementsOf(markers);

        rows.keepCommitsFrom(19);
        collectOften(1L << 40);
        assertThat(rows.outcome(KEY, 9)).isEqualTo(Rows.NO_OUTCOME);
        assertThat(rows.outcome(KEY, 19)).isEqualTo(20);
        write(new Clear(Range.ALL));
        assertThat(rows.outcome(KEY, 19)).isEqualTo(Rows.NO_OUTCOME);
    }

    private void collectOften(long safePoint) {
        for (int i = 0; i < 5; i++) {
            rows.collect(safePoint);
            rows.flush();
        }
    }

    @Test
    void deletedKeysHaveNoSize() {
        List<Version> all = manyRows(2000, 10, "v".repeat(200));
        write(all);
        write(all.stream()
                .map(version -> new Version(version.key(), version.commit() + 1, version.commit() + 2, null))
                .toList());
        rows.flush();
        assertThat(rows.sizes(List.of(Range.ALL))[0]).isZero();
    }

    @Test
    void aListingKeepsToItsSpanInBothDirections() {
        List<Version> live = new ArrayList<>();
        write(version(key("other", "c50"), 5, "v"), version(key("row", "b"), 5, "v"), version(key("row", "d"), 5, "v"));
        for (int i = 10; i < 100; i++) {
            // Stored and newer keys alternate.
            Version version = version(key("row", "c" + (10 + i * 7 % 90)), 2L * i, "v");
            write(version, version(version.key(), i % 3 == 0 ? 2L * i + 1 : 1000L + i, null));
            if (i % 3 != 0) {
                live.add(version);
            }
            if (i == 50) {
                rows.flush();
            }
        }
        live.sort(Comparator.comparing(Version::key, Keys.ORDER));
        for (int from = 10; from < 100; from += 11) {
            for (String to : List.of("", "c", "c40", "c41", "c42", "c425", "z")) {
                RowSpan span = new RowSpan(key("row", "c" + from), to.isEmpty() ? ByteString.EMPTY : key("row", to));
                List<Version> within = live.stream()
                        .filter(version -> span.contains(version.key()))
                        .toList();
                assertThat(list(key("row", "c"), span, 500, false)).isEqualTo(within);
                assertThat(list(key("row", "c"), span, 500, true)).isEqualTo(within.reversed());
            }
        }
        RowSpan row = new RowSpan(key("row", ""), ByteString.EMPTY);
        assertThat(list(row.from(), row, 500, true)).hasSize(live.size() + 2);
    }

    protected final List<Version> list(ByteString prefix, RowSpan span, long before, boolean backwards) {
        List<Version> all = new ArrayList<>();
        while (true) {
            Rows.Page page = rows.changes(new Rows.Query(
                    0,
                    0,
                    before,
                    span.from(),
                    prefix,
                    Range.ALL.last(),
                    7,
                    1 << 20,
                    false,
                    _ -> true,
                    span.end(),
                    backwards));
            all.addAll(page.versions());
            if (page.resume() == null) {
                return all;
            }
            span = backwards ? new RowSpan(span.from(), page.resume()) : new RowSpan(page.resume(), span.end());
        }
    }

    @Test
    void sizesFollowTheData() {
        List<Version> all = manyRows(2000, 10, "v".repeat(2000));
        write(all);
        write(new Clear(Range.of(0, 1)));
        rows.flush();
        long[] sizes = rows.sizes(List.of(Range.of(1, 2), Range.of(3, 2)));
        assertThat(sizes[0]).isCloseTo(within(Range.of(1, 2), all).size() * 2020L, withinPercentage(10));
        assertThat(sizes[1]).isCloseTo(within(Range.of(3, 2), all).size() * 2020L, withinPercentage(10));
    }

    @Test
    void changesHaveTheDeletionsThatAreKeptAlsoForAnExport() {
        ByteString value = ByteString.copyFromUtf8("v");
        Version gone = new Version(key("gone", ""), 29, 30, null);
        Version fresh = new Version(key("fresh", ""), 39, 40, value);
        rows.write(
                1,
                List.of(
                        new Version(key("old", ""), 9, 10, value),
                        new Version(gone.key(), 9, 10, value),
                        gone,
                        fresh,
                        new Version(fresh.key(), 69, 70, null)));
        rows.keepDeletionsFrom(20);
        rows.collect(50);
        assertThat(changes(rows, Range.ALL, 20, 60, 1)).containsExactlyInAnyOrder(gone, fresh);
        assertThat(changes(rows, Range.ALL, 40, 60, 1)).containsExactly(fresh);
        assertThat(changes(rows, Range.ALL, 41, 70, 1)).isEmpty();
        assertThat(drain(rows.export(Range.ALL))).contains(gone);
    }

    /** All their pages. */
    public static List<Version> changes(Rows rows, Range range, long since, long before, int limit) {
        List<Version> found = new ArrayList<>();
        for (ByteString from = Keys.startOf(range.first()); from != null; ) {
            Rows.Page page = rows.changes(new Rows.Query(
                    since, 0, before, from, ByteString.EMPTY, range.last(), limit, 1 << 20, false, _ -> true));
            found.addAll(page.versions());
            from = page.resume();
        }
        return found;
    }
}
