package io.lhstore.storage;

import static io.lhstore.core.io.LogContract.batch;
import static io.lhstore.core.io.LogContract.replay;
import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.ReopenException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
            node.restart().setReplicated(false);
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
        THE_DAILY_CHECK_MAKES_A_HOLE_OF_A_BAD_SECTOR(node -> {
            node.write(SMALL);
            node.restart();
            spoil(node.largest(".sst"), 5);
            for (long minute = 1; node.rows.holes().isEmpty(); minute++) {
                node.rows.scrub(minute * 60_000, 60_000);
                node.rows.erase(minute * 60_000, 60_000);
                Thread.sleep(5);
            }
            assertThat(node.refused()).hasSizeBetween(1, KEYS / 4);
        }),
        A_COMPACTION_GOES_ON_PAST_A_BAD_SECTOR(node -> {
            node.write(SMALL);
            Path table = node.largest(".sst");
            spoil(table, 5);
            for (int round = 0; Files.exists(table); round++) {
                node.write(SMALL);
                Thread.sleep(round < 10 ? 0 : 500);
            }
            assertThat(node.rows.holes().list()).isNotEmpty();
        }),
        SMALL_FILES_AND_THE_UNUSED_LOG_COST_NOTHING(node -> {
            node.write(SMALL);
            node.restart().guardTables();
            node.restart().label(7);
            node.folder.close();
            for (String name : List.of("FORMAT", "PARITY", "GENERATION", "CURRENT", "IDENTITY", "OPTIONS", ".parity")) {
                spoil(node.largest(name), 0);
            }
            spoil(node.largest("LOG_END"), 1);
            spoil(node.largest(".segment"), 5);
            node.restart().label(7);
            assertThat(node.refused()).isEmpty();
        }),
        A_BAD_SECTOR_IN_THE_MANIFEST_IS_DAMAGE(node -> {
            node.write(SMALL);
            node.folder.close();
            spoil(node.largest("MANIFEST"), 0);
            assertThatThrownBy(node::restart).isInstanceOf(DamagedException.class);
            assertThat(DataFolder.repair(node.path)).isFalse();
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
        AN_ONLY_COPY_OUTLASTS_A_SECTOR_THAT_FAILS_FOR_A_WHILE(node -> {
            node.restart().setReplicated(false);
            for (int bytes : List.of(SMALL, LARGE)) {
                node.write(bytes);
                node.restart();
                Path file = node.largest(bytes == SMALL ? ".sst" : ".values");
                byte[] start = Arrays.copyOfRange(Files.readAllBytes(file), 5 * PAGE, 5 * PAGE + 16);
                spoil(file, 5);
                assertThatThrownBy(node::refused).hasMessageContaining("the only copy");
                node.folder.close();
                // A link outside the device is the way to heal the page without writing all of it.
                FaultyDisk.overwrite(Files.createLink(Path.of(node.path + "." + bytes), file), 5 * PAGE, start);
                node.restart();
                assertThat(node.refused()).isEmpty();
            }
        }),
        READS_THAT_FAIL_AT_RANDOM_LOSE_NOTHING(node -> {
            node.write(SMALL);
            node.restart();
            Path flaky = node.switchOn("flaky", "");
            assertThatThrownBy(() -> drain(node.rows.export(Range.ALL))).isNotInstanceOf(DamagedException.class);
            Files.delete(flaky);
            node.restart();
            assertThat(node.refused()).isEmpty();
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

    @ParameterizedTest
    @EnumSource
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

        public static void main(String[] arguments) throws Throwable {
            Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
            });
            OnDevice node = new OnDevice();
            DataFolder open = node.restart();
            open.log().append(batch(1, 100));
            open.setReplicated(true);
            Case.valueOf(arguments[0]).steps.accept(node);
            node.folder.close();
        }

        DataFolder restart() {
            DataFolder open = folder.reopen(path);
            replay(open.log(), 0);
            rows = open.rows();
            return open;
        }

        void write(int bytes) {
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
