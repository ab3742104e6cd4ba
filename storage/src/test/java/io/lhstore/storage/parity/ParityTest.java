package io.lhstore.storage.parity;

import static java.nio.file.StandardOpenOption.APPEND;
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

    @Test
    void damageDoesNotGetIntoTheParityWhenAFileGrowsOrTheNodeRestarts() throws IOException {
        Path file = Files.write(folder.resolve("file"), noise(700));
        ParityFile parity = new ParityFile(folder);
        parity.cover(List.of(file));
        byte[] sound = Files.readAllBytes(Files.write(file, noise(300_000), APPEND));
        FaultyDisk.flipBit(file, 600, 4);
        parity.cover(List.of(file));
        new ParityFile(folder).cover(List.of(file, Files.write(folder.resolve("other"), noise(10))));

        assertThat(new ParityFile(folder).repair(sound.length - 1)).isFalse();
        assertThat(new ParityFile(folder).repair(sound.length)).isTrue();
        assertThat(file).hasBinaryContent(sound);
        assertThat(new ParityFile(folder).repair(sound.length)).isFalse();
    }

    @Test
    void theParityOfAFileGoesWithIt() throws IOException {
        Path file = Files.writeString(folder.resolve("file"), "a deleted value");
        ParityFile parity = new ParityFile(folder);
        parity.cover(List.of(file));
        parity.cover(List.of());
        assertThat(folder.resolve(ParityFile.NAME)).hasSize(Integer.BYTES);
    }
}
