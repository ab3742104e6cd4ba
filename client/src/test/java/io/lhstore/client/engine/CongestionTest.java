package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionTest {
    private final Congestion congestion = new Congestion();

    @Test
    void lateAnswersCloseTheWindowAndPromptOnesOpenIt() {
        answer(1, 1, 1);
        answer(2000, 500, 100);
        assertThat(congestion.hasRoom(10, 20)).isFalse();
        assertThat(congestion.hasRoom(Congestion.FEWEST_TRANSACTIONS - 1, 20)).isTrue();
        assertThat(congestion.hasRoom(1000, 0))
                .as("they are in the callers' own code")
                .isTrue();
        answer(500, 2, 10);
        assertThat(congestion.hasRoom(1000, 3000)).isTrue();
    }

    @Test
    void distanceIsNotCongestion() {
        answer(2000, 150, 100);
        assertThat(congestion.hasRoom(1000, 3000)).isTrue();
    }

    @Test
    void oneSlowNodeOfThreeIsNotCongestion() {
        for (int i = 0; i < 1000; i++) {
            answer(2, 1, 100);
            answer(1, 500, 100);
        }
        assertThat(congestion.hasRoom(1000, 3000)).isTrue();
    }

    private void answer(int count, long millis, int inProgress) {
        for (int i = 0; i < count; i++) {
            congestion.answered(millis, inProgress);
        }
    }
}
