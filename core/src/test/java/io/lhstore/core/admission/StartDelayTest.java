package io.lhstore.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartDelayTest {
    private static final int TARGET = 40;

    private final StartDelay delay = new StartDelay(TARGET);
    private long now;
    private boolean alone;

    @Test
    void aPauseAndTheLongTurnAfterItAskForNothing() {
        turns(20, 0, 50);
        turns(1, 5000, 50);
        turns(1, 400, 5000);
        assertThat(delay.millis()).isZero();
    }

    @Test
    void theDelayGrowsInProportionToTheQueue() {
        turns(10, TARGET, 50);
        assertThat(delay.millis()).isZero();
        turns(10, 2 * TARGET, 50);
        int before = delay.millis();
        turns(100, 2 * TARGET, 50);
        assertThat(delay.millis() - before).isEqualTo(100 * (2 * TARGET + 10) / 2);
    }

    @Test
    void aModerateQueueThatNoDelayShortensDoesNotWindItUp() {
        alone = true;
        turns(2000, 5 * TARGET / 2, 50);
        assertThat(delay.millis()).isBetween(500, 1500);
    }

    @Test
    void shortTurnsAmongLongOnesDoNotHideAQueue() {
        for (int i = 0; i < 20; i++) {
            turns(3, 2 * TARGET, 50);
            turns(1, 0, 50);
        }
        assertThat(delay.millis()).isGreaterThan(500);
    }

    @Test
    void aNodeThatIsLateWithoutLoadAsksForNothing() {
        turns(100, 500, 1);
        assertThat(delay.standingMillis()).isEqualTo(500);
        assertThat(delay.millis()).isZero();
    }

    @Test
    void tenSecondsOfDelayAreForgottenWithinFive() {
        turns(50, 190, 50);
        assertThat(delay.millis()).isGreaterThan(9000);
        turns(500, 0, 50);
        assertThat(delay.millis()).isZero();
    }

    private void turns(int count, long lateMillis, int requests) {
        for (int turn = 0; turn < count; turn++) {
            for (int i = 0; i < requests; i++) {
                delay.countRequest();
            }
            now += 10 + lateMillis;
            delay.sample(now, lateMillis, alone);
        }
    }
}
