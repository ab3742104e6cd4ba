package io.lhstore.storage;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.replay;
import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.ReopenException;
import io.lhstore.storage.rocks.ReadOnlyVersions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Errors of the device, which RocksDB must meet too. So each case has a process, with {@code failing-device.c} preloaded. */
@Timeout(300)
class FailingDeviceTest {
    private static final int KEYS = 600;
    private static final int SMALL = 300;
    private static final int LARGE = 3000;
    private static final int PAGE = 4096;
    private static final long DAY = 86_400_000;
    private static final String GOES_ON = "what stops the node";

    @TempDir
    static Path built;

    @SuppressWarnings("ImmutableEnumChecker") // The steps have no state.
    enum Case {
        A_BAD_SECTOR_COSTS_ONLY_ITS_VALUES(node -> {
            node.write(LARGE);
            node.restart();
            spoil(node.largest(".values"), 5);
            assertThat(node.refused()).hasSizeBetween(2, 3);
            node.rows.collect(5);
            assertThat(node.rows.holes().list()).hasSizeBetween(2, 3);
            for (Version lost : node.refused()) {
                node.rows.write(0, List.of(new RowChange.Mend(Span.of(lost.key()), List.of(lost))));
            }
            node.tend();
            node.restart();
            assertThat(node.refused()).isEmpty();
            assertThat(Files.readAllBytes(node.largest(".values")))
                    .as("it is readable again")
                    .isNotEmpty();
        }),
        VALUES_ARE_APPENDED_BEHIND_A_BAD_SECTOR(node -> {
            node.write(LARGE);
            node.restart();
            spoil(node.largest(".values"), -1);
            node.write(LARGE);
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        A_PARITY_REPAIRS_A_TABLE_AT_A_READ_AND_AT_A_START(node -> {
            node.write(SMALL);
            node.restart().guardTables();
            node.restart();
            spoil(node.largest(".sst"), 5);
            assertThat(node.refused()).isEmpty();
            node.folder.close();
            spoil(node.largest(".sst"), -1);
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        THE_DAILY_CHECK_REPAIRS_A_RUN_OF_BAD_SECTORS(node -> {
            node.write(SMALL);
            node.restart().guardTables();
            node.restart();
            Path table = node.largest(".sst");
            for (int page = 5; page < 9; page++) {
                spoil(table, page);
            }
            for (long minute = 1;
                    catchThrowable(() -> Files.readAllBytes(table)) != null && Files.exists(table);
                    minute++) {
                node.rows.scrub(minute * 60_000, 60_000);
                node.rows.erase(minute * 60_000, 60_000);
                Thread.sleep(5);
            }
            assertThat(node.refused()).isEmpty();
        }),
        A_COMPACTION_GOES_ON_PAST_A_BAD_SECTOR(node -> {
            node.write(SMALL);
            node.restart().guardTables();
            node.restart();
            Path table = node.largest(".sst");
            spoil(table, 5);
            for (int round = 0; Files.exists(table); round++) {
                node.write(SMALL);
                Thread.sleep(round < 10 ? 0 : 500);
            }
            assertThat(node.rows.holes().list()).isEmpty();
        }),
        WITH_NO_PARITY_THE_DAILY_CHECK_STOPS_THE_NODE_AND_KEEPS_THE_TABLE(node -> {
            node.write(SMALL);
            node.restart();
            node.assertStopsAndKeepsItsTable(() -> {
                for (long minute = 1; minute < 2000; minute++) {
                    node.rows.scrub(minute * 60_000, 60_000);
                    node.rows.erase(minute * 60_000, 60_000);
                    Thread.sleep(5);
                }
            });
        }),
        AND_SO_DOES_A_COMPACTION(node -> {
            node.write(SMALL);
            List<Version> first = node.newest;
            node.assertStopsAndKeepsItsTable(() -> {
                for (int round = 0; round < 100; round++) {
                    node.write(SMALL);
                    Thread.sleep(round < 10 ? 0 : 500);
                }
            });
            assertThat(first).allMatch(old -> old.equals(node.rows.read(old.key(), old.commit() + 1)));
        }),
        SMALL_FILES_AND_THE_UNUSED_LOG_COST_NOTHING(node -> {
            node.write(SMALL);
            node.restart().guardTables();
            node.restart().label(7);
            node.folder.close();
            for (String name : List.of("FORMAT", "COPY", "GENERATION", "CURRENT", "IDENTITY", "OPTIONS", ".parity")) {
                spoil(node.largest(name), 0);
            }
            spoil(node.largest("LOG_END"), 1);
            spoil(node.largest(".segment"), 5);
            // RocksDB's own read of this one passes the preloaded library by, so it must fail in another way.
            Path identity = node.largest("IDENTITY");
            Files.delete(identity);
            Files.createDirectory(identity);
            node.restart().label(7);
            assertThat(node.refused()).isEmpty();
        }),
        A_BAD_SECTOR_IN_THE_MANIFEST_COSTS_NOTHING(node -> {
            node.write(SMALL);
            spoil(node.largest("MANIFEST"), 0);
            node.rows.write(2, List.of());
            assertThatThrownBy(node.rows::flush).isInstanceOf(ReopenException.class);
            node.folder.close();
            try (ReadOnlyVersions rescued = new ReadOnlyVersions(node.path.resolve("current/rows"))) {
                assertThat(rescued.sequence()).isEqualTo(1);
            }
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        NOR_DOES_ONE_IN_THE_LOG_OR_TWO_IN_A_CHECKPOINT(node -> {
            spoil(node.largest(".segment"), 0);
            node.restart();
            assertThat(Files.readAllBytes(node.largest(".segment")))
                    .as("it is readable again")
                    .isNotEmpty();
            spoil(node.largest(".segment"), 0);
            for (int bytes : List.of(100_000, 5 << 20)) {
                byte[] checkpoint = new byte[bytes];
                node.random.nextBytes(checkpoint);
                node.rows.write(1, List.of(new RowChange.SaveCheckpoint(Encoding.of(checkpoint))));
                node.rows.flush();
                node.folder.close();
                for (int page : List.of(3, -1)) {
                    spoil(node.largest(bytes < 1 << 20 ? ".sst" : ".checkpoint"), page);
                }
                assertThat(node.restart().rows().checkpoint().toByteArray()).isEqualTo(checkpoint);
            }
        }),
        A_LOG_THAT_CANNOT_BE_READ_IS_NOT_GIVEN_UP(node -> {
            node.restart().log().append(batch(2, 100_000));
            spoil(node.largest(".segment"), 9);
            Path sector = node.switchOn("sector", ".segment");
            assertThatThrownBy(node::restart).hasMessageContaining("The data was kept");
            Files.delete(sector);
            node.restart().log().append(batch(3, 100));
        }),
        A_BATCH_THAT_IS_UNREADABLE_WITH_ITS_COPY_IS_NOT_TAKEN_FOR_TORN(node -> {
            for (int page = 0; page < 2; page++) {
                spoil(node.largest(".segment"), page);
                spoil(node.largest("LOG_END"), 6 + page);
            }
            assertThatThrownBy(node::restart).hasMessageContaining("The data was kept");
        }),
        A_DEVICE_THAT_IS_AWAY_LOSES_NOTHING(node -> {
            for (int bytes : List.of(SMALL, LARGE)) {
                node.write(bytes);
                node.restart();
                Path away = node.switchOn("away", "");
                assertThatThrownBy(() -> drain(node.rows.export(Range.ALL))).hasMessageContaining("The data was kept");
                if (bytes == LARGE) {
                    assertThatThrownBy(node::refused).hasMessageContaining(".values fails to read");
                }
                assertThatThrownBy(node::restart).hasMessageContaining("The data was kept");
                Files.delete(away);
                node.restart();
                assertThat(node.refused()).isEmpty();
            }
        }),
        A_TABLE_WITHOUT_A_PARITY_OUTLASTS_A_SECTOR_THAT_FAILS_FOR_A_WHILE(node -> {
            node.write(SMALL);
            node.restart();
            Path sector =
                    node.switchOn("sector", node.largest(".sst").getFileName().toString());
            assertThatThrownBy(() -> drain(node.rows.export(Range.ALL))).hasMessageContaining("The data was kept");
            Files.delete(sector);
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        AND_ITS_NODE_GOES_ON(node -> {
            node.write(SMALL);
            node.restart();
            spoil(node.largest(".sst"), 5);
            assertThat(node.refused()).hasSizeBetween(1, KEYS / 4);
        }),
        VALUES_OUTLAST_IT_WHILE_THE_NODE_GOES_ON(node -> {
            node.write(LARGE);
            node.restart();
            Path sector = node.switchOn("sector", "/1.values");
            List<Version> unreadable = node.refused();
            assertThat(unreadable).hasSizeBetween(2, 3);
            for (int round = 0; round < 4; round++) {
                node.write(LARGE, unreadable);
            }
            node.newest = unreadable;
            // The cleaner and erasure meet the sector before any read does.
            node.restart();
            node.tend();
            node.rows.flush();
            node.restart();
            node.tend();
            assertThat(node.refused()).isEqualTo(unreadable);
            assertThat(node.rows.mayRegain(Span.of(Range.ALL))).isTrue();

            Files.delete(sector);
            node.tend();
            assertThat(node.rows.holes().list()).isEmpty();
            assertThat(node.refused()).isEmpty();
        }),
        ERASURE_IS_LATE_BESIDE_A_BAD_SECTOR_AND_ENDS_ONCE_THAT_CAN_BE_READ(node -> {
            Path sector = node.failBetweenADeadAndALiveValue();
            for (int start = 0; start < 2; start++) {
                node.passErasuresDeadline();
                assertThat(node.rows.isErasureLate(node.millis, DAY)).isTrue();
                node.restart();
            }
            Files.delete(sector);
            node.eraseWhatIsDue();
            assertThat(node.rows.isErasureLate(node.millis, DAY)).isFalse();
            assertThat(node.hasTheDeadValue()).isFalse();
        }),
        THE_LIVE_VALUE_IS_WHOLE_THEN_AND_THE_DEAD_ONE_WAS_REPORTED_WHILE_IT_STAYED(node -> {
            Path sector = node.failBetweenADeadAndALiveValue();
            node.passErasuresDeadline();
            Files.delete(sector);
            assertThat(node.hasTheDeadValue()).isTrue();
            assertThat(node.rows.isErasureLate(node.millis, DAY)).isTrue();
            // Lost pages are tried again in every tenth call.
            for (int call = 0; call < 10; call++) {
                node.eraseWhatIsDue();
            }
            assertThat(node.hasTheDeadValue()).isFalse();
            assertThat(node.rows.read(key("row", "b"), Long.MAX_VALUE))
                    .isEqualTo(version(key("row", "b"), 10, "v".repeat(LARGE)));
        }),
        AN_APPEND_KEEPS_THE_VALUES_IN_A_PAGE_THAT_IT_CANNOT_READ(node -> {
            node.write(LARGE);
            spoil(node.largest(".values"), -1);
            node.rows.write(2, List.of(version(key("other", ""), 20, "v".repeat(LARGE))));
            node.rows.flush();
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        READS_THAT_FAIL_AT_RANDOM_LOSE_NOTHING(node -> {
            for (int bytes : List.of(SMALL, LARGE)) {
                node.write(bytes);
                node.restart();
                Path flaky = node.switchOn("flaky", bytes == SMALL ? "" : ".values");
                assertThatThrownBy(() -> drain(node.rows.export(Range.ALL))).isNotInstanceOf(DamagedException.class);
                Files.delete(flaky);
                node.restart();
                assertThat(node.refused()).isEmpty();
            }
        }),
        FAILED_OPENINGS_DO_NOT_PILE_UP_FILES(node -> {
            node.write(SMALL);
            node.folder.close();
            long before = OnDevice.filesIn(node.path.toFile()).count();
            Path quota = node.switchOn("quota", "rows/MANIFEST");
            for (int i = 0; i < 20; i++) {
                assertThatThrownBy(node::restart).hasMessageContaining("quota");
            }
            assertThat(OnDevice.filesIn(node.path.toFile())).hasSizeLessThan((int) before + 5);
            Files.delete(quota);
            node.restart();
            assertThat(node.refused()).isEmpty();
        }),
        A_QUOTA_COSTS_AN_OPENING(node -> {
            for (String files : List.of(".sst", "rows/MANIFEST")) {
                Path quota = node.switchOn("quota", files);
                assertThatThrownBy(() -> node.write(SMALL)).isInstanceOf(ReopenException.class);
                Files.delete(quota);
                node.restart();
                node.write(SMALL);
                assertThat(node.refused()).isEmpty();
            }
        });

        private final ThrowingConsumer<OnDevice> steps;

        Case(ThrowingConsumer<OnDevice> steps) {
            this.steps = steps;
        }
    }

    @BeforeAll
    static void build() throws Exception {
        try (InputStream source = FailingDeviceTest.class.getResourceAsStream("/failing-device.c")) {
            Files.copy(source, built.resolve("device.c"));
        }
        run(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", "device.so", "device.c"), built);
    }

    @KnownIssue(GOES_ON)
    void aNodeGoesOnBesideATableThatItCannotRead(@TempDir Path scratch) throws Exception {
        Throwable failure = catchThrowable(() -> holds(Case.AND_ITS_NODE_GOES_ON, scratch));
        assertThat(String.valueOf(failure)).as(GOES_ON).doesNotContain("can't be read or rebuilt");
        assertThat(failure).isNull();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "AND_ITS_NODE_GOES_ON")
    void holds(Case test, @TempDir Path scratch) throws Exception {
        ProcessBuilder java = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                OnDevice.class.getName(),
                test.name());
        java.environment().put("LD_PRELOAD", built.resolve("device.so").toString());
        java.environment().put("DEVICE", scratch.toRealPath().resolve("device").toString());
        run(java, scratch);
    }

    private static void run(ProcessBuilder command, Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process process = command.directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as("%s", Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    /** The last page is -1. */
    private static void spoil(Path file, int page) throws IOException {
        long at = Math.floorMod(page, Math.ceilDiv(Files.size(file), PAGE)) * PAGE;
        FaultyDisk.overwrite(file, at, "BAD SECTOR".getBytes(UTF_8));
        assertThatThrownBy(() -> Files.readAllBytes(file)).isInstanceOf(IOException.class);
    }

    static final class OnDevice {
        private final Path path = Path.of(System.getenv("DEVICE"));
        private final TestFolder folder = new TestFolder();
        private final Random random = new Random(1);
        private volatile List<Version> newest = List.of();
        private Rows rows;
        private int sequence;
        private long millis;

        public static void main(String[] arguments) throws Throwable {
            Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
            });
            OnDevice node = new OnDevice();
            DataFolder open = node.restart();
            open.log().append(batch(1, 100));
            Case.valueOf(arguments[0]).steps.accept(node);
            node.folder.close();
        }

        DataFolder restart() {
            DataFolder open = folder.reopen(path);
            replay(open.log(), 0);
            rows = open.rows();
            return open;
        }

        /** A while of cleaning and erasure. */
        void tend() throws InterruptedException {
            for (int call = 0; call < 30; call++) {
                rows.collect(Long.MAX_VALUE / 2);
                millis += 60_000;
                rows.erase(millis, 60_000);
                Thread.sleep(5);
            }
        }

        void assertStopsAndKeepsItsTable(ThrowingCallable work) throws IOException {
            Path table = largest(".sst");
            byte[] sound = Files.readAllBytes(table);
            Path sector = switchOn("sector", table.getFileName().toString());
            assertThatThrownBy(work).hasMessageContaining("can't be read or rebuilt");
            folder.close();
            Files.delete(sector);
            assertThat(table).hasBinaryContent(sound);
            restart();
            assertThat(rows.holes().list()).isEmpty();
            assertThat(drain(rows.export(Range.ALL))).hasSizeGreaterThanOrEqualTo(KEYS);
        }

        Path failBetweenADeadAndALiveValue() throws IOException {
            Version dead = version(key("row", "a"), 10, "secret".repeat(3600));
            rows.write(1, List.of(dead, version(key("row", "b"), 10, "v".repeat(LARGE))));
            rows.write(2, List.of(version(dead.key(), 20, "small")));
            rows.write(3, List.of(version(key("row", "c"), 30, "later")));
            rows.flush();
            restart();
            return switchOn("sector", ".values");
        }

        boolean hasTheDeadValue() throws IOException {
            return Files.readString(largest(".values"), ISO_8859_1).contains("secret");
        }

        void passErasuresDeadline() throws InterruptedException {
            for (int hour = 0; hour < 36; hour++) {
                millis += DAY / 24;
                eraseWhatIsDue();
            }
        }

        void eraseWhatIsDue() throws InterruptedException {
            for (int idle = 0; idle < 2; ) {
                rows.collect(Long.MAX_VALUE / 2);
                rows.erase(millis, DAY);
                idle = ((RocksRows) rows).metrics().get("erasure_running") == 0 ? idle + 1 : 0;
                Thread.sleep(1);
            }
        }

        void write(int bytes) {
            write(bytes, List.of());
        }

        void write(int bytes, List<Version> spared) {
            sequence++;
            byte[] noise = new byte[bytes / 2];
            newest = IntStream.range(0, KEYS)
                    .mapToObj(i -> {
                        random.nextBytes(noise);
                        return version(
                                key("row" + i, ""),
                                10L * sequence,
                                HexFormat.of().formatHex(noise));
                    })
                    .filter(version -> spared.stream().map(Version::key).noneMatch(version.key()::equals))
                    .toList();
            rows.write(sequence, List.copyOf(newest));
            rows.flush();
        }

        /** Every other read is right. */
        List<Version> refused() {
            List<Version> refused = new ArrayList<>();
            for (Version version : newest) {
                try {
                    assertThat(rows.read(version.key(), Long.MAX_VALUE)).isEqualTo(version);
                } catch (HoleException hole) {
                    refused.add(version);
                }
            }
            return refused;
        }

        Path largest(String name) {
            return filesIn(path.toFile())
                    .filter(file -> file.getName().contains(name))
                    .max(Comparator.comparingLong(File::length))
                    .orElseThrow()
                    .toPath();
        }

        /** Unlike a walk, it minds no file that goes meanwhile. */
        private static Stream<File> filesIn(File file) {
            File[] children = file.listFiles();
            return children == null ? Stream.of(file) : Stream.of(children).flatMap(OnDevice::filesIn);
        }

        Path switchOn(String fault, String files) throws IOException {
            return Files.move(Files.writeString(Path.of(path + ".new"), files), Path.of(path + "." + fault));
        }
    }
}
