package io.lhstore.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.LogContract;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Snapshot;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogTest extends LogContract {
    private static final long SALT = 0x1234_5678_9abc_def0L;
    private static final int SECTOR = 512;

    /** It gets a long copy. */
    private static final int MEDIUM = 30_000;

    /** It gets a mark, and no copy. */
    private static final int LARGE = LogEnd.COPY_BYTES;

    @TempDir
    Path path;

    private Path end;
    private FaultyDisk disk;
    private SegmentedLog open;

    @BeforeEach
    void findDisk(@TempDir Path outside) throws IOException {
        end = outside.resolve("end");
        LogEnd.create(end, SALT);
        disk = new FaultyDisk(path);
    }

    @Override
    protected Log restart() {
        close();
        open = new SegmentedLog(path, end, SALT, disk);
        return open;
    }

    @AfterEach
    void close() {
        try {
            if (open != null) {
                open.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<Path, byte[]> contents() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path file : Disk.list(path)) {
            contents.put(file, Files.readAllBytes(file));
        }
        return contents;
    }

    @Test
    void aFreshStartLeavesNothingOfDroppedBatchesInAnyFile() throws IOException {
        Log fresh = restart();
        fresh.replay(0, _ -> {});
        long sequence = 0;
        // Enough for segments that are spare, and for one that is partly written over.
        while (sequence < 60) {
            fresh.append(withText(++sequence, "secret".repeat(20_000)));
            fresh.dropThrough(sequence / 25 * 25);
        }
        fresh.startAfresh();
        fresh.append(withText(++sequence, "kept"));
        long checkpoint = sequence;
        fresh.dropThrough(checkpoint);
        for (int files = contents().size(); files > 0; files--) {
            fresh.append(withText(++sequence, "kept"));
        }

        assertThat(contents().values()).noneMatch(bytes -> new String(bytes, ISO_8859_1).contains("secret"));
        List<Long> replayed = new ArrayList<>();
        restart().replay(checkpoint, batch -> replayed.add(batch.getSequence()));
        assertThat(replayed).startsWith(checkpoint + 1).endsWith(sequence);
    }

    private static LogBatch withText(long sequence, String text) {
        Snapshot.Builder snapshot = Snapshot.newBuilder().setState(ByteString.copyFromUtf8(text));
        return LogBatch.newBuilder()
                .setSequence(sequence)
                .addRecords(LogRecord.newBuilder().setInstalled(snapshot))
                .build();
    }

    private long bytesOnDisk() throws IOException {
        return Disk.list(path).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void aBatchOfOverAHundredMebibytesIsKept() {
        List<LogBatch> batches = List.of(batch(1, 10), batch(2, 130 << 20), batch(3, 10));
        started(batches);
        assertThat(replay(restart(), 0).equals(batches)).isTrue();
    }

    @Test
    void staysSmallAndReusesItsFiles() throws IOException {
        Log log = started(batches(1, 3, 100));
        assertThat(bytesOnDisk()).isLessThan(256 << 10);
        for (LogBatch batch : batches(4, 600, 100_000)) {
            log.append(batch);
            log.dropThrough(batch.getSequence() / 20 * 20);
        }
        assertThat(bytesOnDisk()).isLessThan(8 << 20);
        assertThat(Disk.list(path))
                .allMatch(file -> file.getFileName().toString().length() == "0.segment".length());
    }

    @Test
    void nothingSucceedsAfterAFailedSync() {
        Log log = started(batches(1, 2, 100));
        disk.failNextSync.set(true);
        assertThatThrownBy(() -> log.append(batch(3, 100))).hasMessageContaining("Input/output error");
        assertThatThrownBy(() -> log.append(batch(3, 100))).hasMessageContaining("failed earlier");
        assertThatThrownBy(() -> log.append(batch(4, 100))).hasMessageContaining("failed earlier");
        assertThatThrownBy(() -> log.dropThrough(2)).hasMessageContaining("failed earlier");
        assertThat(replay(restart(), 0)).startsWith(batch(1, 100), batch(2, 100));
    }

    @Test
    void anAppendFailsIfItsFilesNameCannotBeSynced() {
        Log log = started(List.of());
        disk.failNextSyncOfNames.set(true);
        assertThatThrownBy(() -> log.append(batch(1, 100))).hasMessageContaining("Input/output error");
    }

    @Test
    void refusesABatchOutOfTurn() {
        Log log = started(batches(1, 2, 100));
        assertThatThrownBy(() -> log.append(batch(4, 100))).isInstanceOf(IllegalArgumentException.class);
        log.append(batch(3, 100));
        assertThat(replay(restart(), 0)).isEqualTo(batches(1, 3, 100));
    }

    /** Each crash keeps a random set of the sectors that the last append changed, in new and in recycled files. */
    @Test
    void aTornAppendLosesAtMostItself() throws IOException {
        Random random = new Random(1);
        Log log = started(List.of());
        List<LogBatch> kept = new ArrayList<>();
        long dropped = 0;
        int lost = 0;
        for (int crash = 0; crash < 250; crash++) {
            if (random.nextInt(4) == 0) {
                dropped += kept.size();
                kept.clear();
                log.dropThrough(dropped);
            }
            kept.add(batch(dropped + kept.size() + 1, random.nextInt(300_000)));
            log.append(kept.getLast());
            Map<Path, byte[]> before = contents();
            byte[] endBefore = Files.readAllBytes(end);
            LogBatch torn = batch(dropped + kept.size() + 1, random.nextInt(1 << random.nextInt(20)));
            log.append(torn);
            // The mark is written only after the batch's sync, which this crash precedes.
            Files.write(end, endBefore);
            double loss = Math.pow(random.nextDouble(), 3);
            for (Map.Entry<Path, byte[]> file : contents().entrySet()) {
                byte[] old = before.getOrDefault(file.getKey(), new byte[0]);
                byte[] now = tear(old, file.getValue(), loss, random);
                Files.write(file.getKey(), random.nextInt(5) == 0 ? Arrays.copyOf(now, old.length) : now);
            }
            log = restart();
            List<LogBatch> replayed = replay(log, dropped);
            if (replayed.size() > kept.size()) {
                kept.add(torn);
            } else {
                lost++;
            }
            assertThat(replayed.equals(kept)).as("crash %d", crash).isTrue();
        }
        assertThat(lost).isBetween(50, 240);
    }

    private static byte[] tear(byte[] old, byte[] now, double loss, Random random) {
        byte[] padded = Arrays.copyOf(old, now.length);
        for (int at = 0; at < now.length; at += SECTOR) {
            if (random.nextDouble() < loss) {
                System.arraycopy(padded, at, now, at, SECTOR);
            }
        }
        return now;
    }

    /** What was replayed stays, and what was dropped never comes back in place of its successor. */
    @Test
    void aBatchAndItsCopyMayBothBeTorn() throws IOException {
        Random random = new Random(3);
        List<LogBatch> kept = new ArrayList<>();
        Log log = started(kept);
        for (int crash = 0; crash < 80; crash++) {
            kept.add(withText(kept.size() + 1, "k".repeat(crash % 16 == 0 ? LARGE : crash % 3 == 0 ? MEDIUM : 100)));
            log.append(kept.getLast());
            Map<Path, byte[]> before = contents();
            before.put(end, Files.readAllBytes(end));
            LogBatch torn = batch(kept.size() + 1, crash % 2 == 0 ? 3000 : MEDIUM);
            appendUntilItsSync(log, torn);
            for (Path file : Stream.concat(Disk.list(path).stream().sorted(), Stream.of(end))
                    .toList()) {
                double loss = random.nextDouble(crash % 2 == 0 ? 0.6 : 0.1);
                Files.write(file, tear(before.getOrDefault(file, new byte[0]), Files.readAllBytes(file), loss, random));
            }
            log = restart();
            List<LogBatch> replayed = replay(log, 0);
            if (replayed.size() > kept.size()) {
                kept.add(torn);
            }
            assertThat(replayed.equals(kept)).as("crash %d", crash).isTrue();
        }
        assertThat(kept).hasSizeBetween(100, 150);
    }

    @ParameterizedTest
    @CsvSource({"100, 4", "3500, 4", "10000, 8", "100000, 53", "250000, 127"})
    void aBatchTakesOneSyncWhereFilesAreOverwrittenInPlace(int bytes, int blocks) throws IOException {
        // They make room, so that it writes no zeros.
        Log log = started(batches(1, 2, 1 << 20));
        log.dropThrough(2);
        disk.syncs.set(0);
        long before = open.bytesWritten();
        log.append(batch(3, bytes));
        assertThat(disk.syncs).hasValue(Files.getFileStore(path).type().matches("ext4|xfs") ? 1 : 2);
        assertThat(open.bytesWritten() - before).isEqualTo((long) blocks * LogFrame.BLOCK);
    }

    /** Format 6 had only the short slots, and whole frames in them. */
    @Test
    void aCopyOfFormat6ComesBackAndIsFollowedByLongOnes() throws IOException {
        ByteBuffer slots = ByteBuffer.allocate(2 * LogEnd.SHORT_COPY_BYTES);
        LogFrame.encode(batch(1, 10_000), SALT, slots.slice(LogEnd.SHORT_COPY_BYTES, LogEnd.SHORT_COPY_BYTES));
        Files.write(end, slots.array(), APPEND);
        Log log = restart();
        assertThat(replay(log, 0)).containsExactly(batch(1, 10_000));
        byte[] before = Files.readAllBytes(path.resolve("0.segment"));
        appendUntilItsSync(log, batch(2, MEDIUM));
        Files.write(path.resolve("0.segment"), before);
        assertThat(replay(restart(), 0)).containsExactly(batch(1, 10_000), batch(2, MEDIUM));
    }

    /** A power loss follows the sync at once, so a mark that has no sync of its own is lost. */
    private void appendUntilItsSync(Log log, LogBatch batch) throws IOException {
        byte[] marks = Arrays.copyOf(Files.readAllBytes(end), 2 * LogFrame.BLOCK);
        log.append(batch);
        FaultyDisk.overwrite(end, 0, marks);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000, MEDIUM})
    void aLostBatchComesBackFromACopyThatHasLostAnyBlock(int bytes) throws IOException {
        Log log = started(List.of());
        byte[] empty = Files.readAllBytes(end);
        appendUntilItsSync(log, batch(1, bytes));
        byte[] sound = Files.readAllBytes(end);
        int copy = Arrays.mismatch(empty, sound);
        for (int at = copy; at < copy + LogFrame.span(bytes); at += LogFrame.BLOCK) {
            Files.delete(path.resolve("0.segment"));
            Files.write(end, sound);
            FaultyDisk.overwrite(end, at, new byte[LogFrame.BLOCK]);
            assertThat(replay(restart(), 0)).as("byte %d", at).containsExactly(batch(1, bytes));
        }
    }

    @Test
    void aLongBatchThatIsLostWithItsCopyIsDamage() throws IOException {
        started(batches(1, 3, MEDIUM));
        FaultyDisk.truncate(path.resolve("0.segment"), places().getLast().offset);
        FaultyDisk.truncate(end, 2 * LogFrame.BLOCK);
        assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
    }

    /** One power loss may tear all that was written since the last sync of that file. */
    @Test
    void marksWithoutASyncLeaveTheDurableOne() throws IOException {
        Log log = started(List.of(batch(1, LARGE)));
        byte[] durable = Files.readAllBytes(end);
        for (int sequence = 2; sequence <= 4; sequence++) {
            log.append(batch(sequence, MEDIUM));
            int marked = Arrays.mismatch(durable, Files.readAllBytes(end));
            assertThat(marked).isLessThan(2 * LogFrame.BLOCK);
            FaultyDisk.overwrite(end, marked, new byte[SECTOR]);
        }
        assertThat(replay(restart(), 0)).hasSize(4);
    }

    /**
     * The segment goes back to how it was some acknowledged batches ago. They are small, medium or large, and m is a
     * medium one whose mark a power loss has taken.
     */
    @ParameterizedTest
    @CsvSource({
        "S, true",
        "SS, true",
        "SSS, false",
        "L, false",
        "LS, false",
        "SL, false",
        "M, false",
        "MS, false",
        "SM, false",
        "Mm, false",
        "m, true",
        "Sm, true",
        "SSSm, false",
        "Lm, false"
    })
    void lostBatchesComeBackOrAreDamage(String lost, boolean comeBack) throws IOException {
        Path segment = path.resolve("0.segment");
        List<LogBatch> batches = new ArrayList<>(batches(1, 3, 100));
        Log log = started(batches);
        byte[] before = Files.readAllBytes(segment);
        for (int i = 0; i < lost.length(); i++) {
            char kind = lost.charAt(i);
            batches.add(
                    batch(batches.size() + 1, Map.of('S', 10_000, 'L', LARGE).getOrDefault(kind, MEDIUM)));
            if (kind == 'm') {
                appendUntilItsSync(log, batches.getLast());
            } else {
                log.append(batches.getLast());
            }
        }
        Files.write(segment, before);
        if (comeBack) {
            assertThat(replay(restart(), 0).equals(batches)).isTrue();
            assertThat(replay(restart(), 0).equals(batches)).isTrue();
            Files.write(segment, before);
        }
        assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
    }

    @Test
    void aFreshStartErasesTheCopies() throws IOException {
        Log log = started(List.of(
                withText(1, "secret".repeat(2000)), withText(2, "secret".repeat(MEDIUM)), withText(3, "secret")));
        assertThat(Files.readString(end, ISO_8859_1)).contains("secret");
        log.startAfresh();
        assertThat(Files.readString(end, ISO_8859_1)).doesNotContain("secret");
        FaultyDisk.truncate(path.resolve("0.segment"), places().getLast().offset);
        assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
    }

    @Test
    void aTornMarkIsNoDamageAndTheReplayMarksItsBatch() throws IOException {
        Log log = started(List.of());
        for (int sequence = 1; sequence <= 4; sequence++) {
            byte[] before = Files.readAllBytes(end);
            log.append(batch(sequence, LARGE));
            FaultyDisk.overwrite(end, Arrays.mismatch(before, Files.readAllBytes(end)), new byte[SECTOR]);
            log = restart();
            assertThat(replay(log, 0)).isEqualTo(batches(1, sequence, LARGE));
        }
        FaultyDisk.truncate(path.resolve("0.segment"), places().getLast().offset);
        assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
    }

    @Test
    void aBatchWhoseSyncFailedIsNotMarked() throws IOException {
        Log log = started(batches(1, 2, 100));
        disk.failNextSync.set(true);
        assertThatThrownBy(() -> log.append(batch(3, LARGE))).hasMessageContaining("Input/output error");
        FaultyDisk.truncate(path.resolve("0.segment"), places().getLast().offset);
        assertThat(replay(restart(), 0)).isEqualTo(batches(1, 2, 100));
    }

    private record Place(Path file, long offset, LogFrame frame) {
        void flip(int within, int bit) throws IOException {
            FaultyDisk.flipBit(file, offset + within, bit);
        }

        /** Beyond repair. The same call undoes it. */
        void spoil(boolean inHeader) throws IOException {
            for (int block : List.of(0, LogFrame.BLOCK)) {
                flip(block + (inHeader ? 9 : LogFrame.PAYLOAD_AT + 12), 1);
                flip(block + (inHeader ? 21 : LogFrame.PAYLOAD_AT + 13), 2);
            }
        }
    }

    /** Of a log that has used no file twice, by sequence. */
    private List<Place> places() throws IOException {
        List<Place> places = new ArrayList<>();
        for (Path file : Disk.list(path)) {
            try (SegmentReader reader = new SegmentReader(file, SALT)) {
                long offset = 0;
                for (LogFrame frame; (frame = reader.frameAt(offset)) != null; offset += frame.span()) {
                    places.add(new Place(file, offset, frame));
                }
            }
        }
        places.sort(Comparator.comparingLong(place -> place.frame.sequence()));
        return places;
    }

    @Test
    void aFlippedBitInEveryBatchCostsNothing() throws IOException {
        Random random = new Random(2);
        List<LogBatch> batches = batches(1, 30, 100_000);
        started(batches);
        assertThat(places()).hasSize(30);
        for (Place place : places()) {
            place.flip(random.nextInt(LogFrame.HEADER_BYTES), random.nextInt(8));
            place.flip(
                    LogFrame.HEADER_BYTES + random.nextInt(place.frame.bytes() - LogFrame.HEADER_BYTES),
                    random.nextInt(8));
        }
        FaultyDisk.flipBit(end, 15, 0);
        FaultyDisk.flipBit(end, LogFrame.BLOCK + 15, 0);
        assertThat(replay(restart(), 0).equals(batches)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"zeros", "noise", "an older frame"})
    void aLostBlockCostsNothing(String inItsPlace) throws IOException {
        List<LogBatch> batches = new ArrayList<>();
        for (int bytes : List.of(10, 4000, 4050, 4100, 30_000, 100, 20_000)) {
            batches.add(batch(batches.size() + 1, bytes));
        }
        started(batches);
        Path segment = path.resolve("0.segment");
        byte[] sound = Files.readAllBytes(segment);
        byte[] block = inItsPlace.equals("zeros") ? new byte[LogFrame.BLOCK] : Arrays.copyOf(sound, LogFrame.BLOCK);
        if (inItsPlace.equals("noise")) {
            new Random(1).nextBytes(block);
        }
        Place last = places().getLast();
        for (int at = 0; at < last.offset + last.frame.span(); at += LogFrame.BLOCK) {
            FaultyDisk.overwrite(segment, at, block);
            assertThat(replay(restart(), 0).equals(batches)).as("at %d", at).isTrue();
            Files.write(segment, sound);
        }
    }

    @Test
    void aBatchMayLoseAnotherBlockAfterEachStart() throws IOException {
        List<LogBatch> batches = batches(1, 3, 30_000);
        started(batches);
        Place place = places().get(1);
        byte[] noise = new byte[LogFrame.BLOCK];
        new Random(1).nextBytes(noise);
        for (int at = 0; at < place.frame.span(); at += LogFrame.BLOCK) {
            FaultyDisk.overwrite(place.file, place.offset + at, noise);
            assertThat(replay(restart(), 0).equals(batches)).as("at %d", at).isTrue();
        }
    }

    @Test
    void aFrameOfFormat5IsRepairedAndFollowedByNewOnes() throws IOException {
        ByteBuffer payload = ByteBuffer.wrap(batch(1, 2000).toByteArray());
        ByteBuffer frame = ByteBuffer.allocate(LogFrame.BLOCK).position(LogFrame.HEADER_BYTES);
        new LogFrame(1, payload.limit(), Parity.checksum(payload), LogFrame.Layout.SMALL_PARITY).putHeader(SALT, frame);
        frame.put(payload.array()).put(Parity.of(payload, Parity.BYTES));
        FaultyDisk.flipBit(Files.write(path.resolve("0.segment"), frame.array()), 1000, 0);
        Log log = restart();
        replay(log, 0);
        log.append(batch(2, 2000));
        assertThat(replay(restart(), 0)).isEqualTo(batches(1, 2, 2000));
    }

    @Test
    void moreThanItsParityRepairsInAnyBatchIsDamage() throws IOException {
        List<LogBatch> batches = batches(1, 30, 100_000);
        started(batches);
        for (Place place : places()) {
            for (boolean inHeader : List.of(true, false)) {
                place.spoil(inHeader);
                assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
                assertThatThrownBy(() -> replay(restart(), place.frame.sequence() - 1))
                        .isInstanceOf(DamagedException.class);
                place.spoil(inHeader);
            }
        }
        assertThat(replay(restart(), 0).equals(batches)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "true, 7", "false, 0", "false, 1", "false, 7"})
    void batchesThatTheCheckpointHasPassedMayBeLost(boolean inHeader, int following) throws IOException {
        for (int spoiled = 1; spoiled <= 8; spoiled++) {
            for (int checkpoint : List.of(spoiled, spoiled + 2)) {
                for (Path file : Disk.list(path)) {
                    Files.delete(file);
                }
                LogEnd.create(end, SALT);
                int last = checkpoint + following;
                started(batches(1, last, 200_000));
                places().get(spoiled - 1).spoil(inHeader);
                for (int start = 0; start < 2; start++) {
                    Log log = restart();
                    assertThat(replay(log, checkpoint).equals(batches(checkpoint + 1, last, 200_000)))
                            .as("batch %d, checkpoint %d", spoiled, checkpoint)
                            .isTrue();
                    log.append(batch(++last, 200_000));
                }
            }
        }
    }

    @Test
    void aMissingSegmentIsDamage() throws IOException {
        started(batches(1, 30, 100_000));
        Files.delete(path.resolve("1.segment"));
        assertThatThrownBy(() -> replay(restart(), 0)).isInstanceOf(DamagedException.class);
    }

    @KnownIssue("the damage")
    void twoLostBlocksOfABatchDoNotEmptyTheNode() throws IOException {
        started(batches(1, 30, 100_000));
        FaultyDisk.overwrite(path.resolve("0.segment"), 5 * LogFrame.BLOCK, new byte[2 * LogFrame.BLOCK]);
        assertThat(catchThrowable(() -> replay(restart(), 0))).as("the damage").isNull();
    }

    @KnownIssue("the damage")
    void norDoesAMissingSegment() throws IOException {
        started(batches(1, 30, 100_000));
        Files.delete(path.resolve("1.segment"));
        assertThat(catchThrowable(() -> replay(restart(), 0))).as("the damage").isNull();
    }

    @Test
    void aFrameInsideAUsersValueIsNotTakenForOne() throws IOException {
        ByteBuffer forged = ByteBuffer.allocate(2 * LogFrame.BLOCK + 1);
        LogFrame.encode(batch(99, 10), SALT + 1, forged);
        // Each copy is a byte further from a block boundary, so one of them lands on it.
        ByteString copies =
                ByteString.copyFrom(Collections.nCopies(LogFrame.BLOCK, ByteString.copyFrom(forged.array())));
        Log log = started(List.of(batch(1, 10)));
        byte[] endBefore = Files.readAllBytes(end);
        log.append(LogBatch.newBuilder()
                .setSequence(2)
                .addRecords(LogRecord.newBuilder()
                        .setInstalled(Snapshot.newBuilder().setState(copies)))
                .build());
        Files.write(end, endBefore);
        FaultyDisk.overwrite(path.resolve("0.segment"), places().getLast().offset, new byte[LogFrame.PAYLOAD_AT]);
        assertThat(replay(restart(), 0)).containsExactly(batch(1, 10));
    }
}
