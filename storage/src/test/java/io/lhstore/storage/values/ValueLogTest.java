package io.lhstore.storage.values;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.os.SparseFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueLogTest {
    private static final ValueLog.Saved NOTHING = new ValueLog.Saved(new byte[0], new byte[0]);
    private static final ByteString KEY = Keys.encode(new byte[] {1}, new byte[] {2});

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path folder;

    @Test
    void writesOfSmallRecordsEndAtWholePieces() throws IOException {
        try (ValueLog values = open(NOTHING)) {
            for (int i = 0; i < 300; i++) {
                append(values, 1024 + random.nextInt(2048));
                assertThat(Files.size(values.path(1)) % Head.LEAST_PIECE_BYTES).isZero();
            }
            assertThat(Files.size(values.path(1))).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 150_000})
    void recordsStayWholeInTheLargerPiecesOfSixteenShards(int spread) throws IOException {
        try (ValueLog values = open(NOTHING)) {
            values.divide(new Shards(
                    IntStream.range(0, 16)
                            .mapToObj(i -> Range.of(i, 4))
                            .sorted(Comparator.comparing(Range::first, Long::compareUnsigned))
                            .toList(),
                    1 << 30));
            List<ValueFile.Entry> appended = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                appended.add(append(values, 1024 + random.nextInt(spread)));
                assertThat(spread > 2000 || Files.size(values.path(1)) % (128 << 10) == 0)
                        .isTrue();
            }
            for (ValueFile.Entry entry : appended) {
                assertThat(values.read(entry.address(), KEY, entry.value().size()))
                        .isEqualTo(entry.value());
            }
            values.save();
            assertThat(recordsOf(values)).isEqualTo(appended);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2000, 12_000, 50_000})
    void recordsStayWholeWhereverTheWritesEnd(int spread) throws IOException {
        List<ValueFile.Entry> appended = new ArrayList<>();
        List<ValueFile.Entry> kept = List.of();
        ValueLog.Saved saved = NOTHING;
        try (ValueLog values = open(saved)) {
            for (int i = 1; i <= 250; i++) {
                // With no spread, records end exactly where pieces do.
                appended.add(append(values, 2048 - ValueFile.HEADER_BYTES - KEY.size() + random.nextInt(spread)));
                for (ValueFile.Entry entry : appended.subList(Math.max(0, i - 25), i)) {
                    assertThat(values.read(entry.address(), KEY, entry.value().size()))
                            .isEqualTo(entry.value());
                }
                if (i % 97 == 0) {
                    saved = values.save();
                    kept = List.copyOf(appended);
                }
            }
            List<ValueFile.Entry> inFile = recordsOf(values);
            assertThat(inFile).hasSizeGreaterThan(kept.size()).isEqualTo(appended.subList(0, inFile.size()));
        }
        try (ValueLog values = open(saved)) {
            assertThat(recordsOf(values)).isEqualTo(kept);
            assertThat(Files.size(values.path(1))).isEqualTo(values.bytes());
        }
    }

    @Test
    void thousandsOfFilesAreEachSyncedAndFewStayOpen() throws IOException {
        LongAdder syncs = new LongAdder();
        Disk disk = diskThatSyncs(syncs::increment);
        List<ValueFile.Entry> appended;
        ValueLog.Saved saved;
        try (ValueLog values = open(NOTHING, disk)) {
            appended = appendToShards(values, 12);
            saved = values.save();
            values.sync();
            assertThat(syncs.sum()).isEqualTo(4096);
        }
        try (ValueLog values = open(saved, disk)) {
            assertThat(descriptors()).isZero();
            appended.parallelStream()
                    .forEach(entry -> assertThat(read(values, entry)).isEqualTo(entry.value()));
            assertThat(descriptors()).isBetween(1L, 2L * OpenFiles.MOST);
        }
        assertThat(descriptors()).isZero();
    }

    @Test
    void syncsRunSideBySideAndOneFailureFailsAllLaterOnes() throws IOException {
        CyclicBarrier together = new CyclicBarrier(4);
        AtomicInteger begun = new AtomicInteger();
        Disk disk = diskThatSyncs(() -> {
            int number = begun.incrementAndGet();
            if (number <= 4) {
                assertThatCode(() -> together.await(1, MINUTES)).doesNotThrowAnyException();
            } else if (number == 100) {
                throw new IOException("Input/output error");
            }
        });
        try (ValueLog values = open(NOTHING, disk)) {
            appendToShards(values, 7);
            values.save();
            assertThatThrownBy(values::sync).hasMessageContaining("Input/output error");
            assertThatThrownBy(values::sync).hasMessageContaining("Input/output error");
        }
    }

    @Test
    void aFileThatIsDeletedFromOutsideReadsAsDamageAndCanBeFreed() throws IOException {
        ValueFile.Entry entry;
        ValueLog.Saved saved;
        try (ValueLog values = open(NOTHING)) {
            entry = append(values, 20 << 20);
            saved = values.save();
        }
        try (ValueLog values = open(saved)) {
            ValueFile file = values.files().getFirst();
            Files.delete(values.path(file.id));
            assertThat(read(values, entry)).isNull();
            assertThat(values.isSuspect(file)).isTrue();

            Files.delete(values.path(file.id));
            file.retiredAt = 1;
            values.free(2, Long.MAX_VALUE);
            assertThat(values.bytes()).isZero();
        }
    }

    @Test
    void aCheckGoesOnWhereDeadRecordsHaveBeenJoined() throws IOException {
        try (ValueLog values = open(NOTHING)) {
            IntStream.range(0, 20).forEach(_ -> append(values, 100_000));
            ValueFile.Entry kept = append(values, 100_000);
            ValueFile file = values.files().getFirst();
            values.salvageWith(_ -> fail("the file is sound"));
            Records check = values.recordsOnDisk(file);
            assertThat(check.next(file.length)).hasSize(2);

            try (SparseFile sparse = new SparseFile(values.path(file.id))) {
                DeadStretches dead = new DeadStretches(values, file, sparse);
                dead.add(0, (int) kept.address());
                dead.punch();
            }
            assertThat(check.next(file.length)).isEmpty();
            assertThat(check.next(file.length)).containsExactly(kept);
            assertThat(values.isSuspect(file)).isFalse();
        }
    }

    @Test
    void aFileThatIsCutShortGetsItsLengthBackThoughThatEndsAPage() throws IOException {
        try (ValueLog values = open(NOTHING)) {
            ByteString key = Keys.startOf(0);
            values.append(key, ByteString.copyFrom(new byte[(64 << 10) - ValueFile.HEADER_BYTES - key.size()]));
            values.save();
            ValueFile file = values.files().getFirst();
            Files.write(values.path(file.id), new byte[0]);

            values.erase(new DamagedStretches(values, file).blanks());
            assertThat(new Records(values, file).next(file.length)).isEmpty();
        }
    }

    @Test
    void aReaderGoesOnWhereDamagedRecordsHaveBeenJoined() throws IOException {
        try (ValueLog values = open(NOTHING)) {
            IntStream.range(0, 4).forEach(_ -> append(values, 100_000));
            ValueFile.Entry kept = append(values, 100_000);
            ValueFile file = values.files().getFirst();
            Records reader = new Records(values, file);
            assertThat(reader.next(file.length)).hasSize(2);

            FaultyDisk.overwrite(values.path(file.id), reader.offset() - 100, new byte[200]);
            values.erase(new DamagedStretches(values, file).blanks());
            List<Long> found = new ArrayList<>();
            while (reader.offset() < file.length) {
                reader.next(file.length).forEach(record -> found.add(record.address()));
            }
            assertThat(found).hasSize(2).endsWith(kept.address());
        }
    }

    private interface Sync {
        void run() throws IOException;
    }

    private Disk diskThatSyncs(Sync sync) throws IOException {
        return new Disk(folder) {
            @Override
            public void syncData(FileChannel file) throws IOException {
                sync.run();
            }
        };
    }

    /** One value to each of 2 to the power of so many. */
    private static List<ValueFile.Entry> appendToShards(ValueLog values, int bits) {
        List<Range> ranges = IntStream.range(0, 1 << bits)
                .mapToObj(shard -> Range.of(shard, bits))
                .sorted(Comparator.comparing(Range::first, Long::compareUnsigned))
                .toList();
        values.divide(new Shards(ranges, 1 << 20));
        return ranges.stream()
                .map(range -> Keys.startOf(range.first()))
                .map(key -> new ValueFile.Entry(values.append(key, key), key, key))
                .toList();
    }

    private static @Nullable ByteString read(ValueLog values, ValueFile.Entry entry) {
        return values.read(entry.address(), entry.key(), entry.value().size());
    }

    private long descriptors() throws IOException {
        long count = 0;
        for (Path descriptor : Disk.list(Path.of("/proc/self/fd"))) {
            count += descriptor.toFile().getCanonicalFile().toPath().startsWith(folder.toRealPath()) ? 1 : 0;
        }
        return count;
    }

    private ValueLog open(ValueLog.Saved saved) throws IOException {
        return open(saved, new Disk(folder));
    }

    private ValueLog open(ValueLog.Saved saved, Disk disk) throws IOException {
        return new ValueLog(folder, ByteBuffer.wrap(saved.files()), ByteBuffer.wrap(saved.ranges()), 0, disk);
    }

    private ValueFile.Entry append(ValueLog values, int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        ByteString value = ByteString.copyFrom(noise);
        return new ValueFile.Entry(values.append(KEY, value), KEY, value);
    }

    private static List<ValueFile.Entry> recordsOf(ValueLog values) throws IOException {
        Records records = new Records(values, values.files().getFirst());
        List<ValueFile.Entry> all = new ArrayList<>();
        while (records.offset() < records.file.length) {
            for (ValueFile.Entry entry : records.next(records.file.length)) {
                all.add(new ValueFile.Entry(
                        entry.address(),
                        ByteString.copyFrom(entry.key().toByteArray()),
                        ByteString.copyFrom(entry.value().toByteArray())));
            }
        }
        return all;
    }
}
