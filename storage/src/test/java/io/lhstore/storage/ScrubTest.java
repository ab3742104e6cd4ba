package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ScrubProgress;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ScrubTest {
    private static final long HOUR = 3_600_000;
    private static final long DAY = 24 * HOUR;
    private static final long SAFE_POINT = 1L << 40;

    private final Random random = new Random(1);

    @TempDir
    Path path;

    private FaultyDisk disk;
    private RocksRows rows;
    private long now = 1000 * DAY;

    @BeforeEach
    void create() throws IOException {
        Files.createDirectory(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, new Disk(path));
        open();
    }

    private void open() throws IOException {
        disk = new FaultyDisk(path);
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        rows.erase(now, DAY);
    }

    @AfterEach
    void close() {
        rows.close();
    }

    private void write(int keys, int valueBytes) {
        byte[] noise = new byte[valueBytes / 2];
        rows.write(
                0,
                IntStream.range(0, keys)
                        .<RowChange>mapToObj(i -> {
                            random.nextBytes(noise);
                            return version(
                                    key(valueBytes + "/" + i, ""),
                                    10,
                                    HexFormat.of().formatHex(noise));
                        })
                        .toList());
        rows.flush();
    }

    /** The clock stands still while a step is at work. */
    private void pass(int hours) throws InterruptedException {
        for (int hour = 0; hour < hours; hour++) {
            now += HOUR;
            do {
                rows.collect(SAFE_POINT);
                rows.erase(now, DAY);
                Thread.sleep(1);
            } while (rows.metrics().get("erasure_running") > 0);
        }
    }

    private ScrubProgress progress() {
        return rows.scrub(now, DAY);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".values"})
    void itFindsDamageThatNobodyReadsOnAnIdleNode(String suffix) throws Exception {
        Path file = largestFileAfterARound(suffix);
        FaultyDisk.flipBit(file, Files.size(file) / 2, 0);
        pass(20);
        assertThat(rows.holes().list()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({".sst, false", ".values, false", ".values, true"})
    void itFindsDamageThatThePageCacheHides(String suffix, boolean isWrittenTo) throws Exception {
        Path file = largestFileAfterARound(suffix);
        disk.badBelowCache.put(file, Files.size(file) / 2);
        if (isWrittenTo) {
            rows.write(0, List.of(version(key("later", ""), 2 * SAFE_POINT, "value")));
        }
        pass(20);
        assertThat(rows.holes().list()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".values"})
    void soDoesAnExportOnceCachesAreBypassed(String suffix) throws Exception {
        Path file = largestFileAfterARound(suffix);
        disk.badBelowCache.put(file, Files.size(file) / 2);
        assertThat(holesAfterExport()).isZero();
        rows.bypassCaches(Range.ALL).forEach(Runnable::run);
        assertThat(holesAfterExport()).isOne();
    }

    private int holesAfterExport() {
        try (Rows.Export export = rows.export(Range.ALL)) {
            assertThat(export.next(Integer.MAX_VALUE)).isNotEmpty();
        }
        return rows.holes().list().size();
    }

    private Path largestFileAfterARound(String suffix) throws Exception {
        write(2000, 400);
        write(100, 3000);
        pass(24);
        // A start deletes the tables that were compacted away.
        close();
        open();
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    @Test
    void aNodeThatKeepsRestartingGetsRoundAllTheSame() throws Exception {
        write(100, 400);
        for (int restart = 0; restart < 10; restart++) {
            pass(3);
            close();
            open();
        }
        assertThat(progress().getFinishedMillis()).isPositive();
        assertThat(progress().getAgeMillis()).isLessThan(DAY);
    }

    @ParameterizedTest
    @CsvSource({"false, 5, 2", "true, 5, 6", "true, 7, 2", "true, 9, 1"})
    void itYieldsToTransactionsOnlyWhileItIsOnSchedule(boolean transactionsRun, int hours, int calls) throws Exception {
        write(110, 100_000);
        pass(18);
        Path file = path.resolve("values/1.values");
        FaultyDisk.flipBit(file, Files.size(file) - 1, 0);
        rows.yieldToTransactions(transactionsRun);
        for (int call = 0; call < calls; call++) {
            assertThat(rows.holes().list()).isEmpty();
            rows.erase(now + hours * HOUR + call * HOUR / 4, DAY);
        }
        assertThat(rows.holes().list()).hasSize(1);
    }

    @Test
    void itSaysHowFarItIsAndWhenItLastFinishedAlsoAfterARestart() throws Exception {
        write(100, 400);
        assertThat(progress()).isEqualTo(ScrubProgress.getDefaultInstance());
        pass(10);
        assertThat(progress().getPercent()).isEqualTo(50);
        assertThat(progress().getFinishedMillis()).isZero();

        pass(8);
        ScrubProgress finished = progress();
        assertThat(finished.getPercent()).isZero();
        assertThat(finished.getFinishedMillis()).isEqualTo(now);
        assertThat(finished.getAgeMillis()).isEqualTo(13 * HOUR);
        close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, new Disk(path));
        assertThat(progress()).isEqualTo(finished);

        rows.erase(now, DAY);
        assertThat(rows.scrub(now + 11 * HOUR, DAY).getOverdue()).isFalse();
        assertThat(rows.scrub(now + 12 * HOUR, DAY).getOverdue()).isTrue();
    }
}
