package io.lhstore.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.record.FlatKey;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

class StageTest {
    /** The keys share a position, and many begin with another, whose stamp must not count as part of it. */
    @Test
    void drainsByKeyAndThenByAge() throws RocksDBException {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> keys = new ArrayList<>();
        List<Integer> expected = new ArrayList<>();
        List<Integer> drained = new ArrayList<>();
        try (Arena arena = Arena.ofConfined()) {
            Stage stage = new Stage(arena, 1 << 20);
            for (int stamp = 0; stamp < 3000; stamp++) {
                byte[] key = new byte[Long.BYTES + random.nextInt(20)];
                for (int at = Long.BYTES; at < key.length; at++) {
                    key[at] = (byte) (random.nextInt(8) == 0 ? 0x80 : 1);
                }
                stage.add(new FlatKey(key, false), stamp, ByteBuffer.allocate(1));
                keys.add(key);
                expected.add(stamp);
            }
            stage.drainTo((_, stamp, _, _) -> drained.add((int) stamp));
        }
        expected.sort(Comparator.comparing(keys::get, Arrays::compareUnsigned));
        assertThat(drained).isEqualTo(expected);
    }
}
