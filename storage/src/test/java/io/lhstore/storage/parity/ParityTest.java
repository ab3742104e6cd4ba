package io.lhstore.storage.parity;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.os.FaultyDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityTest {
    private static final int PAGE = 4096;

    private final Random random = new Random(1);

    @TempDir
    Path folder;

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static boolean repair(byte[] spoiled, byte[] sound) {
        ByteBuffer bytes = ByteBuffer.wrap(sound);
        return Parity.repair(ByteBuffer.wrap(spoiled), Parity.of(bytes, Parity.BYTES), Parity.checksum(bytes))
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 511, 512, 513, 1024, 3000})
    void anyByteIsRepaired(int length) {
        byte[] sound = noise(length);
        for (int at = 0; at < length; at++) {
            byte[] spoiled = sound.clone();
            spoiled[at] ^= (byte) random.nextInt(1, 256);
            assertThat(repair(spoiled, sound)).isTrue();
            assertThat(spoiled).isEqualTo(sound);
        }
    }

    @Test
    void damageToTwoPiecesIsLeftAlone() {
        byte[] sound = noise(3000);
        for (int at = 0; at < 2000; at++) {
            byte[] spoiled = sound.clone();
            spoiled[at] ^= 1;
            spoiled[at + Parity.BYTES + at % 2] ^= 1;
            byte[] before = spoiled.clone();
            assertThat(repair(spoiled, sound)).isFalse();
            assertThat(spoiled).isEqualTo(before);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4096, 4097, 30_000, 300_000, 3_000_000})
    void anyThreePagesOfAFileMayBeLost(int length) throws IOException {
        byte[] sound = noise(length);
        Path file = Files.write(folder.resolve("file"), sound);
        Parities.ofState(folder).cover(List.of(file));
        for (int round = 0; round < 30; round++) {
            for (int page : random.ints(3, 0, Math.ceilDiv(length, PAGE)).toArray()) {
                FaultyDisk.overwrite(file, (long) page * PAGE, noise(Math.min(PAGE, length - page * PAGE)));
            }
            // After a restart the damage must not get into the parity.
            Parities parities = Parities.ofState(folder);
            parities.cover(List.of(file));
            assertThat(parities.repairs(file)).isTrue();
            assertThat(file).hasBinaryContent(sound);
            assertThat(parities.repairs(file)).isFalse();
        }
    }

    @Test
    void soMayALongRunOrItsEnd() throws IOException {
        byte[] sound = noise(900 * PAGE - 7);
        Path file = Files.write(folder.resolve("file"), sound);
        Parities parities = Parities.ofTables(folder);
        parities.cover(List.of(file));
        FaultyDisk.overwrite(file, 100_000, noise(29 * PAGE));
        assertThat(parities.repair(file)).isTrue();
        FaultyDisk.truncate(file, sound.length - 50_000);
        assertThat(parities.repair(file)).isTrue();
        assertThat(file).hasBinaryContent(sound);
    }

    @Test
    void noBitOfAParitySpoilsASoundFile() throws IOException {
        byte[] sound = noise(PAGE + 100);
        Path file = Files.write(folder.resolve("file"), sound);
        Parities parities = Parities.ofState(folder);
        parities.cover(List.of(file));
        Path parity = folder.resolve("state_parities/file.parity");
        for (int bit = -128; bit < 128; bit++) {
            long at = Math.floorMod(bit >> 3, Files.size(parity));
            FaultyDisk.flipBit(parity, at, bit & 7);
            assertThat(parities.repairs(file)).as("bit %d", bit).isFalse();
            assertThat(file).hasBinaryContent(sound);
            FaultyDisk.flipBit(parity, at, bit & 7);
        }
    }

    @Test
    void theParitiesOfAnOlderFolderStillRepair() throws IOException {
        byte[] sound = noise(2 * PAGE);
        ByteBuffer bytes = ByteBuffer.wrap(sound);
        Path file = Files.write(folder.resolve("f"), sound);
        ByteBuffer stripe = ByteBuffer.allocate(PAGE + 1024)
                .put(Parity.of(bytes, PAGE))
                .putInt(Parity.checksum(bytes.slice(0, PAGE)))
                .putInt(Parity.checksum(bytes.slice(PAGE, PAGE)));
        Files.write(Files.createDirectory(folder.resolve("parities")).resolve("f.parity"), stripe.array());
        FaultyDisk.overwrite(file, PAGE, noise(PAGE));
        assertThat(Parities.ofTables(folder).repair(file)).isTrue();

        ByteBuffer list = ByteBuffer.allocate(15 + Parity.BYTES)
                .put(new byte[] {0, 1, 'f'})
                .putInt(sound.length)
                .putInt(Parity.checksum(bytes))
                .put(Parity.of(bytes, Parity.BYTES));
        list.putInt(Parity.checksum(list.slice(0, list.position())));
        Files.write(folder.resolve(ParityFile.NAME), list.array());
        FaultyDisk.flipBit(file, 600, 4);
        assertThat(new ParityFile(folder).repair(sound.length)).isTrue();
        assertThat(file).hasBinaryContent(sound);
    }

    @Test
    void theParityOfAFileGoesWithIt() throws IOException {
        Path file = Files.writeString(folder.resolve("file"), "a deleted value");
        Parities parities = Parities.ofState(folder);
        parities.cover(List.of(file));
        parities.cover(List.of());
        assertThat(folder.resolve("state_parities")).isEmptyDirectory();
    }
}
