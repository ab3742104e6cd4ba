package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded runs on a tight disk, where punching meets snapshots, exports, clears, mends, erasure and crashes. In odd seeds the
 * value files are damaged too. {@code -Dseeds=N} runs more.
 */
class PunchingModelTest {
    private static final long MIB = 1 << 20;
    private static final long RESERVE = 256 * MIB;
    private static final int ROWS = 300;

    private final TreeMap<ByteString, TreeMap<Long, Version>> model = new TreeMap<>(Keys.ORDER);
    private final List<List<RowChange>> log = new ArrayList<>();

    @TempDir
    Path path;

    private volatile long free = RESERVE + MIB;
    private Random random;
    private ByteString noise;
    private Disk disk;
    private RocksRows rows;
    private boolean isDamaged;
    private long now = 1 << 20;
    private long safePoint = 1;
    private long mostPunched;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 2));
    }

    @AfterEach
    void close() {
        rows.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithAMap(long seed) throws IOException {
        begin(seed);
        for (int step = 0; step < 400; step++) {
            switch (random.nextInt(40)) {
                case 0 -> crash();
                case 1 -> refill();
                case 2 ->
                    write(new RowChange.SaveCheckpoint(
                            Encoding.of(Integer.toString(log.size() + 1).getBytes(UTF_8))));
                case 3 -> free = RESERVE + 40 * MIB * (random.nextInt(3) - 1);
                case 4 -> mend(Span.of(anyRange()));
                case 5 -> {
                    if (seed % 2 == 1) {
                        damage();
                    } else {
                        exportWhileItIsCleared();
                    }
                }
                case 6, 7, 8, 9 -> rows.erase(now, 400_000);
                case 10, 11, 12, 13, 14, 15, 16, 17, 18, 19 -> collect();
                default -> writeSome();
            }
            check(anyKey());
        }
        model.keySet().forEach(this::check);
        assertThat(mostPunched).isPositive();
    }

    private void begin(long seed) throws IOException {
        random = new Random(seed);
        byte[] bytes = new byte[2 << 20];
        random.nextBytes(bytes);
        noise = ByteString.copyFrom(bytes);
        disk = new Disk(path, RESERVE) {
            @Override
            public long freeBytes() {
                return free;
            }

            @Override
            public boolean freesPunchedPages() {
                return true;
            }
        };
        Disk.createFolder(path.resolve("rows"));
        RocksRows.create(path, TestFolder.MEMORY_BYTES, disk);
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        for (int i = 0; i < ROWS / 4; i++) {
            writeSome();
        }
    }

    private ByteString anyKey() {
        return key("row" + random.nextInt(ROWS), "");
    }

    private Range anyRange() {
        return Range.of(random.nextInt(8), 3);
    }

    private void writeSome() {
        for (int i = random.nextInt(10); i > 0; i--) {
            int size = random.nextInt(random.nextInt(500) == 0 ? 1 << 20 : random.nextInt(4) == 0 ? 5000 : 60_000);
            int from = random.nextInt(noise.size() - size);
            now += 1000;
            ByteString value = random.nextInt(12) == 0 ? null : noise.substring(from, from + size);
            Version version = new Version(anyKey(), now - 1, now, value);
            model.computeIfAbsent(version.key(), _ -> new TreeMap<>()).put(now, version);
            write(version);
        }
    }

    private void write(RowChange change) {
        log.add(List.of(change));
        rows.write(log.size(), log.getLast());
    }

    private void collect() {
        safePoint = Math.max(safePoint, now + 1 - random.nextInt(1 << random.nextInt(19)));
        rows.collect(safePoint);
        mostPunched = Math.max(mostPunched, rows.metrics().get("rows_value_punched_bytes"));
    }

    /** What a peer would send: all that can be read at the safe point or later. */
    private List<Version> readable(Predicate<ByteString> keys) {
        return model.entrySet().stream()
                .filter(history -> keys.test(history.getKey()))
                .map(Map.Entry::getValue)
                .flatMap(history -> history.values().stream().filter(version -> {
                    Long next = history.higherKey(version.commit());
                    return next == null || next >= safePoint;
                }))
                .toList();
    }

    private List<Version> readable(Range range) {
        return readable(key -> range.contains(Keys.position(key)));
    }

    private void refill() {
        Range range = anyRange();
        write(new RowChange.Clear(range));
        collect();
        readable(range).forEach(this::write);
    }

    private void exportWhileItIsCleared() {
        Range range = anyRange();
        List<Version> values = readable(range).stream()
                .filter(version -> version.value() != null)
                .toList();
        try (Rows.Export export = rows.export(range)) {
            write(new RowChange.Clear(range));
            for (int i = 0; i < 3; i++) {
                collect();
            }
            assertThat(drain(export)).containsAll(values);
        }
        readable(range).forEach(this::write);
    }

    private void mend(Span span) {
        rows.write(log.size(), List.of(new RowChange.Mend(span, List.copyOf(readable(span::contains)))));
    }

    private void damage() throws IOException {
        List<Path> files = Disk.list(path.resolve("values"));
        Path file = files.get(random.nextInt(files.size()));
        long size = Files.size(file);
        if (size > 0) {
            isDamaged = true;
            long offset = random.nextLong(size);
            int length = (int) Math.min(size - offset, 1 << random.nextInt(19));
            FaultyDisk.overwrite(file, offset, noise.substring(0, length).toByteArray());
        }
    }

    /** What was not flushed is lost, and comes again from the log. */
    private void crash() throws IOException {
        rows.close();
        rows = RocksRows.open(path, TestFolder.MEMORY_BYTES, disk);
        String checkpoint = rows.checkpoint().toStringUtf8();
        for (int i = checkpoint.isEmpty() ? 0 : Integer.parseInt(checkpoint); i < log.size(); i++) {
            rows.write(i + 1, log.get(i));
        }
    }

    private void check(ByteString key) {
        for (Version version : readable(key::equals)) {
            Version found = readOrMend(key, Math.max(safePoint, version.commit() + 1));
            assertThat(found == null ? null : found.value()).isEqualTo(version.value());
        }
    }

    private Version readOrMend(ByteString key, long before) {
        try {
            return rows.read(key, before);
        } catch (HoleException e) {
            assertThat(isDamaged).as("a hole needs damage").isTrue();
            mend(Span.of(key));
            return rows.read(key, before);
        }
    }
}
