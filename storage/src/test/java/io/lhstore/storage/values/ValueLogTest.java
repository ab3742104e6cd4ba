package io.lhstore.storage.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
                assertThat(Files.size(values.path(1)) % Head.PIECE_BYTES).isZero();
            }
            assertThat(Files.size(values.path(1))).isPositive();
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

    private ValueLog open(ValueLog.Saved saved) throws IOException {
        return new ValueLog(
                folder, ByteBuffer.wrap(saved.files()), ByteBuffer.wrap(saved.ranges()), 0, new Disk(folder));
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
