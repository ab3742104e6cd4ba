package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.rows.LongBurials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches the rows' files for secrets, which are noise and so stay as they are under compression. The test moves the clock. */
@Timeout(60)
class ErasureTest {
    private static final long HOUR = 3_600_000;
    private static final long DAY = 24 * HOUR;
    private static final int SMALL = 40;
    private static final int LARGE = 3000;
    private static final ByteString MOVED = key("moved", "");

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Version> hot = new ArrayList<>();

    @TempDir
    Path path;

    private FaultyDisk disk;
    private RocksRows rows;
    private long now = 1000 * DAY;
    private long time = 10;
    private long safePoint = 1;

    @BeforeEach
    void create() throws IOException {
        disk = new FaultyDisk(path);
        Files.createDirectory(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, disk);
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        rows.erase(now, DAY);
    }

    @AfterEach
    void close() {
        rows.close();
    }

    private void restart() throws IOException {
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
    }

    private ByteString noise(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return ByteString.copyFrom(noise);
    }

    private Version write(ByteString key, ByteString value) {
        time += 1000;
        Version version = new Version(key, time - 1, time, value);
        rows.write(0, List.of(version));
        return version;
    }

    private void saveCheckpoint(ByteString checkpoint) {
        rows.write(0, List.of(new RowChange.SaveCheckpoint(Encoding.of(checkpoint.toByteArray()))));
        rows.flush();
    }

    private void releaseAll() {
        rows.flush();
        time += 1L << 40;
        safePoint = time;
        rows.collect(safePoint);
    }

    /** The clock stands still while a step is at work. */
    private void pass(long millis) throws InterruptedException {
        now += millis;
        do {
            rows.collect(safePoint);
            rows.erase(now, DAY);
            Thread.sleep(1);
        } while (rows.metrics().get("erasure_running") > 0 || age() >= DAY * 3 / 4);
    }

    private void passADay() throws InterruptedException {
        for (int hour = 0; hour < 24; hour++) {
            pass(HOUR);
        }
    }

    private long age() {
        return rows.metrics().get("erasure_age_seconds") * 1000;
    }

