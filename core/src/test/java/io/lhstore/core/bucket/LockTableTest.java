package io.lhstore.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class LockTableTest {
    private final Random random = new Random(1);
    private final LockTable table = new LockTable();
    private final LockBytes bytes = new LockBytes(table);
    private final List<HeldLock> model = new ArrayList<>();

    @Test
    void locksAndTheirBytesAreKnownWhileTheyComeAndGo() {
        long number = 0;
        for (int percentTaken : List.of(80, 50, 20, 80, 0)) {
            for (int step = 0; step < 5000; step++) {
                if (random.nextInt(100) < percentTaken) {
                    take(random.nextInt(20) == 0 ? ++number + (1L << 32) : ++number);
                } else if (!model.isEmpty()) {
                    endAny();
                }
                if (random.nextInt(percentTaken == 50 ? 3000 : 200) == 0) {
                    check();
                }
            }
            check();
        }
        assertThat(table.isEmpty()).isTrue();
    }

    private void take(long number) {
        ByteString key = ByteString.copyFrom(new byte[random.nextInt(20)]);
        HeldLock lock = new HeldLock(number, 1 + number % 1000 / 10, key, key, null, null, 0);
        assertThat(table.add(lock)).isTrue();
        assertThat(table.add(lock.numbered(number))).isFalse();
        bytes.locked(lock);
        model.add(lock);
    }

    private void endAny() {
        Collections.swap(model, random.nextInt(model.size()), model.size() - 1);
        HeldLock lock = model.removeLast();
        assertThat(table.remove(lock.number())).isSameAs(lock);
        assertThat(table.get(lock.number())).isNull();
        bytes.unlocked(lock);
    }

    private void check() {
        Long2LongOpenHashMap expected = new Long2LongOpenHashMap();
        model.forEach(lock -> expected.addTo(lock.start(), lock.bytes()));
        Long2LongOpenHashMap counted = new Long2LongOpenHashMap();
        bytes.addTo(counted);

        assertThat(counted).isEqualTo(expected);
        assertThat(bytes.held()).isEqualTo(expected.values().longStream().sum());
        assertThat(table.toList()).hasSameSizeAs(model);
        assertThat(model).allMatch(lock -> lock.equals(table.get(lock.number())));
    }
}
