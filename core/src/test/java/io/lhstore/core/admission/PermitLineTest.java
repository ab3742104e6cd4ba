package io.lhstore.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class PermitLineTest {
    private static final int FEWEST = 4;

    private final Permits permits = new Permits(5, FEWEST, 100_000);
    private final List<String> started = new ArrayList<>();
    private long now;

    private void pass(long millis, long queueMillis) {
        for (long end = now + millis; now < end; ) {
            now += 10;
            permits.sample(now, queueMillis);
        }
        permits.flush();
    }

    private void takeAll() {
        pass(2000, 40);
        takeWhileOpen();
    }

    private int takeWhileOpen() {
        int taken = 0;
        for (; permits.isOpen(); taken++) {
            permits.take(now);
        }
        return taken;
    }

    private void await(String name, long millis) {
        permits.await(now, now + millis, 0, free -> {
            permits.take(now);
            started.add(free ? name : name + " without a permit");
        });
    }

    @Test
    void eachCommitThatEndsLetsTheNextIn() {
        takeAll();
        await("first", 2000);
        await("second", 2000);
        pass(100, 40);
        assertThat(started).isEmpty();
        assertThat(permits.waitMillis(now)).isEqualTo(100);

        permits.giveBack();
        assertThat(permits.isOpen()).as("to one that would jump the line").isFalse();
        pass(0, 40);
        assertThat(started).containsExactly("first");
    }

    @Test
    void permitsThatNobodyGivesBackExpire() {
        takeAll();
        pass(Permits.LIFE_MILLIS, 40);
        assertThat(takeWhileOpen()).isEqualTo(FEWEST);
    }

    @Test
    void nobodyIsKeptBeyondItsPatience() {
        takeAll();
        await("patient", 2000);
        await("hasty", 100);
        pass(100, 40);
        assertThat(started).containsExactly("hasty without a permit");
    }

    @Test
    void theLineIsBounded() {
        takeAll();
        permits.await(now, now + 2000, 100_000, _ -> {});
        assertThat(permits.isOpen()).isTrue();
    }

    @Test
    void aBurstIsBoundedButLastingWorkThatMakesNoQueueIsNot() {
        pass(10_000, 0);
        assertThat(takeWhileOpen()).isEqualTo(Permits.AT_REST);
        for (int tick = 0; tick < 100; tick++) {
            pass(10, 0);
            takeWhileOpen();
        }
        assertThat(permits.limit()).isGreaterThan(10 * Permits.AT_REST);
    }

    @Test
    void aPauseHardlyLowersTheLimitButAPeersQueueDoes() {
        pass(10, 5000);
        pass(50, 0);
        assertThat(permits.limit()).isGreaterThan(Permits.AT_REST * 9 / 10);
        for (int i = 0; i < 200; i++) {
            permits.heard(now, 40_000);
            pass(10, 0);
        }
        assertThat(permits.limit()).isEqualTo(FEWEST);
        pass(2500, 0);
        assertThat(permits.limit()).isEqualTo(Permits.AT_REST);
    }
}