    /** Looks for the middle of the secret, since compression may take its first bytes for a repetition. */
    private List<String> filesWith(ByteString secret) throws IOException {
        String text = secret.substring(8, 32).toString(ISO_8859_1);
        List<String> names = new ArrayList<>();
        try (Stream<Path> files = Files.walk(path)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    names.add(file.getFileName().toString());
                }
            }
        } catch (NoSuchFileException | UncheckedIOException renamedMeanwhile) {
            return filesWith(secret);
        }
        return names;
    }

    /** RocksDB deletes old files in the background. Nothing else happens meanwhile, so a secret that stays fails the test. */
    private void assertGone(ByteString secret) throws Exception {
        while (!filesWith(secret).isEmpty()) {
            Thread.sleep(5);
        }
    }

    @Test
    void itIsLateOnceItHasStoodStillPastItsDeadlineAndUntilItCatchesUp() throws Exception {
        assertThat(rows.isErasureLate(now + DAY, DAY)).isFalse();
        assertThat(rows.isErasureLate(now + DAY + 1, DAY)).isTrue();
        pass(2 * DAY);
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
    }

    @Test
    void aNodeThatWasDownPastTheDeadlineIsLateUntilItHasErased() throws Exception {
        passADay();
        restart();
        now += 2 * DAY;
        assertThat(rows.isErasureLate(now, DAY)).isTrue();
        pass(0);
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
    }

    @Test
    void aNodeThatStopsBeforeItsFirstStepKnowsHowLongItWasDown() throws Exception {
        restart();
        assertThat(rows.isErasureLate(now + 2 * DAY, DAY)).isTrue();
    }

    @Test
    void stepsOfANodeThatHasNotCaughtUpDoNotCount() throws Exception {
        passADay();
        rows.caughtUpAt(0);
        for (int hour = 0; hour < 24; hour++) {
            now += HOUR;
            finishAStep();
        }
        restart();
        assertThat(rows.scrub(now, DAY).getAgeMillis()).isLessThan(DAY);
        assertThat(rows.isErasureLate(now, DAY)).isTrue();

        rows.caughtUpAt(now);
        pass(0);
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
    }

    @Test
    void deletionsThatArriveLateUnderAHoldAreErasedAtOnce() throws Exception {
        List<Version> secrets = new ArrayList<>();
        for (int row = 0; row < 40; row++) {
            secrets.add(write(key("row" + row, ""), noise(SMALL)));
        }
        passADay();
        restart();
        now += 20 * HOUR;
        long deleted = time + 1000;
        releaseAll();
        write(key("after the hold", ""), noise(SMALL));
        secrets.forEach(secret -> rows.write(0, List.of(new Version(secret.key(), deleted - 1, deleted, null))));

        pass(0);
        for (Version secret : secrets) {
            assertGone(secret.value());
        }
    }

    /** With a walk down the key's versions for each of its values, this takes 800 million lookups. */
    @Test
    void aLargeValueThatIsWrittenVeryOftenUnderAHoldStopsNothing() throws Exception {
        Version dead = write(MOVED, noise(LARGE));
        hot.add(write(MOVED, noise(LARGE)));
        releaseAll();
        ByteString value = noise(1024);
        for (int count = 0; count < 40_000; count++) {
            hot.add(write(MOVED, value));
        }
        pass(DAY);

        assertGone(dead.value());
        assertHotKeyIsWhole();
        assertThat(rows.read(MOVED, safePoint)).isEqualTo(hot.getFirst());
    }

    @Test
    void aDeletedKeyLeavesTheManifestToo() throws Exception {
        ByteString column = noise(SMALL);
        ByteString key = key("row", "").concat(column);
        write(key, noise(SMALL));
        rows.flush();
        assertThat(filesWith(column)).anyMatch(name -> name.startsWith("MANIFEST"));
        write(key, null);
        releaseAll();
        passADay();
        assertGone(column);
    }

    @Test
    void whatNoSnapshotNeedsIsInNoFileAfterADayOfRestarts() throws Exception {
        List<ByteString> secrets = new ArrayList<>();
        List<Version> kept = new ArrayList<>();
        for (int row = 0; row < 40; row++) {
            secrets.add(write(key("row" + row, ""), noise(row % 2 == 0 ? SMALL : LARGE))
                    .value());
            kept.add(write(key("kept" + row, ""), noise(LARGE)));
        }
        ByteString lockedValue = noise(SMALL);
        saveCheckpoint(lockedValue);
        secrets.add(lockedValue);
        releaseAll();
        pass(DAY);
        for (ByteString secret : secrets) {
            assertThat(filesWith(secret)).isNotEmpty();
        }

        for (int row = 0; row < 40; row++) {
            Version version = write(key("row" + row, ""), row % 4 < 2 ? null : noise(SMALL));
            kept.addAll(version.value() == null ? List.of() : List.of(version));
        }
        saveCheckpoint(noise(SMALL));
        releaseAll();
        for (int hour = 0; hour < 24; hour++) {
            pass(HOUR);
            if (hour % 4 == 0) {
                restart();
            }
        }

        for (ByteString secret : secrets) {
            assertGone(secret);
        }
        kept.forEach(
                version -> assertThat(rows.read(version.key(), Long.MAX_VALUE)).isEqualTo(version));
    }

    @Test
    void aNodeThatNeverRunsForTheTimeBetweenTwoStepsErasesToo() throws Exception {
        Version dead = write(key("row", ""), noise(LARGE));
        write(key("row", ""), null);
        releaseAll();
        for (int run = 0; run < 8; run++) {
            restart();
            pass(3 * HOUR);
        }
        assertGone(dead.value());
    }

    @Test
    void aSnapshotKeepsOnlyWhatItCanRead() throws Exception {
        Version older = write(key("row", ""), noise(LARGE));
        Version seen = write(key("row", ""), noise(LARGE));
        releaseAll();
        Version later = write(key("row", ""), noise(LARGE));
        write(key("row", ""), null);
        passADay();

        assertGone(older.value());
        assertThat(rows.read(seen.key(), safePoint)).isEqualTo(seen);
        assertThat(rows.read(seen.key(), later.commit() + 1)).isEqualTo(later);
    }

    @Test
    void anExportKeepsARangeThatIsClearedMeanwhile() throws Exception {
        Version version = write(key("row", ""), noise(LARGE));
        releaseAll();
        try (Rows.Export export = rows.export(Range.ALL)) {
            rows.write(0, List.of(new RowChange.Clear(Range.ALL)));
            now += DAY;
            for (int call = 0; call < 50; call++) {
                rows.erase(now, DAY);
            }
            assertThat(age()).isEqualTo(DAY);
            assertThat(export.next(1)).containsExactly(version);
        }
        releaseAll();
        passADay();
        assertGone(version.value());
    }

    @Test
    void aNodeWithoutWritesRewritesNothing() throws Exception {
        write(key("row", ""), noise(LARGE));
        releaseAll();
        pass(DAY);
        long written = rows.metrics().get("rows_compaction_written_bytes_total");
        passADay();
        assertThat(rows.metrics()).containsEntry("rows_compaction_written_bytes_total", written);
    }

    @Test
    void aStartFinishesAValueThatWasHalfErasedAndCutsOffWhatWasNeverListed() throws Exception {
        Version dead = write(key("row", ""), noise(LARGE));
        Version alive = write(key("row", ""), noise(LARGE));
        releaseAll();
        disk.failNextSyncOfNames.set(true);
        assertThatThrownBy(() -> pass(DAY)).hasMessageContaining("Input/output error");
        Path file = path.resolve("values/1.values");
        FaultyDisk.overwrite(file, 0, new byte[100]);
        ByteString unlisted = noise(LARGE);
        Files.write(file, unlisted.toByteArray(), StandardOpenOption.APPEND);

        restart();
        assertGone(dead.value().substring(LARGE / 2));
        assertGone(unlisted);
        passADay();
        assertThat(rows.read(alive.key(), Long.MAX_VALUE)).isEqualTo(alive);
    }

    /** Nodes refuse such a commit, but the folder of an earlier release may have one. */
    @Test
    void aCommitTimestampFarInTheFutureKeepsNoOtherKeysValue() throws Exception {
        Version near = write(key("far", ""), noise(LARGE));
        Version far = commitFarInTheFuture();
        assertErasedInADay(writeAndDelete());
        restart();
        assertThat(rows.read(far.key(), safePoint)).isEqualTo(near);
        assertThat(rows.read(far.key(), Long.MAX_VALUE)).isEqualTo(far);
    }

    @Test
    void aCommitTimestampFarInTheFutureKeepsNoDeletedKeysName() throws Exception {
        commitFarInTheFuture();
        ByteString column = noise(SMALL);
        write(key("row", "").concat(column), null);
        releaseAll();
        assertErasedInADay(column);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void theFloorPassesFarCommitsAndLeavesAllThatCanBeRead(int bytes) throws Exception {
        ByteString key = key("far", "");
        Version near = write(key, noise(bytes));
        List<Version> far = List.of(
                new Version(key, time, 1L << 61, noise(bytes)),
                new Version(key, (1L << 61) + 1, (1L << 61) + 2, null),
                new Version(key, (1L << 61) + 3, (1L << 61) + 4, noise(bytes)));
        rows.write(0, List.copyOf(far));
        Version created = new Version(key("created", ""), time, 1L << 60, noise(bytes));
        rows.write(0, List.of(created));
        ByteString column = noise(SMALL);
        write(key("row", "").concat(column), null);
        Version held = write(key("held", ""), noise(bytes));
        releaseAll();
        Version later = write(held.key(), noise(bytes));
        rows.flush();
        restart();

        assertErasedInADay(column);
        assertThat(rows.read(held.key(), safePoint)).isEqualTo(held);
        releaseAll();
        assertErasedInADay(held.value());
        restart();

        assertThat(rows.read(held.key(), safePoint)).isEqualTo(later);
        assertThat(rows.read(key, safePoint)).isEqualTo(near);
        far.forEach(version -> assertThat(rows.read(key, version.commit() + 1)).isEqualTo(version));
        assertThat(rows.read(created.key(), safePoint)).isNull();
        assertThat(rows.read(created.key(), Long.MAX_VALUE)).isEqualTo(created);
        try (Rows.Export export = rows.export(Range.ALL)) {
            assertThat(RowsContract.drain(export))
                    .containsExactlyInAnyOrder(near, far.get(0), far.get(1), far.get(2), created, later);
        }
    }

    @Test
    void spaceReturnsAfterAFarCommit() throws Exception {
        Version near = write(key("far", ""), noise(LARGE));
        commitFarInTheFuture();
        for (int row = 0; row < 400; row++) {
            write(key("row" + row, ""), noise(100_000));
        }
        rows.write(0, List.of(new RowChange.Clear(Range.ALL), near));
        Version far = commitFarInTheFuture();
        releaseAll();
        passADay();

        assertThat(rows.metrics().get("rows_value_file_bytes")).isLessThan(4_000_000);
        assertThat(rows.read(far.key(), safePoint)).isEqualTo(near);
        assertThat(rows.read(far.key(), Long.MAX_VALUE)).isEqualTo(far);
    }

    @Test
    void anOracleThatIsAheadOfTheClockMakesNoCommitFar() throws Exception {
        releaseAll();
        time = Timestamps.ofMillis(now + 365 * DAY);
        write(key("row", ""), noise(LARGE));
        rows.flush();
        rows.observeOracle(time);
        long written = rows.metrics().get("rows_value_written_bytes_total");
        pass(DAY);

        assertThat(rows.metrics()).containsEntry("rows_value_written_bytes_total", written);
        assertThat(rows.observeOracle(0)).isFalse();
        pass(0);
        assertThat(rows.observeOracle(0)).as("wants the oracle's time").isTrue();
    }

    @Test
    void erasureIsLateFromASlowPassAfterAFarCommitUntilTheNextRoundEnds() throws Exception {
        beginALongPass();
        assertThat(rows.isErasureLate(now + 2 * HOUR, DAY)).isFalse();
        assertThat(rows.isErasureLate(now + 4 * HOUR, DAY)).isTrue();

        now += 4 * HOUR;
        for (int hour = 1; hour <= 24; hour++) {
            pass(HOUR);
            if (hour < 12) {
                assertThat(rows.isErasureLate(now, DAY)).isTrue();
            }
        }
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
    }

    /** With one call an hour, these tables are as large as 100 GB are with one a second. */
    @Test
    void aPassAfterAFarCommitHurriesOnALargeNode() {
        beginALongPass();
        for (int hour = 0; hour < 12; hour++) {
            now += HOUR;
            rows.erase(now, DAY);
            assertThat(rows.isErasureLate(now, DAY)).isFalse();
        }
    }

    private void beginALongPass() {
        commitFarInTheFuture();
        for (int row = 0; row < 70_000; row++) {
            write(key("row" + row, ""), noise(400));
            if (row % 2000 == 0) {
                rows.flush();
            }
        }
        releaseAll();
        rows.erase(now, DAY);
    }

    private Version commitFarInTheFuture() {
        Version far = new Version(key("far", ""), time, 1L << 61, noise(SMALL));
        rows.write(0, List.of(far));
        return far;
    }

    /** The copy's versions get stamps above the node's newest, which a snapshot keeps the safe point from passing. */
    @Test
    void aCopyThatArrivesUnderAHoldKeepsOnlyWhatThatCanRead() throws Exception {
        assertErasedInADay(copyUnderAHold(SMALL, null));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void whatAHoldCanReadOfACopyStays(int bytes) throws Exception {
        ByteString held = noise(bytes);
        ByteString secret = copyUnderAHold(bytes, held);
        Version later = write(MOVED, noise(bytes));
        write(MOVED, null);
        assertErasedInADay(secret);
        restart();

        assertThat(rows.read(MOVED, safePoint).value()).isEqualTo(held);
        assertThat(rows.read(MOVED, later.commit() + 1)).isEqualTo(later);
        assertThat(rows.read(MOVED, Long.MAX_VALUE).value()).isNull();
    }

    @Test
    void aCopyThatIsReplacedUnderAHoldIsErased() throws Exception {
        ByteString secret = copyUnderAHold(SMALL, null);
        Version again = new Version(MOVED, 5, 6, noise(SMALL));
        rows.write(0, List.of(new RowChange.Clear(Range.ALL), again));
        rows.flush();
        assertErasedInADay(secret);
        restart();

        assertThat(rows.read(MOVED, safePoint)).isEqualTo(again);
    }

    @Test
    void aStepWaitsForAnExportThatKeepsItsDeadValues() throws Exception {
        ByteString secret = copyUnderAHold(SMALL, null);
        try (Rows.Export _ = rows.export(Range.ALL)) {
            now += 2 * DAY;
            for (int call = 0; call < 200; call++) {
                rows.erase(now, DAY);
                Thread.sleep(2);
            }
            assertThat(age()).isEqualTo(2 * DAY);
        }
        assertErasedInADay(secret);
    }

    @Test
    void aCopiedKeyThatIsWrittenVeryOftenUnderAHoldIsErased() throws Exception {
        ByteString secret = copyOfAHotKey();
        assertErasedInADay(secret);
    }

    @Test
    void aLongHistoryThatIsClearedUnderAHoldIsErased() throws Exception {
        ByteString secret = copyUnderAHold(SMALL, null);
        Version last = null;
        for (int count = 0; count < 100_000; count++) {
            last = write(MOVED, noise(SMALL));
        }
        rows.flush();
        Version again = new Version(MOVED, 5, 6, noise(SMALL));
        rows.write(0, List.of(new RowChange.Clear(Range.ALL), again));
        rows.flush();

        assertErasedInADay(secret);
        assertGone(last.value());
        assertThat(rows.read(MOVED, Long.MAX_VALUE)).isEqualTo(again);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aCrashBetweenTheBatchesOfAHotKeyLosesNoVersion(int batch) throws Exception {
        ByteString secret = copyOfAHotKey();
        beforeBatchOfALongBurial(batch, () -> {
            assertHotKeyIsWhole();
            throw new IllegalStateException("crash");
        });
        assertThatThrownBy(this::passADay).hasMessage("crash");
        rows.flush();
        AtomicBoolean wentOn = new AtomicBoolean();
        beforeBatchOfALongBurial(1, () -> wentOn.set(true));
        assertHotKeyIsWhole();

        safePoint = hot.get(hot.size() / 2).commit();
        hot.removeIf(version -> version.commit() < safePoint);
        rows.collect(safePoint);
        assertThat(wentOn).as("finished before the floor rose").isTrue();
        assertErasedInADay(secret);
        restart();
        assertHotKeyIsWhole();
    }

    @Test
    void aHotKeyMayBeWrittenBetweenItsBatches() throws Exception {
        ByteString secret = copyOfAHotKey();
        betweenTwoBatches(() -> hot.add(write(MOVED, noise(SMALL))));
        restart();

        assertHotKeyIsWhole();
        assertErasedInADay(secret);
    }

    @Test
    void aHotKeyThatIsClearedBetweenItsBatchesStaysAway() throws Exception {
        copyOfAHotKey();
        betweenTwoBatches(() -> rows.write(0, List.of(new RowChange.Clear(Range.ALL))));

        try (Rows.Export export = rows.export(Range.ALL)) {
            assertThat(export.next(1)).isEmpty();
        }
    }

    /** Returns when that burial has ended. */
    private void betweenTwoBatches(Runnable change) throws Exception {
        AtomicBoolean changed = new AtomicBoolean();
        beforeBatchOfALongBurial(2, () -> {
            change.run();
            rows.flush();
            changed.set(true);
        });
        for (now += DAY; !changed.get(); Thread.sleep(1)) {
            rows.collect(safePoint);
            rows.erase(now, DAY);
        }
    }

    /** Restarts the rows. Each batch of later versions first asks for the free space. */
    private void beforeBatchOfALongBurial(int batch, Runnable action) throws IOException {
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, new Disk(path) {
            private int batches;

            @Override
            public long freeBytes() {
                StackWalker stack = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
                if (stack.getCallerClass() == LongBurials.class && ++batches == batch) {
                    action.run();
                }
                return super.freeBytes();
            }
        });
    }

    private void assertHotKeyIsWhole() {
        for (int i = hot.size() - 1; i >= 0; i -= 97) {
            assertThat(rows.read(MOVED, hot.get(i).commit() + 1)).isEqualTo(hot.get(i));
        }
    }

    @Test
    void erasureIsLateUntilTheFloorPassesWhatItHadNoRoomToPrune() throws Exception {
        ByteString secret = copyOfAHotKey();
        reopenOnAFullDisk();
        passADay();
        pass(7 * HOUR);
        assertThat(rows.isErasureLate(now, DAY)).isTrue();

        releaseAll();
        pass(0);
        assertThat(rows.isErasureLate(now, DAY)).isFalse();
        assertErasedInADay(secret);
    }

    private ByteString copyOfAHotKey() {
        ByteString secret = copyUnderAHold(SMALL, null);
        for (long bytes = 0; bytes < TestFolder.MEMORY_BYTES / 4; bytes += 400) {
            hot.add(write(MOVED, noise(400)));
        }
        rows.flush();
        return secret;
    }

    /** Returns a value that was replaced before the hold's snapshot. */
    private ByteString copyUnderAHold(int bytes, ByteString replacement) {
        ByteString secret = noise(bytes);
        releaseAll();
        write(key("own", ""), noise(SMALL));
        rows.write(0, List.of(new Version(MOVED, 1, 2, secret), new Version(MOVED, 3, 4, replacement)));
        rows.flush();
        return secret;
    }

    @Test
    void aFullDiskIsErasedToo() throws Exception {
        ByteString secret = writeAndDelete();
        reopenOnAFullDisk();
        assertErasedInADay(secret);
    }

    private void reopenOnAFullDisk() throws IOException {
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, new Disk(path) {
            @Override
            public long spareBytes() {
                return 0;
            }
        });
    }

    private ByteString writeAndDelete() throws IOException {
        ByteString secret = noise(SMALL);
        write(key("secret", ""), secret);
        rows.flush();
        write(key("secret", ""), null);
        assertThat(filesWith(secret)).isNotEmpty();
        releaseAll();
        return secret;
    }

    /** Unlike {@link #passADay}, it ends also if erasure stands still. */
    private void assertErasedInADay(ByteString secret) throws Exception {
        for (int minutes = 0; minutes < 24 * 60; minutes += 5) {
            now += HOUR / 12;
            finishAStep();
        }
        assertGone(secret);
    }

    private void finishAStep() throws InterruptedException {
        do {
            rows.collect(safePoint);
            rows.erase(now, DAY);
            Thread.sleep(2);
        } while (rows.metrics().get("erasure_running") > 0);
    }
}
